#include "protocol/jpeg_codec.h"

#include <turbojpeg.h>

#include <algorithm>
#include <memory>

#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::uint32_t kMaxJpegExtent = 65500;  // libjpeg's JPEG_MAX_DIMENSION.
constexpr int kColorChannelCount = 3;

using JpegHandle = std::unique_ptr<void, int (*)(tjhandle)>;

bool is_channel_count(int extent) { return extent == 1 || extent == kColorChannelCount; }

int get_pixel_format(const ImageLayout& layout) {
  return layout.channel_count == 1 ? TJPF_GRAY : TJPF_RGB;
}

Error make_image_error(const Tensor& tensor, const std::string& problem) {
  std::string shape;
  for (const std::uint32_t extent : tensor.shape) {
    shape.append(shape.empty() ? "" : ", ").append(std::to_string(extent));
  }
  return Error{"image \"" + tensor.name + "\" of shape (" + shape + ") " + problem};
}

// Converts between (3, height, width) and (height, width, 3).
template <bool kIsInputPlanar>
void transpose_channels(std::string_view input, std::string& output) {
  output.resize(input.size());
  char* const destination = output.data();
  const std::size_t pixel_count = input.size() / kColorChannelCount;
  for (std::size_t channel = 0; channel < kColorChannelCount; ++channel) {
    for (std::size_t pixel = 0; pixel < pixel_count; ++pixel) {
      const std::size_t planar_index = channel * pixel_count + pixel;
      const std::size_t interleaved_index = pixel * kColorChannelCount + channel;
      destination[kIsInputPlanar ? interleaved_index : planar_index] =
          input[kIsInputPlanar ? planar_index : interleaved_index];
    }
  }
}

void copy_description(const Tensor& input, ElementType element_type, Tensor& output) {
  output.name = input.name;
  output.element_type = element_type;
  output.shape = input.shape;
}

}  // namespace

Result<ImageLayout> parse_image_layout(const Tensor& tensor) {
  if (tensor.element_type != ElementType::kUint8 && tensor.element_type != ElementType::kJpeg) {
    return make_image_error(tensor, "is not an array of uint8, which JPEG compression requires");
  }
  const std::size_t rank = tensor.shape.size();
  const auto get_extent = [&](std::size_t index) { return static_cast<int>(tensor.shape[index]); };
  if (std::ranges::any_of(tensor.shape, [](std::uint32_t extent) {
        return extent == 0 || extent > kMaxJpegExtent;
      })) {
    return make_image_error(tensor, "has an extent outside 1 to " + std::to_string(kMaxJpegExtent));
  }
  if (rank == 2 || (rank == 3 && is_channel_count(get_extent(2)))) {
    return ImageLayout{get_extent(0), get_extent(1), rank == 2 ? 1 : get_extent(2)};
  }
  if (rank == 3 && is_channel_count(get_extent(0))) {
    return ImageLayout{get_extent(1), get_extent(2), get_extent(0), get_extent(0) > 1};
  }
  return make_image_error(tensor, "is not (H, W), (H, W, C) or (C, H, W) with C of 1 or 3");
}

Result<> add_decoded_bytes(const Tensor& image, std::size_t max_bytes, std::size_t& total_bytes) {
  const Result<ImageLayout> layout = parse_image_layout(image);
  RETURN_IF_ERROR(layout);
  total_bytes += layout->get_byte_count();
  if (total_bytes > max_bytes) {
    return make_image_error(image, "brings the decoded images to " + std::to_string(total_bytes) +
                                       " bytes, expected at most " + std::to_string(max_bytes));
  }
  return {};
}

Result<> JpegCodec::compress_image(const Tensor& image, int quality, Tensor& output) {
  const Result<ImageLayout> layout = parse_image_layout(image);
  RETURN_IF_ERROR(layout);
  CHECK(image.element_type == ElementType::kUint8 && image.data.size() == layout->get_byte_count());
  if (layout->is_planar) {
    transpose_channels<true>(image.data, interleaved_pixels_);
  }
  const std::string& pixels = layout->is_planar ? interleaved_pixels_ : image.data;
  const int subsampling = layout->channel_count == 1 ? TJSAMP_GRAY : TJSAMP_420;
  auto file_bytes = tjBufSize(layout->width, layout->height, subsampling);
  file_buffer_.resize(std::max<std::size_t>(file_buffer_.size(), file_bytes));
  auto* file = reinterpret_cast<unsigned char*>(file_buffer_.data());
  const JpegHandle compressor(tjInitCompress(), tjDestroy);
  if (tjCompress2(compressor.get(), reinterpret_cast<const unsigned char*>(pixels.data()),
                  layout->width, /*pitch=*/0, layout->height, get_pixel_format(*layout), &file,
                  &file_bytes, subsampling, quality, TJFLAG_NOREALLOC | TJFLAG_ACCURATEDCT) != 0) {
    return make_image_error(
        image, std::string("cannot be compressed: ") + tjGetErrorStr2(compressor.get()));
  }
  copy_description(image, ElementType::kJpeg, output);
  output.data.assign(file_buffer_, 0, file_bytes);
  return {};
}

Result<> JpegCodec::decompress_image(const Tensor& jpeg, Tensor& output) {
  const Result<ImageLayout> layout = parse_image_layout(jpeg);
  RETURN_IF_ERROR(layout);
  // A reused handle would keep the tables of its last file, which another robot may have sent.
  const JpegHandle decompressor(tjInitDecompress(), tjDestroy);
  const auto make_decoder_error = [&] {
    return make_image_error(
        jpeg, std::string("is not a valid JPEG file: ") + tjGetErrorStr2(decompressor.get()));
  };
  const auto* file = reinterpret_cast<const unsigned char*>(jpeg.data.data());
  int width = 0;
  int height = 0;
  int subsampling = 0;
  int color_space = 0;
  if (tjDecompressHeader3(decompressor.get(), file, jpeg.data.size(), &width, &height, &subsampling,
                          &color_space) != 0) {
    return make_decoder_error();
  }
  if (width != layout->width || height != layout->height) {
    return make_image_error(jpeg, "is a JPEG file with height=" + std::to_string(height) +
                                      " and width=" + std::to_string(width));
  }
  std::string& pixels = layout->is_planar ? interleaved_pixels_ : output.data;
  pixels.resize(layout->get_byte_count());
  if (tjDecompress2(decompressor.get(), file, jpeg.data.size(),
                    reinterpret_cast<unsigned char*>(pixels.data()), width, /*pitch=*/0, height,
                    get_pixel_format(*layout), TJFLAG_STOPONWARNING | TJFLAG_LIMITSCANS) != 0) {
    return make_decoder_error();
  }
  if (layout->is_planar) {
    transpose_channels<false>(pixels, output.data);
  }
  copy_description(jpeg, ElementType::kUint8, output);
  return {};
}

}  // namespace fleetbrain
