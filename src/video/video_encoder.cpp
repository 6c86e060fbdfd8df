#include "video/video_encoder.h"

#include <algorithm>
#include <cmath>

#include "support/common/bytes.h"
#include "support/common/check.h"
#include "support/common/process.h"

namespace fleetbrain {
namespace {

// JPEG and VP9 have the same error if the quantizer is this linear function of the logarithm of
// libjpeg's quantization scale. See journal/decisions/policy/video_codec.md for both measurements.
constexpr double kQuantizerSlope = 11.5;
constexpr double kQuantizerOffset = -16.4;
// A frame's size is about inversely proportional to the quantizer's step. It grows with this power
// when the step falls, because the frame then also codes the error of its reference.
constexpr double kRefinementExponent = 3;
// Leaves room for the next frame to be larger, which would cost a second pass.
constexpr double kTargetVideoBudgetFraction = 0.9;
constexpr std::size_t kMaxEncoderThreadCount = 4;

// Approximates ac_qlookup of the VP9 specification.
double compute_quantizer_step(double quantizer) {
  return 7 + 4 * quantizer + 0.9 * std::exp(0.118 * quantizer);
}

int convert_quality_to_quantizer(int quality) {
  const double quantizer =
      kQuantizerSlope * std::log(convert_quality_to_scale(quality)) + kQuantizerOffset;
  return std::clamp(static_cast<int>(std::lround(quantizer)), kMinQuantizer, kMaxQuantizer);
}

int convert_quantizer_to_quality(int quantizer) {
  return convert_scale_to_quality(std::exp((quantizer - kQuantizerOffset) / kQuantizerSlope));
}

}  // namespace

int VideoEncoder::Pass::predict_quantizer(std::size_t byte_budget, int gain) const {
  const double size_ratio = static_cast<double>(byte_count) /
                            (kTargetVideoBudgetFraction * static_cast<double>(byte_budget));
  const double min_step = compute_quantizer_step(quantizer) *
                          std::pow(size_ratio, size_ratio > 1 ? gain : 1 / kRefinementExponent);
  // An increase is rounded up, and a decrease to the nearest quantizer.
  const double offset = size_ratio > 1 ? 0 : 0.5;
  int result = kMinQuantizer;
  while (result < kMaxQuantizer && compute_quantizer_step(result + offset) < min_step) {
    ++result;
  }
  return result;
}

Result<> VideoEncoder::start_threads(std::size_t camera_count) {
  const std::size_t thread_count =
      std::min({camera_count, std::size_t{count_usable_cores()}, kMaxEncoderThreadCount});
  while (threads_.size() + 1 < thread_count) {
    RETURN_IF_ERROR(threads_.emplace_back("fleetbrain-vp9").start_thread());
  }
  return {};
}

Result<VideoEncoder::Pass> VideoEncoder::run_pass(std::span<const Tensor* const> images,
                                                  int quantizer, VideoPicture& picture) {
  ++pass_count_;
  const std::size_t thread_count = std::min(threads_.size() + 1, cameras_.size());
  const auto encode_cameras = [&](std::size_t thread_index) -> Result<> {
    for (std::size_t index = thread_index; index < cameras_.size(); index += thread_count) {
      Camera& camera = cameras_[index];
      if (!images.empty()) {
        RETURN_IF_ERROR(
            camera.converter.convert_to_yuv(camera.layout, images[index]->data, camera.source));
      }
      RETURN_IF_ERROR(camera.encoder.encode_frame(camera.source, camera.reference, quantizer,
                                                  camera.frame, picture.images[index]));
      camera.hash = picture.images[index].compute_hash();
    }
    return {};
  };
  std::vector<std::future<Result<>>> jobs;
  jobs.push_back(std::async(std::launch::deferred, encode_cameras, 0));
  for (std::size_t index = 1; index < thread_count; ++index) {
    jobs.push_back(threads_[index - 1].post_task(std::bind_front(encode_cameras, index), [] {}));
  }
  // All jobs refer to this stack frame.
  std::ranges::for_each(jobs, [](const auto& job) { job.wait(); });
  for (auto& job : jobs) {
    RETURN_IF_ERROR(job.get());
  }
  Pass pass{quantizer};
  for (const Camera& camera : cameras_) {
    pass.byte_count += sizeof(camera.hash) + camera.frame.size();
  }
  return pass;
}

Result<EncodedVideo> VideoEncoder::encode_images(std::span<const Tensor* const> images, int quality,
                                                 std::size_t byte_budget, const Picture* reference,
                                                 std::vector<Tensor>& output) {
  cameras_.resize(images.size());
  bool is_key_frame = false;
  for (std::size_t index = 0; index < images.size(); ++index) {
    const Result<ImageLayout> layout = parse_video_layout(*images[index], index);
    RETURN_IF_ERROR(layout);
    CHECK(images[index]->data.size() == layout->get_byte_count());
    cameras_[index].layout = *layout;
    is_key_frame |= VideoPicture::find_image(reference, index, *layout) == nullptr;
  }
  for (std::size_t index = 0; index < images.size(); ++index) {
    cameras_[index].reference =
        VideoPicture::find_image(is_key_frame ? nullptr : reference, index, cameras_[index].layout);
  }
  const auto picture = std::make_shared<VideoPicture>();
  picture->images.resize(images.size());
  Pass& newest_pass = newest_passes_[is_key_frame ? 1 : 0];
  const int min_quantizer = convert_quality_to_quantizer(quality);
  Result<Pass> pass = run_pass(
      images, std::max(min_quantizer, newest_pass.predict_quantizer(byte_budget, 1)), *picture);
  // The gain doubles, which bounds the passes over an image whose size hardly follows the
  // quantizer.
  for (int gain = 1; pass && pass->byte_count > byte_budget && pass->quantizer < kMaxQuantizer;
       gain *= 2) {
    pass = run_pass({}, pass->predict_quantizer(byte_budget, gain), *picture);
  }
  RETURN_IF_ERROR(pass);
  newest_pass = *pass;
  output.resize(images.size());
  for (std::size_t index = 0; index < images.size(); ++index) {
    output[index] = {images[index]->name, ElementType::kVideo, images[index]->shape};
    append_fields(output[index].data, cameras_[index].hash);
    output[index].data += cameras_[index].frame;
  }
  return EncodedVideo{
      picture, is_key_frame,
      pass->quantizer == min_quantizer ? quality : convert_quantizer_to_quality(pass->quantizer)};
}

}  // namespace fleetbrain
