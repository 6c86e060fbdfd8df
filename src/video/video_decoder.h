#pragma once

#include "video/video_picture.h"
#include "video/vp9_decoder.h"

namespace fleetbrain {

// Decodes the video tensors of any robot, and keeps nothing that affects a later call. Not
// thread-safe.
class VideoDecoder {
 public:
  // Converts a tensor of kVideo to kUint8, and appends its image to `picture`, which has those of
  // the observation's earlier video tensors. `reference` is null for a key frame. Allocates the
  // size of the tensor's shape, which the caller must limit. Fails unless the image is the
  // encoder's.
  Result<> decode_image(const Tensor& video, const Picture* reference, VideoPicture& picture,
                        Tensor& output);

 private:
  Vp9Decoder decoder_;
  ColorConverter converter_;
};

}  // namespace fleetbrain
