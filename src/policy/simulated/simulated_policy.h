#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>

#include "config/cluster_config.h"
#include "policy/simulated/simulated_batch.h"
#include "policy/simulated/simulated_caches.h"
#include "support/common/random.h"

namespace fleetbrain {

// The toy arm's planner behind a simulated accelerator. A batch takes the drawn delay in total: the
// thread plans, then waits for the remainder.
class SimulatedPolicy final : public Policy {
 public:
  SimulatedPolicy(const SimulatedPolicyConfig& config, std::uint64_t random_seed)
      : config_(config), random_(random_seed) {}

  Result<> warm_up() override;
  Result<> compute_chunks(std::span<const PolicyInput> inputs,
                          std::span<PolicyChunk> chunks) override;
  [[nodiscard]] std::span<const InputFault> get_input_faults() const override {
    return batch_.faults;
  }
  void cancel_calls() override;

  // Applies from the next batch. May be called from any thread.
  void update_config(const SimulatedPolicyConfig& config);

 private:
  // Fails once the policy is cancelled.
  Result<> wait_until(std::chrono::steady_clock::time_point end_time);

  SimulatedBatch batch_;  // The newest.
  SimulatedCaches caches_;
  std::mutex mutex_;
  std::condition_variable cancelled_;
  SimulatedPolicyConfig config_;
  Random random_;
  bool is_cancelled_ = false;
};

}  // namespace fleetbrain
