#include "robot/session/ledger_session.h"

#include <algorithm>
#include <cmath>

#include "protocol/boot_nonce.h"
#include "protocol/sync_delays.h"
#include "support/common/bytes.h"
#include "support/common/labels.h"

namespace fleetbrain {
namespace {

// Calls are repeated at an interval that grows between these bounds, so a robot finds a recovered
// ledger through a live brain well within the 2 s of promise P4.
constexpr Duration kMinRetryInterval = 80ms;
constexpr Duration kMaxRetryInterval = 300ms;
// The upper bound while the robot has no usable brain.
constexpr Duration kMaxUrgentRetryInterval = 180ms;
constexpr double kRetryGrowthFactor = 1.25;
constexpr double kJitter = 0.25;
constexpr std::size_t kNonceBytes = 16;
// Keeps a sync within one packet.
constexpr std::size_t kMaxOutcomeBytes = 800;

// Returns the interval after `step_count` steps, and increments that until max_interval is reached.
Duration advance_backoff(Duration first_interval, Duration max_interval, int& step_count) {
  const Duration interval = std::min(
      scale_duration(first_interval, std::pow(kRetryGrowthFactor, step_count)), max_interval);
  step_count += interval < max_interval ? 1 : 0;
  return interval;
}

proto::SyncRequest::ControlState to_control_state(SessionState state) {
  switch (state) {
    case SessionState::kCloud:
      return proto::SyncRequest::CONTROL_STATE_CLOUD;
    case SessionState::kRefused:
      return proto::SyncRequest::CONTROL_STATE_REFUSED;
    case SessionState::kTakenOver:
      return proto::SyncRequest::CONTROL_STATE_TAKEN_OVER;
    case SessionState::kBooting:
    case SessionState::kStarting:
      return proto::SyncRequest::CONTROL_STATE_STARTING;
    default:
      return proto::SyncRequest::CONTROL_STATE_NO_REPLY;
  }
}

// Without cloud control, an early retry is worth more than a saved one.
Duration get_batching_delay(const proto::UplinkMessage& message) {
  const proto::SyncRequest& sync = message.sync_request();
  if (!message.has_sync_request() ||
      sync.control_state() != proto::SyncRequest::CONTROL_STATE_CLOUD || sync.owner_unusable() ||
      sync.standby_unusable()) {
    return 0ns;
  }
  return kMaxSyncProposalDelay + (sync.is_periodic() ? kMaxSyncForwardingDelay : 0ns) +
         (sync.allows_deferred_reply() ? kMaxSyncDeferral : 0ns);
}

void encode_outcomes(const std::deque<proto::Outcome>& outcomes, proto::SyncRequest& request) {
  std::size_t total_bytes = request.labels().size();
  for (const proto::Outcome& outcome : outcomes) {
    total_bytes += outcome.ByteSizeLong();
    if (total_bytes > kMaxOutcomeBytes && request.outcomes_size() > 0) {
      request.set_has_more_outcomes(true);
      return;
    }
    *request.add_outcomes() = outcome;
  }
}

}  // namespace

LedgerSession::LedgerSession(const SessionContext& context, ChunkSession& chunks,
                             OutcomeJournal& journal, std::vector<Endpoint> seed_endpoints,
                             SecureRandom& secure_random)
    : context_(context),
      chunks_(chunks),
      journal_(journal),
      secure_random_(secure_random),
      random_(secure_random.draw_integer()),
      router_(context, SeedSelector(std::move(seed_endpoints), random_())) {
  start_boot({}, {});
}

// Each expected boot count has its own nonce, so that a delayed reply to an earlier request cannot
// be taken for the reply to this one.
void LedgerSession::start_boot(RobotTime now, BootCount expected_boot_count) {
  boot_nonce_.resize(kNonceBytes);
  secure_random_.fill_bytes({get_mutable_bytes(boot_nonce_), boot_nonce_.size()});
  if (context_.options.is_simulated) {
    std::ranges::copy(kSimulatedNoncePrefix, boot_nonce_.begin());
  }
  expected_boot_count_ = expected_boot_count;
  schedule_call(now);
  retry_count_ = 0;
}

void LedgerSession::schedule_call(RobotTime time, Duration max_deferral) {
  next_call_time_ = time;
  max_deferral_ = max_deferral;
  unanswered_call_time_.reset();
}

RobotTime LedgerSession::get_call_time(bool shares_access) const {
  if (!unanswered_call_time_) {
    return shares_access ? next_call_time_ : next_call_time_ + max_deferral_;
  }
  // On a congested or silent link, a retry is as rare as a probe, and travels with one.
  const Duration interval = std::min(context_.message_sender.get_link().get_min_probe_interval(),
                                     is_booting() ? kMinRetryInterval : kMaxRetryInterval);
  return std::max(next_call_time_,
                  *unanswered_call_time_ + (shares_access ? interval / 2 : interval * 5 / 4));
}

void LedgerSession::stop_boot() {
  context_.shared.is_boot_fenced.store(true, std::memory_order_release);
  context_.leases.drop_grants();
  context_.attempts.withdraw_attempt();
}

bool LedgerSession::is_fenced() const {
  return context_.shared.is_boot_fenced.load(std::memory_order_relaxed);
}

SessionState LedgerSession::get_state(RobotTime now) const {
  if (is_fenced()) {
    return SessionState::kFenced;
  }
  if (operator_.is_active()) {
    return SessionState::kTakenOver;
  }
  return context_.leases.get_active_grant() ? chunks_.get_state(now) : SessionState::kBooting;
}

void LedgerSession::handle_boot_reply(RobotTime now, const Endpoint& source,
                                      const proto::BootReply& reply) {
  // The reply to a repeated request can hold a newer standby than the first reply did.
  if (!is_booting() && !is_fenced() && reply.accepted()) {
    context_.leases.accept_grants({}, reply.standby_grant());
  }
  if (!is_booting() || reply.nonce() != boot_nonce_) {
    return;
  }
  router_.record_reply(now, source);
  const BootCount boot_count{reply.boot_count()};
  if (reply.replaces_ledger_id()) {
    journal_.get_coverage().add_ledger_id(reply.ledger_id());
  }
  if (journal_.set_ledger_id(reply.ledger_id())) {
    context_.attempts.handle_owner_change();
  }
  if (!reply.accepted() && boot_count == expected_boot_count_) {
    return;
  }
  // Sequences never go backward, so a boot count that this core has used is not used again.
  if (!reply.accepted() || boot_count <= context_.leases.get_boot_count()) {
    start_boot(now, boot_count);
    return;
  }
  boot_nonce_.clear();
  journal_.get_coverage().handle_accepted_boot(reply);
  newest_sync_id_ = replied_sync_id_ = make_plan_sequence(boot_count, 0).value;
  attempt_sync_id_ = declining_sync_id_ = 0;
  leader_term_ = reply.leader_term();
  context_.leases.start_boot(boot_count);
  chunks_.handle_lease_change(
      now, context_.leases.accept_grants(reply.active_grant(), reply.standby_grant()));
  operator_.handle_takeover(now, Epoch{reply.takeover_epoch()});
  // The first sync normally follows the first chunk. It is not sent now, which would double the
  // ledger's load in a cold start of the fleet.
  reported_state_ = collect_state(now);
  router_.reset_route();
  retry_count_ = 0;
  schedule_call(now + (has_pending_work() ? draw_retry_interval() : kMaxRetryInterval));
}

void LedgerSession::handle_sync_reply(RobotTime now, const Endpoint& source,
                                      const proto::SyncReply& reply) {
  if (is_booting() || reply.sync_id() > newest_sync_id_ || reply.leader_term() < leader_term_) {
    return;
  }
  // A reply that waited for its commit can be overtaken. Its grants stay valid, and only rise.
  if (!is_fenced() && reply.boot_status() == proto::SyncReply::BOOT_STATUS_CURRENT) {
    chunks_.handle_lease_change(
        now, context_.leases.accept_grants(reply.active_grant(), reply.standby_grant()));
    operator_.handle_takeover(now, Epoch{reply.takeover_epoch()});
    operator_.handle_command(now, reply.operator_command());
  }
  if (reply.sync_id() <= replied_sync_id_) {
    return;
  }
  replied_sync_id_ = reply.sync_id();
  router_.set_remote_seed(reply.remote_seed());
  router_.record_reply(now, source);
  // Another ledger has saved none of this journal's outcomes.
  if (journal_.is_foreign_ledger(reply.ledger_id())) {
    if (!is_fenced()) {
      context_.attempts.withdraw_attempt();
      start_boot(now, {});
    }
    return;
  }
  // A new leader acts on the rest of a sync only once the sync echoes its term.
  const bool has_new_leader =
      std::exchange(leader_term_, reply.leader_term()) != reply.leader_term();
  const std::size_t saved_count = journal_.handle_sync_reply(reply);
  context_.counters.saved_outcome_count += saved_count;
  context_.timings.handle_sync_reply(reply);
  retry_count_ = saved_count > 0 ? 0 : retry_count_;

  if (reply.boot_status() == proto::SyncReply::BOOT_STATUS_FENCED) {
    stop_boot();
  } else if (reply.boot_status() == proto::SyncReply::BOOT_STATUS_UNKNOWN && !is_fenced()) {
    context_.attempts.withdraw_attempt();
    start_boot(now, {});
    return;
  } else if (!is_fenced()) {
    // A trial that is running would run again on the standby.
    if (reply.move_to_standby() && context_.leases.get_detector().get_trial_count() == 0) {
      context_.leases.get_detector().request_move(now);
    }
    // The reply to a sync that reported an attempt omits its payload. A later sync that accepts no
    // task returns the assignment of an earlier one.
    context_.attempts.handle_sync_reply(
        reply, reply.sync_id() > attempt_sync_id_ && reply.sync_id() >= declining_sync_id_);
  }
  is_next_call_periodic_ = false;
  if (has_new_leader || (saved_count > 0 && !journal_.get_unsaved_outcomes().empty())) {
    schedule_call(now);
  } else if (replied_sync_id_ == newest_sync_id_ && !has_pending_work()) {
    retry_count_ = 0;
    is_next_call_periodic_ = true;
    const double factor = random_.draw_uniform(1 - kJitter, 1 + kJitter);
    const Duration interval = choose_sync_interval();
    // The mean wait for a request is half a period, and must not lengthen the interval.
    const Duration max_deferral = std::min(2 * chunks_.get_period(), interval / 2);
    if (is_fenced()) {
      schedule_call(RobotTime::max());
    } else {
      schedule_call(now + scale_duration(interval, factor) - max_deferral / 3, max_deferral);
    }
  }
}

// The ledger moves a refused robot only once a load report shows the owner's overload, so the first
// syncs are early. They back off to kSyncInterval, so sustained overload adds no ledger load.
Duration LedgerSession::choose_sync_interval() {
  if (reported_state_.session_state == SessionState::kCloud) {
    refused_sync_count_ = 0;
  }
  return reported_state_.session_state == SessionState::kRefused
             ? advance_backoff(kMaxUrgentRetryInterval, kSyncInterval, refused_sync_count_)
             : kSyncInterval;
}

// A replayed prompt names an earlier sync, and so causes no traffic.
void LedgerSession::handle_sync_prompt(RobotTime now, const proto::SyncPrompt& prompt) {
  if (prompt.sync_id() == newest_sync_id_ && !is_booting()) {
    schedule_call(now);
    is_next_call_periodic_ = false;
  }
}

void LedgerSession::handle_interface_change(RobotTime now) {
  router_.reset_route();
  retry_count_ = 0;
  is_next_call_periodic_ = false;
  if (next_call_time_ != RobotTime::max()) {
    schedule_call(now);
  }
}

bool LedgerSession::has_pending_work() const {
  if (!journal_.get_unsaved_outcomes().empty()) {
    return true;
  }
  return !is_fenced() &&
         (!context_.leases.get_active_grant() || context_.attempts.is_waiting_for_permit() ||
          reported_state_.is_owner_unusable || reported_state_.is_standby_unusable);
}

LedgerSession::ReportedState LedgerSession::collect_state(RobotTime now) const {
  const FailoverDetector& detector = context_.leases.get_detector();
  const SessionState session_state = get_state(now);
  return {
      .active_epoch = context_.leases.get_active_epoch(),
      .adopted_epoch = context_.shared.adopted_epoch.load(std::memory_order_acquire),
      .attempt_revision = context_.attempts.get_revision(),
      .session_state = session_state,
      .is_owner_unusable = detector.is_owner_unusable(),
      .is_standby_unusable =
          context_.leases.get_standby_grant() &&
          (detector.is_standby_unusable() || chunks_.get_deliveries().needs_other_standby(now)),
      .accepts_task = session_state == SessionState::kCloud && !context_.attempts.has_attempt() &&
                      !journal_.has_failed() &&
                      chunks_.get_refusal_reason() != proto::GoLocal::REASON_SHED &&
                      context_.shared.is_accepting_tasks.load(std::memory_order_relaxed),
  };
}

void LedgerSession::handle_timeout(RobotTime now) {
  if (!std::exchange(has_started_, true)) {
    schedule_call(now + context_.message_sender.get_link().get_boot_delay());
  }
  if (!is_booting() && !is_fenced() && chunks_.needs_new_boot()) {
    start_boot(now, context_.leases.get_boot_count());
  }
  if (const ReportedState state = collect_state(now); !is_booting() && state != reported_state_) {
    if (state.active_epoch != reported_state_.active_epoch) {
      router_.reset_route();
    } else if (state.is_standby_unusable && !reported_state_.is_standby_unusable) {
      // A complaint about both brains goes to a seed that has answered.
      router_.expire_unanswered_call(now);
    }
    // After a refusal, the robot claims a task only once its first chunk has started.
    const bool is_readmitted = state.accepts_task && journal_.get_unsaved_outcomes().empty() &&
                               state.active_epoch == reported_state_.active_epoch &&
                               reported_state_.session_state == SessionState::kRefused;
    const ReportedState previous_state = std::exchange(reported_state_, state);
    // The sync that acknowledges a task can follow the request that starts it.
    const bool is_working =
        state.session_state == SessionState::kCloud && context_.attempts.has_attempt();
    const bool is_urgent =
        (!is_working &&
         (state.attempt_revision != previous_state.attempt_revision ||
          (previous_state.accepts_task && state.session_state == SessionState::kCloud))) ||
        state.active_epoch != previous_state.active_epoch || has_pending_work() ||
        !context_.message_sender.get_link().are_accesses_scarce();
    schedule_call(is_readmitted ? std::max(now, chunks_.get_gap_end()) : now,
                  is_urgent ? 0ns : kMaxSyncDeferral);
    is_next_call_periodic_ = false;
    retry_count_ = 0;
  }
  if (!is_booting() && !is_fenced() && operator_.prepare_observation(now)) {
    schedule_call(now);
  }
  if (now < get_call_time(/*shares_access=*/context_.message_sender.get_send_time() == now)) {
    return;
  }
  proto::UplinkMessage message;
  if (is_booting()) {
    journal_.get_coverage().fill_boot_request(*message.mutable_boot_request());
    message.mutable_boot_request()->set_nonce(boot_nonce_);
    message.mutable_boot_request()->set_labels(*make_label_set(context_.options.labels));
    message.mutable_boot_request()->set_pool(context_.pool);
    message.mutable_boot_request()->set_expected_boot_count(expected_boot_count_.value);
    journal_.fill_known_membership(*message.mutable_boot_request());
  } else {
    encode_sync_request(now, *message.mutable_sync_request());
  }
  is_next_call_periodic_ = false;
  schedule_call(now + draw_retry_interval() + get_batching_delay(message));
  unanswered_call_time_ = now;
  router_.send_call(now, message, next_call_time_, get_state(now));
}

void LedgerSession::encode_sync_request(RobotTime now, proto::SyncRequest& request) {
  request.set_sync_id(++newest_sync_id_);
  request.set_leader_term(leader_term_);
  request.set_active_epoch(reported_state_.active_epoch.value);
  request.set_adopted_epoch(reported_state_.adopted_epoch.value);
  request.set_standby_epoch(context_.leases.get_standby_epoch().value);
  request.set_owner_unusable(reported_state_.is_owner_unusable);
  request.set_standby_unusable(reported_state_.is_standby_unusable);
  request.set_control_state(to_control_state(reported_state_.session_state));
  if (reported_state_.session_state == SessionState::kRefused) {
    request.set_go_local_reason(chunks_.get_refusal_reason());
  }
  request.set_accepts_task(reported_state_.accepts_task);
  request.set_is_periodic(is_next_call_periodic_ &&
                          reported_state_.session_state == SessionState::kCloud);
  request.set_allows_deferred_reply(
      context_.message_sender.get_link().are_accesses_scarce() &&
      reported_state_.session_state == SessionState::kCloud &&
      (is_next_call_periodic_ || (context_.attempts.has_attempt() && !has_pending_work())));
  request.set_activity(chunks_.get_demand().encode_activity());
  request.set_access_point(context_.options.access_point);
  // Without input no request updates the congestion level, and a path's losses falsify it.
  const proto::PathFault fault = chunks_.get_deliveries().get_fault();
  request.mutable_link()->set_path_fault(fault);
  context_.message_sender.fill_link_report(
      now, !chunks_.lacks_input() && fault == proto::PATH_FAULT_NONE, *request.mutable_link());
  interfaces_.fill_link_report(*request.mutable_link());
  // On such a route a brain refuses requests for their deadline, however fast it is.
  if (fault == proto::PATH_FAULT_NONE && reported_state_.session_state != SessionState::kCloud &&
      chunks_.get_min_round_trip() - 1us * request.link().queueing_delay_us() >
          context_.options.horizon / 2) {
    request.mutable_link()->set_path_fault(proto::PATH_FAULT_DELAY);
  }
  context_.attempts.fill_sync_request(now, request);
  if (request.has_current_attempt()) {
    attempt_sync_id_ = newest_sync_id_;
  } else if (!request.accepts_task()) {
    declining_sync_id_ = newest_sync_id_;
  }
  journal_.fill_known_membership(request);
  journal_.get_coverage().fill_sync_request(request);
  if (request.has_coverage()) {
    request.set_labels(*make_label_set(context_.options.labels));
  }
  encode_outcomes(journal_.get_unsaved_outcomes(), request);
  if (const std::optional<std::uint32_t> generation = journal_.get_saved_generation()) {
    request.set_saved_generation(*generation);
  }
  request.set_tick_count(context_.shared.tick_count.load(std::memory_order_relaxed));
  request.set_fallback_tick_count(
      context_.shared.fallback_tick_count.load(std::memory_order_relaxed));
  request.set_turnaround_us(static_cast<std::uint32_t>(chunks_.get_turnaround() / 1us));
  context_.timings.fill_sync_request(now, request);
  if (!is_fenced()) {
    operator_.fill_sync_request(now, request);
  }
}

Duration LedgerSession::draw_retry_interval() {
  const bool is_urgent = is_booting() || reported_state_.is_owner_unusable ||
                         reported_state_.session_state == SessionState::kBooting;
  const Duration max_interval = is_urgent ? kMaxUrgentRetryInterval : kMaxRetryInterval;
  const Duration first_interval = std::max(2 * chunks_.get_round_trip(), kMinRetryInterval);
  const Duration interval = advance_backoff(first_interval, max_interval, retry_count_);
  return scale_duration(interval, random_.draw_uniform(1 - kJitter, 1 + kJitter));
}

}  // namespace fleetbrain
