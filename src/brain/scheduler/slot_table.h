#pragma once

#include <deque>
#include <optional>

#include "brain/scheduler/batch_plan.h"

namespace fleetbrain {

// The planned start times of aligned batches, and the number of requests reserved in each. A slot
// keeps its time when the plan changes, because robots have been told that time.
class SlotTable {
 public:
  // Keeps the slots of the last `horizon`: a reply can be later than the request that it schedules.
  void update_plan(BrainTime now, const BatchPlan& plan, Duration horizon);

  // Reserves the slot in [earliest, limit] that is not full, then not after `latest`, then nearest
  // to `preferred`. Returns its time, or nullopt if there is no slot in that range.
  std::optional<BrainTime> reserve_slot(BrainTime earliest, BrainTime preferred, BrainTime latest,
                                        BrainTime limit);
  void cancel_reservation(BrainTime slot_time);
  // The time of the first slot, at or after `arrival_time`, whose batch has not started.
  // `arrival_time` itself if requests are not aligned.
  [[nodiscard]] BrainTime find_start_time(BrainTime arrival_time) const;
  // The batch counts for every slot up to `time`.
  void record_batch_start(BrainTime time) { started_time_ = time; }

 private:
  struct Slot {
    BrainTime time;
    std::size_t request_count = 0;
  };

  void extend_slots(BrainTime time);

  BatchPlan plan_;
  std::deque<Slot> slots_;  // By time. Empty if and only if requests are not aligned.
  BrainTime started_time_ = BrainTime::min();
};

}  // namespace fleetbrain
