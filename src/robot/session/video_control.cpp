#include "robot/session/video_control.h"

#include <algorithm>
#include <limits>

#include "fleetbrain/tensor.h"
#include "protocol/recovery_limit.h"

// journal/decisions/link/video_cell.md has the measurements behind these values.
namespace fleetbrain {
namespace {

// The wire fraction follows a larger frame at once, and a smaller one with this weight.
constexpr double kWireFractionWeight = 0.25;
// A still scene costs almost nothing, which says little about the next motion.
constexpr double kMinWireFraction = 0.2;
// The first frame after an outage costs as much as a key frame. At this fraction of the quality, it
// is no larger than the frames before the outage.
constexpr double kFirstSizeFraction = 0.4;
// For each timely chunk. A rise of the quality costs as much as that part of a key frame.
constexpr double kSizeGrowthFactor = 1.25;
// After an outage, robots that have a chunk leave the link to the others for this long.
constexpr Duration kReturnTime = 250ms;
// Without a queue, a reply is late once it exceeds its planned time by this much.
constexpr Duration kReplySlack = 20ms;

}  // namespace

VideoControl::VideoControl(const RobotOptions& options)
    : horizon_(options.horizon),
      nominal_bytes_(static_cast<double>(options.observation_bytes)),
      min_bytes_(
          static_cast<double>(options.min_observation_bytes.value_or(options.observation_bytes))),
      raw_bytes_(std::numeric_limits<double>::infinity()) {}

void VideoControl::record_request(RobotTime now, const proto::ChunkRequest& request,
                                  std::size_t byte_budget) {
  owner_id_ = request.grant().brain_id();
  record_size(request, byte_budget);
  is_active_ = request.omits_observation() ? is_active_ : request.has_frame();
  std::erase_if(unanswered_frames_,
                [&](const SentFrame& frame) { return frame.send_time + horizon_ < now; });
  if (request.has_frame()) {
    unanswered_frames_.push_back({request.sequence(), now});
  }
}

// The frame that follows a request without one can be as large as a key frame.
void VideoControl::record_size(const proto::ChunkRequest& request, std::size_t byte_budget) {
  double bytes = 0;
  bool has_jpeg = false;
  for (const proto::Tensor& tensor : request.tensors()) {
    bytes += static_cast<double>(tensor.data().size());
    has_jpeg |= tensor.element_type() == static_cast<std::uint32_t>(ElementType::kJpeg);
  }
  if (wire_fraction_ < 1 && !request.has_frame() && !request.omits_observation() && !has_jpeg) {
    raw_bytes_ = bytes;
  }
  const double fraction =
      request.has_frame() && byte_budget > 0
          ? std::clamp(bytes / static_cast<double>(byte_budget), kMinWireFraction, 1.0)
          : 1;
  wire_fraction_ =
      std::max(fraction, wire_fraction_ + kWireFractionWeight * (fraction - wire_fraction_));
}

void VideoControl::record_owner_change() {
  unanswered_frames_.clear();
  wire_fraction_ = 1;
}

void VideoControl::record_downlink(RobotTime now, const proto::DownlinkMessage& message,
                                   bool ends_outage) {
  if (ends_outage && is_active_) {
    outage_end_time_ = now;
    size_fraction_ = kFirstSizeFraction;
    unanswered_frames_.clear();
  }
  if (message.has_chunk()) {
    const proto::Chunk& chunk = message.chunk();
    const auto frame =
        std::ranges::find(unanswered_frames_, chunk.sequence(), &SentFrame::sequence);
    if (!is_active_ || chunk.is_hold() ||
        (frame != unanswered_frames_.end() &&
         now - frame->send_time <= Duration{chunk.start_delay_ns()})) {
      size_fraction_ = std::min(size_fraction_ * kSizeGrowthFactor, 1.0);
    }
    record_reply(chunk.sequence(), chunk.schedule());
  } else if (message.has_go_local()) {
    record_reply(message.go_local().sequence(), message.go_local().schedule());
  } else if (const proto::ProbeReply& reply = message.probe_reply();
             reply.has_send_time_ns() && reply.brain_id() == owner_id_) {
    // The frames that precede the probe will get no reply, unless the owner still computes one.
    std::erase_if(unanswered_frames_, [&](const SentFrame& frame) {
      return frame.send_time < RobotTime{Duration{reply.send_time_ns()}} &&
             frame.sequence != reply.pending_sequence();
    });
  }
}

void VideoControl::record_reply(std::uint64_t sequence, const proto::RequestSchedule& schedule) {
  hold_time_ = 1ms * schedule.planned_hold_time_ms();
  std::erase_if(unanswered_frames_,
                [&](const SentFrame& frame) { return frame.sequence <= sequence; });
}

bool VideoControl::is_returning(RobotTime now) const {
  return now < outage_end_time_ + kReturnTime;
}

bool VideoControl::awaits_first_chunk() const { return size_fraction_ <= kFirstSizeFraction; }

bool VideoControl::is_traffic_rising() const {
  return size_fraction_ > kFirstSizeFraction && size_fraction_ < 1;
}

double VideoControl::convert_to_budget(double wire_bytes) const {
  return std::max(wire_bytes, std::min(wire_bytes / wire_fraction_, raw_bytes_ - 1));
}

std::size_t VideoControl::limit_budget(std::size_t byte_budget) const {
  return std::min(byte_budget, static_cast<std::size_t>(
                                   std::max({size_fraction_ * nominal_bytes_, min_bytes_, 1.0})));
}

// A request may overlap those whose replies are not yet due, as on a long route.
RobotTime VideoControl::get_earliest_request_time(RobotTime due_time, Duration base_delay,
                                                  bool has_queue) const {
  const RobotTime time = outage_end_time_ + kReturnTime;
  if (unanswered_frames_.empty()) {
    return time;
  }
  const RobotTime reply_time = unanswered_frames_.front().send_time + base_delay + hold_time_ +
                               (has_queue ? 0ns : kReplySlack);
  return due_time >= reply_time ? std::max(time, reply_time + kMaxRecoveryStep) : time;
}

}  // namespace fleetbrain
