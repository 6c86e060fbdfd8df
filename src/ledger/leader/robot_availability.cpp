#include "ledger/leader/robot_availability.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "ledger/state/retry_policy.h"
#include "support/common/labels.h"

namespace fleetbrain {

void RobotAvailability::update_robot(RobotId robot_id, proto::RobotMode mode) {
  summary_.reset();
  const proto::RobotRecord& robot = state_.get_robots().get_robot(robot_id);
  const std::size_t index = find_or_add_robot(robot_id);
  online_robots_[index] = mode != proto::ROBOT_MODE_OFFLINE;
  working_robots_[index] = online_robots_[index] && !is_suspended(robot) && !robot.is_paused();
  unpaused_robots_[index] = online_robots_[index] && !robot.is_paused();
  if (const auto labels = robot.is_disabled() ? std::string_view() : robot.labels();
      labels != robots_[index].labels) {
    set_labels(index, labels);
  }
}

proto::UnassignableReason RobotAvailability::find_unassignable_reason(
    const TaskRequirement& requirement) const {
  using enum proto::UnassignableReason;
  bool is_online = true;
  if (const std::optional<RobotId> robot_id = requirement.pinned_robot_id) {
    const proto::RobotRecord& robot = state_.get_robots().get_robot(*robot_id);
    if (robot.boot_count() == 0 && !state_.get_robots().get_robots().contains(*robot_id)) {
      return UNASSIGNABLE_REASON_ROBOT_UNKNOWN;
    }
    if (robot.is_disabled()) {
      return UNASSIGNABLE_REASON_ROBOT_DISABLED;
    }
    if (!includes_labels(robot.labels(), requirement.labels)) {
      return UNASSIGNABLE_REASON_LABELS_UNMATCHED;
    }
    if (robot.is_paused()) {
      return UNASSIGNABLE_REASON_ROBOT_PAUSED;
    }
    const auto index = indices_.find(robot_id->value);
    is_online =
        robot.boot_count() != 0 && (index == indices_.end() || online_robots_[index->second]);
  } else if (!requirement.labels.empty()) {
    const RobotSet robots = find_robots(requirement.labels);
    if (robots.none()) {
      return UNASSIGNABLE_REASON_LABELS_UNMATCHED;
    }
    is_online = robots.intersects(online_robots_);
    if (is_online && !robots.intersects(unpaused_robots_)) {
      return UNASSIGNABLE_REASON_ROBOT_PAUSED;
    }
    if (is_online && !robots.intersects(working_robots_)) {
      return UNASSIGNABLE_REASON_ROBOT_SUSPENDED;
    }
  }
  return is_online ? UNASSIGNABLE_REASON_NONE : UNASSIGNABLE_REASON_ROBOT_OFFLINE;
}

void RobotAvailability::annotate_task(proto::Task& task) const {
  if (task.state() == proto::TASK_STATE_QUEUED) {
    task.set_unassignable_reason(find_unassignable_reason(get_requirement(task)));
  }
}

void RobotAvailability::annotate_status(BrainTime now, proto::SiteStatus& status) const {
  const std::uint64_t change_count = state_.get_tasks().get_change_count();
  if (!summary_ || summary_->time != now || summary_->task_change_count != change_count) {
    summary_ = Summary{now, change_count, summarize_unassignable_tasks()};
  }
  status.MergeFrom(summary_->status);
}

proto::SiteStatus RobotAvailability::summarize_unassignable_tasks() const {
  constexpr std::size_t kMaxListedRequirementCount = 100;
  proto::SiteStatus status;
  std::set<std::tuple<std::int64_t, TaskRequirement>> largest_queues;  // By negated task count.
  state_.get_tasks().visit_queued_requirements(
      [&](const TaskRequirement& requirement, std::size_t task_count) {
        if (find_unassignable_reason(requirement) == proto::UNASSIGNABLE_REASON_NONE) {
          return;
        }
        status.set_unassignable_task_count(status.unassignable_task_count() + task_count);
        const std::int64_t rank = -static_cast<std::int64_t>(task_count);
        if (largest_queues.size() == kMaxListedRequirementCount) {
          if (*largest_queues.rbegin() < std::tie(rank, requirement)) {
            return;
          }
          largest_queues.erase(std::prev(largest_queues.end()));
        }
        largest_queues.emplace(rank, requirement);
      });
  for (const auto& [rank, requirement] : largest_queues) {
    proto::UnassignableTasks& entry = *status.add_unassignable_tasks();
    if (const std::optional<RobotId> robot_id = requirement.pinned_robot_id) {
      entry.set_pinned_robot_id(robot_id->value);
    }
    entry.set_labels(requirement.labels);
    entry.set_reason(find_unassignable_reason(requirement));
    entry.set_task_count(-rank);
  }
  return status;
}

std::size_t RobotAvailability::find_or_add_robot(RobotId robot_id) {
  const auto [entry, is_new] = indices_.try_emplace(robot_id.value, robots_.size());
  if (is_new) {
    robots_.push_back({robot_id});
  }
  if (robots_.size() > online_robots_.size()) {
    online_robots_.resize(2 * robots_.size());
    working_robots_.resize(online_robots_.size());
    unpaused_robots_.resize(online_robots_.size());
    for (auto& label_entry : label_robots_) {
      label_entry.second.resize(online_robots_.size());
    }
  }
  return entry->second;
}

void RobotAvailability::set_labels(std::size_t index, std::string_view labels) {
  for (std::string_view old_labels = robots_[index].labels; !old_labels.empty();) {
    const auto entry = label_robots_.find(take_token(old_labels, kLabelTerminator));
    if (entry->second.reset(index).none()) {
      label_robots_.erase(entry);
    }
  }
  robots_[index].labels = labels;
  while (!labels.empty()) {
    const std::string label(take_token(labels, kLabelTerminator));
    label_robots_.try_emplace(label, online_robots_.size()).first->second.set(index);
  }
}

RobotAvailability::RobotSet RobotAvailability::find_robots(std::string_view labels) const {
  RobotSet robots(online_robots_.size());
  robots.set(0, robots_.size(), true);
  while (!labels.empty()) {
    const auto entry = label_robots_.find(take_token(labels, kLabelTerminator));
    if (entry == label_robots_.end()) {
      return {};
    }
    robots &= entry->second;
  }
  return robots;
}

}  // namespace fleetbrain
