#include "video/video_picture.h"

#include "support/common/check.h"

namespace fleetbrain {

Result<ImageLayout> parse_video_layout(const Tensor& tensor, std::size_t index) {
  Result<ImageLayout> layout = parse_image_layout(tensor);
  RETURN_IF_ERROR(layout);
  if (layout->width > YuvImage::kMaxWidth || layout->height > YuvImage::kMaxHeight) {
    return make_image_error(tensor,
                            "exceeds the limits of video: " + std::to_string(YuvImage::kMaxWidth) +
                                " columns and " + std::to_string(YuvImage::kMaxHeight) + " rows");
  }
  if (index >= kMaxVideoTensorCount) {
    return make_image_error(
        tensor, "exceeds the limit of " + std::to_string(kMaxVideoTensorCount) + " video tensors");
  }
  return layout;
}

const YuvImage* VideoPicture::find_image(const Picture* picture, std::size_t index,
                                         const ImageLayout& layout) {
  const auto* const video = dynamic_cast<const VideoPicture*>(picture);
  return video != nullptr && index < video->images.size() && video->images[index].has_size(layout)
             ? &video->images[index]
             : nullptr;
}

std::size_t VideoPicture::get_byte_count() const {
  std::size_t byte_count = sizeof(*this);
  for (const YuvImage& image : images) {
    byte_count += sizeof(image) + image.planes.size();
  }
  return byte_count;
}

}  // namespace fleetbrain
