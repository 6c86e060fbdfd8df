#include "brain/scheduler/scheduler_state.h"

namespace fleetbrain {
namespace {

// A required horizon allows for this many standard deviations of the batch time, and is rounded up
// to a multiple of kHorizonStep.
constexpr double kHorizonDeviationCount = 2;
constexpr Duration kHorizonStep = 50ms;

}  // namespace

Duration SchedulerState::estimate_call_time(double deviation_count) const {
  const CostModel& cost_model = workers.get_cost_model();
  return cost_model.has_samples() ? std::max(cost_model.predict_likely_time(1),
                                             cost_model.predict_upper_time(1, deviation_count))
                                  : example_time;
}

Duration SchedulerState::compute_required_horizon() const {
  const Duration call_time = estimate_call_time(0);
  const Duration round_trip = admission.get_mean_round_trip();
  // If the round trip is most of a turnaround, the cause is the link.
  if (2 * (call_time + (round_trip < call_time ? round_trip : 0ns)) <=
      admission.get_control().horizon) {
    return 0ns;
  }
  const Duration turnaround = estimate_call_time(kHorizonDeviationCount) + round_trip;
  return (2 * turnaround / kHorizonStep + 1) * kHorizonStep;
}

std::string SchedulerState::describe_policy_fault() const {
  const Duration required_horizon = compute_required_horizon();
  if (required_horizon == 0ns) {
    return outputs.describe_corruption();
  }
  return "the policy is too slow: a call takes " + std::to_string(estimate_call_time(0) / 1ms) +
         " ms, which needs horizon_ms = " + std::to_string(required_horizon / 1ms);
}

}  // namespace fleetbrain
