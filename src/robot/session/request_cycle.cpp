#include "robot/session/request_cycle.h"

#include <utility>

namespace fleetbrain {
namespace {

// Of the nominal period. Bounds the rate of extra requests, as under continuous scene changes.
constexpr double kMinGapFraction = 0.15;
// Allows several retries within the 2 s of P4, at any rate.
constexpr Duration kMaxRetryGap = 250ms;

}  // namespace

RequestCycle::RequestCycle(Duration nominal_period, Duration horizon)
    : horizon_(horizon),
      min_gap_(scale_duration(std::min(nominal_period, kMaxRetryGap), kMinGapFraction)),
      retry_gap_(min_gap_),
      period_(nominal_period) {}

void RequestCycle::start_period(RobotTime now, Duration hold_time) {
  // A late timer does not lower the rate.
  const bool is_periodic = now >= periodic_time_ && now < periodic_time_ + min_gap_;
  periodic_time_ = (is_periodic ? periodic_time_ : now) + period_;
  previous_time_ = now;
  extra_time_ = RobotTime::max();
  // This request ages until the invited batch starts. If the owner holds a request for half
  // of the horizon, there is no coverage for that, so the invited request must still replace it.
  if (invited_time_ < now + horizon_ / 32 || hold_time < horizon_ / 2) {
    invited_time_ = RobotTime::max();
  }
}

void RequestCycle::set_schedule(PlanSequence sequence, Duration period,
                                std::optional<RobotTime> next_time) {
  periodic_time_ += period - std::exchange(period_, period);
  if (next_time) {
    const auto later_count = static_cast<std::int64_t>(newest_sequence_.value - sequence.value);
    periodic_time_ = later_count == 0 ? *next_time
                                      : std::clamp(*next_time + later_count * period,
                                                   periodic_time_, periodic_time_ + period / 2);
  }
}

void RequestCycle::accept_invitation(RobotTime time, RobotTime min_time,
                                     std::optional<std::uint32_t> request_counter) {
  const bool follows_newest_request =
      request_counter == static_cast<std::uint32_t>(newest_sequence_.value);
  if (previous_time_ < time && (follows_newest_request || previous_time_ <= min_time)) {
    invited_time_ = time;
  }
}

void RequestCycle::schedule_extra_request() {
  reset_backoff();
  extra_time_ = previous_time_ + min_gap_;
}

void RequestCycle::schedule_retry() {
  if (extra_time_ == RobotTime::max()) {
    extra_time_ = previous_time_ + retry_gap_;
    retry_gap_ = std::min(2 * retry_gap_, kMaxRetryGap);
  }
}

std::span<const PendingRequest> RequestCycle::list_requests_after(PlanSequence sequence) const {
  return {
      std::ranges::find_if(
          requests_, [&](const PendingRequest& entry) { return entry.header.sequence > sequence; }),
      requests_.end()};
}

PlanSequence RequestCycle::add_request(const PendingRequest& request) {
  PlanSequence expired_sequence;
  std::erase_if(requests_, [&](const PendingRequest& other) {
    const bool is_expired =
        other.header.observation_time + horizon_ < request.header.observation_time;
    expired_sequence = is_expired ? other.header.sequence : expired_sequence;
    return is_expired;
  });
  requests_.push_back(request);
  newest_sequence_ = request.header.sequence;
  return expired_sequence;
}

std::optional<PendingRequest> RequestCycle::claim_request(PlanSequence sequence,
                                                          const Lease& claimed_lease,
                                                          Epoch adopted_epoch) {
  const auto iterator = std::ranges::find_if(
      requests_, [&](const PendingRequest& entry) { return entry.header.sequence == sequence; });
  if (iterator == requests_.end() ||
      !is_reply_authorized(claimed_lease, iterator->header.lease, adopted_epoch)) {
    return std::nullopt;
  }
  const PendingRequest request = *iterator;
  requests_.erase(iterator);
  return request;
}

std::optional<RobotTime> RequestCycle::poll_overdue_request(RobotTime now) {
  for (PendingRequest& request : requests_) {
    if (now >= request.overdue_time) {
      request.overdue_time = RobotTime::max();
      return request.header.observation_time;
    }
  }
  return std::nullopt;
}

void RequestCycle::cancel_timeouts(PlanSequence sequence) {
  for (PendingRequest& request : requests_) {
    if (request.header.sequence <= sequence) {
      request.overdue_time = RobotTime::max();
    }
  }
}

void RequestCycle::cancel_lost_requests(RobotTime time, PlanSequence pending_sequence) {
  for (PendingRequest& request : requests_) {
    if (request.header.observation_time < time && request.header.sequence > pending_sequence) {
      request.overdue_time = RobotTime::max();
    }
  }
}

bool RequestCycle::restart_timeout(PlanSequence sequence, RobotTime overdue_time) {
  for (PendingRequest& request : requests_) {
    if (request.header.sequence == sequence) {
      request.overdue_time =
          request.overdue_time == RobotTime::max() ? overdue_time : request.overdue_time;
      return true;
    }
  }
  return false;
}

RobotTime RequestCycle::get_next_overdue_time() const {
  const auto request = std::ranges::min_element(requests_, {}, &PendingRequest::overdue_time);
  return request != requests_.end() ? request->overdue_time : RobotTime::max();
}

}  // namespace fleetbrain
