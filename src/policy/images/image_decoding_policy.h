#pragma once

#include <memory>

#include "fleetbrain/policy.h"
#include "protocol/jpeg_codec.h"

namespace fleetbrain {

// Gives `policy` arrays in place of tensors of ElementType::kJpeg. An input with an image that is
// corrupt or too large is refused, and does not reach `policy`.
class ImageDecodingPolicy final : public Policy {
 public:
  explicit ImageDecodingPolicy(std::unique_ptr<Policy> policy) : policy_(std::move(policy)) {}

  Result<> warm_up() override { return policy_->warm_up(); }
  Result<> compute_chunks(std::span<const PolicyInput> inputs,
                          std::span<Trajectory> chunks) override;
  [[nodiscard]] std::span<const InputFault> get_input_faults() const override {
    return has_images_ ? faults_ : policy_->get_input_faults();
  }
  Result<> check_health() override { return policy_->check_health(); }
  void cancel_calls() override { policy_->cancel_calls(); }

 private:
  Result<> decode_input(const PolicyInput& input, std::size_t max_image_bytes, PolicyInput& output);

  std::unique_ptr<Policy> policy_;
  JpegCodec codec_;
  bool has_images_ = false;  // In the newest batch.
  std::vector<InputFault> faults_;
  std::vector<PolicyInput> decoded_inputs_;  // Keeps the images' memory between batches.
};

}  // namespace fleetbrain
