#include "robot/session/interface_selector.h"

#include <algorithm>

// journal/decisions/link/second_radio.md has the measurements behind these values.
namespace fleetbrain {
namespace {

// The id of every other probe starts with a boot count, which is far lower.
constexpr std::uint64_t kInterfaceProbeBit = std::uint64_t{1} << 63;
// The interval between rounds of diagnostic probes is half of the suspicion's age, within
// these bounds.
constexpr Duration kMinDiagnosticInterval = 25ms;
constexpr Duration kMaxDiagnosticInterval = 3 * kMaxRecoveryStep / 2;
// In a round that is at least a quarter of the longest interval after its predecessor.
constexpr std::size_t kMaxSeedProbeCount = 4;
constexpr std::size_t kSeedIndexRange = 1024;  // Far above the number of seeds.
// The mean intervals between the probes of an interface that is less preferred than the active one,
// of a preferred one, and of a preferred one in fallback, or that answers near the end of its
// hold-down.
constexpr Duration kBackupProbeInterval = 5s;
constexpr Duration kPreferredProbeInterval = 400ms;
constexpr Duration kReturnProbeInterval = 100ms;
// While a budget runs low, probes take a fifth of its refill at most.
constexpr double kRefillBytesPerProbe = 1000;
// A suspicion of this age is probably an outage of the site, which can last for days. A metered
// interface then gets two probes within each kMaxFailoverTime.
constexpr Duration kSiteOutageTime = 30s;
// An interface that fails within kProbationTime of its selection is held down twice as long.
constexpr Duration kMinHoldDownTime = 1s;
constexpr int kMaxHoldDownDoublingCount = 6;
constexpr Duration kProbationTime = 10s;
constexpr Duration kMaxBackupSilence = 10s;

}  // namespace

InterfaceSelector::InterfaceSelector(const SessionContext& context, const ChunkSession& chunks,
                                     const LedgerRouter& router, SecureRandom& secure_random)
    : options_(context.options),
      sender_(context.message_sender),
      leases_(context.leases),
      counters_(context.counters),
      chunks_(chunks),
      router_(router) {
  if (options_.interfaces.size() < 2) {
    return;
  }
  random_ = Random(secure_random.draw_integer());
  seed_index_ = random_.draw_index(kSeedIndexRange);
  while (interfaces_.size() < options_.interfaces.size()) {
    interfaces_.push_back(
        {InterfaceProber(kInterfaceProbeBit | secure_random.draw_integer() >> 2)});
  }
}

bool InterfaceSelector::handle_probe_reply(RobotTime now, std::size_t interface_index,
                                           const proto::ProbeReply& reply) {
  if ((reply.probe_id() & kInterfaceProbeBit) == 0) {
    return false;
  }
  if (interface_index < interfaces_.size()) {
    Interface& interface = interfaces_[interface_index];
    interface.prober.record_reply(
        now, reply.probe_id(),
        std::max(options_.horizon / 8, get_path().get_round_trips().get_likely_round_trip()),
        /*measures_link=*/!sender_.is_reading_backlog(now));
  }
  return true;
}

InterfaceSelector::Change InterfaceSelector::update_selection(RobotTime now) {
  confirm_request(now);
  update_suspicion(now);
  Change change = Change::kNone;
  const bool is_exhausted = sender_.get_meter(get_active_index()).is_exhausted();
  if (const std::optional<std::size_t> index = is_exhausted ? find_replacement() : std::nullopt) {
    select_interface(now, *index, /*has_failed=*/false);
    change = Change::kFailover;
  }
  for (std::size_t index = 0; index < interfaces_.size() && change == Change::kNone; ++index) {
    if (const bool has_failed = should_fail_over(now, index);
        has_failed || should_return(now, index)) {
      change = suspicion_time_ || now >= chunks_.get_coverage_end() ? Change::kFailover
                                                                    : Change::kReturn;
      select_interface(now, index, has_failed);
    }
  }
  if (suspicion_time_) {
    send_diagnostic_probes(now);
    defer_owner_change(now);
    deadline_ = std::min(next_round_time_, confirmation_deadline_);
    return change;
  }
  deadline_ = confirmation_deadline_;
  for (std::size_t index = 0; index < interfaces_.size(); ++index) {
    if (is_candidate(index) && sender_.get_reply_source()) {
      send_periodic_probe(now, index);
      deadline_ = std::min(deadline_, interfaces_[index].next_probe_time);
    }
  }
  return change;
}

// At a short horizon, the missing chunk would show a failure too late for another interface. A
// probe then follows each request, and shows it after one round trip.
void InterfaceSelector::confirm_request(RobotTime now) {
  const std::optional<HeldGrant>& owner = leases_.get_active_grant();
  if (now >= confirmation_deadline_) {
    confirmation_deadline_ = RobotTime::max();
    if (owner && sender_.get_reply_time() <= request_time_) {
      leases_.get_detector().suspect_owner(now);
    }
  }
  if (std::exchange(request_time_, get_path().get_request_time()) == now || request_time_ != now ||
      !owner || suspicion_time_ || chunks_.get_demand().get_activity() == Activity::kIdle ||
      sender_.get_link().may_collapse() || get_path().is_brain_at_packet_limit()) {
    return;
  }
  for (std::size_t index = 0; index < interfaces_.size(); ++index) {
    if (is_candidate(index) && now + chunks_.get_turnaround() > get_failover_deadline(index) &&
        is_fast_enough(index)) {
      send_probe(now, get_active_index(), owner->endpoint);
      confirmation_deadline_ = now + chunks_.get_round_trip();
      return;
    }
  }
}

// Without an owner no request becomes overdue, so unanswered ledger calls take their place.
void InterfaceSelector::update_suspicion(RobotTime now) {
  if (std::exchange(epoch_, leases_.get_active_epoch()) != leases_.get_active_epoch()) {
    silence_time_.reset();
    suspicion_time_.reset();
  }
  const FailoverDetector& detector = leases_.get_detector();
  const bool has_owner = leases_.get_active_grant().has_value();
  const Duration call_timeout =
      has_owner && detector.get_state() == FailoverDetector::State::kServed
          ? kMaxFailoverTime
          : kMaxRecoveryStep / 4 + limit_round_trip(chunks_.get_round_trip());
  const bool is_overdue =
      (has_owner && (detector.get_state() == FailoverDetector::State::kSuspected ||
                     detector.is_owner_silent())) ||
      sender_.get_unanswered_time() < now - call_timeout;
  silence_time_ = is_overdue ? silence_time_.value_or(now) : std::optional<RobotTime>();
  if (!is_overdue && count_failed_requests(now) == 0) {
    suspicion_time_.reset();
  } else if (!suspicion_time_) {
    suspicion_time_ = now;
    is_first_round_ = true;
    // Most suspicions are one lost packet, and end with the session's first probe.
    const RoundTripWindow& round_trips = get_path().get_round_trips();
    next_round_time_ =
        std::max(now + std::min(round_trips.get_likely_round_trip(), kMinDiagnosticInterval) / 2,
                 std::min(next_round_time_, now + kMinDiagnosticInterval));
  }
}

int InterfaceSelector::count_failed_requests(RobotTime now) const {
  if (!leases_.get_active_grant() || get_path().is_brain_at_packet_limit()) {
    return 0;
  }
  const DeliveryRecord& record = get_path().get_deliveries();
  if (sender_.get_link().is_stalled(now)) {
    return std::max(record.get_failure_count(), 2);
  }
  return record.get_fault() != proto::PATH_FAULT_NONE ? record.get_failure_count() : 0;
}

RobotTime InterfaceSelector::get_failover_deadline(std::size_t index) const {
  // One round trip is the request's. The other covers its transfer and the queue of the robots
  // that change with this one.
  return chunks_.get_coverage_end() - chunks_.get_turnaround() -
         2 * interfaces_[index].prober.get_round_trips().get_safe_round_trip();
}

// A pause of the owner can inflate the estimates for seconds.
Duration InterfaceSelector::limit_round_trip(Duration round_trip) const {
  Duration base_delay = get_path().get_base_delay();
  for (const Interface& interface : interfaces_) {
    if (const RoundTripWindow& round_trips = interface.prober.get_round_trips();
        round_trips.has_sample()) {
      base_delay = std::min(base_delay, round_trips.get_min_round_trip());
    }
  }
  return std::min(round_trip, base_delay + kMaxRecoveryStep);
}

Duration InterfaceSelector::get_silence_timeout() const {
  const Duration probing_time =
      std::max(sender_.get_link().get_min_probe_interval() / 2,
               leases_.get_detector().get_failure_threshold() * 20ms + 0ns);
  return get_path().get_round_trips().has_sample()
             ? limit_round_trip(chunks_.get_round_trip()) + std::min(probing_time, kMaxRecoveryStep)
             : kMaxRecoveryStep;
}

bool InterfaceSelector::should_fail_over(RobotTime now, std::size_t index) const {
  if (!suspicion_time_ || !is_candidate(index)) {
    return false;
  }
  const Interface& interface = interfaces_[index];
  const InterfaceProber& prober = interface.prober;
  const bool is_urgent = now >= get_failover_deadline(index);
  const RoundTripWindow& round_trips = get_path().get_round_trips();
  // Nothing answers anywhere, so the robot waits on the interface that costs least.
  if (index < get_active_index() && !options_.interfaces[index].is_metered && silence_time_ &&
      now >= std::max(*silence_time_, sender_.get_reply_time()) + kMaxBackupSilence) {
    return true;
  }
  if (silence_time_) {
    const RobotTime start_time = std::max(*silence_time_, now - kMaxFailoverTime);
    // The second probe covers the loss of the first one.
    const Duration timeout =
        is_urgent && round_trips.has_sample()
            ? limit_round_trip(round_trips.get_likely_round_trip()) + kMinDiagnosticInterval
            : get_silence_timeout();
    const bool is_link_silent = sender_.get_reply_time() < now - timeout;
    const bool has_answered =
        prober.get_answered_time() >= std::max(start_time, sender_.get_reply_time());
    // Near the deadline, the newest periodic probe replaces the wait for a reply.
    const bool is_presumed_ready = is_urgent && is_fast_enough(index) &&
                                   sender_.get_reply_time() <= start_time &&
                                   prober.get_answered_time() > now - 2 * kBackupProbeInterval;
    // A brain at its packet limit drops probes itself.
    const bool reaches_owner = prober.get_owner_answered_time() >= start_time &&
                               is_fast_enough(index) && !get_path().is_brain_at_packet_limit();
    if (now >= *silence_time_ + timeout &&
        (reaches_owner || (is_link_silent && (has_answered || is_presumed_ready)))) {
      return true;
    }
  }
  // A fault beyond the radios fails both paths. The hold-down then leaves the next step to the
  // DeliveryMonitor, which tries another owner.
  return count_failed_requests(now) >=
             (is_urgent ? 2 : leases_.get_detector().get_failure_threshold()) &&
         now >= interface.hold_down_end_time &&
         prober.get_owner_answered_time() >= std::max(*suspicion_time_, now - kMaxFailoverTime) &&
         is_fast_enough(index);
}

// A hold-down protects the chunks that a backup delivers, so it ends when those do.
bool InterfaceSelector::should_return(RobotTime now, std::size_t index) const {
  if (index >= get_active_index() || !is_candidate(index)) {
    return false;
  }
  const Interface& interface = interfaces_[index];
  const RobotTime fallback_time = std::max(chunks_.get_coverage_end(), selection_time_);
  const RobotTime prompt_time = interface.prober.get_prompt_time();
  // A reply disproves a silence, but not that the interface loses requests.
  const Duration min_fallback_time = interface.was_silent ? kMaxRecoveryStep : 2 * kMaxRecoveryStep;
  const bool has_failed =
      (now >= fallback_time + min_fallback_time && prompt_time >= fallback_time) ||
      (interface.was_silent && !is_fast_enough(get_active_index()));
  return (now >= interface.hold_down_end_time && interface.prober.is_stable()) ||
         (has_failed && prompt_time >= now - kMaxFailoverTime);
}

std::optional<std::size_t> InterfaceSelector::find_replacement() const {
  std::optional<std::size_t> first_index;
  for (std::size_t index = 0; index < interfaces_.size(); ++index) {
    if (is_candidate(index) && interfaces_[index].prober.is_answering()) {
      return index;
    }
    first_index = !first_index && is_candidate(index) ? index : first_index;
  }
  return first_index;
}

void InterfaceSelector::select_interface(RobotTime now, std::size_t index, bool has_failed) {
  Interface& previous = interfaces_[get_active_index()];
  if (has_failed) {
    previous.failure_count = now - kProbationTime < selection_time_
                                 ? std::min(previous.failure_count + 1, kMaxHoldDownDoublingCount)
                                 : 0;
    previous.hold_down_end_time =
        now + scale_duration(kMinHoldDownTime * (1 << previous.failure_count),
                             random_.draw_uniform(1, 1.5));
    previous.was_silent =
        count_failed_requests(now) == 0 || sender_.get_reply_time() < silence_time_;
    previous.prober.forget_probes();
  }
  previous.next_probe_time = now + kReturnProbeInterval;
  const std::optional<HeldGrant>& owner = leases_.get_active_grant();
  sender_.select_interface(now, index, owner ? owner->endpoint : Endpoint{},
                           interfaces_[index].prober.get_round_trips());
  ++counters_.interface_change_count;
  selection_time_ = now;
  silence_time_.reset();
  suspicion_time_.reset();
}

// A robot changes its path before its owner, as far as the coverage allows.
void InterfaceSelector::defer_owner_change(RobotTime now) {
  if (!silence_time_) {
    return;
  }
  for (std::size_t index = 0; index < interfaces_.size(); ++index) {
    const InterfaceProber& prober = interfaces_[index].prober;
    if (!is_candidate(index) || !prober.get_round_trips().has_sample() || !is_fast_enough(index)) {
      continue;
    }
    const RoundTripWindow& round_trips = prober.get_round_trips();
    const RobotTime end_time =
        prober.get_owner_answered_time() >= *silence_time_
            ? std::min(now, *silence_time_ + get_silence_timeout()) + kMinDiagnosticInterval
            : *silence_time_ + kMinDiagnosticInterval / 2 +
                  (round_trips.get_min_round_trip() + round_trips.get_likely_round_trip()) / 2;
    leases_.get_detector().defer_failover(
        std::min({end_time, *silence_time_ + kMaxRecoveryStep, get_failover_deadline(index)}));
  }
}

void InterfaceSelector::send_diagnostic_probes(RobotTime now) {
  if (now < next_round_time_) {
    return;
  }
  const Duration interval = get_path().is_brain_at_packet_limit()
                                ? kMaxDiagnosticInterval
                                : std::clamp((now - *suspicion_time_) / 2, kMinDiagnosticInterval,
                                             kMaxDiagnosticInterval);
  next_round_time_ = now + interval;
  const std::optional<HeldGrant>& owner = leases_.get_active_grant();
  const std::optional<HeldGrant>& standby = leases_.get_standby_grant();
  const bool is_link_silent =
      silence_time_ && sender_.get_reply_time() <= std::max(*silence_time_, now - kMaxFailoverTime);
  const bool is_first_round = std::exchange(is_first_round_, false);
  std::size_t seed_count = interval >= kMaxDiagnosticInterval / 4 ? kMaxSeedProbeCount : 1;
  seed_count = !owner || interval >= 2 * kMinDiagnosticInterval ? seed_count : 0;
  for (std::size_t index = 0; index < interfaces_.size(); ++index) {
    // The FailoverDetector probes through the active interface, if the robot has an owner.
    if (!is_candidate(index) && (owner || index != get_active_index())) {
      continue;
    }
    // One recent reply of the owner is all the evidence that an interface needs.
    if (interfaces_[index].prober.get_owner_answered_time() >=
        std::max(silence_time_.value_or(*suspicion_time_), now - kMaxFailoverTime / 2)) {
      continue;
    }
    if (options_.interfaces[index].is_metered && now >= *suspicion_time_ + kSiteOutageTime) {
      if (now >= interfaces_[index].prober.get_probe_time() + kMaxFailoverTime - interval) {
        send_probe(now, index, router_.get_seed(random_.draw_index(kSeedIndexRange)));
        send_probe(now, index,
                   owner ? owner->endpoint : router_.get_seed(random_.draw_index(kSeedIndexRange)));
      }
      continue;
    }
    // Other brains matter if the active interface is silent, and where a dead owner would hide the
    // recovery of a preferred one.
    if (is_link_silent || index < get_active_index()) {
      if (standby && !is_first_round) {
        send_probe(now, index, standby->endpoint);
      }
      for (std::size_t offset = 0; offset < seed_count; ++offset) {
        send_probe(now, index, router_.get_seed(seed_index_ + offset));
      }
    }
    if (owner) {
      send_probe(now, index, owner->endpoint);
    }
  }
  seed_index_ += seed_count;
}

void InterfaceSelector::send_periodic_probe(RobotTime now, std::size_t index) {
  Interface& interface = interfaces_[index];
  if (now < interface.next_probe_time) {
    return;
  }
  const InterfaceProber& prober = interface.prober;
  Duration interval = kBackupProbeInterval;
  if (index < get_active_index()) {
    interval =
        now >= chunks_.get_coverage_end() || !is_fast_enough(get_active_index()) ||
                (prober.is_answering() && now + kMinHoldDownTime >= interface.hold_down_end_time)
            ? kReturnProbeInterval
            : kPreferredProbeInterval;
  }
  if (sender_.get_meter(index).get_pressure() > 0) {
    const auto budget_bytes = static_cast<double>(*options_.interfaces[index].budget_bytes_per_day);
    interval = std::max(interval, scale_duration(24h, kRefillBytesPerProbe / budget_bytes));
  }
  interface.next_probe_time = now + scale_duration(interval, random_.draw_uniform(0.5, 1.5));
  const std::optional<HeldGrant>& owner = leases_.get_active_grant();
  send_probe(now, index, owner ? owner->endpoint : *sender_.get_reply_source());
}

// Without a send time, the probe does not move the brain's mapping of the robot's clock.
void InterfaceSelector::send_probe(RobotTime now, std::size_t index, const Endpoint& brain) {
  const std::optional<HeldGrant>& owner = leases_.get_active_grant();
  proto::UplinkMessage message;
  message.mutable_probe()->set_probe_id(
      interfaces_[index].prober.add_probe(now, owner && owner->endpoint == brain));
  sender_.send_probe(now, index, brain, message);
}

bool InterfaceSelector::is_candidate(std::size_t index) const {
  return index != get_active_index() && !sender_.get_meter(index).is_exhausted();
}

// The minimum, because the few samples can include a pause of the brain.
bool InterfaceSelector::is_fast_enough(std::size_t index) const {
  return interfaces_[index].prober.get_round_trips().get_min_round_trip() <
         std::min(options_.horizon / 2, kMaxFailoverTime / 2);
}

InterfaceState InterfaceSelector::get_state(std::size_t index) const {
  if (sender_.get_meter(index).is_exhausted()) {
    return InterfaceState::kExhausted;
  }
  if (index == get_active_index()) {
    return InterfaceState::kActive;
  }
  return interfaces_[index].prober.is_answering() ? InterfaceState::kReady
                                                  : InterfaceState::kSilent;
}

std::vector<InterfaceStatus> InterfaceSelector::list_interfaces() const {
  std::vector<InterfaceStatus> statuses;
  for (std::size_t index = 0; index < options_.interfaces.size(); ++index) {
    const RoundTripWindow& round_trips = index == get_active_index()
                                             ? get_path().get_round_trips()
                                             : interfaces_[index].prober.get_round_trips();
    const PathMeter& meter = sender_.get_meter(index);
    statuses.push_back({options_.interfaces[index].name, get_state(index),
                        round_trips.get_min_round_trip(), meter.get_byte_count(),
                        meter.get_remaining_bytes()});
  }
  return statuses;
}

void InterfaceSelector::fill_link_report(proto::LinkReport& report) const {
  if (options_.interfaces.empty()) {
    return;
  }
  const NetworkInterface& active = options_.interfaces[get_active_index()];
  proto::InterfaceReport& output = *report.mutable_interface();
  output.set_name(active.name);
  output.set_is_backup(get_active_index() > 0);
  output.set_is_metered(active.is_metered);
  bool has_ready_interface = false;
  for (std::size_t index = 0; index < interfaces_.size(); ++index) {
    has_ready_interface |= get_state(index) == InterfaceState::kReady;
  }
  output.set_lacks_alternative(!interfaces_.empty() && !has_ready_interface);
}

}  // namespace fleetbrain
