#pragma once

#include "fleetbrain/time.h"
#include "proto/robot_control.pb.h"

namespace fleetbrain {

// The requests that one path has failed although it delivered probes, and the penalty for them.
class DeliveryRecord {
 public:
  void record_failure(RobotTime now, proto::PathFault fault, int count = 1);
  // The brain's reply has arrived in time. If `ends_fallback`, the failures before it stay on the
  // record for a time, so that occasional chunks do not keep a robot on the path.
  void record_reply(RobotTime now, bool ends_fallback);
  // The robot has left the path. `has_failed` starts a penalty, twice as long as the previous one.
  void record_departure(RobotTime now, bool has_failed);

  [[nodiscard]] int get_failure_count() const { return failure_count_; }
  // Of the newest request with a known result; PATH_FAULT_NONE after a reply.
  [[nodiscard]] proto::PathFault get_fault() const { return fault_; }
  [[nodiscard]] RobotTime get_failure_time() const { return failure_time_; }
  [[nodiscard]] bool has_penalty(RobotTime now) const { return now < penalty_end_time_; }

 private:
  int failure_count_ = 0;
  proto::PathFault fault_ = proto::PATH_FAULT_NONE;
  RobotTime failure_time_ = RobotTime::min();
  RobotTime retention_end_time_ = RobotTime::min();  // No reply resets failure_count_ before it.
  RobotTime penalty_end_time_ = RobotTime::min();
  Duration penalty_{};
};

}  // namespace fleetbrain
