#pragma once

#include <map>
#include <string>
#include <unordered_map>

#include "ledger/leader/leader_context.h"

namespace fleetbrain {

// The duration of a started task's permit. Ledger version 1 did not commit it with `started`.
Duration get_permit_duration(const proto::Task& task, const TaskConfig& config);

// The timeouts of attempts, on the leader's clock. A new leader starts all of them afresh, so they
// can be late but never early.
class AttemptTimers {
 public:
  explicit AttemptTimers(LeaderContext& context);

  // The robot has shown that it works on its attempt, or is about to be given one.
  void refresh_attempt(BrainTime now, RobotId robot_id) { timers_[robot_id] = {now}; }
  // The robot reports, but cannot work on its attempt without cloud control.
  void record_local_control(RobotId robot_id);
  // Between these two calls the robot's syncs wait for a commit. A long wait is not its silence.
  void begin_commit_wait(BrainTime now, RobotId robot_id) { wait_start_times_[robot_id] = now; }
  void end_commit_wait(BrainTime now, RobotId robot_id);
  // Call it on each request for a permit: the robot counts its permit from an earlier moment.
  void record_permit(BrainTime now, const std::string& task_id);
  // How long a permit for the task may still be valid; zero if it has certainly expired.
  [[nodiscard]] Duration get_permit_remainder(BrainTime now, std::string_view task_id) const;
  // The same for the permits that robots without a report may have while the site has a hold.
  // `added_robot_ids` count as robots of the site.
  [[nodiscard]] Duration get_erased_permit_remainder(
      BrainTime now,
      const google::protobuf::RepeatedField<std::uint32_t>& added_robot_ids = {}) const;

  // Requeues the assigned tasks of silent robots, and puts their started tasks in doubt. Call it
  // every kSweepInterval.
  void expire_attempts(BrainTime now);

  static constexpr Duration kSweepInterval = 1s;

 private:
  struct Timer {
    BrainTime refresh_time;
    proto::FailureReason timeout_reason = proto::FAILURE_REASON_ROBOT_SILENT;
  };

  // How long after its request the permit of the task's newest attempt has certainly expired.
  [[nodiscard]] Duration get_permit_lifetime(const proto::Task& task) const;
  // The duration of the robot's current wait for a commit, or zero below kSweepInterval.
  [[nodiscard]] Duration get_stall_duration(BrainTime now, RobotId robot_id) const;
  void release_attempt(RobotId robot_id, const proto::Task& task, proto::FailureReason reason);

  LeaderContext& context_;
  std::unordered_map<RobotId, Timer> timers_;
  std::unordered_map<RobotId, BrainTime> wait_start_times_;
  std::map<std::string, BrainTime, std::less<>> permit_request_times_;  // By task id.
  Duration max_granted_duration_{};  // Of the permits requested in this term.
  BrainTime sweep_time_;
  BrainTime resume_time_;  // Silence before this time was the leader's own.
};

}  // namespace fleetbrain
