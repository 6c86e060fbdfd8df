#include "ledger/leader/site_leader.h"

#include <fmt/core.h>

#include "ledger/leader/lease_planning.h"
#include "ledger/placement/site_subset.h"
#include "ledger/state/responses.h"
#include "ledger/state/state_records.h"
#include "ledger/state/task_retention.h"
#include "ledger/state/task_submission.h"

namespace fleetbrain {

using proto::LedgerRequest;
using proto::LedgerResponse;

namespace {

LedgerResponse make_permit_refusal(std::string_view description, Duration remainder) {
  return make_error_response(LedgerResponse::STATUS_OVERLOADED,
                             fmt::format("{} yet: a permit may be valid for {:.1f} s", description,
                                         to_seconds(remainder)));
}

}  // namespace

SiteLeader::SiteLeader(BrainTime now, std::uint64_t term,
                       const std::shared_ptr<const ClusterConfig>& config, SiteId site_id,
                       const SiteState& state, SiteHost& host,
                       const GrantAuthority& grant_authority, std::uint64_t random_seed,
                       const proto::RecoveryRecord& record)
    : context_{.config = config,
               .site_id = site_id,
               .term = term,
               .start_time = now,
               .state = state,
               .host = host,
               .grant_authority = grant_authority,
               .commands =
                   CommandQueue(host, state.get_history().get_record(), record, random_seed),
               .placement = PoolPlacements(now, config, site_id, random_seed)},
      timers_(context_),
      monitor_(context_, quarantines_, dispatcher_),
      robots_(context_, timers_, monitor_, dispatcher_, rollouts_),
      feed_reader_(state),
      sweep_time_(now) {
  context_.commands.raise_ledger_version(now, config->tasks);
}

void SiteLeader::handle_request(BrainTime now, const LedgerRequest& request,
                                LedgerCallback callback) {
  if (request.has_robot_call()) {
    robots_.handle_call(now, request.robot_call(), std::move(callback));
  } else if (request.has_load_report()) {
    handle_load_report(now, request.load_report(), std::move(callback));
  } else if (request.has_capacity_offer()) {
    LedgerResponse response;
    *response.mutable_load_report_reply() =
        context_.placement.handle_capacity_offer(now, request.capacity_offer());
    callback(now, std::move(response));
  } else if (context_.commands.is_full()) {
    callback(now, make_error_response(LedgerResponse::STATUS_OVERLOADED,
                                      "the site's leader has too many requests in progress"));
  } else {
    handle_client_request(now, request, std::move(callback));
  }
}

void SiteLeader::handle_timeout(BrainTime now) {
  if (now >= sweep_time_) {
    sweep_time_ = now + AttemptTimers::kSweepInterval;
    context_.commands.raise_ledger_version(now, context_.config->tasks);
    timers_.expire_attempts(now);
    monitor_.sample_fleet(now);
    robots_.get_relay().expire_steps(now);
  }
  dispatcher_.prompt_idle_robots(now);
  feed_reader_.release_requests(now);
  if (now >= context_.commands.get_flush_deadline()) {
    context_.commands.flush_requests(context_.config->tasks);
  }
}

BrainTime SiteLeader::get_next_deadline() const {
  if (feed_reader_.has_new_entries()) {
    return context_.start_time;
  }
  return std::min({sweep_time_, feed_reader_.get_next_deadline(), dispatcher_.get_next_deadline(),
                   std::max(context_.commands.get_flush_deadline(), context_.start_time)});
}

void SiteLeader::update_config(BrainTime now, std::shared_ptr<const ClusterConfig> config) {
  context_.config = std::move(config);
  context_.placement.update_config(now, context_.config);
}

void SiteLeader::fail_requests(BrainTime now) {
  context_.commands.fail_requests(now);
  feed_reader_.fail_requests(now);
  robots_.get_relay().fail_steps(now);
}

void SiteLeader::handle_load_report(BrainTime now, const proto::LoadReport& report,
                                    LedgerCallback callback) {
  LedgerResponse response;
  proto::LoadReportReply& reply = *response.mutable_load_report_reply();
  if (const BrainConfig* brain = context_.config->find_brain(BrainId{report.brain_id()});
      brain != nullptr && brain->lacks_robot_endpoint()) {
    proto::LoadReport unusable_report = report;  // No grant can name the brain.
    unusable_report.set_can_serve(false);
    reply = context_.placement.handle_load_report(now, unusable_report);
  } else {
    reply = context_.placement.handle_load_report(now, report);
  }
  quarantines_.exchange_quarantines(now, context_.state.get_robots(), report, reply);
  rollouts_.exchange_rollout(now, report, reply, quarantines_);
  reply.set_revocation_version(context_.state.get_history().get_record().revocation_version());
  if (reply.revocation_version() != report.revocation_version()) {
    for (const auto& [robot_id, key_generation] : context_.state.get_robots().get_revocations()) {
      proto::Revocation& revocation = *reply.add_revocations();
      revocation.set_robot_id(robot_id.value);
      revocation.set_min_key_generation(key_generation);
    }
  }
  if (reply.revocation_version() >= report.revocation_version()) {
    return callback(now, std::move(response));
  }
  // The brain's list is from a discarded history, unless this leader has been deposed.
  context_.commands.confirm_read([response = std::move(response), callback = std::move(callback)](
                                     BrainTime time, const LedgerResponse& result) {
    callback(time, is_ok(result) ? response : result);
  });
}

void SiteLeader::handle_client_request(BrainTime now, const LedgerRequest& request,
                                       LedgerCallback callback) {
  if (!request.write_id().empty()) {
    callback = [reply = std::move(callback)](BrainTime time, LedgerResponse response) {
      response.set_records_write_id(response.status() == LedgerResponse::STATUS_UNAVAILABLE);
      reply(time, std::move(response));
    };
  }
  switch (request.body_case()) {
    case LedgerRequest::kSubmitTasks:
      return submit_tasks(request.submit_tasks(), std::move(callback));
    case LedgerRequest::kCancelTask:
      return cancel_task(now, request, std::move(callback));
    case LedgerRequest::kSubmitExtendedTasks:
      return submit_tasks(request.submit_extended_tasks(), std::move(callback));
    case LedgerRequest::kCancelGroup:
    case LedgerRequest::kSetTaskPriority:
    case LedgerRequest::kRetryTask:
      return change_tasks(now, request, std::move(callback));
    case LedgerRequest::kResumeSite:
      return resume_site(now, request, std::move(callback));
    case LedgerRequest::kResolveTask:
      return resolve_task(now, request, std::move(callback));
    case LedgerRequest::kSetRobotAccess:
      return set_robot_access(now, request, std::move(callback));
    case LedgerRequest::kChangeModel:
      return rollouts_.change_model(now, request.change_model(), make_operation(request),
                                    std::move(callback));
    case LedgerRequest::kStepTakeover:
      return robots_.get_relay().handle_step(now, request.step_takeover(), std::move(callback));
    case LedgerRequest::kChangeTakeover:
    case LedgerRequest::kSetRobotPause:
      return hold_robot(now, request, std::move(callback));
    case LedgerRequest::kRecordAction:
      return record_action(request, std::move(callback));
    case LedgerRequest::kListExpiredTasks:
    case LedgerRequest::kPurgeTasks:
      return handle_retention_request(now, request, std::move(callback));
    default:
      return handle_read(request, std::move(callback));
  }
}

void SiteLeader::submit_tasks(const proto::SubmitRequest& request, LedgerCallback callback) {
  proto::SubmitRequest& submission = *submit_operation_.mutable_submit_tasks();
  submission.Clear();
  std::vector<std::pair<int, TaskRequirement>> requirements;  // By the index of their task.
  for (const proto::Task& source : request.tasks()) {
    proto::Task& task = *submission.add_tasks();
    task.set_id(source.id());
    task.set_priority(source.priority());
    task.set_payload(source.payload());
    if (source.has_pinned_robot_id()) {
      task.set_pinned_robot_id(source.pinned_robot_id());
    }
    if (is_extended_task(source)) {
      task.set_labels(source.labels());
      task.set_group(source.group());
      task.set_due_time_ms(source.due_time_ms());
    }
    if (task.has_pinned_robot_id() || !task.labels().empty()) {
      requirements.emplace_back(submission.tasks_size() - 1, get_requirement(task));
    }
  }
  if (!requirements.empty()) {
    callback = [this, requirements = std::move(requirements), reply = std::move(callback)](
                   BrainTime now, LedgerResponse response) {
      for (const auto& [index, requirement] : requirements) {
        if (is_ok(response) && response.submit_reply().results(index).error_message().empty() &&
            response.submit_reply().results(index).state() == proto::TASK_STATE_QUEUED) {
          response.mutable_submit_reply()->mutable_results(index)->set_unassignable_reason(
              context_.availability.find_unassignable_reason(requirement));
        }
      }
      reply(now, std::move(response));
    };
  }
  context_.commands.submit_operation(submit_operation_, std::move(callback));
}

void SiteLeader::change_tasks(BrainTime now, const LedgerRequest& call, LedgerCallback callback) {
  proto::Operation operation = make_operation(call);
  if (call.has_retry_task()) {
    *operation.mutable_retry_task() = call.retry_task();
  } else if (call.has_set_task_priority()) {
    *operation.mutable_set_task_priority() = call.set_task_priority();
  } else if (const Duration remainder = timers_.get_erased_permit_remainder(now); remainder > 0s) {
    return callback(now, make_permit_refusal(fmt::format("group={} cannot be cancelled",
                                                         call.cancel_group().group()),
                                             remainder));
  } else {
    *operation.mutable_cancel_group() = call.cancel_group();
  }
  context_.commands.submit_operation(
      operation, [this, callback = std::move(callback)](BrainTime time, LedgerResponse response) {
        if (response.has_task()) {
          context_.availability.annotate_task(*response.mutable_task());
        }
        callback(time, std::move(response));
      });
}

void SiteLeader::cancel_task(BrainTime now, const LedgerRequest& call, LedgerCallback callback) {
  const proto::TaskReference& request = call.cancel_task();
  if (const Duration remainder = timers_.get_erased_permit_remainder(now); remainder > 0s) {
    return callback(now,
                    make_permit_refusal(fmt::format("task id={} cannot be cancelled", request.id()),
                                        remainder));
  }
  proto::Operation operation = make_operation(call);
  *operation.mutable_cancel_task() = request;
  context_.commands.submit_operation(operation, std::move(callback));
}

void SiteLeader::resume_site(BrainTime now, const LedgerRequest& call, LedgerCallback callback) {
  const proto::ResumeRequest& request = call.resume_site();
  // Without accepted robots, the state machine refuses while any robot lacks a report.
  if (const Duration remainder =
          timers_.get_erased_permit_remainder(now, request.enrolled_robot_ids());
      remainder > 0s && !request.accepted_robot_ids().empty()) {
    return callback(now, make_permit_refusal("the site cannot resume", remainder));
  }
  proto::Operation operation = make_operation(call);
  *operation.mutable_resume_site() = request;
  context_.commands.submit_operation(operation, std::move(callback));
}

void SiteLeader::resolve_task(BrainTime now, const LedgerRequest& call, LedgerCallback callback) {
  const proto::ResolveRequest& request = call.resolve_task();
  const proto::TaskState resolution = request.resolution();
  if (resolution != proto::TASK_STATE_QUEUED && resolution != proto::TASK_STATE_PICKED &&
      resolution != proto::TASK_STATE_FAILED) {
    return callback(
        now, make_error_response(LedgerResponse::STATUS_INVALID,
                                 fmt::format("resolution must be picked, queued or failed, got {}",
                                             get_task_state_name(resolution))));
  }
  const std::optional<proto::Task> task = context_.state.get_tasks().find_task(request.id());
  const bool is_current = task && is_open(task->state()) && task->attempt() == request.attempt() &&
                          task->state() != proto::TASK_STATE_QUEUED;
  if (is_current && resolution == proto::TASK_STATE_QUEUED) {
    if (context_.state.get_history().has_hold()) {
      return callback(
          now, make_error_response(LedgerResponse::STATUS_CONFLICT,
                                   fmt::format("task id={} cannot be requeued before `ledger "
                                               "resume`: an unreported robot may have run it",
                                               request.id())));
    }
    if (const Duration remainder = timers_.get_permit_remainder(now, request.id());
        remainder > 0s) {
      return callback(
          now, make_permit_refusal(fmt::format("task id={} cannot be requeued", request.id()),
                                   remainder));
    }
  }
  proto::Operation operation = make_operation(call);
  *operation.mutable_resolve_task() = request;
  context_.commands.submit_operation(operation, std::move(callback));
}

void SiteLeader::set_robot_access(BrainTime now, const LedgerRequest& call,
                                  LedgerCallback callback) {
  const proto::RobotAccessRequest& request = call.set_robot_access();
  proto::Operation operation = make_operation(call);
  *operation.mutable_set_robot_access() = request;
  if (context_.commands.get_ledger_version() < kLedgerVersion5) {
    if (!request.pool().empty()) {
      return callback(now, make_error_response(
                               LedgerResponse::STATUS_CONFLICT,
                               "a pool needs ledger_version=5; upgrade every replica of the site"));
    }
    operation.mutable_set_robot_access()->clear_pool();
  }
  change_robot(RobotId{request.robot_id()}, operation, std::move(callback));
}

void SiteLeader::hold_robot(BrainTime now, const LedgerRequest& call, LedgerCallback callback) {
  if (context_.commands.get_ledger_version() < kLedgerVersion5) {
    return callback(
        now,
        make_error_response(
            LedgerResponse::STATUS_CONFLICT,
            "a pause or a takeover needs ledger_version=5; upgrade every replica of the site"));
  }
  proto::Operation operation = make_operation(call);
  if (call.has_change_takeover()) {
    *operation.mutable_change_takeover() = call.change_takeover();
  } else {
    *operation.mutable_set_robot_pause() = call.set_robot_pause();
  }
  change_robot(RobotId{call.has_change_takeover() ? call.change_takeover().robot_id()
                                                  : call.set_robot_pause().robot_id()},
               operation, std::move(callback));
}

void SiteLeader::change_robot(RobotId robot_id, const proto::Operation& operation,
                              LedgerCallback callback) {
  context_.commands.submit_operation(operation, [this, robot_id, callback = std::move(callback)](
                                                    BrainTime time, const LedgerResponse& result) {
    if (!is_ok(result)) {
      return callback(time, result);
    }
    mirror_leases(time, context_, robot_id);
    monitor_.refresh_robot(time, robot_id);
    callback(time, monitor_.get_robot_status(time, robot_id));
  });
}

void SiteLeader::release_robot(BrainTime now, RobotId robot_id, const LedgerCallback& callback) {
  if (LedgerResponse status = monitor_.get_robot_status(now, robot_id); !is_ok(status)) {
    return callback(now, std::move(status));
  }
  const std::uint64_t sequence = quarantines_.get_sequence(robot_id);
  if (sequence == 0 && now < context_.start_time + 4 * kLoadReportInterval) {
    return callback(now, make_error_response(LedgerResponse::STATUS_OVERLOADED,
                                             "the new leader awaits the brains' quarantines"));
  }
  const auto finish = [this, robot_id, sequence, callback](BrainTime time, LedgerResponse result) {
    if (is_ok(result)) {
      if (quarantines_.get_sequence(robot_id) == sequence) {
        quarantines_.end_quarantine(time, robot_id);
      }
      dispatcher_.allow_trial(time, robot_id);
      result = monitor_.get_robot_status(time, robot_id);
    }
    callback(time, std::move(result));
  };
  if (context_.commands.get_ledger_version() < kLedgerVersion5) {
    return finish(now, {});
  }
  proto::Operation operation;
  operation.mutable_release_robot()->set_robot_id(robot_id.value);
  operation.mutable_release_robot()->set_quarantine_sequence(sequence);
  context_.commands.submit_operation(operation, finish);
}

void SiteLeader::record_action(const LedgerRequest& call, LedgerCallback callback) {
  proto::Operation operation = make_operation(call);
  *operation.mutable_record_action() = call.record_action();
  context_.commands.submit_operation(operation, std::move(callback));
}

void SiteLeader::handle_retention_request(BrainTime now, const LedgerRequest& call,
                                          LedgerCallback callback) {
  const std::optional<std::chrono::days> retention = context_.config->tasks.retention;
  if (!retention || context_.commands.get_ledger_version() < kLedgerVersion5) {
    return callback(
        now, make_error_response(
                 LedgerResponse::STATUS_CONFLICT,
                 retention ? "retention needs ledger_version=5; upgrade every replica of the site"
                           : "tasks.retention_days is not set, so the site keeps every task"));
  }
  const proto::ListExpiredTasksRequest& list = call.list_expired_tasks();
  const std::int64_t leader_time_ms = to_unix_milliseconds(context_.host.get_wall_time());
  const std::int64_t client_time_ms =
      list.has_client_time_ms() ? list.client_time_ms() : leader_time_ms;
  const std::int64_t closed_before_ms = std::min(leader_time_ms, client_time_ms) - *retention / 1ms;
  if (call.has_purge_tasks()) {
    proto::Operation operation = make_operation(call);
    (*operation.mutable_purge_tasks() = call.purge_tasks()).set_closed_before_ms(closed_before_ms);
    return context_.commands.submit_operation(operation, std::move(callback));
  }
  context_.commands.confirm_read(
      [this, after_id = list.after_id(), closed_before_ms, callback = std::move(callback)](
          BrainTime time, LedgerResponse response) {
        if (is_ok(response)) {
          *response.mutable_task_page() = list_expired_tasks(
              context_.state.get_tasks(), context_.state.get_history(), after_id, closed_before_ms);
        }
        callback(time, std::move(response));
      });
}

proto::Operation SiteLeader::make_operation(const LedgerRequest& call) const {
  proto::Operation operation;
  if (call.has_audit_entry()) {
    *operation.mutable_audit_entry() = call.audit_entry();
  }
  operation.set_write_id(call.write_id());
  return operation;
}

void SiteLeader::handle_read(const LedgerRequest& request, LedgerCallback callback) {
  context_.commands.confirm_read(
      [this, request, callback = std::move(callback)](BrainTime now, const LedgerResponse& result) {
        if (!is_ok(result)) {
          LedgerResponse failure = result;
          failure.set_is_unexecuted(request.has_release_robot());
          callback(now, std::move(failure));
        } else if (request.has_read_picks()) {
          feed_reader_.read_picks(now, request.read_picks(), callback);
        } else if (request.has_release_robot()) {
          release_robot(now, RobotId{request.release_robot().robot_id()}, callback);
        } else {
          callback(now, read_state(now, request));
        }
      });
}

LedgerResponse SiteLeader::read_state(BrainTime now, const LedgerRequest& request) const {
  LedgerResponse response;
  switch (request.body_case()) {
    case LedgerRequest::kGetTask: {
      const std::string& task_id = request.get_task().id();
      std::optional<proto::Task> task = context_.state.get_tasks().find_task(task_id);
      if (!task) {
        return make_task_not_found_response(task_id);
      }
      context_.availability.annotate_task(*task);
      return make_task_response(std::move(*task));
    }
    case LedgerRequest::kListTasks:
    case LedgerRequest::kListGroupTasks:
      *response.mutable_task_page() = context_.state.get_tasks().list_tasks(
          request.has_list_tasks() ? request.list_tasks() : request.list_group_tasks());
      for (proto::Task& task : *response.mutable_task_page()->mutable_tasks()) {
        context_.availability.annotate_task(task);
      }
      return response;
    case LedgerRequest::kGetGroup:
      return context_.state.get_tasks().get_groups().read_group(request.get_group().group());
    case LedgerRequest::kReadCounts:
      *response.mutable_counts() = context_.state.get_history().read_counts(request.read_counts());
      return response;
    case LedgerRequest::kReadAudit:
      *response.mutable_audit_page() =
          context_.state.get_audit_log().read_entries(request.read_audit());
      return response;
    case LedgerRequest::kGetSiteStatus:
      *response.mutable_site_status() =
          monitor_.get_site_status(now, request.get_site_status().sample_count());
      rollouts_.annotate_status(now, *response.mutable_site_status());
      if (request.get_site_status().includes_timings()) {
        monitor_.describe_timings(now, *response.mutable_site_status());
      }
      return response;
    case LedgerRequest::kGetModel:
      return rollouts_.read_model(now, request.get_model());
    case LedgerRequest::kListRobots:
      *response.mutable_robot_page() = monitor_.list_robots(now, request.list_robots());
      return response;
    case LedgerRequest::kGetRobot:
      return monitor_.get_robot_status(now, RobotId{request.get_robot().robot_id()});
    default:
      return make_error_response(LedgerResponse::STATUS_INVALID,
                                 "the site's leader does not know this type of request");
  }
}

}  // namespace fleetbrain
