#pragma once

#include <string_view>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/result.h"
#include "fleetbrain/time.h"
#include "proto/robot_packet.pb.h"
#include "protocol/chunk_timing.h"
#include "protocol/picture.h"
#include "support/common/datagram.h"

namespace fleetbrain {

enum class JournalWriteMode : std::uint8_t {
  kAppend,   // A crash may leave any prefix of the bytes.
  kReplace,  // Atomic: a crash leaves the old or the new content.
};

struct SensorFrame {
  std::string_view tensor_name;
  RobotTime capture_time = RobotTime::max();  // The default stands for data that does not age.
  bool is_repeated = false;  // The time is inferred from a noisy sensor's repeated reading.
};

// How the images of an observation may be encoded.
struct FrameEncoding {
  bool is_video = false;    // Otherwise the owner accepts only JPEG.
  SharedPicture reference;  // nullptr for a key frame.
  PlanSequence reference_sequence;
  // An observation that was encoded in another generation must be discarded. One with an older
  // reference of the same generation stays valid until the next request with a frame.
  std::uint64_t generation = 0;
};

struct EncodedFrame {
  FrameEncoding encoding;  // As used. The encoder may drop the reference.
  SharedPicture picture;   // nullptr if the observation has no video.
};

// The time that reading and encoding the sensors takes, on either side of the observation time.
struct CaptureTime {
  Duration before_observation{};
  Duration after_observation{};
};

struct UpcomingRequest {
  RobotTime send_time;  // In the past if the request is due; max() if it has no observation.
  std::size_t byte_budget = 0;
  std::uint64_t scene_version = 0;
  std::uint64_t attempt_number = 0;
  // The integrator may not have had the time to adapt its observation to that attempt's task.
  bool is_task_pending = false;
  FrameEncoding encoding;
  bool has_spare_airtime = false;
};

// The outside world of one RobotCore. Only the session half calls it, and no function may call
// back into the session half of any core.
class RobotEnvironment : public DatagramSink {
 public:
  // Later calls of send_datagram and is_blocked refer to this one of RobotOptions::interfaces.
  // Until the first call they refer to the first one.
  virtual void select_interface(std::size_t /*interface_index*/) {}

  // Starts to write and sync `bytes`, which are valid only during the call. The environment later
  // calls RobotCore::handle_journal_completion. At most one write is in progress.
  virtual void write_journal(JournalWriteMode mode, std::string_view bytes) = 0;

  // Announces the next request, so that slow work on its observation can start early. False holds
  // the request back; the environment calls RobotCore::handle_timeout when that may have changed.
  virtual bool prepare_observation(RobotTime /*now*/, const UpcomingRequest& /*request*/) {
    return true;
  }
  // Adds the sensor data for a request that is about to be sent. `tensors` is empty on entry; its
  // Add() reuses the memory of earlier requests. An Error skips the request. The data should total
  // at most `byte_budget`, unless that is 0.
  virtual Result<> capture_observation(
      RobotTime /*now*/, std::size_t /*byte_budget*/,
      google::protobuf::RepeatedPtrField<proto::Tensor>& /*tensors*/) {
    return {};
  }
  // Describes the video of the newest capture_observation, which follows the encoding of an earlier
  // prepare_observation. Called at most once for each success.
  virtual EncodedFrame take_frame() { return {}; }
  // Reads the sensors as capture_observation does, but only to find the age of their data.
  virtual Result<> check_sensors(std::size_t /*byte_budget*/) { return {}; }
  // The oldest data of the newest capture_observation or check_sensors.
  [[nodiscard]] virtual SensorFrame get_oldest_frame() const { return {}; }
  // Of the capture_observation that has just returned.
  [[nodiscard]] virtual CaptureTime get_capture_time(RobotTime /*observation_time*/) const {
    return {};
  }

  // Whether brains should describe each policy input, for a replay.
  [[nodiscard]] virtual bool is_recording() const { return false; }
  // Sees every message that is sent.
  virtual void observe_uplink(RobotTime /*now*/, const Endpoint& /*destination*/,
                              const proto::UplinkMessage& /*message*/) {}
  // Sees every authentic message, duplicates included, before the core decides anything.
  virtual void observe_downlink(RobotTime /*now*/, const Endpoint& /*source*/,
                                const proto::DownlinkMessage& /*message*/) {}
  // Sees the first copy of each chunk that answers a pending request.
  virtual void observe_chunk_timing(RobotTime /*now*/, PlanSequence /*sequence*/,
                                    const ChunkTiming& /*timing*/) {}
};

}  // namespace fleetbrain
