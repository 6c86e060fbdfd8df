#include "brain/scheduler/batch_plan.h"

#include <cmath>

#include "brain/scheduler/rate_plan.h"

namespace fleetbrain {
namespace {

// Standard deviations of the batch time that a planned hold time includes.
constexpr double kHoldDeviationCount = 2.5;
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
    return {.batch_size = size,
            .hold_time = predict_interval(size) +
                         cost_model_.predict_upper_time(
                             size, kHoldDeviationCount * std::hypot(1.0, 1 / worker_count_))};
  }

  // Prefers an interval that divides the period, so that each robot keeps its period exactly: the
  // shortest one with capacity for an extra request, or else the one with the most capacity.
  [[nodiscard]] BatchPlan plan_slots() const {
    BatchPlan best;
    double best_capacity = 0;  // In requests for each period.
    for (std::size_t size = 2; size <= input_.max_batch_size; ++size) {
      const double slot_count =
          std::floor(divide_durations(input_.period, predict_interval(size, kMaxUtilization)));
      const double capacity = slot_count * static_cast<double>(size);
      if (capacity > best_capacity &&
          capacity >= static_cast<double>(count_requests(input_.period))) {
        best = make_slot_plan(scale_duration(input_.period, 1 / slot_count), size);
        best_capacity = capacity;
        if (best.slot_capacity > best.batch_size) {
          break;
        }
      }
    }
    if (best.is_aligned()) {
      return best;
    }
    // With any other interval, each reply must arrive before the request whose slot it names.
    best =
        make_slot_plan(predict_interval(efficient_size_, kMaxUtilization) + 1ns, efficient_size_);
    const Duration shortest_gap = input_.period - input_.period % best.slot_interval;
    return best.hold_time + input_.round_trip < shortest_gap ? best : BatchPlan{};
  }

 private:
  [[nodiscard]] std::size_t count_requests(Duration interval) const {
    return static_cast<std::size_t>(
        std::ceil(input_.demand_hz * to_seconds(interval) * (1 - 1e-6)));
  }

  [[nodiscard]] BatchPlan make_slot_plan(Duration interval, std::size_t capacity) const {
    while (capacity < input_.max_batch_size &&
           predict_interval(capacity + 1, kMaxUtilization) <= interval) {
      ++capacity;
    }
    const std::size_t size = std::clamp<std::size_t>(count_requests(interval), 1, capacity);
    // Either the request's own batch is slow, or that and the worker's previous one are.
    const Duration slack = scale_duration(interval - predict_interval(size), worker_count_);
    const Duration compute_time = std::max(
        cost_model_.predict_upper_time(size, kHoldDeviationCount),
        cost_model_.predict_upper_time(size, kHoldDeviationCount * std::sqrt(2.0)) - slack);
    return {size, input_.guard_time + compute_time, interval, capacity};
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
  if (even.batch_size == 1) {
    return even;
  }
  const BatchPlan aligned = planner.plan_slots();
  const double gain = divide_durations(even.hold_time - aligned.hold_time,
                                       planner.predict_interval(even.batch_size));
  return aligned.is_aligned() &&
                 gain >= kMinAlignmentGain * (input.was_aligned ? kMinAlignmentGain : 1)
             ? aligned
             : even;
}

}  // namespace fleetbrain
