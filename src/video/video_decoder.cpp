#include "video/video_decoder.h"

#include "support/common/bytes.h"
#include "support/common/check.h"

namespace fleetbrain {

Result<> VideoDecoder::decode_image(const Tensor& video, const Picture* reference,
                                    VideoPicture& picture, Tensor& output) {
  const std::size_t index = picture.images.size();
  const Result<ImageLayout> layout = parse_video_layout(video, index);
  RETURN_IF_ERROR(layout);
  std::string_view frame = video.data;
  std::uint64_t expected_hash = 0;
  if (!consume_fields(frame, expected_hash)) {
    return make_image_error(video, "is not a valid video frame: it has no hash");
  }
  YuvImage image;
  image.resize_planes(*layout);
  if (const Result<> result =
          decoder_.decode_frame(frame, VideoPicture::find_image(reference, index, *layout), image);
      !result) {
    return make_image_error(video, "is not a valid video frame: " + result.error().message);
  }
  if (image.compute_hash() != expected_hash) {
    return make_image_error(video, "does not decode to the picture that the robot has encoded");
  }
  RETURN_IF_ERROR(converter_.convert_to_array(*layout, image, output.data));
  output.name = video.name;
  output.element_type = ElementType::kUint8;
  output.shape = video.shape;
  picture.images.push_back(std::move(image));
  return {};
}

}  // namespace fleetbrain
