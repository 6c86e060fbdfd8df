#include "robot/robot_core.h"

#include <algorithm>

#include "motion/tick_code.h"
#include "robot/control/tick_executor.h"
#include "robot/picks/grip_recorder.h"
#include "robot/session/ledger_session.h"
#include "robot/session/stall_monitor.h"
#include "robot/session/stop_report.h"
#include "support/common/check.h"
#include "support/common/prefetch.h"

namespace fleetbrain {
namespace {

// A timer that is this late shows a pause of the process, and not the host's scheduling.
constexpr Duration kMinPauseTime = 50ms;

// Chunks wait for less than the horizon; the constant covers the running chunk, its predecessor
// and extra requests.
std::size_t get_chunk_slot_count(const RobotOptions& options) {
  const auto waiting_count =
      static_cast<std::size_t>(to_seconds(options.horizon) * options.rate_hz);
  return std::min(waiting_count + 5, ChunkPool::kMaxSlotCount);
}

}  // namespace

struct RobotCore::Implementation {
  Implementation(std::shared_ptr<const RobotOptions> robot_options,
                 const RobotCredentials& credentials, std::string_view journal_content,
                 SecureRandom& random, RobotEnvironment& environment, Fallback* fallback)
      : options(std::move(robot_options)),
        shared(options->joints.size(), get_chunk_slot_count(*options)),
        executor(*options, shared, fallback),
        stalls(options->tick_period),
        message_sender(*options, credentials, random, environment),
        leases(message_sender, random.draw_integer()),
        journal(journal_content, credentials.identity, environment),
        attempts(shared, journal),
        grips(options->joints, shared, journal, attempts),
        timings(*options, shared, attempts, journal, environment),
        chunks(get_context(environment, credentials)),
        ledger(get_context(environment, credentials), chunks, journal, credentials.seed_endpoints,
               random) {}

  SessionContext get_context(RobotEnvironment& environment, const RobotCredentials& credentials) {
    return {*options, shared,   environment, message_sender,  leases,
            attempts, counters, timings,     credentials.pool};
  }

  void read_tick_events() {
    if (shared.has_pending_events.load(std::memory_order_relaxed)) {
      shared.has_pending_events.exchange(false, std::memory_order_acq_rel);
    }
    attempts.read_progress();
    grips.record_changes();
  }

  void dispatch_message(RobotTime now, std::size_t interface_index, const Endpoint& source,
                        const proto::DownlinkMessage& message) {
    switch (message.body_case()) {
      case proto::DownlinkMessage::kChunk:
        return chunks.handle_chunk(now, message.chunk());
      case proto::DownlinkMessage::kGoLocal:
        return chunks.handle_go_local(now, message.go_local());
      case proto::DownlinkMessage::kInvitation:
        return chunks.handle_invitation(now, message.invitation());
      case proto::DownlinkMessage::kProbeReply:
        // A reply through another interface says nothing about the selected one.
        if (ledger.get_interfaces().handle_probe_reply(now, interface_index,
                                                       message.probe_reply()) ||
            interface_index != message_sender.get_interface_index()) {
          return;
        }
        ledger.get_router().handle_probe_reply(now, source);
        return chunks.handle_probe_reply(now, message.probe_reply());
      case proto::DownlinkMessage::kBootReply:
        return ledger.handle_boot_reply(now, source, message.boot_reply());
      case proto::DownlinkMessage::kSyncReply:
        return ledger.handle_sync_reply(now, source, message.sync_reply());
      case proto::DownlinkMessage::kSyncPrompt:
        return ledger.handle_sync_prompt(now, message.sync_prompt());
      case proto::DownlinkMessage::BODY_NOT_SET:
        return;
    }
  }

  [[nodiscard]] RobotTime get_next_deadline() const {
    return std::min({chunks.get_next_deadline(), leases.get_next_deadline(),
                     journal.get_next_deadline(), ledger.get_next_deadline(),
                     message_sender.get_next_deadline(),
                     ledger.get_interfaces().get_next_deadline()});
  }

  void detect_pause(RobotTime now) {
    if (now - kMinPauseTime > std::exchange(call_time, now) &&
        now - kMinPauseTime > get_next_deadline()) {
      message_sender.record_pause(now);
    }
  }

