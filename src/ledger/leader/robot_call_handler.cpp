#include "ledger/leader/robot_call_handler.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/pools.h"
#include "fleetbrain/outcome_details.h"
#include "ledger/leader/lease_planning.h"
#include "ledger/leader/robot_knowledge.h"
#include "ledger/leader/robot_reports.h"
#include "ledger/state/responses.h"
#include "ledger/state/state_records.h"
#include "ledger/state/task_attempts.h"
#include "ledger/state/task_outcomes.h"
#include "protocol/boot_nonce.h"
#include "protocol/refusal.h"
#include "protocol/sync_delays.h"
#include "support/common/labels.h"

namespace fleetbrain {
namespace {

using proto::LedgerResponse;
using proto::SyncReply;

constexpr std::size_t kNonceBytes = 16;
constexpr std::size_t kMaxSdkVersionBytes = 32;
constexpr std::size_t kMaxWaitingCallCount = 4;
constexpr int kMaxOutcomeCount = 256;

std::uint32_t get_sync_boot_count(const proto::SyncRequest& sync) {
  return get_boot_count(PlanSequence{sync.sync_id()}).value;
}

bool has_outcome(const proto::SyncRequest& sync, const proto::AttemptKey& key) {
  return std::ranges::any_of(sync.outcomes(), [&](const proto::Outcome& outcome) {
    return outcome.key().attempt() == key.attempt() && outcome.key().task_id() == key.task_id();
  });
}

bool has_valid_task_id(const proto::AttemptKey& key) {
  return !key.task_id().empty() && key.task_id().size() <= kMaxTaskIdBytes;
}

bool is_valid_outcome(const proto::Outcome& outcome) {
  // The margin covers the fields' tags and lengths.
  constexpr std::size_t kMaxDetailsBytes = kMaxOutcomeReasonBytes + kMaxOutcomeResultBytes + 16;
  return has_valid_task_id(outcome.key()) &&
         (!outcome.has_details() || outcome.details().ByteSizeLong() <= kMaxDetailsBytes);
}

bool is_valid_sdk_version(std::string_view version) {
  return version.size() <= kMaxSdkVersionBytes &&
         std::ranges::all_of(version, [](char byte) { return byte > ' ' && byte <= '~'; });
}

bool is_well_formed(const proto::RobotCall& call) {
  if (call.has_boot_request()) {
    return call.boot_request().nonce().size() == kNonceBytes &&
           is_valid_sdk_version(call.boot_request().sdk_version()) &&
           is_label_set(call.boot_request().labels()) &&
           (call.boot_request().pool().empty() || is_valid_name(call.boot_request().pool()));
  }
  const proto::SyncRequest& sync = call.sync_request();
  return get_sync_boot_count(sync) != 0 && sync.outcomes_size() <= kMaxOutcomeCount &&
         std::ranges::all_of(sync.outcomes(), is_valid_outcome) && is_label_set(sync.labels());
}

bool is_cloud(const proto::SyncRequest& sync) {
  return sync.control_state() == proto::SyncRequest::CONTROL_STATE_CLOUD;
}

bool can_wake_up(const proto::SyncRequest& sync) {
  return sync.go_local_reason() == proto::GoLocal::REASON_SHED && !sync.has_current_attempt();
}

bool has_change(const proto::RobotOperation& operation) {
  return !operation.outcomes().empty() || operation.has_lease_change() ||
         operation.has_started_attempt() || operation.has_release() || operation.claims_task() ||
         operation.has_report() || !operation.model_version().empty() ||
         !operation.labels().empty() || !operation.traced_attempts().empty() ||
         operation.has_help_request();
}

// For a robot that has booted before the cluster had named pools.
void plan_pool_label(const LeaderContext& context, proto::RobotOperation& operation) {
  if (!context.config->has_named_pools() ||
      context.commands.get_ledger_version() < kLedgerVersion5) {
    return;
  }
  const auto& robot = context.state.get_robots().get_robot(RobotId{operation.robot_id()});
  std::string labels = replace_pool_label(
      operation.labels().empty() ? robot.labels() : operation.labels(), robot.pool());
  if (labels != robot.labels()) {
    operation.set_labels(std::move(labels));
  }
}

}  // namespace

RobotCallHandler::RobotCallHandler(LeaderContext& context, AttemptTimers& timers,
                                   FleetMonitor& monitor, TaskDispatcher& dispatcher,
                                   RolloutController& rollouts)
    : context_(context),
      timers_(timers),
      monitor_(monitor),
      dispatcher_(dispatcher),
      rollouts_(rollouts) {
  for (const auto& entry : context.state.get_robots().get_robots()) {
    mirror_leases(context.start_time, context, entry.first);
  }
}

void RobotCallHandler::handle_call(BrainTime now, const proto::RobotCall& call,
                                   LedgerCallback callback) {
  const RobotId robot_id{call.robot_id()};
  if (!is_valid_key(context_.state.get_robots().get_robot(robot_id), call.key_generation())) {
    return callback(now, make_error_response(LedgerResponse::STATUS_DENIED,
                                             fmt::format("key_generation={} of robot={} is revoked",
                                                         call.key_generation(), robot_id.value)));
  }
  if (!is_well_formed(call)) {
    return callback(
        now, make_error_response(LedgerResponse::STATUS_INVALID,
                                 fmt::format("malformed call from robot={}", robot_id.value)));
  }
  if (const Result<> result = check_robot_knowledge(context_, call); !result) {
    return callback(now,
                    make_error_response(LedgerResponse::STATUS_CONFLICT, result.error().message));
  }
  if (const std::optional<std::uint32_t> generation = find_later_generation(context_, call)) {
    context_.host.request_generation(*generation);
    return callback(
        now, make_error_response(
                 LedgerResponse::STATUS_OVERLOADED,
                 fmt::format("the site must first start a generation above {}", *generation)));
  }
  Session& session = sessions_[robot_id];
  if (session.is_busy) {
    session.waiting_calls.push_back({call, std::move(callback)});
    if (session.waiting_calls.size() > kMaxWaitingCallCount) {
      const LedgerCallback oldest = std::move(session.waiting_calls.front().callback);
      session.waiting_calls.erase(session.waiting_calls.begin());
      oldest(now, make_error_response(LedgerResponse::STATUS_OVERLOADED,
                                      "newer calls of the robot have displaced this one"));
    }
  } else if (call.has_boot_request()) {
    handle_boot(now, call, std::move(callback));
  } else {
    handle_sync(now, call, std::move(callback));
  }
}

void RobotCallHandler::handle_boot(BrainTime now, const proto::RobotCall& call,
                                   LedgerCallback callback) {
  const RobotId robot_id{call.robot_id()};
  const proto::RobotRecord& robot = context_.state.get_robots().get_robot(robot_id);
  if (is_simulated_nonce(call.boot_request().nonce()) && !robot.boot_nonce().empty() &&
      !is_simulated_nonce(robot.boot_nonce())) {
    return callback(
        now, make_error_response(
                 LedgerResponse::STATUS_CONFLICT,
                 fmt::format("a simulated arm cannot boot as the real robot={}", robot_id.value)));
  }
  if (robot.boot_nonce() == call.boot_request().nonce() ||
      robot.boot_count() != call.boot_request().expected_boot_count()) {
    return callback(now, make_boot_response(call));
  }
  const std::string& pool = call.boot_request().pool();
  // A restored backup can have an earlier version, until the leader has heard from every member.
  if ((!pool.empty() || call.boot_request().is_taken_over()) &&
      context_.commands.get_ledger_version() < kLedgerVersion5) {
    const std::string cause = pool.empty() ? "a takeover" : "pool=" + pool;
    return callback(now, make_error_response(LedgerResponse::STATUS_CONFLICT,
                                             cause + " needs ledger_version=5"));
  }
  context_.placement.set_robot_pool(now, robot_id, pool);
  rollouts_.set_version_goal(now, robot_id, pool, /*task=*/nullptr, /*is_refused=*/false);
  proto::Operation operation;
  proto::BootOperation& boot = *operation.mutable_boot_robot();
  boot.set_robot_id(robot_id.value);
  boot.set_key_generation(call.key_generation());
  boot.set_secret_number(call.secret_number());
  *boot.mutable_request() = call.boot_request();
  if (context_.config->has_named_pools() || !pool.empty()) {
    boot.mutable_request()->set_labels(replace_pool_label(boot.request().labels(), pool));
  }
  *boot.mutable_lease_change() = plan_boot_leases(now, context_, robot_id);
  context_.commands.submit_operation(operation,
                                     defer_reply(now, call, {}, {}, std::move(callback)));
}

void RobotCallHandler::handle_sync(BrainTime now, const proto::RobotCall& call,
                                   LedgerCallback callback) {
  const RobotId robot_id{call.robot_id()};
  const proto::SyncRequest& sync = call.sync_request();
  proto::RobotOperation plan;
  plan.set_robot_id(robot_id.value);
  plan.set_boot_count(get_sync_boot_count(sync));
  const bool is_current_boot = get_boot_status(call) == SyncReply::BOOT_STATUS_CURRENT;
  if (accepts_outcomes(call)) {
    plan_outcomes(sync, is_current_boot, plan);
    plan_traces(context_, sync, plan);
    record_pick(now, plan);
  }
  Advice advice;
  if (std::uint64_t& sync_id = sessions_[robot_id].sync_id;
      is_current_boot && sync.leader_term() == context_.term && sync.sync_id() > sync_id) {
    sync_id = sync.sync_id();
    monitor_.record_sync(now, robot_id, sync);
    dispatcher_.record_sync(call);
    const proto::Task* task = context_.state.get_tasks().find_robot_task(robot_id);
    task = task != nullptr && !has_outcome(sync, get_attempt_key(*task)) ? task : nullptr;
    rollouts_.set_version_goal(now, robot_id,
                               context_.state.get_robots().get_robot(robot_id).pool(), task,
                               sync.control_state() == proto::SyncRequest::CONTROL_STATE_REFUSED);
    relay_.record_sync(now, robot_id, sync);
    advice.moves_to_standby = !context_.state.get_robots().get_robot(robot_id).has_takeover() &&
                              plan_sync_leases(now, context_, call, plan);
    plan_attempt(now, sync, advice.moves_to_standby, plan);
    if (is_cloud(sync) || sync.go_local_reason() == proto::GoLocal::REASON_INPUT_REFUSED) {
      rollouts_.record_result(now, robot_id, task, is_cloud(sync));
    }
    rollouts_.plan_model_version(now, task, plan);
    plan_pool_label(context_, plan);
    advice.has_waiting_task = can_wake_up(sync) && dispatcher_.plan_wake_up(now, robot_id);
  }
  const bool skips_boot =
      !is_current_boot &&
      is_from_later_history(context_.state.get_robots().get_robot(robot_id),
                            BootCount{plan.boot_count()}, context_.state.get_generation(),
                            to_unix_milliseconds(context_.host.get_wall_time()));
  if (has_change(plan) || skips_boot) {
    LedgerCallback reply = defer_reply(now, call, plan, advice, std::move(callback));
    const BrainTime deadline =
        plan.has_lease_change()
            ? now
            : std::min(now + kMaxSyncProposalDelay, context_.host.get_next_send_time());
    proto::Operation operation;
    *operation.mutable_update_robot() = std::move(plan);
    context_.commands.submit_operation(operation, std::move(reply), deadline);
  } else if (!sync.outcomes().empty() || !is_current_boot) {
    // A deposed leader may not know the attempt or the boot, and these replies are irrevocable.
    context_.commands.confirm_read(defer_reply(now, call, plan, advice, std::move(callback)));
  } else {
    callback(now, make_sync_response(call, advice));
  }
}

void RobotCallHandler::plan_outcomes(const proto::SyncRequest& sync, bool is_current_boot,
                                     proto::RobotOperation& operation) const {
  const std::uint32_t generation = context_.state.get_generation();
  const auto add_outcome = [&](const proto::Outcome& outcome) {
    if (context_.state.get_history().is_reconciling_feed() ||
        is_new_outcome(context_.state.get_tasks(), context_.state.get_history(),
                       RobotId{operation.robot_id()}, outcome)) {
      *operation.add_outcomes() = outcome;
    }
  };
  std::ranges::for_each(sync.outcomes(), add_outcome);
  // Only an attempt with a permit outlasts the boot that follows a restore.
  for (const proto::AttemptKey* key : {&sync.current_attempt(), &sync.coverage().open_attempt()}) {
    if (is_current_boot && has_valid_task_id(*key) &&
        kAttemptSeries.get_generation(key->attempt()) < generation) {
      proto::Outcome outcome;
      *outcome.mutable_key() = *key;
      outcome.set_kind(proto::Outcome::KIND_UNKNOWN);
      if (sync.coverage().has_request_position()) {
        *outcome.mutable_assignment_position() = sync.coverage().request_position();
      }
      add_outcome(outcome);
    }
  }
}

void RobotCallHandler::record_pick(BrainTime now, const proto::RobotOperation& plan) {
  for (const proto::Outcome& outcome : plan.outcomes()) {
    if (const proto::Task* task =
            context_.state.get_tasks().find_robot_task(RobotId{plan.robot_id()});
        outcome.kind() == proto::Outcome::KIND_PICKED && task != nullptr &&
        is_same_attempt(*task, outcome.key())) {
      monitor_.get_timings().record_pick(*task, outcome.trace());
      watchdog_.record_pick(now, *task);
    }
  }
}

void RobotCallHandler::plan_attempt(BrainTime now, const proto::SyncRequest& sync, bool is_moving,
                                    proto::RobotOperation& operation) {
  const RobotId robot_id{operation.robot_id()};
  const proto::Task* task = context_.state.get_tasks().find_robot_task(robot_id);
  bool is_free = task == nullptr || has_outcome(sync, get_attempt_key(*task));
  if (!is_free) {
    if (task->boot_count() != operation.boot_count()) {
      // Only the journal can tell what an earlier boot did with its permit.
      is_free = !sync.has_more_outcomes();
    } else if (!is_same_attempt(*task, sync.current_attempt())) {
      is_free = task->state() != proto::TASK_STATE_STARTED && !sync.accepts_task();
    } else {
      plan_progress(now, sync, *task, operation);
    }
    if (is_free) {
      *operation.mutable_release() =
          make_release(*task, proto::DOUBT_REASON_ROBOT_RESTARTED, proto::FAILURE_REASON_NONE);
    }
  }
  const bool is_idle = !sync.has_current_attempt() || has_outcome(sync, sync.current_attempt());
  if (plan_report(context_, sync, operation) && is_free && is_idle && is_cloud(sync) &&
      sync.accepts_task() && !rollouts_.delays_claim(now, robot_id, is_moving)) {
    dispatcher_.plan_claim(now, compute_link_pressure(sync.link()), operation);
  }
}

void RobotCallHandler::plan_progress(BrainTime now, const proto::SyncRequest& sync,
                                     const proto::Task& task, proto::RobotOperation& operation) {
  const RobotId robot_id{operation.robot_id()};
  const bool is_started = task.state() == proto::TASK_STATE_STARTED;
  watchdog_.plan_help_request(now, sync, task, operation);
  if (is_started || is_cloud(sync) || sync.requests_permit() ||
      sync.control_state() == proto::SyncRequest::CONTROL_STATE_TAKEN_OVER) {
    timers_.refresh_attempt(now, robot_id);
    dispatcher_.refresh_candidate(now, robot_id);
    if (sync.requests_permit()) {
      timers_.record_permit(now, task.id());
    }
    if (sync.requests_permit() && !is_started) {
      *operation.mutable_started_attempt() = sync.current_attempt();
    }
  } else if (is_input_fault(sync.go_local_reason())) {
    *operation.mutable_release() =
        make_release(task, proto::DOUBT_REASON_NONE, proto::FAILURE_REASON_POLICY_REFUSED);
  } else {
    timers_.record_local_control(robot_id);
  }
}

LedgerCallback RobotCallHandler::defer_reply(BrainTime start_time, const proto::RobotCall& call,
                                             const proto::RobotOperation& plan, Advice advice,
                                             LedgerCallback callback) {
  sessions_[RobotId{call.robot_id()}].is_busy = true;
  timers_.begin_commit_wait(start_time, RobotId{call.robot_id()});
  return [this, call, advice, claims_task = plan.claims_task(),
          changes_lease = plan.has_lease_change() || call.has_boot_request(),
          callback = std::move(callback)](BrainTime now, const LedgerResponse& result) {
    const RobotId robot_id{call.robot_id()};
    if (claims_task) {
      dispatcher_.finish_claim(now, robot_id);
      timers_.refresh_attempt(now, robot_id);
    }
    if (changes_lease) {
      mirror_leases(now, context_, robot_id);
    }
    if (!is_ok(result)) {
      callback(now, result);
    } else {
      callback(now, call.has_boot_request() ? make_boot_response(call)
                                            : make_sync_response(call, advice));
    }
    resume_session(now, robot_id, result);
  };
}

void RobotCallHandler::resume_session(BrainTime now, RobotId robot_id,
                                      const LedgerResponse& result) {
  Session& session = sessions_[robot_id];
  session.is_busy = false;
  timers_.end_commit_wait(now, robot_id);
  for (WaitingCall& waiting : std::exchange(session.waiting_calls, {})) {
    if (is_ok(result)) {
      handle_call(now, waiting.call, std::move(waiting.callback));
    } else {
      waiting.callback(now, result);
    }
  }
}

SyncReply::BootStatus RobotCallHandler::get_boot_status(const proto::RobotCall& call) const {
  const std::uint32_t boot_count = get_sync_boot_count(call.sync_request());
  const std::uint32_t current_boot_count =
      context_.state.get_robots().get_robot(RobotId{call.robot_id()}).boot_count();
  // A boot from before a restore can hold epochs that the ledger has no record of. It is not
  // fenced, because the newer boot can be a replay of its own request against the restored state.
  if (boot_count > current_boot_count ||
      boot_count <= get_boot_count_base(context_.state.get_generation())) {
    return SyncReply::BOOT_STATUS_UNKNOWN;
  }
  return boot_count == current_boot_count ? SyncReply::BOOT_STATUS_CURRENT
                                          : SyncReply::BOOT_STATUS_FENCED;
}

// A sync from before a restore can be a late copy, whose picks lack their feed positions.
bool RobotCallHandler::accepts_outcomes(const proto::RobotCall& call) const {
  return get_boot_status(call) != SyncReply::BOOT_STATUS_UNKNOWN ||
         call.sync_request().leader_term() == context_.term;
}

LedgerResponse RobotCallHandler::make_boot_response(const proto::RobotCall& call) const {
  const RobotId robot_id{call.robot_id()};
  const proto::RobotRecord& robot = context_.state.get_robots().get_robot(robot_id);
  LedgerResponse response;
  proto::BootReply& reply = *response.mutable_boot_reply();
  reply.set_nonce(call.boot_request().nonce());
  reply.set_accepted(robot.boot_nonce() == call.boot_request().nonce());
  reply.set_boot_count(robot.boot_count());
  reply.set_last_permit_number(
      std::max(robot.last_permit_number(), robot.report().last_permit_number()));
  reply.set_leader_term(context_.term);
  add_ledger_id(context_.state, robot, reply);
  if (reply.accepted()) {
    add_grants(context_, robot_id, reply);
    reply.set_takeover_epoch(robot.takeover().epoch());
  }
  return response;
}

LedgerResponse RobotCallHandler::make_sync_response(const proto::RobotCall& call,
                                                    Advice advice) const {
  const RobotId robot_id{call.robot_id()};
  const proto::SyncRequest& sync = call.sync_request();
  LedgerResponse response;
  SyncReply& reply = *response.mutable_sync_reply();
  reply.set_sync_id(sync.sync_id());
  reply.set_leader_term(context_.term);
  reply.set_boot_status(get_boot_status(call));
  if (accepts_outcomes(call)) {
    add_saved_outcomes(context_.state, call, reply);
  }
  add_membership(context_, sync, reply);
  add_report_progress(context_.state, call, reply);
  if (reply.boot_status() != SyncReply::BOOT_STATUS_CURRENT) {
    reply.set_ledger_id(context_.state.get_ledger_id());
    return response;
  }
  add_grants(context_, robot_id, sync, reply);
  relay_.fill_sync_reply(robot_id, reply);
  reply.set_move_to_standby(advice.moves_to_standby);
  reply.set_has_waiting_task(advice.has_waiting_task);
  const proto::Task* task = context_.state.get_tasks().find_robot_task(robot_id);
  if (task == nullptr || task->boot_count() != get_sync_boot_count(sync)) {
    return response;
  }
  const bool is_started = task->state() == proto::TASK_STATE_STARTED;
  if (is_same_attempt(*task, sync.current_attempt())) {
    *reply.mutable_assignment()->mutable_key() = sync.current_attempt();
    reply.set_permit_duration_ns(
        is_started ? get_permit_duration(*task, context_.config->tasks).count() : 0);
  } else if (!is_started) {
    // A started attempt is never offered again: a robot that has dropped it could run it twice.
    *reply.mutable_assignment()->mutable_key() = get_attempt_key(*task);
    reply.mutable_assignment()->set_payload(task->payload());
    reply.set_permit_number(
        get_next_permit_number(context_.state.get_robots().get_robot(robot_id)));
  }
  return response;
}

}  // namespace fleetbrain
