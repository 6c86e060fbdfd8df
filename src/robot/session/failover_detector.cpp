#include "robot/session/failover_detector.h"

#include <algorithm>
#include <cmath>

#include "protocol/fragment.h"

namespace fleetbrain {
namespace {

using enum FailoverDetector::State;

// The accepted probability that packet loss alone looks like a failed brain.
constexpr double kFalseFailureRate = 1e-4;
// Bounds the number of rounds that a failover needs.
constexpr double kMaxLossRate = 0.5;
// The interval between rounds of probes. It starts at or above the first bound, and backs off to
// the second as kBackoffFraction of the time without progress.
constexpr Duration kMinRoundInterval = 10ms;
constexpr Duration kMaxRoundInterval = 100ms;
constexpr double kBackoffFraction = 0.1;
// More would hardly shorten the detection on a long route, and can exhaust a policer.
constexpr int kMaxRoundsInFlight = 8;
// The least load that a robot reports for a failing owner. An overloaded standby still declines.
constexpr float kFailingOwnerLoad = 1.5;
// A robot leaves a slow owner for a standby with at most this fraction of its hold time.
constexpr double kMaxHoldTimeRatio = 0.6;

static_assert(kMinRoundInterval <= FailoverDetector::kMaxInitialRoundInterval &&
              FailoverDetector::kMaxInitialRoundInterval <= kMaxRoundInterval &&
              kMaxRoundInterval <= kMaxRecoveryStep);

}  // namespace

void FailoverDetector::enter_state(RobotTime now, State state) {
  state_ = state;
  owner_ = standby_ = {};
  progress_time_ = now;
  if (state != kServed) {
    first_round_ = round_ + 1;
  }
}

void FailoverDetector::reset_owner() {
  enter_state(round_time_, kServed);
  first_round_ = round_ + 1;
  service_ = {};
}

void FailoverDetector::reset_standby() {
  standby_ = {};
  progress_time_ = round_time_;
  if (state_ == kServed && service_.is_move_requested) {
    enter_state(round_time_, kOffering);
  }
}

void FailoverDetector::record_transfer_progress(RobotTime now) {
  defer_failover(now + 3 * kProgressInterval);
}

void FailoverDetector::suspect_owner(RobotTime now) {
  if (!is_owner_suspected()) {
    enter_state(now, kSuspected);
  }
}

void FailoverDetector::handle_reply(RobotTime now, bool has_failed,
                                    const proto::RequestSchedule& schedule) {
  const bool was_move_deferred = service_.is_move_deferred;
  service_ = {.reply_time = now,
              .refusal_count =
                  has_failed ? service_.refusal_count + (service_.has_lost_request ? 2 : 1) : 0,
              .load = schedule.load(),
              .hold_time = 1ms * schedule.planned_hold_time_ms()};
  trial_count_ = schedule.trial_count();
  owner_ = {};
  const bool can_serve =
      !has_failed && schedule.handover() != proto::RequestSchedule::HANDOVER_REQUIRED;
  if (state_ == kSuspected || (state_ == kLeaving && can_serve)) {
    enter_state(now, kServed);
  }
  request_handover(now, schedule.handover());
  if (was_move_deferred && trial_count_ == 0) {
    request_handover(now, proto::RequestSchedule::HANDOVER_IF_CAPACITY);
  }
}

bool FailoverDetector::would_move_cause_fallback(RobotTime now) const {
  return now < timing_.coverage_end &&
         now + service_.hold_time + 2 * timing_.round_trip > timing_.coverage_end;
}

void FailoverDetector::request_move(RobotTime now) {
  if (would_move_cause_fallback(now)) {
    service_.is_move_deferred = true;
  } else {
    request_handover(now, proto::RequestSchedule::HANDOVER_IF_CAPACITY);
  }
}

void FailoverDetector::request_handover(RobotTime now, Handover handover) {
  if (handover == proto::RequestSchedule::HANDOVER_REQUIRED && state_ != kLeaving) {
    enter_state(now, kLeaving);
  } else if (handover == proto::RequestSchedule::HANDOVER_IF_CAPACITY || is_owner_failing()) {
    service_.is_move_requested = true;
    if (state_ == kServed) {
      enter_state(now, kOffering);
    }
  } else if (state_ == kServed && service_.hold_time > timing_.max_hold_time) {
    enter_state(now, kOffering);
  }
}

// Detection may take half of the coverage that a request to the standby leaves. Once the standby
// replies and the owner has had a whole interval for its first reply, the remaining rounds follow
// quickly.
Duration FailoverDetector::get_round_interval() const {
  const Duration spare_time = timing_.failover_deadline - progress_time_;
  const bool is_confirming_failure = state_ == kSuspected && round_ > first_round_ &&
                                     standby_.timeout_count == 0 && owner_.missed_round_count > 0 &&
                                     owner_.missed_round_count <= get_failure_threshold();
  const Duration initial_interval = std::clamp(
      std::min<Duration>(spare_time / 2 / get_failure_threshold(),
                         is_confirming_failure ? timing_.round_trip / 4 : Duration::max()),
      std::clamp(timing_.min_round_trip / kMaxRoundsInFlight, kMinRoundInterval,
                 kMaxInitialRoundInterval),
      kMaxInitialRoundInterval);
  return std::clamp(scale_duration(round_time_ - progress_time_, kBackoffFraction),
                    initial_interval, kMaxRoundInterval);
}

// Link control slows the probes in an outage, whose end the requests show. If the owner has failed
// meanwhile, only the standby can. Its extra probes start when the reference probes end.
std::uint32_t FailoverDetector::get_standby_round_count() const {
  const bool is_outage = is_owner_silent() && is_standby_silent() &&
                         get_round_interval() == kMaxRoundInterval &&
                         timing_.min_round_interval > 2 * kMaxRoundInterval;
  return is_outage && timing_.has_spare_airtime ? 3 : 1;
}

bool FailoverDetector::should_probe_owner() const {
  return is_owner_suspected() && round_ % get_standby_round_count() == 0;
}

RobotTime FailoverDetector::get_next_round_time() const {
  if (state_ == kServed) {
    // At a low rate, requests alone would detect a failure too late for P4. After the detection,
    // one start delay each is left for the failover, the next chunk and a scene change.
    const Duration timeout = std::max(
        kRecoveryTimeLimit - 3 * (timing_.hold_time + timing_.round_trip), kMaxRecoveryStep);
    return service_.reply_time ? *service_.reply_time + timeout : RobotTime::max();
  }
  const Duration interval =
      std::max(get_round_interval(), scale_duration(timing_.min_round_interval, interval_factor_) /
                                         get_standby_round_count());
  return round_ < first_round_ ? std::max(progress_time_, round_time_ + timing_.min_round_interval)
                               : round_time_ + interval;
}

std::uint32_t FailoverDetector::start_round(RobotTime now) {
  interval_factor_ = random_.draw_uniform(0.5, 1.5);
  if (state_ == kServed) {
    enter_state(now, kSuspected);
  } else if (state_ == kOffering && is_standby_silent()) {
    enter_state(now, kServed);
  }
  ++round_;
  round_time_ = now;
  const auto record_probe = [&](Peer& peer) {
    peer.first_probe_time = peer.first_probe_time.value_or(now);
    peer.timeout_count += now > *peer.first_probe_time + timing_.round_trip ? 1 : 0;
  };
  if (state_ != kServed) {
    record_probe(standby_);
  }
  if (should_probe_owner()) {
    record_probe(owner_);
  }
  return round_;
}

std::optional<float> FailoverDetector::get_offered_load() const {
  if (state_ != kOffering) {
    return std::nullopt;
  }
  return is_owner_failing() ? std::max(kFailingOwnerLoad, service_.load) : service_.load;
}

FailoverDetector::Decision FailoverDetector::handle_owner_reply(RobotTime now, std::uint32_t round,
                                                                const proto::ProbeReply& reply) {
  const bool is_timely = RobotTime{Duration{reply.send_time_ns()}} >= now - timing_.round_trip;
  // An owner that has restarted knows nothing of the robot until its next request.
  if (reply.trial_count() != 0 && (is_timely || is_current_round(round))) {
    trial_count_ = reply.trial_count();
  }
  if (!is_current_round(round)) {
    // A timely report that the owner cannot serve holds in any state. The pending chunk of a
    // draining owner requires the handover itself.
    if (!reply.can_serve() && (reply.pending_sequence() == 0 || reply.is_stalled()) && is_timely) {
      request_handover(now, proto::RequestSchedule::HANDOVER_REQUIRED);
    }
    return Decision::kStay;
  }
  if (state_ == kSuspected) {
    enter_state(now, kServed);
  }
  owner_ = {};
  service_.reply_time = now;
  service_.hold_time = 1ms * reply.planned_hold_time_ms();
  // A draining owner's pending chunk renews the coverage, and requires the handover too.
  const bool can_serve =
      reply.can_serve() || (state_ != kLeaving && reply.pending_sequence() != 0 &&
                            !reply.is_stalled() && would_move_cause_fallback(now));
  request_handover(now, can_serve ? proto::RequestSchedule::HANDOVER_NONE
                                  : proto::RequestSchedule::HANDOVER_REQUIRED);
  return can_serve ? Decision::kOwnerReplied : Decision::kStay;
}

FailoverDetector::Decision FailoverDetector::handle_standby_reply(RobotTime now,
                                                                  std::uint32_t round,
                                                                  const proto::ProbeReply& reply) {
  const RobotTime send_time{Duration{reply.send_time_ns()}};
  // On a long route the state can change within a round trip. The reply is then no evidence against
  // the owner, but what it says of the standby holds.
  if (is_current_round(round) && state_ != kServed) {
    standby_ = {.can_serve = reply.can_serve()};
    record_missed_round(owner_);
    if (state_ == kOffering) {
      enter_state(now, kServed);
    }
  } else if (send_time < now - timing_.round_trip) {
    return Decision::kStay;
  }
  if (state_ == kLeaving || has_failed(owner_)) {
    return reply.can_serve() ? Decision::kFailOver : Decision::kStay;
  }
  const Duration hold_time = 1ms * reply.planned_hold_time_ms();
  const bool is_covered = now < timing_.failover_deadline;
  const bool should_move = service_.is_move_requested
                               ? !is_covered || !is_slower(hold_time, service_.hold_time)
                               : is_slower(service_.hold_time, hold_time);
  return reply.can_serve() && reply.has_capacity() && should_move ? Decision::kMove
                                                                  : Decision::kStay;
}

void FailoverDetector::handle_other_reply() {
  for (Peer* peer : {&owner_, &standby_}) {
    if (peer->timeout_count > 0) {
      record_missed_round(*peer);
    }
  }
}

void FailoverDetector::record_missed_round(Peer& peer) {
  if (peer.missed_round != round_) {
    peer.missed_round = round_;
    if (peer.missed_round_count == 0) {
      peer.first_missed_time = round_time_;
    }
    if (++peer.missed_round_count <= get_failure_threshold()) {
      progress_time_ = round_time_;
    }
  }
}

int FailoverDetector::get_failure_threshold() const {
  const double loss_rate = std::min(timing_.probe_loss_rate, kMaxLossRate);
  const double count = loss_rate > 0 ? std::log(kFalseFailureRate) / std::log(loss_rate) : 0;
  return std::max(kMinFailureCount, static_cast<int>(std::ceil(count)));
}

bool FailoverDetector::is_slower(Duration hold_time, Duration other_hold_time) const {
  return hold_time > timing_.max_hold_time &&
         other_hold_time < scale_duration(hold_time, kMaxHoldTimeRatio);
}

bool FailoverDetector::is_silent(const Peer& peer) {
  return peer.timeout_count >= kMinFailureCount - 1;
}

// The link's jitter alone can put another brain's replies first.
bool FailoverDetector::has_failed(const Peer& peer) const {
  if (&peer == &owner_ && is_failover_deferred(round_time_)) {
    return false;
  }
  return is_silent(peer) && peer.missed_round_count >= get_failure_threshold() &&
         round_time_ - peer.first_missed_time >= timing_.round_trip - timing_.min_round_trip;
}

bool FailoverDetector::is_owner_failing() const {
  // Fallback counts as one refusal, unless the policy's own hold time explains it.
  const bool has_unexplained_fallback =
      service_.reply_time >= timing_.coverage_end && timing_.hold_time <= timing_.max_hold_time;
  return timing_.is_coverage_critical &&
         service_.refusal_count + (has_unexplained_fallback ? 1 : 0) >= kMinFailureCount;
}

// During a long outage, the retries of ledger calls probe the seeds instead. Link control can make
// a few rounds take that long.
bool FailoverDetector::needs_reference_probe() const {
  const auto is_unanswered = [&](const Peer& peer) {
    return peer.first_probe_time && round_time_ - *peer.first_probe_time >
                                        std::min(timing_.round_trip, kMaxInitialRoundInterval);
  };
  return is_unanswered(owner_) && is_unanswered(standby_) &&
         (get_round_interval() < kMaxRoundInterval || !needs_all_reference_probes());
}

bool FailoverDetector::needs_all_reference_probes() const {
  return standby_.timeout_count - standby_.missed_round_count > 2 * kMinFailureCount;
}

bool FailoverDetector::is_owner_unusable() const {
  return has_failed(owner_) || (state_ == kLeaving && is_standby_unusable());
}

// In kOffering and kLeaving, the owner's replies show that the link works.
bool FailoverDetector::is_standby_unusable() const {
  return !standby_.can_serve || has_failed(standby_) ||
         (state_ != kSuspected && is_standby_silent() && !is_owner_silent());
}

}  // namespace fleetbrain
