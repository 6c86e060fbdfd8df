#pragma once

#include <string>

#include "fleetbrain/result.h"
#include "fleetbrain/tensor.h"

namespace fleetbrain {

// Of all compressed images of one observation.
inline constexpr std::size_t kMaxDecodedImageBytes = 32 << 20;

inline constexpr int kColorChannelCount = 3;

// The frames of a video form one image, with the first at the top.
struct ImageLayout {
  int height = 0;  // Of all frames.
  int frame_height = 0;
  int width = 0;
  int channel_count = 0;
  bool is_planar = false;  // Three channels, which are the first dimension of a frame.

  [[nodiscard]] std::size_t get_byte_count() const {
    return static_cast<std::size_t>(height) * width * channel_count;
  }
  // Where one channel of a row starts in a planar array.
  [[nodiscard]] std::size_t get_planar_offset(std::size_t row, int channel) const {
    const std::size_t plane = row / frame_height * channel_count + channel;
    return (plane * frame_height + row % frame_height) * width;
  }
};

// Convert all rows of a planar array to RGB triples, and one row back.
void interleave_channels(const ImageLayout& layout, std::string_view planes, std::string& output);
void separate_channels(const ImageLayout& layout, std::size_t row_index, const std::uint8_t* row,
                       std::uint8_t* planes);

// libjpeg's jpeg_quality_scaling in percent, except that quality 100 has a positive scale.
double convert_quality_to_scale(int quality);
int convert_scale_to_quality(double scale);

// Returns text such as "(224, 224, 3)".
std::string format_shape(const Tensor& tensor);
Error make_image_error(const Tensor& tensor, const std::string& problem);

inline bool is_compressed_image(const Tensor& tensor) {
  return tensor.element_type == ElementType::kJpeg || tensor.element_type == ElementType::kVideo;
}

// Fails unless the tensor is of kUint8 or compressed, and has a shape that ElementType::kJpeg
// allows.
Result<ImageLayout> parse_image_layout(const Tensor& tensor);
// Adds the size of the image as an array to `total_bytes`. Fails if that exceeds `max_bytes`.
Result<> add_decoded_bytes(const Tensor& image, std::size_t max_bytes, std::size_t& total_bytes);

// Converts tensors of kUint8 to kJpeg, and reuses the output's memory. Not thread-safe.
class JpegEncoder {
 public:
  // `image` is of kUint8 and must pass validate_tensor. `quality` is from 1 to 100.
  Result<> compress_image(const Tensor& image, int quality, Tensor& output);

 private:
  std::string interleaved_pixels_;
  std::string file_buffer_;
};

}  // namespace fleetbrain
