#pragma once

#include <vpx/vp8.h>
#include <vpx/vpx_codec.h>

#include "video/yuv_image.h"

namespace fleetbrain {

// Owns an encoder or a decoder of libvpx, for pictures of one size.
struct VpxContext {
  explicit VpxContext(const YuvImage& image) : width(image.width), height(image.height) {}
  VpxContext(const VpxContext&) = delete;
  VpxContext& operator=(const VpxContext&) = delete;
  ~VpxContext() { vpx_codec_destroy(&codec); }

  [[nodiscard]] bool has_size_of(const YuvImage& image) const {
    return width == image.width && height == image.height;
  }
  // Converts the result of a call on `codec`.
  Result<> check_status(vpx_codec_err_t status);
  // Overwrites, or reads, the picture that libvpx calls the last frame. `image` has this size.
  Result<> load_reference(const YuvImage& image);
  Result<> save_reference(YuvImage& image);

  int width;
  int height;
  vpx_codec_ctx_t codec{};
};

// The result refers to the planes of `image`.
vpx_image_t wrap_image(const YuvImage& image);

}  // namespace fleetbrain
