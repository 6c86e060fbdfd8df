#include "robot/session/session_timing.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// Of the horizon, which two turnarounds must fit with their jitter.
constexpr double kSlowOwnerFraction = 0.4;
// The aggregates of a contended cell show half as much PathState::get_packet_jitter.
constexpr Duration kMinPacketNoise = 5ms;

}  // namespace

SessionTiming::SessionTiming(Duration horizon, const RequestCycle& cycle,
                             const ChunkPublisher& publisher, LinkController& link)
    : cycle_(cycle),
      publisher_(publisher),
      link_(link),
      horizon_(horizon),
      hold_time_(std::min(cycle.get_period(), kMaxRecoveryStep)) {}

void SessionTiming::record_reply(Duration hold_time) {
  if (hold_time > 0ns) {
    hold_time_ = std::min(hold_time, horizon_);
    has_hold_time_ = true;
  }
}

// Probes measure the link only while no reply to a request does, or once a long delay has ended.
bool SessionTiming::record_probe_reply(RobotTime now, RobotTime send_time) {
  if (send_time <= probe_time_ || send_time < now - horizon_ || send_time > now) {
    return false;
  }
  probe_time_ = send_time;
  return !get_round_trips().has_sample() || now >= publisher_.get_coverage_end() ||
         (can_discount_old_samples() &&
          (now + kMaxRecoveryStep < publisher_.get_gap_end() || has_delay_ended(now - send_time)));
}

// A round trip beyond the horizon measures an outage, or a pause of the brain.
void SessionTiming::add_round_trip(RobotTime now, Duration round_trip) {
  if (round_trip <= horizon_) {
    link_.get_paths().get_active_path().get_round_trips().add_sample(
        now, std::max(round_trip, 0ns),
        can_discount_old_samples() && (is_in_fallback(now) || has_delay_ended(round_trip)));
  }
}

bool SessionTiming::has_packet_noise() const {
  return link_.get_path().is_request_large() &&
         link_.get_path().get_packet_jitter() > kMinPacketNoise && !link_.is_congested();
}

// A copy of a working robot's chunk halves its jitter and covers its loss. Beside a large request
// it takes little airtime.
bool SessionTiming::needs_chunk_copy(RobotTime now, Activity activity,
                                     bool has_dropped_chunk) const {
  if (is_route_long() && is_in_fallback(now) && !link_.has_queue()) {
    return true;
  }
  const bool is_cheap = activity == Activity::kActive && link_.get_path().is_request_large() &&
                        (link_.has_spare_airtime() || has_packet_noise());
  return !link_.is_congested() && (is_cheap || (has_dropped_chunk && is_route_long()));
}

Duration SessionTiming::get_margin() const {
  // Copies halve the mean jitter, but not the tail of a packet whose copy is lost.
  const Duration loss_allowance = link_.is_lossy() ? get_round_trips().get_jitter() : 0ns;
  // The safe round trip allows one jitter for the tail of a queue, which noise does not have.
  const Duration unused_allowance = has_packet_noise() ? get_round_trips().get_jitter() : 0ns;
  // A queue can be newer than the round trips that the estimator knows.
  return std::max(get_round_trip() + loss_allowance - unused_allowance,
                  get_round_trips().get_min_round_trip() + link_.get_queueing_allowance());
}

RobotTime SessionTiming::get_failover_deadline() const {
  return publisher_.get_coverage_end() - get_round_trip() - get_turnaround();
}

RobotTime SessionTiming::get_earliest_request_time(RobotTime now, Activity activity) const {
  const RobotTime frame_time =
      std::min(link_.get_earliest_frame_time(std::max(now, cycle_.get_periodic_time())),
               std::max(now, publisher_.get_coverage_end()) - get_turnaround());
  return std::min(std::max(link_.get_earliest_request_time(activity), frame_time),
                  latest_request_time_);
}

bool SessionTiming::is_coverage_critical() const {
  return cycle_.get_periodic_time() + get_turnaround() > get_failover_deadline();
}

// The chunks that follow a lost one within a turnaround continue it, and are dropped too. That
// matters to an idle robot only if its coverage ends. The copies of all idle robots double a link's
// traffic, and on a route of about a period the queue makes chunks late before link control reacts.
bool SessionTiming::is_loss_costly(Activity activity, Duration active_period) const {
  if (activity == Activity::kIdle && get_round_trips().get_min_round_trip() > active_period / 2) {
    return cycle_.get_periodic_time() + 2 * get_turnaround() > publisher_.get_coverage_end();
  }
  return is_coverage_critical() || get_turnaround() > active_period * 5 / 4;
}