  void run_due_work(RobotTime now) {
    timings.observe_state(now, leases.get_boot_count());
    message_sender.update_budgets(now);
    chunks.handle_timeout(now);
    if (const auto change = ledger.get_interfaces().handle_timeout(now);
        change != InterfaceSelector::Change::kNone) {
      if (change == InterfaceSelector::Change::kFailover) {
        chunks.handle_interface_failover(now);
      }
      ledger.handle_interface_change(now);
      chunks.handle_timeout(now);
    }
    if (leases.send_due_probes(now, chunks.get_round_trip(), chunks.get_awaited_sequence(now)) &&
        leases.get_detector().needs_reference_probe()) {
      ledger.get_router().probe_reference_brains(now);
    }
    journal.flush_records(now);
    ledger.handle_timeout(now);
    message_sender.handle_timeout(now);
  }

  std::shared_ptr<const RobotOptions> options;
  SharedState shared;
  TickExecutor executor;
  StallMonitor stalls;
  RobotCounters counters;
  MessageSender message_sender;
  GrantManager leases;
  OutcomeJournal journal;
  AttemptTracker attempts;
  GripRecorder grips;
  TimingRecorder timings;
  ChunkSession chunks;
  LedgerSession ledger;
  RobotTime call_time = RobotTime::max();  // Of the newest datagram or timeout.
};

RobotCore::RobotCore(std::shared_ptr<const RobotOptions> options,
                     const RobotCredentials& credentials, std::string_view journal,
                     SecureRandom& random, RobotEnvironment& environment, Fallback* fallback) {
  CHECK(validate_robot_options(*options));
  CHECK(!credentials.seed_endpoints.empty());
  implementation_ = std::make_unique<Implementation>(std::move(options), credentials, journal,
                                                     random, environment, fallback);
}

RobotCore::~RobotCore() = default;

TICK_CODE TickOutput RobotCore::compute_command(RobotTime now, const JointState& measured_state,
                                                Duration tick_time) noexcept {
  implementation_->stalls.record_tick(now);
  return implementation_->executor.compute_command(now, measured_state, tick_time);
}

TICK_CODE void RobotCore::prefetch_tick() const noexcept {
  prefetch_tick_code();
  implementation_->executor.prefetch_state();
}

void RobotCore::reset_motion() noexcept { implementation_->executor.reset_motion(); }

bool RobotCore::set_holding_signal(std::size_t joint_index, bool is_holding) noexcept {
  return implementation_->executor.get_permit_gate().set_holding_signal(joint_index, is_holding);
}

bool RobotCore::request_permit() noexcept {
  return implementation_->executor.get_permit_gate().request_permit();
}

bool RobotCore::use_permit(RobotTime now) noexcept {
  return implementation_->executor.get_permit_gate().use_permit(now);
}

bool RobotCore::report_outcome(PickOutcome outcome, const OutcomeDetails& details) noexcept {
  return implementation_->executor.get_permit_gate().report_outcome(outcome, details);
}

bool RobotCore::settle_attempt(PickOutcome outcome, const OutcomeDetails& details) noexcept {
  return implementation_->executor.get_permit_gate().settle_attempt(outcome, details);
}

std::optional<PickOutcome> RobotCore::get_decided_outcome() const noexcept {
  using enum AttemptProgress::Stage;
  switch (implementation_->shared.attempt_progress.load(std::memory_order_relaxed).stage) {
    case kPicked:
      return PickOutcome::kPicked;
    case kFailed:
    case kPermitUnused:
      return PickOutcome::kFailed;
    case kUnknown:
      return PickOutcome::kUnknown;
    default:
      return std::nullopt;
  }
}

void RobotCore::return_unused_permit() noexcept {
  implementation_->executor.get_permit_gate().return_unused_permit();
}

std::uint64_t RobotCore::notify_scene_change() noexcept {
  SharedState& shared = implementation_->shared;
  const std::uint64_t version = shared.scene_version.fetch_add(1, std::memory_order_acq_rel) + 1;
  shared.raise_event();
  return version;
}

void RobotCore::set_accepting_tasks(bool is_accepting) noexcept {
  implementation_->shared.is_accepting_tasks.store(is_accepting, std::memory_order_relaxed);
  implementation_->shared.raise_event();
}

void RobotCore::set_activity_mode(ActivityMode mode) noexcept {
  SharedState& shared = implementation_->shared;
  if (shared.activity_mode.exchange(mode, std::memory_order_relaxed) != mode) {
    shared.raise_event();
  }
}

bool RobotCore::has_pending_events() const noexcept {
  return implementation_->shared.has_pending_events.load(std::memory_order_relaxed);
}

void RobotCore::prefetch_state() const {
  const Implementation& core = *implementation_;
  prefetch_object(core);
  for (const MotionSnapshot& snapshot : core.shared.snapshots.get_buffers()) {
    prefetch_elements(snapshot.values);
  }
  core.executor.prefetch_state();
  core.chunks.prefetch_buffers();
  core.message_sender.prefetch_state();
}

void RobotCore::handle_datagram(RobotTime now, const Endpoint& source, std::string_view packet,
                                std::size_t interface_index) {
  Implementation& core = *implementation_;
  core.detect_pause(now);
  core.message_sender.get_link().set_host_stall(core.stalls.get_newest_stall(now));
  proto::DownlinkMessage message;
  const auto status =
      core.message_sender.receive_packet(now, interface_index, source, packet, message);
  if (status == Channel::ReceiveStatus::kRejected) {
    ++core.counters.rejected_packet_count;
    return;
  }
  core.read_tick_events();
  if (status == Channel::ReceiveStatus::kComplete) {
    core.dispatch_message(now, interface_index, source, message);
  } else if (const auto& owner = core.leases.get_active_grant();
             owner && owner->endpoint == source &&
             interface_index == core.message_sender.get_interface_index()) {
    core.leases.get_detector().record_transfer_progress(now);
  }
  core.run_due_work(now);
}

void RobotCore::handle_timeout(RobotTime now) {
  implementation_->detect_pause(now);
  implementation_->read_tick_events();
  implementation_->run_due_work(now);
}

void RobotCore::replace_seed_endpoints(std::vector<Endpoint> endpoints, std::uint64_t first_index) {
  implementation_->ledger.get_router().replace_seeds({std::move(endpoints), first_index});
}

void RobotCore::handle_journal_completion(RobotTime now, bool is_synced) {
  implementation_->journal.handle_completion(now, is_synced);
  handle_timeout(now);
}

void RobotCore::retry_journal_write(RobotTime now) {
  implementation_->journal.cancel_retry_delay();
  handle_timeout(now);
}

std::string RobotCore::list_unwritten_task_ids() const {
  return implementation_->journal.list_unwritten_task_ids();
}

bool RobotCore::has_permit() const {
  return implementation_->attempts.get_permitted_attempt() != AttemptNumber{};
}

RobotTime RobotCore::get_next_deadline() const { return implementation_->get_next_deadline(); }

void RobotCore::add_tick_status(RobotStatus& status) const {
  fleetbrain::add_tick_status(implementation_->shared, implementation_->options->joints, status);
}

RobotStatus RobotCore::get_status(RobotTime now) const {
  RobotStatus status = get_session_status(now);
  add_tick_status(status);
  return status;
}

RobotStatus RobotCore::get_session_status(RobotTime now) const {
  const Implementation& core = *implementation_;
  const auto get_brain_id = [](const std::optional<HeldGrant>& grant) {
    return grant ? grant->lease.brain_id : BrainId{};
  };
  const SessionState state = core.ledger.get_state(now);
  return {
      .state = state,
      .refusal = core.chunks.get_refusal(state),
      .boot_count = core.leases.get_boot_count(),
      .epoch = core.leases.get_active_epoch(),
      .owner_id = get_brain_id(core.leases.get_active_grant()),
      .standby_epoch = core.leases.get_standby_epoch(),
      .standby_id = get_brain_id(core.leases.get_standby_grant()),
      .delay = core.chunks.get_start_delay(),
      .period = core.chunks.get_period(),
      .activity = core.chunks.get_demand().get_activity(),
      .observation_budget_bytes = core.message_sender.get_link().get_observation_budget(
          core.chunks.get_demand().get_activity()),
      .unsaved_outcome_count = core.journal.get_unsaved_outcomes().size(),
      .has_journal_failed = core.journal.has_failed(),
      .counters = core.counters,
      .interfaces = core.ledger.get_interfaces().list_interfaces(),
  };
}

}  // namespace fleetbrain
