#include "policy/simulated/simulated_policy.h"

#include "policy/simulated/batch_delay.h"
#include "policy/simulated/input_effect.h"
#include "support/common/check.h"

namespace fleetbrain {

Result<> SimulatedPolicy::compute_chunks(std::span<const PolicyInput> inputs,
                                         std::span<Trajectory> chunks) {
  CHECK(inputs.size() == chunks.size());
  const auto start_time = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  const Duration delay = draw_batch_delay(config_, inputs.size(), random_);
  lock.unlock();
  batch_ = simulate_batch(inputs, chunks, delay);
  RETURN_IF_ERROR(wait_until(start_time + batch_.duration));
  return batch_.result;
}

Result<> SimulatedPolicy::warm_up() {
  return batch_.result ? Result<>()
                       : wait_until(std::chrono::steady_clock::now() + kSimulatedRestartTime);
}

Result<> SimulatedPolicy::wait_until(std::chrono::steady_clock::time_point end_time) {
  std::unique_lock lock(mutex_);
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
