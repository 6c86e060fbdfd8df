#pragma once

#include <memory>
#include <vector>

#include "video/yuv_image.h"

namespace fleetbrain {

struct VpxContext;

// Decodes frames of Vp9Encoder from any number of streams. The result depends only on the
// arguments of a call, whatever the frame contains. Not thread-safe.
class Vp9Decoder {
 public:
  Vp9Decoder();
  ~Vp9Decoder();

  // `output` must have the expected size, within the limits of YuvImage, and so must `reference`
  // unless it is null. Fails for a corrupt frame, one of another size, and one that lacks its
  // reference.
  Result<> decode_frame(std::string_view frame, const YuvImage* reference, YuvImage& output);

 private:
  std::unique_ptr<VpxContext> take_context(const YuvImage& image);
  void keep_context(std::unique_ptr<VpxContext> context);

  std::vector<std::unique_ptr<VpxContext>> contexts_;  // The most recently used is the last.
  std::string packet_;
};

}  // namespace fleetbrain
