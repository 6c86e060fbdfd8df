#pragma once

#include <string>

#include "fleetbrain/result.h"
#include "fleetbrain/tensor.h"

namespace fleetbrain {

// Of all JPEG tensors of one observation.
inline constexpr std::size_t kMaxDecodedImageBytes = 32 << 20;

struct ImageLayout {
  int height = 0;
  int width = 0;
  int channel_count = 0;
  bool is_planar = false;  // Three channels, which are the first dimension.

  [[nodiscard]] std::size_t get_byte_count() const {
    return static_cast<std::size_t>(height) * width * channel_count;
  }
};

// Fails unless the tensor is of kUint8 or kJpeg, and has a shape that ElementType::kJpeg allows.
Result<ImageLayout> parse_image_layout(const Tensor& tensor);
// Adds the size of the image as an array to `total_bytes`. Fails if that exceeds `max_bytes`.
Result<> add_decoded_bytes(const Tensor& image, std::size_t max_bytes, std::size_t& total_bytes);

// Converts between tensors of kUint8 and kJpeg, and reuses the output's memory. Not thread-safe.
class JpegCodec {
 public:
  // `image` is of kUint8 and must pass validate_tensor. `quality` is from 1 to 100.
  Result<> compress_image(const Tensor& image, int quality, Tensor& output);
  // Allocates the size of the tensor's shape, which the caller must limit. Fails for a file that is
  // corrupt, truncated or of another size.
  Result<> decompress_image(const Tensor& jpeg, Tensor& output);

 private:
  std::string interleaved_pixels_;
  std::string file_buffer_;
};

}  // namespace fleetbrain
