#pragma once

#include <boost/dynamic_bitset/dynamic_bitset.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "ledger/state/site_state.h"

namespace fleetbrain {

// Which robots have which labels and are online, and so whether any robot can take a task.
class RobotAvailability {
 public:
  explicit RobotAvailability(const SiteState& state) : state_(state) {}

  void update_robot(RobotId robot_id, proto::RobotMode mode);

  // Whether `predicate` holds for a robot that has all of `labels`.
  [[nodiscard]] bool has_robot(std::string_view labels, const auto& predicate) const {
    const RobotSet robots = find_robots(labels);
    for (auto index = robots.find_first(); index != RobotSet::npos;
         index = robots.find_next(index)) {
      if (predicate(robots_[index].id)) {
        return true;
      }
    }
    return false;
  }
  [[nodiscard]] proto::UnassignableReason find_unassignable_reason(
      const TaskRequirement& requirement) const;
  // These set the fields that say why no robot can take a queued task.
  void annotate_task(proto::Task& task) const;
  void annotate_status(BrainTime now, proto::SiteStatus& status) const;

 private:
  using RobotSet = boost::dynamic_bitset<>;  // Of indices into robots_.
  struct Robot {
    RobotId id;
    std::string labels;  // Empty while it is disabled.
  };

  struct Summary {
    BrainTime time;
    std::uint64_t task_change_count = 0;
    proto::SiteStatus status;
  };

  [[nodiscard]] proto::SiteStatus summarize_unassignable_tasks() const;
  std::size_t find_or_add_robot(RobotId robot_id);
  void set_labels(std::size_t index, std::string_view labels);
  [[nodiscard]] RobotSet find_robots(std::string_view labels) const;

  const SiteState& state_;
  std::vector<Robot> robots_;
  boost::unordered_flat_map<std::uint32_t, std::size_t> indices_;
  // Every set has the size of online_robots_.
  std::map<std::string, RobotSet, std::less<>> label_robots_;
  RobotSet online_robots_;
  RobotSet unpaused_robots_;  // Of those.
  RobotSet working_robots_;   // Of those, not suspended.
  // It takes time for each queue, so the reads that are confirmed together share it.
  mutable std::optional<Summary> summary_;
};

}  // namespace fleetbrain
