#pragma once

#include <memory>

#include "fleetbrain/policy.h"

namespace fleetbrain {

// Returns the bytes of decoded images that each worker of a brain may hold at a time.
std::size_t compute_image_budget(std::size_t memory_limit_bytes, std::size_t worker_count);

// Gives `policy` arrays in place of tensors of ElementType::kJpeg. A batch whose images exceed
// `image_budget_bytes` takes several calls of `policy`. An input with a corrupt image, or whose own
// images exceed the budget, is refused and does not reach `policy`.
class ImageDecodingPolicy final : public Policy {
 public:
  ImageDecodingPolicy(std::unique_ptr<Policy> policy, std::size_t image_budget_bytes)
      : policy_(std::move(policy)), image_budget_bytes_(image_budget_bytes) {}

  Result<> warm_up() override { return policy_->warm_up(); }
  Result<> compute_chunks(std::span<const PolicyInput> inputs,
                          std::span<Trajectory> chunks) override;
  [[nodiscard]] std::span<const InputFault> get_input_faults() const override {
    return has_images_ ? faults_ : policy_->get_input_faults();
  }
  Result<> check_health() override { return policy_->check_health(); }
  void cancel_calls() override { policy_->cancel_calls(); }
  [[nodiscard]] bool was_terminated() const override { return policy_->was_terminated(); }

 private:
  // The inputs of one call of the policy.
  struct DecodedBatch {
    std::vector<PolicyInput> inputs;
    std::vector<std::size_t> input_indices;  // In the whole batch.
    std::size_t image_bytes = 0;
  };

  [[nodiscard]] Result<std::size_t> count_image_bytes(const PolicyInput& input) const;
  Result<> run_batch(const DecodedBatch& batch, std::span<Trajectory> chunks);

  std::unique_ptr<Policy> policy_;
  std::size_t image_budget_bytes_;
  bool has_images_ = false;  // In the newest batch.
  std::vector<InputFault> faults_;
};

}  // namespace fleetbrain