// If the reply itself would be too late to show a loss, a probe confirms the request's arrival.
Duration SessionTiming::choose_reply_timeout(RobotTime now, bool is_fragmented,
                                             bool is_held) const {
  if (is_held && !link_.may_collapse()) {
    return std::min(get_margin() + get_round_trip() / 2, get_max_round_trip());
  }
  const Duration turnaround = get_turnaround();
  const bool can_confirm = !is_fragmented && now < publisher_.get_coverage_end();
  const Duration confirmation_time = std::max(get_failover_deadline() - now, 2 * get_round_trip());
  const Duration timeout =
      can_confirm && confirmation_time < turnaround / 2 ? confirmation_time : turnaround;
  return std::min(timeout + get_margin() - get_round_trip(), hold_time_ + get_max_round_trip());
}

Duration SessionTiming::get_max_reply_time(Duration hold_time) const {
  return (std::max(hold_time_, hold_time) + std::min(get_margin(), get_max_round_trip())) * 5 / 4;
}

Duration SessionTiming::get_wait_timeout(Duration hold_time) const {
  const Duration timeout = std::max(kMaxFailoverTime / 2, get_max_reply_time(hold_time));
  return link_.has_queue() ? 2 * timeout : timeout;
}

RobotTime SessionTiming::get_loss_deadline(RobotTime start_time, RobotTime retry_time) const {
  const Duration min_turnaround = hold_time_ + get_route_delay();
  const RobotTime time =
      std::max({start_time + std::max(2 * min_turnaround, kMaxRecoveryStep),
                retry_time + min_turnaround, get_failover_deadline() - get_turnaround()});
  return time < publisher_.get_coverage_end() && !link_.has_queue() ? time : RobotTime::max();
}

bool SessionTiming::is_next_start_outdated(RobotTime now) const {
  return can_discount_old_samples() &&
         cycle_.get_newest_sequence() == publisher_.get_newest_header().sequence &&
         publisher_.get_gap_end() > now + hold_time_ + get_margin() + kMaxRecoveryStep / 2;
}

// A lost chunk can be resent until the coverage ends, so each probe halves the remaining time.
Duration SessionTiming::choose_pending_timeout(RobotTime now) const {
  const Duration half_coverage = (publisher_.get_coverage_end() - now) / 2;
  return std::min(get_turnaround() / 2, half_coverage > 0ns ? std::max(half_coverage, get_margin())
                                                            : kMaxRecoveryStep / 2);
}

bool SessionTiming::is_overtaken(RobotTime now, RobotTime send_time) const {
  return send_time < probe_time_ && send_time < now - get_round_trip() - kMaxRecoveryStep / 2;
}

// At a long horizon, P4's limit ends before the coverage does.
bool SessionTiming::is_stall_critical(RobotTime now, const proto::ProbeReply& reply) const {
  const RobotTime recovery_deadline = publisher_.get_newest_header().observation_time +
                                      std::max(kMaxFailoverTime, 3 * get_turnaround());
  return reply.is_stalled() &&
         now + get_turnaround() / 2 >= std::min(get_failover_deadline(), recovery_deadline);
}

FailoverDetector::Timing SessionTiming::get_detector_timing() const {
  return {
      .min_round_trip = get_round_trips().get_min_round_trip(),
      .round_trip = get_round_trips().has_sample() ? get_round_trip() : hold_time_ / 2,
      .hold_time = hold_time_,
      .min_round_interval = link_.get_min_round_interval(),
      // The loss of fragmented requests says little about single packets.
      .probe_loss_rate = link_.is_request_fragmented() ? 0 : 2 * link_.get_path().get_loss_rate(),
      .has_spare_airtime = link_.has_spare_airtime(),
      .failover_deadline = get_failover_deadline(),
      .coverage_end = publisher_.get_coverage_end(),
      .is_coverage_critical = is_coverage_critical(),
      .max_hold_time =
          scale_duration(horizon_, kSlowOwnerFraction) - get_round_trips().get_min_round_trip()};
}

}  // namespace fleetbrain
