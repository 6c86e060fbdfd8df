#pragma once

#include <array>

#include "fleetbrain/robot_types.h"
#include "fleetbrain/tensor.h"
#include "proto/robot_packet.pb.h"
#include "proto/robot_recording.pb.h"
#include "robot/recording/recording_segment.h"
#include "robot/recording/ring_buffer.h"
#include "support/common/text.h"

namespace fleetbrain {

// What a recording needs besides a request with video.
struct RequestVideo {
  SharedPicture reference;           // nullptr for a key frame.
  std::span<const Tensor> previews;  // The same images as JPEG.
};

// Passes what the tick thread and the session thread see to a third thread. No call waits: a
// message that finds its queue full is dropped and counted.
class MessageBuffer {
 public:
  MessageBuffer(const RobotOptions& options, std::size_t max_session_bytes);

  // The tick thread: no lock, allocation or system call.
  void add_tick(RobotTime now, const JointState& measured_state, const TickOutput& output) noexcept;
  // The integrator has ended the attempt of the newest tick. Its outcome can take some more ticks.
  void add_report(std::string_view reason) noexcept;
  [[nodiscard]] bool is_outcome_pending() const noexcept { return is_outcome_pending_; }
  void add_outcome(PickOutcome outcome) noexcept;
  // Ends that attempt as a shutdown does, which leaves a pick in doubt once its permit is in use.
  void add_shutdown() noexcept;

  // The session thread. Only requests and their replies are recorded, without the grant's MAC.
  void add_uplink(RobotTime now, const proto::UplinkMessage& message,
                  const RequestVideo& video = {});
  void add_downlink(RobotTime now, const proto::DownlinkMessage& message);

  // The third thread. The result is ordered by time.
  std::vector<SharedMessage> take_messages();

  // Any thread.
  [[nodiscard]] std::uint64_t get_dropped_count() const { return dropped_count_; }

 private:
  // Measured positions and velocities, commanded ones, and planned positions.
  static constexpr std::size_t kBlockCount = 5;

  struct OutputSlot {
    double value = 0;
    std::size_t name_size = 0;
    std::array<char, kMaxNameLength> name{};
  };

  struct TickSlot {
    RobotTime time;
    TickOutput output;  // Its pointers must not be followed.
    std::array<std::size_t, kBlockCount> block_sizes{};
    std::vector<double> values;
    std::array<OutputSlot, kMaxOutputCount> outputs{};
  };

  // Its strings have the capacity for their longest values.
  struct PickSlot {
    RobotTime time;
    proto::RecordedPick::Event event{};
    std::uint64_t attempt = 0;
    std::string task_id = std::string(kMaxRecordedTaskIdBytes, '\0');
    std::string reason = std::string(kMaxOutcomeReasonBytes, '\0');
  };
  static constexpr std::size_t kMaxRecordedTaskIdBytes = 1024;

  void add_pick_event(proto::RecordedPick::Event event) noexcept;
  void add_video(RobotTime now, const proto::ChunkRequest& request, const RequestVideo& video);
  void add_session_message(Topic topic, RobotTime now, const google::protobuf::MessageLite& body,
                           SharedPicture picture = nullptr);
  RecordedMessage encode_tick(const TickSlot& slot);
  static RecordedMessage encode_pick(const PickSlot& slot);

  RingBuffer<TickSlot> ticks_;
  // Of the newest tick; kIdle after an outcome.
  PickState pick_state_ = PickState::kIdle;
  bool is_outcome_pending_ = false;
  PickSlot pick_;
  RingBuffer<PickSlot> picks_;
  RingBuffer<RecordedMessage> session_messages_;
  // The first request from which a reader can decode all video, and when the next such one is due.
  std::uint64_t checkpoint_sequence_ = 0;
  RobotTime next_checkpoint_time_ = RobotTime::min();
  std::size_t max_session_bytes_;
  std::atomic<std::size_t> session_bytes_ = 0;
  std::atomic<std::uint64_t> dropped_count_ = 0;
  StopCause encoded_stop_cause_ = StopCause::kNone;
};

}  // namespace fleetbrain
