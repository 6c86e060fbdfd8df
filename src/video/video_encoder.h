#pragma once

#include <array>
#include <deque>
#include <span>

#include "support/common/worker_thread.h"
#include "video/video_picture.h"
#include "video/vp9_encoder.h"

namespace fleetbrain {

struct EncodedVideo {
  SharedPicture picture;
  bool is_key_frame = false;
  int quality = 0;  // The JPEG quality that has about the same error.
};

// Fits the images of successive observations to their byte budgets, with one quantizer for all
// images of an observation. Not thread-safe.
class VideoEncoder {
 public:
  // Optional. Lets encode_images work on up to `camera_count` images at one time.
  Result<> start_threads(std::size_t camera_count);

  // Stores a tensor of kVideo for each of `images` in `output`. They have the error of JPEG at
  // `quality`, or more if they would exceed `byte_budget` (above 0), which only the coarsest
  // quantizer can. The result is a key frame if `reference` is null or has other sizes. The images
  // are of kUint8 and must pass validate_tensor. After an Error, `output` is unchanged.
  Result<EncodedVideo> encode_images(std::span<const Tensor* const> images, int quality,
                                     std::size_t byte_budget, const Picture* reference,
                                     std::vector<Tensor>& output);
  [[nodiscard]] std::uint64_t get_pass_count() const { return pass_count_; }

 private:
  struct Camera {
    ImageLayout layout;
    const YuvImage* reference = nullptr;
    ColorConverter converter;
    YuvImage source;
    Vp9Encoder encoder;
    std::string frame;
    std::uint64_t hash = 0;
  };

  struct Pass {
    int quantizer = kMinQuantizer;
    std::size_t byte_count = 0;

    // The lowest quantizer that probably fits. A higher `gain` makes a larger change.
    [[nodiscard]] int predict_quantizer(std::size_t byte_budget, int gain) const;
  };

  // `images` is empty if an earlier pass has converted them.
  Result<Pass> run_pass(std::span<const Tensor* const> images, int quantizer,
                        VideoPicture& picture);

  std::deque<Camera> cameras_;
  std::array<Pass, 2> newest_passes_;  // Of inter frames, and of key frames.
  std::uint64_t pass_count_ = 0;
  std::deque<WorkerThread> threads_;  // Besides the caller's.
};

}  // namespace fleetbrain
