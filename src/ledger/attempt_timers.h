#pragma once

#include <map>
#include <string>
#include <unordered_map>

#include "ledger/leader_context.h"

namespace fleetbrain {

// The timeouts of attempts, on the leader's clock. A new leader starts all of them afresh, so they
// can be late but never early.
class AttemptTimers {
 public:
  explicit AttemptTimers(LeaderContext& context);

  // The robot has shown that it works on its attempt, or is about to be given one.
  void refresh_attempt(BrainTime now, RobotId robot_id) { refresh_times_[robot_id] = now; }
  // Call it on each request for a permit: the robot counts its permit from an earlier moment.
  void record_permit(BrainTime now, const std::string& task_id);
  // How long a permit for the task may still be valid; zero if it has certainly expired.
  [[nodiscard]] Duration get_permit_remainder(BrainTime now, std::string_view task_id) const;

  // Requeues the assigned tasks of silent robots, and puts their started tasks in doubt. Call it
  // every kSweepInterval.
  void expire_attempts(BrainTime now);

  static constexpr Duration kSweepInterval = 1s;

 private:
  [[nodiscard]] BrainTime get_permit_expiry(BrainTime request_time) const;
  void release_attempt(RobotId robot_id, const proto::Task& task);

  LeaderContext& context_;
  std::unordered_map<RobotId, BrainTime> refresh_times_;
  std::map<std::string, BrainTime, std::less<>> permit_expiries_;
  BrainTime inherited_permit_expiry_;
  BrainTime sweep_time_;
  BrainTime resume_time_;  // Silence before this time was the leader's own.
};

}  // namespace fleetbrain
