#include "robot/observation/image_compressor.h"

#include <algorithm>
#include <cmath>

#include "support/common/check.h"

namespace fleetbrain {
namespace {

// Leaves room for the next frame to be larger, which would cost a second pass.
constexpr double kTargetBudgetFraction = 0.97;
// The quantization scale is about proportional to the file size to the power of minus this.
constexpr double kScaleExponent = 2;

}  // namespace

const JpegOptions& get_image_options(const RuntimeOptions& options) {
  return options.video.tensor_names.empty() ? options.jpeg : options.video;
}

Result<> validate_image_options(const RuntimeOptions& runtime_options) {
  const bool has_video = !runtime_options.video.tensor_names.empty();
  if (has_video && !runtime_options.jpeg.tensor_names.empty()) {
    return Error{"jpeg and video both name tensors, expected only one of them to"};
  }
  const JpegOptions& options = get_image_options(runtime_options);
  if (options.min_quality < 1 || options.min_quality > options.max_quality ||
      options.max_quality > 100) {
    return Error{std::string(has_video ? "video" : "jpeg") +
                 " has min_quality=" + std::to_string(options.min_quality) +
                 " and max_quality=" + std::to_string(options.max_quality) +
                 ", expected 1 <= min_quality <= max_quality <= 100"};
  }
  return {};
}

bool is_compressible(const JpegOptions& options, const Tensor& tensor) {
  return tensor.element_type != ElementType::kJpeg &&
         std::ranges::count(options.tensor_names, tensor.name) > 0;
}

std::size_t compute_image_budget(std::size_t byte_budget, std::size_t other_bytes) {
  const std::size_t max_bytes =
      byte_budget == 0 ? kMaxObservationBytes : std::min(byte_budget, kMaxObservationBytes);
  return std::max(max_bytes, other_bytes + 1) - other_bytes;
}

int ImageCompressor::predict_quality(double image_budget, double exponent) const {
  const double size_ratio = image_bytes_ / (kTargetBudgetFraction * image_budget);
  return std::clamp(
      convert_scale_to_quality(convert_quality_to_scale(quality_) * std::pow(size_ratio, exponent)),
      options_.min_quality, options_.max_quality);
}

Result<> ImageCompressor::run_pass(std::span<const Tensor> tensors, std::span<Tensor> images) {
  ++pass_count_;
  image_bytes_ = 0;
  auto image = images.begin();
  for (const Tensor& tensor : tensors) {
    if (is_compressible(options_, tensor)) {
      RETURN_IF_ERROR(encoder_.compress_image(tensor, quality_, *image));
      image_bytes_ += static_cast<double>(image->data.size());
      ++image;
    }
  }
  return {};
}

Result<int> ImageCompressor::compress_images(std::span<const Tensor> tensors,
                                             std::size_t byte_budget, std::vector<Tensor>& images) {
  std::size_t image_count = 0;
  std::size_t raw_image_bytes = 0;
  std::size_t other_bytes = 0;
  for (const Tensor& tensor : tensors) {
    if (is_compressible(options_, tensor)) {
      ++image_count;
      RETURN_IF_ERROR(add_decoded_bytes(tensor, kMaxDecodedImageBytes, raw_image_bytes));
    } else {
      other_bytes += tensor.data.size();
    }
  }
  byte_budget = std::min(byte_budget, kMaxObservationBytes);
  if (image_count == 0 || raw_image_bytes + other_bytes <= byte_budget) {
    images.clear();
    return 0;
  }
  images.resize(image_count);
  const auto image_budget = static_cast<double>(compute_image_budget(byte_budget, other_bytes));
  quality_ = predict_quality(image_budget, kScaleExponent);
  RETURN_IF_ERROR(run_pass(tensors, images));
  // The gain doubles, which bounds the passes over an image whose size hardly follows its quality.
  for (int gain = 1; image_bytes_ > image_budget && quality_ > options_.min_quality; gain *= 2) {
    quality_ = predict_quality(image_budget, gain * kScaleExponent);
    RETURN_IF_ERROR(run_pass(tensors, images));
  }
  is_within_budget_ = image_bytes_ <= image_budget;
  return quality_;
}

}  // namespace fleetbrain
