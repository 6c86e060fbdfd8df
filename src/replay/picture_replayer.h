#pragma once

#include <map>

#include "policy/images/observation_decoder.h"
#include "proto/robot_control.pb.h"
#include "proto/robot_recording.pb.h"

namespace fleetbrain {

// Decodes the images of one robot's recorded requests, in the order of their sequences.
class PictureReplayer {
 public:
  Result<> add_picture(const proto::RecordedPicture& message);
  // Returns nullptr if the request's video refers to a picture that the recording lacks.
  Result<SharedTensors> decode_tensors(const proto::ChunkRequest& request);

 private:
  void store_picture(std::uint64_t sequence, VideoPicture picture, std::uint64_t kept_sequence);

  ObservationDecoder observation_decoder_{kMaxDecodedImageBytes};
  VideoDecoder video_decoder_;
  std::map<std::uint64_t, VideoPicture> pictures_;  // By sequence.
};

}  // namespace fleetbrain
