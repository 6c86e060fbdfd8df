#include "video/yuv_image.h"

#include <sodium.h>
#include <turbojpeg.h>

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <vector>

#include "support/common/bytes.h"

namespace fleetbrain {
namespace {

using TurboJpegHandle = std::unique_ptr<void, int (*)(tjhandle)>;

constexpr std::uint8_t kNeutralChroma = 128;

int align_extent(int extent) {
  return (extent + YuvImage::kAlignment - 1) / YuvImage::kAlignment * YuvImage::kAlignment;
}

// Fills a plane beyond its first `width` columns and `height` rows.
void pad_plane(YuvImage& image, int plane, std::size_t width, std::size_t height) {
  const std::size_t stride = image.get_plane_width(plane);
  const std::size_t row_count = image.get_plane_height(plane);
  for (std::size_t row_index = 0; row_index < row_count; ++row_index) {
    std::uint8_t* const row = image.get_plane(plane) + row_index * stride;
    if (row_index < height) {
      std::fill(row + width, row + stride, row[width - 1]);
    } else {
      std::copy_n(row - stride, stride, row);
    }
  }
}

// The triangle filter of libjpeg's decoder. tjDecodeYUVPlanes only repeats chroma samples.
void upsample_plane(const YuvImage& image, int plane, std::uint8_t* __restrict output) {
  const std::size_t width = image.get_plane_width(plane);
  const int last_row_index = image.get_plane_height(plane) - 1;
  std::vector<std::uint16_t> sum_buffer(width + 2);
  std::uint16_t* __restrict const sums = sum_buffer.data();
  for (int row_index = 0; row_index < image.height; ++row_index, output += 2 * width) {
    const int far_index = std::clamp(row_index / 2 + row_index % 2 * 2 - 1, 0, last_row_index);
    const std::uint8_t* const near_row = image.get_plane(plane) + row_index / 2 * width;
    const std::uint8_t* const far_row = image.get_plane(plane) + far_index * width;
    for (std::size_t column = 0; column < width; ++column) {
      sums[column + 1] = static_cast<std::uint16_t>(3 * near_row[column] + far_row[column]);
    }
    sums[0] = sums[1];
    sums[width + 1] = sums[width];
    for (std::size_t column = 0; column < width; ++column) {
      const int center = 3 * sums[column + 1];
      output[2 * column] = static_cast<std::uint8_t>((center + sums[column] + 8) >> 4);
      output[2 * column + 1] = static_cast<std::uint8_t>((center + sums[column + 2] + 7) >> 4);
    }
  }
}

Error make_conversion_error(const TurboJpegHandle& handle) {
  return Error{std::string("color conversion failed: ") + tjGetErrorStr2(handle.get())};
}

}  // namespace

void YuvImage::resize_planes(const ImageLayout& layout) {
  width = align_extent(layout.width);
  height = align_extent(layout.height);
  planes.resize(static_cast<std::size_t>(width) * height * 3 / 2);
}

bool YuvImage::has_size(const ImageLayout& layout) const {
  return width == align_extent(layout.width) && height == align_extent(layout.height);
}

const std::uint8_t* YuvImage::get_plane(int plane) const {
  const std::size_t luma_bytes = static_cast<std::size_t>(width) * height;
  return get_bytes(planes) + (plane == 0 ? 0 : luma_bytes + (plane - 1) * (luma_bytes / 4));
}

std::uint8_t* YuvImage::get_plane(int plane) {
  return get_mutable_bytes(planes) + (std::as_const(*this).get_plane(plane) - get_bytes(planes));
}

std::uint64_t YuvImage::compute_hash() const {
  // The packets are authenticated, so the key need not be secret.
  constexpr std::array<std::uint8_t, crypto_shorthash_KEYBYTES> kKey{};
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), get_bytes(planes), planes.size(), kKey.data());
  return std::bit_cast<std::uint64_t>(hash);
}

Result<> ColorConverter::convert_to_yuv(const ImageLayout& layout, std::string_view pixels,
                                        YuvImage& output) {
  output.resize_planes(layout);
  if (layout.is_planar) {
    interleave_channels(layout, pixels, interleaved_pixels_);
    pixels = interleaved_pixels_;
  }
  const bool is_gray = layout.channel_count == 1;
  std::array planes = {output.get_plane(0), output.get_plane(1), output.get_plane(2)};
  std::array strides = {output.width, output.width / 2, output.width / 2};
  const TurboJpegHandle handle(tjInitCompress(), tjDestroy);
  if (tjEncodeYUVPlanes(handle.get(), get_bytes(pixels), layout.width, /*pitch=*/0, layout.height,
                        is_gray ? TJPF_GRAY : TJPF_RGB, planes.data(), strides.data(),
                        is_gray ? TJSAMP_GRAY : TJSAMP_420, /*flags=*/0) != 0) {
    return make_conversion_error(handle);
  }
  pad_plane(output, 0, layout.width, layout.height);
  if (is_gray) {
    std::fill(planes[1], planes[0] + output.planes.size(), kNeutralChroma);
    return {};
  }
  for (int plane = 1; plane < kPlaneCount; ++plane) {
    pad_plane(output, plane, (layout.width + 1) / 2, (layout.height + 1) / 2);
  }
  return {};
}

Result<> ColorConverter::convert_to_array(const ImageLayout& layout, const YuvImage& image,
                                          std::string& output) {
  const bool is_gray = layout.channel_count == 1;
  std::array<const std::uint8_t*, kPlaneCount> planes = {image.get_plane(0)};
  if (!is_gray) {
    const std::size_t plane_bytes = static_cast<std::size_t>(image.width) * image.height;
    upsampled_chroma_.resize(2 * plane_bytes);
    for (int plane = 1; plane < kPlaneCount; ++plane) {
      std::uint8_t* const chroma = get_mutable_bytes(upsampled_chroma_) + (plane - 1) * plane_bytes;
      upsample_plane(image, plane, chroma);
      planes[plane] = chroma;
    }
  }
  std::string& pixels = layout.is_planar ? interleaved_pixels_ : output;
  pixels.resize(layout.get_byte_count());
  const std::array strides = {image.width, image.width, image.width};
  const TurboJpegHandle handle(tjInitDecompress(), tjDestroy);
  if (tjDecodeYUVPlanes(handle.get(), planes.data(), strides.data(),
                        is_gray ? TJSAMP_GRAY : TJSAMP_444, get_mutable_bytes(pixels), layout.width,
                        /*pitch=*/0, layout.height, is_gray ? TJPF_GRAY : TJPF_RGB,
                        /*flags=*/0) != 0) {
    return make_conversion_error(handle);
  }
  if (layout.is_planar) {
    output.resize(pixels.size());
    const std::size_t row_bytes = static_cast<std::size_t>(layout.width) * kColorChannelCount;
    for (int row_index = 0; row_index < layout.height; ++row_index) {
      separate_channels(layout, row_index, get_bytes(pixels) + row_index * row_bytes,
                        get_mutable_bytes(output));
    }
  }
  return {};
}

}  // namespace fleetbrain
