#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "ledger/leader/leader_context.h"

namespace fleetbrain {

// Finds the attempts that need a person. It measures on the leader's clock, and a new leader starts
// afresh, so a finding can be late but never early.
class AttemptWatchdog {
 public:
  explicit AttemptWatchdog(const LeaderContext& context) : context_(context) {}

  // Call it for each sync of a robot that works on `task`.
  void plan_help_request(BrainTime now, const proto::SyncRequest& sync, const proto::Task& task,
                         proto::RobotOperation& plan);
  // Call it for each sync that ends the attempt of `task` with a pick.
  void record_pick(BrainTime now, const proto::Task& task);

 private:
  struct Attempt {
    std::string task_id;
    std::uint64_t number = 0;
    BrainTime start_time;

    [[nodiscard]] bool is_of_task(const proto::Task& task) const {
      return number == task.attempt() && task_id == task.id();
    }
  };
  struct PickDurations {
    std::deque<Duration> newest;
    std::optional<Duration> stuck_duration;  // Computed on demand.
  };

  PickDurations& get_durations(RobotId robot_id);

  const LeaderContext& context_;
  std::unordered_map<RobotId, Attempt> attempts_;
  std::map<std::string, PickDurations> pools_;
};

}  // namespace fleetbrain
