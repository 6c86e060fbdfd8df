#include "policy/images/image_decoding_policy.h"

#include <algorithm>

#include "policy/images/jpeg_decoder.h"
#include "protocol/jpeg_codec.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxWorkerImageBytes = 1 << 30;
// An image also exists in the adapter's message, and twice in a Python worker. A progressive file
// needs up to six times its size while it is decoded.
constexpr std::size_t kMemoryBytesPerImageByte = 32;

bool has_jpeg_tensor(const PolicyInput& input) {
  return std::ranges::count(input.tensors, ElementType::kJpeg, &Tensor::element_type) > 0;
}

Result<PolicyInput> decode_input(const PolicyInput& input) {
  PolicyInput output = input;
  for (std::size_t index = 0; index < input.tensors.size(); ++index) {
    if (input.tensors[index].element_type == ElementType::kJpeg) {
      RETURN_IF_ERROR(decompress_image(input.tensors[index], output.tensors[index]));
    }
  }
  return output;
}

}  // namespace

std::size_t compute_image_budget(std::size_t memory_limit_bytes, std::size_t worker_count) {
  return std::min(kMaxWorkerImageBytes,
                  memory_limit_bytes / kMemoryBytesPerImageByte / worker_count);
}

Result<std::size_t> ImageDecodingPolicy::count_image_bytes(const PolicyInput& input) const {
  std::size_t image_bytes = 0;
  for (const Tensor& tensor : input.tensors) {
    if (tensor.element_type == ElementType::kJpeg) {
      RETURN_IF_ERROR(add_decoded_bytes(tensor, kMaxDecodedImageBytes, image_bytes));
    }
  }
  if (image_bytes > image_budget_bytes_) {
    return Error{"the images decode to " + std::to_string(image_bytes) +
                 " bytes, and the brain's memory limit allows a worker " +
                 std::to_string(image_budget_bytes_)};
  }
  return image_bytes;
}

Result<> ImageDecodingPolicy::run_batch(const DecodedBatch& batch, std::span<Trajectory> chunks) {
  if (batch.inputs.empty()) {
    return {};
  }
  std::vector<Trajectory> batch_chunks(batch.inputs.size());
  RETURN_IF_ERROR(policy_->compute_chunks(batch.inputs, batch_chunks));
  for (std::size_t index = 0; index < batch_chunks.size(); ++index) {
    chunks[batch.input_indices[index]] = std::move(batch_chunks[index]);
  }
  for (const InputFault& fault : policy_->get_input_faults()) {
    faults_.emplace_back(fault).input_index = batch.input_indices.at(fault.input_index);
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
  DecodedBatch batch;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const Result<std::size_t> image_bytes = count_image_bytes(inputs[index]);
    if (image_bytes && batch.image_bytes + *image_bytes > image_budget_bytes_) {
      RETURN_IF_ERROR(run_batch(std::exchange(batch, {}), chunks));
    }
    if (auto input = image_bytes ? decode_input(inputs[index]) : image_bytes.error()) {
      batch.inputs.push_back(*std::move(input));
      batch.input_indices.push_back(index);
      batch.image_bytes += *image_bytes;
    } else {
      chunks[index] = {};
      faults_.push_back({index, /*has_raised=*/false, input.error().message});
    }
  }
  RETURN_IF_ERROR(run_batch(batch, chunks));
  std::ranges::sort(faults_, {}, &InputFault::input_index);
  return {};
}

}  // namespace fleetbrain
