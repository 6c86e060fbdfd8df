#pragma once

#include <optional>
#include <vector>

#include "robot/platform/robot_environment.h"

namespace fleetbrain {

// Chooses the encoding of the next observation: JPEG, a key frame, or a frame that refers to the
// newest picture that the owner has confirmed. See docs/design/video_references.md.
class ReferenceSelector {
 public:
  // Besides the reference. The oldest is dropped, so a round trip of more periods means key frames.
  static constexpr std::size_t kMaxUnconfirmedCount = 16;

  void select_owner(BrainId brain_id);
  [[nodiscard]] const FrameEncoding& get_encoding() const { return encoding_; }

  // Sets or clears request.frame, and keeps the picture until a later one is confirmed.
  void record_frame(PlanSequence sequence, EncodedFrame frame, proto::ChunkRequest& request);
  // `message` is a RequestSchedule or a ProbeReply, and answers a message of `send_time`.
  void record_reply(RobotTime now, BrainId brain_id, RobotTime send_time, const auto& message) {
    record_confirmation(now, brain_id, send_time,
                        message.has_picture_sequence()
                            ? std::optional(PlanSequence{message.picture_sequence()})
                            : std::nullopt);
  }

 private:
  struct SentPicture {
    PlanSequence sequence;
    SharedPicture picture;
  };

  void record_confirmation(RobotTime now, BrainId brain_id, RobotTime send_time,
                           std::optional<PlanSequence> sequence);
  // Discards all pictures, and starts a new generation.
  void restart_stream();
  [[nodiscard]] bool accepts_video(BrainId brain_id) const;

  BrainId owner_id_;
  std::vector<BrainId> video_brain_ids_;  // That have announced video; the newest reply's is last.
  FrameEncoding encoding_;
  RobotTime confirmation_time_;                    // Of encoding_.reference.
  std::vector<SentPicture> unconfirmed_pictures_;  // By ascending sequence.
};

}  // namespace fleetbrain
