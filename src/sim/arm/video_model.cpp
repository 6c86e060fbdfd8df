#include "sim/arm/video_model.h"

#include <algorithm>
#include <cmath>

#include "policy/simulated/simulated_video.h"
#include "support/common/bytes.h"

namespace fleetbrain::sim {
namespace {

// inter_frame_ratio applies to a reference of at most this age.
constexpr Duration kNominalReferenceAge = 100ms;
constexpr double kFrameSizeSigma = 0.3;
// Added to the robot's index, which keeps the encoders' random streams apart from all others.
constexpr std::uint64_t kFirstVideoStream = 0x56494400'00000000;

}  // namespace

struct VideoModel::EncoderPicture final : Picture {
  FrameContent content;
  std::uint64_t sequence = 0;  // Set once it is sent.
  std::uint64_t reference_sequence = 0;
  std::size_t wire_bytes = 0;

  [[nodiscard]] std::size_t get_byte_count() const override { return sizeof(*this); }
};

double compute_frame_bytes(const ControlSettings& control, const FrameContent& content,
                           const FrameContent* reference) {
  const auto bytes = static_cast<double>(content.jpeg_bytes);
  if (reference == nullptr || reference->scene_version != content.scene_version) {
    return control.key_frame_ratio * bytes;
  }
  const double age = to_seconds(content.time - reference->time) / to_seconds(kNominalReferenceAge);
  const double ratio =
      std::min(control.key_frame_ratio, control.inter_frame_ratio * std::sqrt(std::max(1.0, age)));
  const double increase = std::max(bytes - static_cast<double>(reference->jpeg_bytes), 0.0);
  return ratio * bytes + control.key_frame_ratio * increase;
}

VideoModel::VideoModel(const Scenario& scenario, std::uint32_t robot)
    : control_(scenario.control),
      robot_(robot),
      random_(scenario.seed, kFirstVideoStream + robot) {}

void VideoModel::encode_frame(RobotTime now, std::size_t jpeg_bytes, std::size_t other_bytes,
                              proto::Tensor& output) {
  const auto* reference = dynamic_cast<const EncoderPicture*>(request_.encoding.reference.get());
  newest_picture_ = std::make_shared<EncoderPicture>();
  EncoderPicture& picture = *newest_picture_;
  picture.content = {now, request_.scene_version, jpeg_bytes};
  picture.reference_sequence = reference != nullptr ? reference->sequence : 0;
  const double factor =
      std::exp(kFrameSizeSigma * random_.draw_normal() - kFrameSizeSigma * kFrameSizeSigma / 2);
  const double bytes =
      factor * compute_frame_bytes(control_, picture.content,
                                   reference != nullptr ? &reference->content : nullptr);
  picture.wire_bytes =
      std::max(static_cast<std::size_t>(std::llround(bytes)), other_bytes + sizeof(robot_));
  output.mutable_name()->assign(kSimulatedFrameTensorName);
  append_fields(*output.mutable_data(), robot_);
  output.mutable_data()->resize(picture.wire_bytes - other_bytes);
  frame_ = {request_.encoding, newest_picture_};
}

std::pair<FrameEvent, std::uint32_t> VideoModel::record_request(Duration time,
                                                                std::uint64_t sequence,
                                                                std::uint32_t wire_bytes) {
  EncoderPicture& picture = *newest_picture_;
  picture.sequence = sequence;
  return {{time, robot_, sequence, picture.reference_sequence, wire_bytes},
          static_cast<std::uint32_t>(wire_bytes - picture.wire_bytes + picture.content.jpeg_bytes)};
}

}  // namespace fleetbrain::sim
