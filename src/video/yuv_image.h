#pragma once

#include <cstdint>
#include <string>

#include "protocol/jpeg_codec.h"

namespace fleetbrain {

inline constexpr int kPlaneCount = 3;

// Full-range YCbCr as in JPEG, with chroma planes of half the width and height.
struct YuvImage {
  // libvpx copies reference pictures in multiples of this extent.
  static constexpr int kAlignment = 8;
  // Wider VP9 frames need several tiles, and Debian's libvpx refuses higher ones.
  static constexpr int kMaxWidth = 4096;
  static constexpr int kMaxHeight = 16384;

  int width = 0;  // A multiple of kAlignment, as is `height`.
  int height = 0;
  std::string planes;  // Y, Cb and Cr, without gaps.

  // Sets the smallest size that covers `layout`. The content is then unspecified.
  void resize_planes(const ImageLayout& layout);
  [[nodiscard]] bool has_size(const ImageLayout& layout) const;

  [[nodiscard]] int get_plane_width(int plane) const { return plane == 0 ? width : width / 2; }
  [[nodiscard]] int get_plane_height(int plane) const { return plane == 0 ? height : height / 2; }
  [[nodiscard]] const std::uint8_t* get_plane(int plane) const;
  [[nodiscard]] std::uint8_t* get_plane(int plane);
  [[nodiscard]] std::uint64_t compute_hash() const;
};

// Converts between arrays of kUint8 and YuvImage, and reuses its memory. Not thread-safe.
class ColorConverter {
 public:
  // `pixels` has the size of `layout`. The padding repeats the last row and column.
  Result<> convert_to_yuv(const ImageLayout& layout, std::string_view pixels, YuvImage& output);
  // Requires image.has_size(layout).
  Result<> convert_to_array(const ImageLayout& layout, const YuvImage& image, std::string& output);

 private:
  std::string interleaved_pixels_;
  std::string upsampled_chroma_;
};

}  // namespace fleetbrain
