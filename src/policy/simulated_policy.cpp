#include "policy/simulated_policy.h"

#include "common/check.h"
#include "policy/batch_delay.h"
#include "policy/toy_planner.h"

namespace fleetbrain {

Result<> SimulatedPolicy::compute_chunks(std::span<const PolicyInput> inputs,
                                         std::span<Trajectory> chunks) {
  CHECK(inputs.size() == chunks.size());
  const auto start_time = std::chrono::steady_clock::now();
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    toy_arm::plan_chunk(inputs[index], chunks[index]);
  }
  std::unique_lock lock(mutex_);
  const auto end_time = start_time + draw_batch_delay(config_, inputs.size(), random_);
  if (std::chrono::steady_clock::now() < end_time) {
    cancelled_.wait_until(lock, end_time, [this] { return is_cancelled_; });
  }
  if (is_cancelled_) {
    return Error{"the simulated policy was cancelled"};
  }
  return {};
}

void SimulatedPolicy::cancel_calls() {
  const std::lock_guard lock(mutex_);
  is_cancelled_ = true;
  cancelled_.notify_all();
}

void SimulatedPolicy::update_config(const SimulatedPolicyConfig& config) {
  const std::lock_guard lock(mutex_);
  config_ = config;
}

}  // namespace fleetbrain
