#pragma once

#include <span>

#include "fleetbrain/robot.h"
#include "protocol/jpeg_codec.h"

namespace fleetbrain {

// The tensor data that one request can carry.
inline constexpr std::size_t kMaxObservationBytes = 1 << 20;

// Returns options.video if it names a tensor, and otherwise options.jpeg.
const JpegOptions& get_image_options(const RuntimeOptions& options);
Result<> validate_image_options(const RuntimeOptions& options);
// True if `options` allows the runtime to compress the tensor.
bool is_compressible(const JpegOptions& options, const Tensor& tensor);
// What an observation's `byte_budget`, which is 0 for none, leaves for its images. Above 0.
std::size_t compute_image_budget(std::size_t byte_budget, std::size_t other_bytes);

// Fits successive observations to their byte budgets, with one JPEG quality for all images of an
// observation. Each starts from the quality that the previous one suggests, so most take one pass.
class ImageCompressor {
 public:
  // `options` must pass validate_image_options.
  explicit ImageCompressor(JpegOptions options) : options_(std::move(options)) {}

  // Stores in `images` a tensor of kJpeg for each compressible tensor, in order, and returns their
  // quality. Returns 0, with `images` empty, if there is none or the tensors fit as they are.
  Result<int> compress_images(std::span<const Tensor> tensors, std::size_t byte_budget,
                              std::vector<Tensor>& images);
  // Whether the newest images fit. They do not if min_quality has prevented it.
  [[nodiscard]] bool is_within_budget() const { return is_within_budget_; }
  [[nodiscard]] std::uint64_t get_pass_count() const { return pass_count_; }

 private:
  Result<> run_pass(std::span<const Tensor> tensors, std::span<Tensor> images);
  [[nodiscard]] int predict_quality(double image_budget, double exponent) const;

  JpegOptions options_;
  JpegEncoder encoder_;
  // Of the newest pass.
  int quality_ = options_.max_quality;
  double image_bytes_ = 0;
  bool is_within_budget_ = true;
  std::uint64_t pass_count_ = 0;
};

}  // namespace fleetbrain
