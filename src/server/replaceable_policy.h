#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <shared_mutex>
#include <string>

#include "config/cluster_config.h"
#include "fleetbrain/policy.h"

namespace fleetbrain {

// One worker's policy, which can be replaced by that of another model version. The previous one is
// destroyed first, so the accelerator never holds two models.
class ReplaceablePolicy final : public Policy {
 public:
  // Called on the worker's thread.
  using Factory = std::function<Result<std::unique_ptr<Policy>>(const std::string& version)>;

  ReplaceablePolicy(std::string version, Factory factory)
      : factory_(std::move(factory)), version_(std::move(version)) {}

  // These three may be called from any thread. After a request, the present policy's calls fail,
  // and the next warm_up replaces it.
  void request_version(const std::string& version);
  [[nodiscard]] bool is_outdated() const;
  // Applies the reloadable settings of the present version.
  void update_config(const PolicyConfig& config);

  Result<> warm_up() override;
  Result<> compute_chunks(std::span<const PolicyInput> inputs,
                          std::span<PolicyChunk> chunks) override {
    return policy_->compute_chunks(inputs, chunks);
  }
  void predict_batch(std::span<const SharedTensors> tensors, bool is_final) override;
  void transfer_predicted_inputs() override;
  void submit_batch(std::span<const PolicyInput> inputs) override { policy_->submit_batch(inputs); }
  [[nodiscard]] std::span<const InputFault> get_input_faults() const override {
    return policy_->get_input_faults();
  }
  Result<> check_health() override;
  void cancel_calls() override;
  [[nodiscard]] bool was_terminated() const override {
    return policy_ && policy_->was_terminated();
  }

 private:
  Factory factory_;
  // Only the worker's thread changes policy_, so it reads that without the mutex.
  mutable std::shared_mutex mutex_;
  std::unique_ptr<Policy> policy_;  // nullptr until warm_up has created it.
  std::string version_;
  bool is_outdated_ = false;
  bool is_cancelled_ = false;
};

}  // namespace fleetbrain
