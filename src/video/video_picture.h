#pragma once

#include <vector>

#include "protocol/picture.h"
#include "video/yuv_image.h"

// The data of a tensor of kVideo is YuvImage::compute_hash of the encoder's reconstruction, in
// eight little-endian bytes, and then one frame of Vp9Encoder.
namespace fleetbrain {

// Of one observation.
inline constexpr std::size_t kMaxVideoTensorCount = 64;

// Fails unless the tensor can be the video tensor at `index` among those of its observation.
Result<ImageLayout> parse_video_layout(const Tensor& tensor, std::size_t index);

// The reconstruction of each video tensor of a request, in their order.
class VideoPicture final : public Picture {
 public:
  // Returns the image of the video tensor at `index`, or nullptr unless `picture` is a VideoPicture
  // that has one for `layout`.
  static const YuvImage* find_image(const Picture* picture, std::size_t index,
                                    const ImageLayout& layout);

  [[nodiscard]] std::size_t get_byte_count() const override;

  std::vector<YuvImage> images;
};

}  // namespace fleetbrain
