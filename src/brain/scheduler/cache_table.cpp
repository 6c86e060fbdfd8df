#include "brain/scheduler/cache_table.h"

#include <algorithm>
#include <tuple>

namespace fleetbrain {

void CacheTable::update_config(const ClusterConfig& config) {
  if (config_ != config.policy.cache) {
    config_ = config.policy.cache;
    std::ranges::fill(slots_, std::vector<Slot>());
  }
  idle_timeout_ = get_cache_idle_timeout(config.control);
  request_period_ = from_seconds(1 / config.control.rate_hz);
}

CacheTable::Slot* CacheTable::find_slot(RobotKey robot_key, const Assignment& assignment) {
  std::vector<Slot>& slots = slots_[assignment.worker_index];
  return assignment.slot_index < slots.size() &&
                 slots[assignment.slot_index].scope.robot_key == robot_key
             ? &slots[assignment.slot_index]
             : nullptr;
}

void CacheTable::assign_worker(BrainTime now, RequestContext& request) {
  Assignment& assignment = assignments_[request.robot_key];
  assignment.request_time = now;
  if (!workers_.is_available(assignment.worker_index) ||
      !is_valid(now, find_slot(request.robot_key, assignment), request)) {
    std::vector<std::size_t> robot_counts(slots_.size());
    for (const auto& [robot_key, other] : assignments_) {
      robot_counts[other.worker_index] += robot_key != request.robot_key ? 1 : 0;
    }
    const auto get_cost = [&](std::size_t index) {
      return std::pair(!workers_.is_available(index), robot_counts[index]);
    };
    for (std::size_t index = 0; index < slots_.size(); ++index) {
      if (get_cost(index) < get_cost(assignment.worker_index)) {
        assignment = {index, SIZE_MAX, now};
      }
    }
  }
  request.worker_index = static_cast<std::uint32_t>(assignment.worker_index);
}

// Admission serves no more robots than there are slots, so a slot in use is taken only briefly,
// while robots arrive or a worker is down.
std::size_t CacheTable::choose_slot(BrainTime now, std::size_t worker_index) {
  std::vector<Slot>& slots = slots_[worker_index];
  const auto get_value = [&](const Slot& slot) {
    const auto assignment = assignments_.find(slot.scope.robot_key);
    const bool is_used = assignment != assignments_.end() &&
                         find_slot(slot.scope.robot_key, assignment->second) == &slot;
    return std::tuple(is_used, slot.use_time == now, slot.scope.task_hash != 0, slot.use_time);
  };
  const auto slot = std::ranges::min_element(slots, {}, get_value);
  if (slot == slots.end() ||
      (std::get<0>(get_value(*slot)) && slots.size() < config_->get_slot_count())) {
    slots.emplace_back();
    return slots.size() - 1;
  }
  return slot - slots.begin();
}

std::size_t CacheTable::open_caches(BrainTime now, std::size_t worker_index,
                                    std::span<const RequestContext> requests,
                                    std::span<PolicyInput> inputs) {
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const RequestContext& request = requests[index];
    Assignment& assignment = assignments_[request.robot_key];
    if (assignment.worker_index != worker_index) {
      assignment = {worker_index, SIZE_MAX, now};
    }
    Slot* slot = find_slot(request.robot_key, assignment);
    const bool is_new = !is_valid(now, slot, request);
    if (slot == nullptr) {
      assignment.slot_index = choose_slot(now, worker_index);
      slot = &slots_[worker_index][assignment.slot_index];
    }
    if (is_new) {
      *slot = {get_scope(request), ++newest_cache_id_, now, request.observation_time};
    }
    slot->use_time = now;
    const Duration age = request.observation_time - slot->refresh_time;
    inputs[index].cache = {
        slot->cache_id, assignment.slot_index, age,
        config_->refresh_rate_hz > 0 && (is_new || age > config_->get_max_age())};
  }
  if (config_->refresh_rate_hz > 0) {
    choose_refreshes(inputs);
  }
  std::size_t refresh_count = 0;
  for (PolicyInput& input : inputs) {
    if (input.cache->needs_refresh) {
      slots_[worker_index][input.cache->slot_index].refresh_time = input.observation_time;
      ++refresh_count;
    }
  }
  return refresh_count;
}

void CacheTable::choose_refreshes(std::span<PolicyInput> inputs) const {
  // The request nearest to the refresh's time performs it.
  const Duration due_age = from_seconds(1 / config_->refresh_rate_hz) - request_period_ / 2;
  std::vector<CacheUse*> due_caches;
  std::size_t refresh_count = 0;
  for (PolicyInput& input : inputs) {
    if (input.cache->needs_refresh) {
      ++refresh_count;
    } else if (input.cache->age >= due_age) {
      due_caches.push_back(&*input.cache);
    }
  }
  std::ranges::stable_sort(due_caches, std::greater{}, &CacheUse::age);
  const std::size_t quota = workers_.get_refresh_model().get_quota(inputs.size());
  for (CacheUse* cache : due_caches) {
    cache->needs_refresh = refresh_count++ < quota;
  }
}

void CacheTable::remove_absent_robots(BrainTime now) {
  boost::unordered::erase_if(assignments_, [&](const auto& entry) {
    return now - entry.second.request_time >= idle_timeout_;
  });
}

}  // namespace fleetbrain
