#include "video/vpx_context.h"

#include <algorithm>

#include "support/common/check.h"

namespace fleetbrain {

Result<> VpxContext::check_status(vpx_codec_err_t status) {
  if (status == VPX_CODEC_OK) {
    return {};
  }
  // After a failed initialization, the detail points into freed memory.
  const char* const detail = codec.priv == nullptr ? nullptr : vpx_codec_error_detail(&codec);
  return Error{std::string("libvpx: ") +
               (detail == nullptr ? vpx_codec_err_to_string(status) : detail)};
}

Result<> VpxContext::load_reference(const YuvImage& image) {
  CHECK(has_size_of(image));
  vpx_ref_frame_t frame{VP8_LAST_FRAME, wrap_image(image)};
  return check_status(vpx_codec_control(&codec, VP8_SET_REFERENCE, &frame));
}

Result<> VpxContext::save_reference(YuvImage& image) {
  CHECK(has_size_of(image));
  vp9_ref_frame_t frame{};
  RETURN_IF_ERROR(check_status(vpx_codec_control(&codec, VP9_GET_REFERENCE, &frame)));
  for (int plane = 0; plane < kPlaneCount; ++plane) {
    const std::ptrdiff_t row_bytes = image.get_plane_width(plane);
    for (std::ptrdiff_t row_index = 0; row_index < image.get_plane_height(plane); ++row_index) {
      std::copy_n(frame.img.planes[plane] + row_index * frame.img.stride[plane], row_bytes,
                  image.get_plane(plane) + row_index * row_bytes);
    }
  }
  return {};
}

vpx_image_t wrap_image(const YuvImage& image) {
  vpx_image_t result{};
  // libvpx has no type for an image that it only reads.
  CHECK(vpx_img_wrap(&result, VPX_IMG_FMT_I420, image.width, image.height, /*stride_align=*/1,
                     const_cast<std::uint8_t*>(image.get_plane(0))) != nullptr);
  return result;
}

}  // namespace fleetbrain
