#include "ledger/placement/task_leveler.h"

#include <cmath>

#include "protocol/sync_delays.h"
#include "support/common/labels.h"

namespace fleetbrain {
namespace {

// The fraction of a brain's capacity that robots with tasks may need at the minimum rate. The rest
// covers the assignments of other sites that no report shows yet.
constexpr double kMaxTaskLoad = 0.9;
// Higher, so that a backlog of shared tasks does not starve pinned ones.
constexpr double kMaxPinnedTaskLoad = (1 + kMaxTaskLoad) / 2;
static_assert(kAmpleCapacityLoad < kMaxTaskLoad && kMaxPinnedTaskLoad < 1);
// The standard errors by which an extrapolated capacity is lowered.
constexpr double kCapacityErrorCount = 2;
// The slots beyond the running tasks that a report offers, so that larger batches get measured.
// At kMaxTaskLoad, that is at least one more task.
constexpr double kExplorationSlotCount = 1.5;

// The number of working robots that fit at the minimum rate. Held robots form no batches, so the
// capacity for them is an extrapolation from small batches, which tasks then confirm in steps.
double count_task_slots(const proto::LoadReport& report) {
  const double slot_count = report.capacity_hz() / report.min_rate_hz();
  if (report.held_robot_count() == 0) {
    return slot_count;
  }
  const double likely_count = std::exp(-kCapacityErrorCount * report.capacity_error()) * slot_count;
  if (report.proven_capacity_hz() <= 0) {
    return likely_count;
  }
  const double explored_count =
      report.is_batch_size_growing()
          ? 0
          : (report.task_robot_count() + kExplorationSlotCount) / kMaxTaskLoad;
  return std::max<double>(report.proven_capacity_hz() / report.min_rate_hz(),
                          std::min(likely_count, explored_count));
}

}  // namespace

bool is_layout_excluded(BrainTime now, const BrainView& owner, RobotId robot_id) {
  return owner.report && !PoolView::is_lost(now, owner) &&
         std::ranges::count(owner.report->excluded_robot_ids(), robot_id.value) > 0;
}

double compute_activation_cost(const BrainView& owner, double link_pressure) {
  return std::max(owner.get_current_load(), std::lerp(kAmpleCapacityLoad, 1.0, link_pressure));
}

double compute_link_pressure(const proto::LinkReport& link) {
  const double reduction =
      link.size_reduction_percent() / 200.0 + link.rate_reduction_percent() / 200.0;
  const double level = static_cast<int>(link.degradation()) + reduction;
  return std::clamp(level / static_cast<int>(proto::LINK_DEGRADATION_SHEDDING), 0.0, 1.0);
}

bool TaskLeveler::has_task_capacity(BrainTime now, const BrainView& owner,
                                    const TaskCandidate& candidate) {
  return !is_layout_excluded(now, owner, candidate.robot_id) && request_slot(now, owner, candidate);
}

bool TaskLeveler::has_served_candidate(BrainTime now, const TaskCandidate& candidate) const {
  const auto served = served_candidate_times_.find(candidate.task_labels);
  return served != served_candidate_times_.end() && now < served->second + kSyncInterval;
}

bool TaskLeveler::request_slot(BrainTime now, const BrainView& owner,
                               const TaskCandidate& candidate) {
  std::vector<Reservation>& queue = reservations_[owner.id];
  std::erase_if(queue, [&](const Reservation& entry) { return entry.expiry_time <= now; });
  const Reservation::Key key = candidate.has_pinned_task ? Reservation::Key(candidate.robot_id)
                                                         : std::string(candidate.task_labels);
  const auto entry = std::ranges::find(queue, key, &Reservation::key);
  const bool has_capacity = has_free_slot(now, owner, candidate, entry - queue.begin());
  if (!has_capacity && (candidate.has_pinned_task || !candidate.task_labels.empty())) {
    const BrainTime expiry_time = now + 2 * kSyncInterval;
    if (entry == queue.end()) {
      queue.push_back({key, expiry_time});
    } else {
      entry->expiry_time = expiry_time;
    }
  }
  return has_capacity;
}

bool TaskLeveler::has_free_slot(BrainTime now, const BrainView& owner,
                                const TaskCandidate& candidate,
                                std::ptrdiff_t reserved_count) const {
  if (!owner.report || PoolView::is_lost(now, owner) || owner.report->min_rate_hz() <= 0 ||
      wake_ups_.contains(candidate.robot_id)) {
    return true;
  }
  const proto::LoadReport& report = *owner.report;
  const bool has_held_robots = report.held_robot_count() > 0;
  const double slot_count = count_task_slots(report);
  if (report.shed_robot_count() == 0 && report.robot_count() <= slot_count) {
    return true;
  }
  const auto pending_count =
      static_cast<double>(std::ssize(owner.activation_times) +
                          std::ranges::count(wake_ups_, owner.id, [](const auto& entry) {
                            return entry.second.owner_id;
                          }));
  if (slot_count <= 0) {
    // The first task measures the capacity.
    return !has_held_robots || (report.can_serve() && pending_count == 0);
  }
  const double max_load = candidate.has_pinned_task ? kMaxPinnedTaskLoad : kMaxTaskLoad;
  const double free_count =
      std::max(std::floor(max_load * slot_count), 1.0) - report.task_robot_count();
  // Every site acts on the same report, so each takes only its fraction of free_count.
  const double site_fraction = (report.site_robot_count() + 1.0) / (report.robot_count() + 1.0);
  return pending_count + static_cast<double>(reserved_count) < free_count * site_fraction;
}

// A candidate is selected unless kSelectionWindow has had a cheaper one for every waiting task.
// The selection rate is then shared_task_count / kSelectionWindow, for a site of any size.
bool TaskLeveler::select_candidate(BrainTime now, const BrainView& owner,
                                   const TaskCandidate& candidate) {
  expire_wake_ups(now);
  served_candidate_times_[std::string(candidate.task_labels)] = now;
  if (candidate.has_pinned_task) {
    return true;
  }
  while (!rejections_.empty() && now - rejections_.front().time >= kSelectionWindow) {
    rejections_.pop_front();
  }
  const double cost = compute_activation_cost(owner, candidate.link_pressure);
  std::size_t remaining_count = candidate.shared_task_count;
  for (auto entry = rejections_.begin(); remaining_count > 0 && entry != rejections_.end();
       ++entry) {
    remaining_count -=
        entry->cost < cost && includes_labels(entry->labels, candidate.task_labels) ? 1 : 0;
  }
  if (remaining_count == 0) {
    rejections_.push_back({now, cost, std::string(candidate.labels)});
  }
  return remaining_count > 0;
}

// A wake-up sheds another robot, so shared tasks cause one only if no served robot takes them.
bool TaskLeveler::select_shed_candidate(BrainTime now, const BrainView& owner,
                                        const TaskCandidate& candidate) {
  expire_wake_ups(now);
  // A layout displaces another one only while that has no task.
  if (is_layout_excluded(now, owner, candidate.robot_id) && owner.report->task_robot_count() > 0) {
    return false;
  }
  if (wake_ups_.contains(candidate.robot_id)) {
    return true;
  }
  const auto is_competitor = [&](const auto& entry) {
    return includes_labels(entry.second.labels, candidate.task_labels);
  };
  const bool is_needed =
      candidate.has_pinned_task ||
      (!has_served_candidate(now, candidate) && candidate.shared_task_count > 0 &&
       std::cmp_greater(candidate.shared_task_count,
                        std::ranges::count_if(wake_ups_, is_competitor)));
  if (!is_needed || !request_slot(now, owner, candidate)) {
    return false;
  }
  wake_ups_.emplace(candidate.robot_id, WakeUp{now, owner.id, std::string(candidate.labels)});
  return true;
}

void TaskLeveler::record_claim(BrainTime now, BrainView& owner, RobotId robot_id,
                               std::string_view task_labels) {
  wake_ups_.erase(robot_id);
  std::erase_if(reservations_[owner.id], [&](const Reservation& entry) {
    return entry.key == Reservation::Key(robot_id) ||
           entry.key == Reservation::Key(std::string(task_labels));
  });
  owner.activation_times.push_back(now);
}

void TaskLeveler::expire_wake_ups(BrainTime now) {
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kSyncInterval;
    std::erase_if(reservations_, [&](const auto& entry) {
      return std::ranges::all_of(entry.second, [&](const Reservation& reservation) {
        return reservation.expiry_time <= now;
      });
    });
    std::erase_if(served_candidate_times_,
                  [&](const auto& entry) { return now - entry.second >= kSyncInterval; });
  }
  std::erase_if(wake_ups_,
                [&](const auto& entry) { return now - entry.second.time >= kSyncInterval; });
}

}  // namespace fleetbrain
