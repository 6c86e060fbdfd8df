#pragma once

#include <memory>
#include <span>

#include "fleetbrain/policy.h"
#include "video/video_decoder.h"

namespace fleetbrain {

// What the video tensors of one observation need, and their result.
struct ObservationVideo {
  VideoDecoder& decoder;
  const Picture* reference = nullptr;  // nullptr for a key frame.
  VideoPicture picture{};
};

// Converts observations to the arrays that a model gets. Thread-safe.
class ObservationDecoder {
 public:
  // A smaller observation without a compressed image costs less to copy than to hand to another
  // thread.
  static constexpr std::size_t kMinSharedBytes = 64 << 10;

  // Up to `max_spare_bytes` of released images are reused, because fresh memory takes page faults.
  explicit ObservationDecoder(std::size_t max_spare_bytes);

  // Returns the size of the result of decode_tensors, or 0 if a policy can take `tensors` as they
  // are. Fails if the images exceed kMaxDecodedImageBytes.
  static Result<std::size_t> count_decoded_bytes(std::span<const Tensor> tensors);
  // Requires that count_decoded_bytes succeeds. Fails for a corrupt image, and for a video tensor
  // without `video`. The result may outlive the decoder.
  [[nodiscard]] Result<SharedTensors> decode_tensors(std::vector<Tensor> tensors,
                                                     ObservationVideo* video = nullptr) const;

 private:
  class SpareBuffers;
  std::shared_ptr<SpareBuffers> spare_buffers_;
};

}  // namespace fleetbrain
