#pragma once

#include "robot/platform/robot_environment.h"
#include "sim/history/events.h"
#include "sim/scenario/scenario.h"
#include "support/common/random.h"

namespace fleetbrain::sim {

// What determines the size of a frame, and of those that refer to it.
struct FrameContent {
  RobotTime time;
  std::uint64_t scene_version = 0;
  std::size_t jpeg_bytes = 0;
};

// The mean size on the wire; see docs/reference/scenarios.md. `reference` is nullptr for a key
// frame.
double compute_frame_bytes(const ControlSettings& control, const FrameContent& content,
                           const FrameContent* reference);

// The encoder of one simulated arm.
class VideoModel {
 public:
  VideoModel(const Scenario& scenario, std::uint32_t robot);

  void set_request(const UpcomingRequest& request) { request_ = request; }
  // Whether the scenario has video, and the robot's owner accepts it.
  [[nodiscard]] bool is_active() const {
    return control_.codec == Codec::kVideo && request_.encoding.is_video;
  }
  // Encodes an observation of `jpeg_bytes`, of which other tensors take `other_bytes` on the wire.
  void encode_frame(RobotTime now, std::size_t jpeg_bytes, std::size_t other_bytes,
                    proto::Tensor& output);
  EncodedFrame take_frame() { return std::exchange(frame_, {}); }
  // The newest frame has been sent, with `wire_bytes` of tensor data. Returns its event, and the
  // size of that data as JPEG.
  std::pair<FrameEvent, std::uint32_t> record_request(Duration time, std::uint64_t sequence,
                                                      std::uint32_t wire_bytes);

 private:
  struct EncoderPicture;

  const ControlSettings& control_;
  std::uint32_t robot_;
  Random random_;
  UpcomingRequest request_;
  EncodedFrame frame_;
  std::shared_ptr<EncoderPicture> newest_picture_;
};

}  // namespace fleetbrain::sim
