#include "policy/simulated/simulated_policy.h"

#include <cstdlib>
#include <fstream>

#include "policy/simulated/batch_delay.h"
#include "policy/simulated/input_effect.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// The server's wait between a worker's failure and its warm-up.
constexpr Duration kServerRestartDelay = 200ms;

// Runs at the start of the batch, so that the line survives a kill during it.
void append_failure_log(const SimulatedBatch& batch) {
  const char* path = secure_getenv(kFailureLogVariable);
  if (path == nullptr) {
    return;
  }
  const Duration restart_time = batch.result ? 0s : kServerRestartDelay + kSimulatedRestartTime;
  std::ofstream file(path, std::ios::app);
  file << read_boot_clock().count() << ' ' << (batch.duration + restart_time).count();
  for (const auto& [site_id, robot_id] : batch.failing_robots) {
    file << ' ' << site_id.value << ' ' << robot_id.value;
  }
  file << '\n';
}

}  // namespace

Result<> SimulatedPolicy::compute_chunks(std::span<const PolicyInput> inputs,
                                         std::span<PolicyChunk> chunks) {
  CHECK(inputs.size() == chunks.size());
  const auto start_time = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  const Duration delay = draw_batch_delay(config_, inputs.size(), random_);
  const Duration refresh_delay = draw_refresh_delay(config_, count_refreshes(inputs), random_);
  const std::optional<std::uint8_t> effect = config_.effect;
  lock.unlock();
  batch_ = simulate_batch(inputs, chunks, delay + refresh_delay, effect);
  caches_.use_caches(inputs, chunks, refresh_delay);
  if (!batch_.failing_robots.empty()) {
    append_failure_log(batch_);
  }
  RETURN_IF_ERROR(wait_until(start_time + batch_.duration));
  return batch_.result;
}

Result<> SimulatedPolicy::warm_up() {
  std::unique_lock lock(mutex_);
  const Duration duration = batch_.result ? config_.warm_up_time : kSimulatedRestartTime;
  lock.unlock();
  return duration > 0ns ? wait_until(std::chrono::steady_clock::now() + duration) : Result<>();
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
