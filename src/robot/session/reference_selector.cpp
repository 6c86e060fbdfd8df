#include "robot/session/reference_selector.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// The owner, the standby, and the other brains that a robot probes at one time.
constexpr std::size_t kMaxVideoBrainCount = 8;

}  // namespace

void ReferenceSelector::select_owner(BrainId brain_id) {
  if (std::exchange(owner_id_, brain_id) != brain_id) {
    restart_stream();
  }
}

void ReferenceSelector::record_frame(PlanSequence sequence, EncodedFrame frame,
                                     proto::ChunkRequest& request) {
  // A request that could not be sent leaves its sequence to the next one.
  std::erase_if(unconfirmed_pictures_,
                [&](const SentPicture& picture) { return picture.sequence >= sequence; });
  if (!frame.picture) {
    request.clear_frame();
    return;
  }
  if (unconfirmed_pictures_.size() == kMaxUnconfirmedCount) {
    unconfirmed_pictures_.erase(unconfirmed_pictures_.begin());
  }
  unconfirmed_pictures_.push_back({sequence, std::move(frame.picture)});
  const PlanSequence reference_sequence =
      frame.encoding.reference ? frame.encoding.reference_sequence : sequence;
  // A confirmation can have arrived since the encoder started.
  const PlanSequence oldest_sequence =
      encoding_.reference && encoding_.reference_sequence != reference_sequence
          ? encoding_.reference_sequence
          : unconfirmed_pictures_.front().sequence;
  request.mutable_frame()->set_reference_gap(sequence.value - reference_sequence.value);
  request.mutable_frame()->set_oldest_gap(sequence.value - oldest_sequence.value);
}

void ReferenceSelector::record_confirmation(RobotTime now, BrainId brain_id, RobotTime send_time,
                                            std::optional<PlanSequence> sequence) {
  std::erase(video_brain_ids_, brain_id);
  if (sequence) {
    if (video_brain_ids_.size() == kMaxVideoBrainCount) {
      video_brain_ids_.erase(video_brain_ids_.begin());
    }
    video_brain_ids_.push_back(brain_id);
  }
  if (brain_id != owner_id_) {
    return;
  }
  // The answer to an earlier message can have been sent before the reference was decoded.
  const bool is_reference_lost = encoding_.reference && send_time >= confirmation_time_ &&
                                 sequence < encoding_.reference_sequence;
  if (is_reference_lost || sequence.has_value() != encoding_.is_video) {
    return restart_stream();
  }
  const auto confirmed = std::ranges::find(unconfirmed_pictures_, sequence, &SentPicture::sequence);
  if (confirmed != unconfirmed_pictures_.end()) {
    encoding_.reference = std::move(confirmed->picture);
    encoding_.reference_sequence = confirmed->sequence;
    confirmation_time_ = now;
    unconfirmed_pictures_.erase(unconfirmed_pictures_.begin(), std::next(confirmed));
  }
}

void ReferenceSelector::restart_stream() {
  unconfirmed_pictures_.clear();
  // A JPEG observation or a key frame that is being encoded suits any brain with that codec.
  const bool is_video = accepts_video(owner_id_);
  const bool is_changed = encoding_.reference || is_video != encoding_.is_video;
  encoding_ = {.is_video = is_video, .generation = encoding_.generation + (is_changed ? 1 : 0)};
}

bool ReferenceSelector::accepts_video(BrainId brain_id) const {
  return std::ranges::find(video_brain_ids_, brain_id) != video_brain_ids_.end();
}

}  // namespace fleetbrain
