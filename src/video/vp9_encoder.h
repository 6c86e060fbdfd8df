#pragma once

#include <memory>

#include "video/yuv_image.h"

namespace fleetbrain {

// The scale of libvpx's interface. 0 would select the lossless mode.
inline constexpr int kMinQuantizer = 1;
inline constexpr int kMaxQuantizer = 63;

// Encodes one camera. A frame depends on nothing but the reference that the caller passes, so any
// frame may be lost or discarded. Not thread-safe.
class Vp9Encoder {
 public:
  Vp9Encoder();
  ~Vp9Encoder();

  // Stores the frame in `output`, and what a decoder makes of it in `reconstruction`. `reference`
  // is null for a key frame, and otherwise has the size of `source`.
  Result<> encode_frame(const YuvImage& source, const YuvImage* reference, int quantizer,
                        std::string& output, YuvImage& reconstruction);

 private:
  struct Context;
  std::unique_ptr<Context> context_;
};

}  // namespace fleetbrain
