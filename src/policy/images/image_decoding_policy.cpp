#include "policy/images/image_decoding_policy.h"

#include <algorithm>

#include "support/common/check.h"

namespace fleetbrain {
namespace {

// Each input has an equal share, so that no robot's images displace another's.
constexpr std::size_t kMaxDecodedBatchBytes = 1 << 30;

bool has_jpeg_tensor(const PolicyInput& input) {
  return std::ranges::count(input.tensors, ElementType::kJpeg, &Tensor::element_type) > 0;
}

}  // namespace

Result<> ImageDecodingPolicy::decode_input(const PolicyInput& input, std::size_t max_image_bytes,
                                           PolicyInput& output) {
  output = input;
  std::size_t image_bytes = 0;
  for (std::size_t index = 0; index < input.tensors.size(); ++index) {
    const Tensor& tensor = input.tensors[index];
    if (tensor.element_type == ElementType::kJpeg) {
      RETURN_IF_ERROR(add_decoded_bytes(tensor, max_image_bytes, image_bytes));
      RETURN_IF_ERROR(codec_.decompress_image(tensor, output.tensors[index]));
    }
    // Otherwise each of these buffers would keep the size of the largest image that it has held.
    if (std::string& data = output.tensors[index].data; data.capacity() > 2 * data.size()) {
      data.shrink_to_fit();
    }
  }
  return {};
}

Result<> ImageDecodingPolicy::compute_chunks(std::span<const PolicyInput> inputs,
                                             std::span<Trajectory> chunks) {
  has_images_ = std::ranges::any_of(inputs, has_jpeg_tensor);
  if (!has_images_) {
    return policy_->compute_chunks(inputs, chunks);
  }
  faults_.clear();
  decoded_inputs_.resize(std::max(decoded_inputs_.size(), inputs.size()));
  const std::size_t max_image_bytes =
      std::min(kMaxDecodedImageBytes, kMaxDecodedBatchBytes / inputs.size());
  std::vector<std::size_t> input_indices;  // Of the inputs that reach the policy.
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    PolicyInput& output = decoded_inputs_[input_indices.size()];
    if (const Result<> result = decode_input(inputs[index], max_image_bytes, output)) {
      input_indices.push_back(index);
    } else {
      output = {};
      faults_.push_back({index, /*has_raised=*/false, result.error().message});
    }
  }
  const std::size_t input_count = input_indices.size();
  std::ranges::fill(chunks.subspan(input_count), Trajectory{});
  if (input_count == 0) {
    return {};
  }
  RETURN_IF_ERROR(policy_->compute_chunks(std::span(decoded_inputs_).first(input_count),
                                          chunks.first(input_count)));
  for (std::size_t index = input_count; index-- > 0 && input_indices[index] != index;) {
    std::swap(chunks[index], chunks[input_indices[index]]);
  }
  for (const InputFault& fault : policy_->get_input_faults()) {
    faults_.emplace_back(fault).input_index = input_indices.at(fault.input_index);
  }
  std::ranges::sort(faults_, {}, &InputFault::input_index);
  return {};
}

}  // namespace fleetbrain
