#include "robot/session/result_tracker.h"

#include <algorithm>
#include <utility>

namespace fleetbrain {
namespace {

// The newest chunk's, the awaited reply's, a calibration's, a trial's, and one for a lost request.
// With fewer in a horizon, the wait and the trial would stop healthy arms.
constexpr int kRequiredTurnaroundCount = 5;

}  // namespace

// A stalled owner names the robots of its batches itself, and one whose chunk was lost has not
// failed.
void ResultTracker::record_probe_reply(const proto::ProbeReply& reply,
                                       PlanSequence replied_sequence) {
  is_owner_computing_ = reply.pending_sequence() != 0 && !reply.is_stalled() &&
                        reply.sent_sequence() <= replied_sequence.value;
}

void ResultTracker::await_result(PlanSequence replied_sequence) {
  const std::span<const PendingRequest> requests = cycle_.list_requests_after(replied_sequence);
  if (std::exchange(is_owner_computing_, false) && !requests.empty() &&
      timing_.has_time_for_turnarounds(kRequiredTurnaroundCount)) {
    wait_ = {replied_sequence, timing_.get_max_reply_time(0ns)};
    // The coverage must still allow for one lost request to the next owner.
    cycle_.defer_requests(std::min(requests.back().header.observation_time + wait_->reply_timeout,
                                   timing_.get_failover_deadline() - timing_.get_turnaround()));
  }
}

void ResultTracker::record_late_reply(PlanSequence sequence,
                                      const proto::RequestSchedule& schedule) {
  if (!wait_ || sequence <= wait_->replied_sequence) {
    return;
  }
  wait_->replied_sequence = sequence;
  detector_.set_trial_count(schedule.trial_count());
  if (sequence == cycle_.get_newest_sequence()) {
    cycle_.defer_requests(RobotTime::min());
  }
}

void ResultTracker::encode_request(RobotTime now, proto::ChunkRequest& request) {
  if (const std::optional<Wait> wait = std::exchange(wait_, std::nullopt)) {
    const std::span<const PendingRequest> requests =
        cycle_.list_requests_after(wait->replied_sequence);
    has_overdue_result_ |=
        !requests.empty() && now >= requests.front().header.observation_time + wait->reply_timeout;
  }
  request.set_has_overdue_result(has_overdue_result_);
}

}  // namespace fleetbrain
