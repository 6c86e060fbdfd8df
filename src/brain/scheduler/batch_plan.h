#pragma once

#include "brain/scheduler/cost_model.h"

namespace fleetbrain {

// Standard deviations of the batch time that an announced hold time includes.
inline constexpr double kHoldDeviationCount = 3;

struct BatchPlanInput {
  std::size_t worker_count = 1;
  std::size_t max_batch_size = 1;
  double demand_hz = 0;
  double scene_change_hz = 0;
  Duration horizon{};
  Duration period{};       // The shortest of any served robot.
  Duration round_trip{};   // The mean of the served robots.
  Duration guard_time{};   // By which a request must precede its slot to arrive in time.
  bool can_align = false;  // Most robots can send at the time that a reply names.
  bool was_aligned = false;
};

// How requests form batches. Aligned requests arrive together just before a slot, which is the
// start of one batch. Otherwise they arrive evenly spaced, and wait for the next idle worker.
struct BatchPlan {
  std::size_t batch_size = 1;     // Expected.
  Duration wait_time{};           // Of a request that has just missed the start of a batch.
  Duration hold_time{};           // High quantile for a periodic request, without a backlog.
  Duration slot_interval{};       // 0 if requests are not aligned.
  std::size_t slot_capacity = 0;  // The largest batch that does not delay the worker's next slot.

  [[nodiscard]] bool is_aligned() const { return slot_interval > 0ns; }
  // The longest multiple of slot_interval, up to `period`; `period` itself if there is none.
  [[nodiscard]] Duration round_to_slots(Duration period) const {
    return is_aligned() && period > slot_interval ? (period + 1us) / slot_interval * slot_interval
                                                  : period;
  }
};

// Aligns requests where that shortens the hold time: if the network's and the policy's jitter are
// small against the wait for a worker.
[[nodiscard]] BatchPlan plan_batches(const CostModel& cost_model, const BatchPlanInput& input);

}  // namespace fleetbrain
