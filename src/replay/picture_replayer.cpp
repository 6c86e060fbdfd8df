#include "replay/picture_replayer.h"

#include "protocol/conversion.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// More than a robot keeps.
constexpr std::size_t kMaxReplayedPictureCount = 32;

}  // namespace

Result<> PictureReplayer::add_picture(const proto::RecordedPicture& message) {
  VideoPicture picture;
  for (const proto::RecordedPicture::Image& image : message.images()) {
    if (image.width() > YuvImage::kMaxWidth || image.height() > YuvImage::kMaxHeight ||
        image.planes().size() != std::size_t{image.width()} * image.height() * 3 / 2) {
      return Error{"a picture of " + std::to_string(image.width()) + " x " +
                   std::to_string(image.height()) + " pixels has " +
                   std::to_string(image.planes().size()) + " bytes"};
    }
    picture.images.push_back(
        {static_cast<int>(image.width()), static_cast<int>(image.height()), image.planes()});
  }
  store_picture(message.sequence(), std::move(picture), message.sequence());
  return {};
}

void PictureReplayer::store_picture(std::uint64_t sequence, VideoPicture picture,
                                    std::uint64_t kept_sequence) {
  pictures_[sequence] = std::move(picture);
  if (pictures_.size() > kMaxReplayedPictureCount) {
    pictures_.erase(std::next(pictures_.begin(), pictures_.begin()->first == kept_sequence));
  }
}

Result<SharedTensors> PictureReplayer::decode_tensors(const proto::ChunkRequest& request) {
  std::vector<Tensor> tensors;
  for (proto::Tensor message : request.tensors()) {
    RETURN_IF_ERROR(decode_tensor(message, tensors.emplace_back()));
  }
  RETURN_IF_ERROR(ObservationDecoder::count_decoded_bytes(tensors));
  const std::uint64_t reference_sequence = request.sequence() - request.frame().reference_gap();
  const auto reference = pictures_.find(reference_sequence);
  if (request.frame().reference_gap() > 0 && reference == pictures_.end()) {
    return SharedTensors();
  }
  ObservationVideo video{video_decoder_,
                         reference == pictures_.end() ? nullptr : &reference->second};
  Result<SharedTensors> result = observation_decoder_.decode_tensors(std::move(tensors), &video);
  if (result && request.has_frame()) {
    store_picture(request.sequence(), std::move(video.picture), reference_sequence);
  }
  return result;
}

}  // namespace fleetbrain
