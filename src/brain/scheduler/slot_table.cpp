#include "brain/scheduler/slot_table.h"

#include <algorithm>
#include <tuple>

namespace fleetbrain {

void SlotTable::update_plan(BrainTime now, const BatchPlan& plan, Duration horizon) {
  plan_ = plan;
  while (!slots_.empty() && (!plan.is_aligned() || slots_.front().time < now - horizon)) {
    slots_.pop_front();
  }
  if (!plan.is_aligned()) {
    return;
  }
  // Future slots without a reservation are created again with the new slot_interval.
  while (!slots_.empty() && slots_.back().time > now && slots_.back().request_count == 0) {
    slots_.pop_back();
  }
  if (slots_.empty()) {
    slots_.push_back({now});
  }
}

void SlotTable::extend_slots(BrainTime time) {
  while (!slots_.empty() && slots_.back().time < time) {
    slots_.push_back({slots_.back().time + plan_.slot_interval});
  }
}

std::optional<BrainTime> SlotTable::reserve_slot(BrainTime earliest, BrainTime preferred,
                                                 BrainTime latest, BrainTime limit) {
  extend_slots(limit);
  const auto begin = std::ranges::lower_bound(slots_, earliest, {}, &Slot::time);
  const auto end = std::ranges::upper_bound(begin, slots_.end(), limit, {}, &Slot::time);
  if (begin == end) {
    return std::nullopt;
  }
  Slot& slot = *std::ranges::min_element(begin, end, {}, [&](const Slot& candidate) {
    return std::make_tuple(candidate.request_count >= plan_.slot_capacity, candidate.time > latest,
                           std::chrono::abs(candidate.time - preferred));
  });
  ++slot.request_count;
  return slot.time;
}

void SlotTable::cancel_reservation(BrainTime slot_time) {
  const auto slot = std::ranges::lower_bound(slots_, slot_time, {}, &Slot::time);
  if (slot != slots_.end() && slot->time == slot_time && slot->request_count > 0) {
    --slot->request_count;
  }
}

BrainTime SlotTable::find_start_time(BrainTime arrival_time) const {
  if (slots_.empty()) {
    return arrival_time;
  }
  const BrainTime time = std::max(arrival_time, started_time_ + 1ns);
  if (const auto slot = std::ranges::lower_bound(slots_, time, {}, &Slot::time);
      slot != slots_.end()) {
    return slot->time;
  }
  const BrainTime last_time = slots_.back().time;
  return last_time + ((time - 1ns - last_time) / plan_.slot_interval + 1) * plan_.slot_interval;
}

}  // namespace fleetbrain
