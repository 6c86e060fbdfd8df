#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sim/scenario/load_profile.h"
#include "support/common/random.h"

namespace fleetbrain::sim {

struct FeedTask {
  std::optional<std::uint32_t> pinned_robot_id;
  // If set, the task is submitted again this long after it has been accepted.
  std::optional<Duration> resubmit_delay;
  std::optional<TaskDefect> defect;
};

// The arrival process and the task mix of one site.
class TaskFeed {
 public:
  TaskFeed(const Scenario& scenario, std::uint32_t site);

  // Joined robots raise the arrival rate, and take the next Zipf ranks.
  void add_robots(std::uint32_t robot_count);
  LoadProfile& get_load() { return load_; }
  // The time from `previous_time` to the next arrival; std::nullopt if the rate stays 0.
  std::optional<Duration> draw_interval(Duration previous_time);
  FeedTask draw_task();

 private:
  TaskSettings settings_;
  LoadProfile load_;
  Random random_;
  std::vector<double> cumulative_weights_;  // Robot i has Zipf rank i + 1.
};

}  // namespace fleetbrain::sim
