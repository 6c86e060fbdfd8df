#include "robot/session/ledger_router.h"

#include <algorithm>

#include "protocol/grant.h"

namespace fleetbrain {
namespace {

// An unanswered call moves on to the next route: owner, standby, then two seed brains. A seed also
// replaces an owner or standby that answers no probes.
constexpr std::uint32_t kRouteCount = 4;
// After this many answered calls on another route, the owner is tried again.
constexpr int kMaxAlternateRouteCallCount = 16;

}  // namespace

void LedgerRouter::send_call(RobotTime now, const proto::UplinkMessage& message,
                             RobotTime retry_time, SessionState session_state) {
  if (now >= timeout_time_ || is_route_silent()) {
    change_route(now, session_state);
  }
  timeout_time_ = std::min(timeout_time_, retry_time);
  context_.message_sender.send_message(
      now, alternate_route_ ? *alternate_route_ : context_.leases.get_active_grant()->endpoint,
      message, retry_time - now);
}

void LedgerRouter::reset_route() {
  route_index_ = 0;
  alternate_route_.reset();
  timeout_time_ = RobotTime::max();
}

void LedgerRouter::expire_unanswered_call(RobotTime now) {
  if (timeout_time_ != RobotTime::max()) {
    timeout_time_ = now;
  }
}

// Trying one brain per timeout takes seconds if few are reachable, so a robot without a usable
// brain also probes the seeds. Probes, unlike more calls, add no load to a ledger that is slow.
void LedgerRouter::change_route(RobotTime now, SessionState session_state) {
  const auto& owner = context_.leases.get_active_grant();
  const auto& standby = context_.leases.get_standby_grant();
  const bool is_standby_silent = context_.leases.get_detector().is_standby_silent();
  const bool is_first_call = !owner && !alternate_route_;
  if (owner && !is_owner_reachable()) {
    seeds_.record_silence(owner->endpoint);
  }
  if (standby && is_standby_silent) {
    seeds_.record_silence(standby->endpoint);
  }
  timeout_time_ = RobotTime::max();
  route_index_ = (route_index_ + 1) % kRouteCount;
  alternate_route_call_count_ = 0;
  if (route_index_ == 0 && is_owner_reachable()) {
    alternate_route_.reset();
  } else if (route_index_ == 1 && standby && !is_standby_silent) {
    alternate_route_ = standby->endpoint;
  } else {
    alternate_route_ = seeds_.select_call_target();
  }
  if (!is_first_call && (session_state != SessionState::kCloud || !is_owner_reachable())) {
    probe_seeds(now);
  }
}

// A brain that has relayed a reply reaches the ledger, even if the robot has since moved on.
void LedgerRouter::record_reply(RobotTime now, const Endpoint& source) {
  timeout_time_ = RobotTime::max();
  seeds_.record_reply(now, source);
  record_reference_reply(source);
  if (!alternate_route_) {
    return;
  }
  const auto& owner = context_.leases.get_active_grant();
  if (is_owner_reachable() &&
      (owner->endpoint == source || ++alternate_route_call_count_ >= kMaxAlternateRouteCallCount)) {
    reset_route();
  } else {
    alternate_route_ = source;
  }
}

void LedgerRouter::set_remote_seed(const proto::Grant& address) {
  if (const std::optional<Endpoint> endpoint = get_brain_endpoint(address)) {
    seeds_.set_remote_seed(*endpoint);
  }
}

void LedgerRouter::send_probe(RobotTime now, const Endpoint& endpoint) {
  proto::UplinkMessage message;
  message.mutable_probe();  // The id 0 belongs to no round of the FailoverDetector.
  // On a long route, this measurement lets the first request follow the boot at once. Large ones
  // wait for a newer probe, because they could meet the queue of a power-on.
  if (const LinkController& link = context_.message_sender.get_link();
      !context_.leases.get_active_grant() && !link.get_path().get_round_trips().has_sample() &&
      link.get_observation_budget(Activity::kActive) <= kLargeRequestBytes) {
    message.mutable_probe()->set_send_time_ns(to_nanoseconds(now));
  }
  context_.message_sender.send_message(now, endpoint, message, SeedSelector::kMinProbeInterval);
}

bool LedgerRouter::probe_seeds(RobotTime now) {
  const LinkController& link = context_.message_sender.get_link();
  const std::vector<Endpoint> targets =
      seeds_.select_probe_targets(now, link.get_min_seed_probe_interval(now));
  for (const Endpoint& endpoint : targets) {
    send_probe(now, endpoint);
  }
  return !targets.empty();
}

void LedgerRouter::probe_reference_brains(RobotTime now) {
  std::vector<Endpoint> silent_endpoints;
  for (const auto* grant :
       {&context_.leases.get_active_grant(), &context_.leases.get_standby_grant()}) {
    if (*grant) {
      seeds_.record_silence(silent_endpoints.emplace_back((*grant)->endpoint));
    }
  }
  // The failure that has taken both brains can have taken most seeds too.
  const bool needs_all_seeds = context_.leases.get_detector().needs_all_reference_probes() ||
                               (context_.leases.get_detector().has_standby_timed_out() &&
                                !context_.message_sender.get_link().may_collapse());
  if (!needs_all_seeds || !probe_seeds(now)) {
    send_probe(now, seeds_.select_reference_brain(now, silent_endpoints));
  }
}

void LedgerRouter::handle_probe_reply(RobotTime now, const Endpoint& source) {
  if (seeds_.record_reply(now, source)) {
    record_reference_reply(source);
  }
}

void LedgerRouter::record_reference_reply(const Endpoint& source) {
  if (const auto& owner = context_.leases.get_active_grant(); owner && owner->endpoint != source) {
    context_.leases.get_detector().handle_other_reply();
  }
}

bool LedgerRouter::is_route_silent() const {
  if (!alternate_route_) {
    return !is_owner_reachable();
  }
  const auto& standby = context_.leases.get_standby_grant();
  return standby && standby->endpoint == alternate_route_ &&
         context_.leases.get_detector().is_standby_silent();
}

bool LedgerRouter::is_owner_reachable() const {
  return context_.leases.get_active_grant() && !context_.leases.get_detector().is_owner_silent();
}

}  // namespace fleetbrain
