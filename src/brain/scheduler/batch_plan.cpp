#include "brain/scheduler/batch_plan.h"

#include <cmath>

#include "brain/scheduler/rate_plan.h"

namespace fleetbrain {
namespace {

// Alignment starts if it saves this fraction of the wait for a worker, and ends below its square.
constexpr double kMinAlignmentGain = 0.75;

double divide_durations(Duration dividend, Duration divisor) {
  return to_seconds(dividend) / to_seconds(std::max(divisor, 1ns));
}

class BatchPlanner {
 public:
  BatchPlanner(const CostModel& cost_model, const BatchPlanInput& input)
      : cost_model_(cost_model),
        input_(input),
        worker_count_(static_cast<double>(input.worker_count)),
        efficient_size_(cost_model.find_efficient_size(input.max_batch_size)) {}

  // The interval between the starts of batches of `size` on saturated workers.
  [[nodiscard]] Duration predict_interval(std::size_t size, double utilization = 1) const {
    return scale_duration(cost_model_.predict_time(size), 1 / (worker_count_ * utilization));
  }

  // Batches grow until the workers keep up. A request waits for one of them, then for its own.
  [[nodiscard]] BatchPlan plan_even_arrivals() const {
    std::size_t size = 1;
    while (size < efficient_size_ &&
           count_requests(predict_interval(size, kTargetUtilization)) > size) {
      ++size;
    }
    // Twice the mean wait for workers whose batches start at independent times.
    const double wait_fraction = 2 / (worker_count_ + 1);
    const Duration wait_time = scale_duration(cost_model_.predict_time(size), wait_fraction);
    return {.batch_size = size,
            .wait_time = wait_time,
            .hold_time = predict_upper_total(size, wait_fraction)};
  }

  [[nodiscard]] bool allows_retry(const BatchPlan& plan) const {
    return input_.period + 2 * (plan.hold_time + input_.round_trip) <= input_.horizon;
  }

  // Prefers an interval that divides the period, so that each robot keeps its period exactly: the
  // shortest one with capacity for an extra request, or else the one with the most capacity.
  [[nodiscard]] BatchPlan plan_slots() const {
    BatchPlan best;
    double best_capacity = 0;  // In requests for each period.
    for (std::size_t size = 2; size <= input_.max_batch_size; ++size) {
      const double slot_count =
          std::floor(divide_durations(input_.period, compute_min_slot_interval(size)));
      const double capacity = slot_count * static_cast<double>(size);
      if (capacity > best_capacity) {
        best = make_slot_plan(scale_duration(input_.period, 1 / slot_count), size);
        best_capacity = slot_count * static_cast<double>(best.slot_capacity);
        if (best.slot_capacity > best.batch_size) {
          break;
        }
      }
    }
    if (best_capacity >= static_cast<double>(count_requests(input_.period))) {
      return best;
    }
    // Any other interval varies each robot's period by as much as it shortens the hold time, which
    // pays only if coverage is short. Each reply must arrive before the request whose slot it
    // names.
    if (allows_retry(plan_even_arrivals())) {
      return {};
    }
    // The slack for jitter is given up as far as the demand requires.
    const Duration required_interval =
        from_seconds(kMaxUtilization * kMaxUtilization * static_cast<double>(efficient_size_) /
                     input_.demand_hz);
    const Duration interval =
        std::max(std::min(required_interval, compute_min_slot_interval(efficient_size_)),
                 predict_interval(efficient_size_, kMaxUtilization));
    const BatchPlan saturated = make_slot_plan(interval + 1ns, efficient_size_);
    const Duration shortest_gap = input_.period - input_.period % saturated.slot_interval;
    return saturated.hold_time + input_.round_trip < shortest_gap ? saturated : BatchPlan{};
  }

 private:
  // High quantile of the time of one batch plus `wait_fraction` of another.
  [[nodiscard]] Duration predict_upper_total(std::size_t size, double wait_fraction) const {
    const double batch_count = 1 + wait_fraction;
    return scale_duration(
        cost_model_.predict_upper_time(
            size, kHoldDeviationCount * std::hypot(1.0, wait_fraction) / batch_count),
        batch_count);
  }

  [[nodiscard]] Duration compute_min_slot_interval(std::size_t size) const {
    return scale_duration(cost_model_.predict_slot_time(size), 1 / worker_count_);
  }

  [[nodiscard]] std::size_t count_requests(Duration interval) const {
    return static_cast<std::size_t>(
        std::ceil(input_.demand_hz * to_seconds(interval) * (1 - 1e-6)));
  }

  [[nodiscard]] BatchPlan make_slot_plan(Duration interval, std::size_t capacity) const {
    while (capacity < input_.max_batch_size &&
           compute_min_slot_interval(capacity + 1) <= interval) {
      ++capacity;
    }
    const std::size_t size = std::clamp<std::size_t>(count_requests(interval), 1, capacity);
    // The worker's previous batch can be late too, unless the slot has more than the minimum slack.
    const Duration slack = scale_duration(
        std::max(interval - compute_min_slot_interval(capacity), 0ns), worker_count_);
    const Duration compute_time =
        std::max(cost_model_.predict_upper_time(size, kHoldDeviationCount),
                 predict_upper_total(size, 1) - cost_model_.predict_time(size) - slack);
    return {size, interval, input_.guard_time + compute_time, interval, capacity};
  }

  const CostModel& cost_model_;
  const BatchPlanInput& input_;
  double worker_count_;
  std::size_t efficient_size_;
};

}  // namespace

BatchPlan plan_batches(const CostModel& cost_model, const BatchPlanInput& input) {
  const BatchPlanner planner(cost_model, input);
  const BatchPlan even = planner.plan_even_arrivals();
  // The request after a scene change is never aligned, and waits longer for a slot than for a
  // worker.
  if (even.batch_size == 1 || !input.can_align ||
      input.scene_change_hz * to_seconds(even.wait_time) > 1 - kMinAlignmentGain) {
    return even;
  }
  const BatchPlan aligned = planner.plan_slots();
  const double gain = divide_durations(even.hold_time - aligned.hold_time, even.wait_time);
  return aligned.is_aligned() &&
                 gain >=
                     kMinAlignmentGain *
                         (input.was_aligned || !planner.allows_retry(even) ? kMinAlignmentGain : 1)
             ? aligned
             : even;
}

}  // namespace fleetbrain
