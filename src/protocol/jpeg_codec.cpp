#include "protocol/jpeg_codec.h"

#include <turbojpeg.h>

#include <algorithm>
#include <memory>
#include <span>

#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::uint32_t kMaxJpegExtent = 65500;  // libjpeg's JPEG_MAX_DIMENSION.

using JpegHandle = std::unique_ptr<void, int (*)(tjhandle)>;

bool is_channel_count(int extent) { return extent == 1 || extent == kColorChannelCount; }

}  // namespace

void interleave_channels(const ImageLayout& layout, std::string_view planes, std::string& output) {
  output.resize(planes.size());
  const std::size_t width = layout.width;
  for (int row = 0; row < layout.height; ++row) {
    for (int channel = 0; channel < kColorChannelCount; ++channel) {
      const char* const source = &planes[layout.get_planar_offset(row, channel)];
      char* const destination = &output[row * width * kColorChannelCount + channel];
      for (std::size_t column = 0; column < width; ++column) {
        destination[column * kColorChannelCount] = source[column];
      }
    }
  }
}

void separate_channels(const ImageLayout& layout, std::size_t row_index, const std::uint8_t* row,
                       std::uint8_t* planes) {
  const std::size_t width = layout.width;
  for (int channel = 0; channel < kColorChannelCount; ++channel) {
    std::uint8_t* const destination = planes + layout.get_planar_offset(row_index, channel);
    for (std::size_t column = 0; column < width; ++column) {
      destination[column] = row[column * kColorChannelCount + channel];
    }
  }
}

double convert_quality_to_scale(int quality) {
  return quality < 50 ? 5000.0 / quality : std::max(200.0 - 2 * quality, 1.0);
}

int convert_scale_to_quality(double scale) {
  return scale <= 1 ? 100 : static_cast<int>(scale > 100 ? 5000 / scale : (200 - scale) / 2);
}

std::string format_shape(const Tensor& tensor) {
  std::string shape;
  for (const std::uint32_t extent : tensor.shape) {
    shape.append(shape.empty() ? "" : ", ").append(std::to_string(extent));
  }
  return "(" + shape + ")";
}

Error make_image_error(const Tensor& tensor, const std::string& problem) {
  return Error{"image \"" + tensor.name + "\" of shape " + format_shape(tensor) + " " + problem};
}

Result<ImageLayout> parse_image_layout(const Tensor& tensor) {
  if (tensor.element_type != ElementType::kUint8 && !is_compressed_image(tensor)) {
    return make_image_error(tensor, "is not an array of uint8, which compression requires");
  }
  if (std::ranges::any_of(tensor.shape, [](std::uint32_t extent) {
        return extent == 0 || extent > kMaxJpegExtent;
      })) {
    return make_image_error(tensor, "has an extent outside 1 to " + std::to_string(kMaxJpegExtent));
  }
  const std::size_t rank = tensor.shape.size();
  const std::size_t leading_rank = std::max<std::size_t>(rank, 3) - 3;
  const auto get_extent = [&](std::size_t index) {
    return static_cast<int>(tensor.shape[leading_rank + index]);
  };
  ImageLayout layout;
  if (rank == 2 || (rank > 2 && is_channel_count(get_extent(2)))) {
    layout = {get_extent(0), get_extent(0), get_extent(1), rank == 2 ? 1 : get_extent(2)};
  } else if (rank > 2 && is_channel_count(get_extent(0))) {
    layout = {get_extent(1), get_extent(1), get_extent(2), get_extent(0), get_extent(0) > 1};
  } else {
    return make_image_error(tensor,
                            "is not (H, W), (..., H, W, C) or (..., C, H, W) with C of 1 or 3");
  }
  for (const std::uint32_t extent : std::span(tensor.shape).first(leading_rank)) {
    if (std::uint64_t{extent} * layout.height > kMaxJpegExtent) {
      return make_image_error(
          tensor, "has more than " + std::to_string(kMaxJpegExtent) + " rows in all its frames");
    }
    layout.height *= static_cast<int>(extent);
  }
  return layout;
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

Result<> JpegEncoder::compress_image(const Tensor& image, int quality, Tensor& output) {
  const Result<ImageLayout> layout = parse_image_layout(image);
  RETURN_IF_ERROR(layout);
  CHECK(image.element_type == ElementType::kUint8 && image.data.size() == layout->get_byte_count());
  if (layout->is_planar) {
    interleave_channels(*layout, image.data, interleaved_pixels_);
  }
  const std::string& pixels = layout->is_planar ? interleaved_pixels_ : image.data;
  const int subsampling = layout->channel_count == 1 ? TJSAMP_GRAY : TJSAMP_420;
  const int pixel_format = layout->channel_count == 1 ? TJPF_GRAY : TJPF_RGB;
  auto file_bytes = tjBufSize(layout->width, layout->height, subsampling);
  file_buffer_.resize(std::max<std::size_t>(file_buffer_.size(), file_bytes));
  auto* file = reinterpret_cast<unsigned char*>(file_buffer_.data());
  const JpegHandle compressor(tjInitCompress(), tjDestroy);
  if (tjCompress2(compressor.get(), reinterpret_cast<const unsigned char*>(pixels.data()),
                  layout->width, /*pitch=*/0, layout->height, pixel_format, &file, &file_bytes,
                  subsampling, quality, TJFLAG_NOREALLOC | TJFLAG_ACCURATEDCT) != 0) {
    return make_image_error(
        image, std::string("cannot be compressed: ") + tjGetErrorStr2(compressor.get()));
  }
  output.name = image.name;
  output.element_type = ElementType::kJpeg;
  output.shape = image.shape;
  output.data.assign(file_buffer_, 0, file_bytes);
  return {};
}

}  // namespace fleetbrain
