#include "robot/session/failover_detector.h"

#include <algorithm>

namespace fleetbrain {
namespace {

constexpr auto kNoHandover = proto::RequestSchedule::HANDOVER_NONE;
constexpr auto kHandoverIfCapacity = proto::RequestSchedule::HANDOVER_IF_CAPACITY;
constexpr auto kHandoverRequired = proto::RequestSchedule::HANDOVER_REQUIRED;

// Rounds that the standby must answer, and the owner not, before the robot moves.
constexpr int kDecisionRoundCount = 3;
// Rounds without an answer after which the ledger is told that a brain is unusable.
constexpr int kUnusableRoundCount = 5;
// The interval between rounds is this fraction of the horizon: 20 ms at 500 ms.
constexpr int kRoundsPerHorizon = 25;
// The 2 s of P4 do not grow with the horizon, so neither does the interval beyond this.
constexpr Duration kMaxRoundInterval = 40ms;
// After this many horizons of silence, rounds slow down to one per period.
constexpr int kFastProbingHorizonCount = 2;
// An owner that is alive but fails requests in a row is left, if the standby has room, once this
// many periods of the horizon remain. An earlier move would mostly react to packet loss.
constexpr int kRemainingPeriodCount = 3;
constexpr int kMinFailedRequestCount = 3;
// The least load that a robot reports for such an owner. An overloaded standby still refuses it.
constexpr float kFailingOwnerLoad = 1.5;
// Unanswered rounds after which several seeds are probed at once.
constexpr int kProbeAllRoundCount = 8;
// A round whose first answer takes this fraction of the horizon shows a congested link. The
// interval between rounds is then that delay, up to the limit, until a timely answer or two silent
// intervals.
constexpr int kCongestionDelaysPerHorizon = 4;
constexpr Duration kMaxCongestedInterval = 500ms;

}  // namespace

bool FailoverDetector::has_failed_repeatedly() const {
  const std::int64_t spare_period_count =
      is_in_fallback_ ? 0 : horizon_ / nominal_period_ - kRemainingPeriodCount;
  // A refusal, unlike silence, cannot be packet loss.
  return owner_.failed_request_count + (owner_.refusal_count > 1 ? 1 : 0) >=
         std::max<std::int64_t>(kMinFailedRequestCount, spare_period_count);
}

// A robot that is waiting to move probes its new standby without the slow rounds' delay, and does
// not wait for the owner's next answer to repeat its offer.
void FailoverDetector::reset_standby() {
  standby_ = {};
  next_round_time_ = std::min(next_round_time_, round_time_ + get_round_interval());
  if (owner_.is_move_due && owner_.handover != kHandoverRequired) {
    owner_.handover = kHandoverIfCapacity;
    owner_.handover_round = round_ + 1;
  }
}

void FailoverDetector::handle_overdue_request(RobotTime now, RobotTime send_time) {
  if (owner_.is_suspected) {
    return;
  }
  next_round_time_ = now;
  owner_.is_suspected = true;
  owner_.suspicion_time = now;
  owner_.was_reachable = send_time >= owner_.reachable_time;
  owner_.first_round = round_ + 1;
  owner_.reference_reply_count = 0;
  standby_.missed_probe_count = 0;
  standby_.streak_length = 0;
  standby_.unanswered_round_count = 0;
}

void FailoverDetector::handle_reply(bool has_failed, float load) {
  owner_.is_suspected = false;
  owner_.failed_request_count = has_failed ? owner_.failed_request_count + 1 : 0;
  owner_.refusal_count = has_failed ? owner_.refusal_count + 1 : 0;
  owner_.load = load;
  owner_.is_move_due = false;
  if (owner_.handover == kHandoverRequired && !has_failed) {
    owner_.handover = kNoHandover;  // An owner that still wants it says so in every answer.
  }
}

void FailoverDetector::request_handover(RobotTime now, Handover handover) {
  if (handover != kHandoverRequired && has_failed_repeatedly()) {
    handover = kHandoverIfCapacity;
  }
  owner_.is_move_due |= handover == kHandoverIfCapacity;
  const bool is_offer = handover == kHandoverIfCapacity && now >= next_offer_time_;
  if ((!is_offer && handover != kHandoverRequired) || handover <= owner_.handover) {
    return;
  }
  owner_.handover = handover;
  owner_.handover_round = round_ + 1;
  next_round_time_ = std::min(next_round_time_, now);
  next_offer_time_ = now + nominal_period_ / 2;
}

Duration FailoverDetector::get_round_interval() const {
  return std::min(horizon_ / kRoundsPerHorizon, kMaxRoundInterval);
}

RobotTime FailoverDetector::get_next_round_time() const {
  const RobotTime earliest_time = std::min(round_time_ + congested_interval_, congestion_end_time_);
  return is_probing() ? std::max(next_round_time_, earliest_time) : RobotTime::max();
}

std::uint32_t FailoverDetector::start_round(RobotTime now) {
  ++round_;
  round_time_ = round_times_[round_ % round_times_.size()] = now;
  ++standby_.unanswered_round_count;
  if (owner_.handover == kHandoverIfCapacity &&
      round_ > owner_.handover_round + kUnusableRoundCount) {
    owner_.handover = kNoHandover;
  }
  is_long_wait_ = owner_.is_suspected
                      ? now - owner_.suspicion_time > kFastProbingHorizonCount * horizon_
                      : standby_.unanswered_round_count > kUnusableRoundCount;
  next_round_time_ = now + (is_long_wait_ ? std::max(get_round_interval(), nominal_period_)
                                          : get_round_interval());
  return round_;
}

std::optional<float> FailoverDetector::get_offered_load() const {
  if (owner_.handover != kHandoverIfCapacity) {
    return std::nullopt;
  }
  return has_failed_repeatedly() ? std::max(kFailingOwnerLoad, owner_.load) : owner_.load;
}

void FailoverDetector::record_probe_delay(RobotTime now, std::uint32_t round) {
  if (round <= newest_replied_round_ || round > round_) {
    return;
  }
  newest_replied_round_ = round;
  const Duration delay = round_ - round < round_times_.size()
                             ? now - round_times_[round % round_times_.size()]
                             : Duration::max();
  const bool is_late = delay > horizon_ / kCongestionDelaysPerHorizon;
  congested_interval_ = is_late ? std::min(delay, kMaxCongestedInterval) : 0ns;
  congestion_end_time_ = now + 2 * congested_interval_;
}

FailoverDetector::Decision FailoverDetector::handle_owner_reply(RobotTime now, std::uint32_t round,
                                                                const proto::ProbeReply& reply) {
  if (!owner_.is_suspected || round < owner_.first_round || round > round_) {
    return Decision::kStay;
  }
  // An owner that answers one of the first rounds was reachable when it failed the request. After
  // a longer silence the link is the likelier cause.
  if (owner_.was_reachable && round < owner_.first_round + kDecisionRoundCount) {
    ++owner_.failed_request_count;
  }
  owner_.reachable_time = round == round_ ? round_time_ : now;
  owner_.is_suspected = false;
  trial_count_ = reply.trial_count();
  request_handover(now, reply.can_serve() ? kNoHandover : kHandoverRequired);
  return Decision::kOwnerReplied;
}

FailoverDetector::Decision FailoverDetector::handle_standby_reply(std::uint32_t round,
                                                                  const proto::ProbeReply& reply) {
  if (round <= standby_.replied_round || round > round_) {
    return Decision::kStay;
  }
  if (owner_.is_suspected && round >= owner_.first_round) {
    const bool continues_streak = round - standby_.replied_round <= kDecisionRoundCount;
    standby_.streak_length = continues_streak ? standby_.streak_length + 1 : 1;
    handle_other_reply();
  }
  standby_.replied_round = round;
  standby_.unanswered_round_count = 0;
  standby_.missed_probe_count = 0;
  standby_.can_serve = reply.can_serve();

  const Handover handover = round >= owner_.handover_round ? owner_.handover : kNoHandover;
  if (handover == kHandoverIfCapacity) {
    owner_.handover = kNoHandover;
  }
  if (!reply.can_serve()) {
    return Decision::kStay;
  }
  if (handover == kHandoverRequired ||
      (owner_.is_suspected && standby_.streak_length >= kDecisionRoundCount)) {
    return Decision::kFailOver;
  }
  return handover == kHandoverIfCapacity && reply.has_capacity() ? Decision::kMove
                                                                 : Decision::kStay;
}

void FailoverDetector::handle_other_reply() {
  if (owner_.is_suspected && owner_.reference_round != round_) {
    owner_.reference_round = round_;
    ++owner_.reference_reply_count;
    ++standby_.missed_probe_count;
    // The link is back after a long outage, and the owner may have failed meanwhile.
    if (owner_.reference_reply_count < kUnusableRoundCount) {
      next_round_time_ = std::min(next_round_time_, round_time_ + get_round_interval());
    }
  }
}

bool FailoverDetector::needs_reference_probe() const {
  return owner_.is_suspected && standby_.unanswered_round_count > 1 &&
         (!is_long_wait_ || owner_.reference_round + 1 == round_);
}

bool FailoverDetector::needs_all_reference_probes() const {
  return round_ - newest_replied_round_ > kProbeAllRoundCount;
}

bool FailoverDetector::is_owner_silent() const {
  return owner_.is_suspected && round_ + 1 >= owner_.first_round + kDecisionRoundCount;
}

bool FailoverDetector::is_standby_silent() const {
  return is_probing() && standby_.unanswered_round_count >= kDecisionRoundCount;
}

bool FailoverDetector::is_owner_unusable() const {
  if (owner_.is_suspected) {
    return owner_.reference_reply_count >= kDecisionRoundCount;
  }
  return owner_.handover == kHandoverRequired &&
         round_ >= owner_.handover_round + kUnusableRoundCount;
}

bool FailoverDetector::is_standby_unusable() const {
  const bool is_silent = owner_.is_suspected
                             ? standby_.missed_probe_count >= kDecisionRoundCount
                             : standby_.unanswered_round_count > kUnusableRoundCount;
  return is_probing() && (!standby_.can_serve || is_silent);
}

}  // namespace fleetbrain
