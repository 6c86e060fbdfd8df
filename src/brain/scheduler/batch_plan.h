#pragma once

#include "brain/scheduler/cost_model.h"

namespace fleetbrain {

struct BatchPlanInput {
  std::size_t worker_count = 1;
  std::size_t max_batch_size = 1;
  double demand_hz = 0;
  Duration period{};      // The shortest of any served robot.
  Duration round_trip{};  // The mean of the served robots.
  Duration guard_time{};  // By which a request must precede its slot to arrive in time.
  bool was_aligned = false;
};

// How requests form batches. Aligned requests arrive together just before a slot, which is the
// start of one batch. Otherwise they arrive evenly spaced, and wait for the next idle worker.
struct BatchPlan {
  std::size_t batch_size = 1;     // Expected.
  Duration hold_time{};           // High quantile for a periodic request, without a backlog.
  Duration slot_interval{};       // 0 if requests are not aligned.
  std::size_t slot_capacity = 0;  // The largest batch that does not delay the worker's next slot.

  [[nodiscard]] bool is_aligned() const { return slot_interval > 0ns; }
};

// Aligns requests where that shortens the hold time: if the network's and the policy's jitter are
// small against the wait for a worker.
[[nodiscard]] BatchPlan plan_batches(const CostModel& cost_model, const BatchPlanInput& input);

}  // namespace fleetbrain
