#include "ledger/state/site_state.h"

#include <fmt/core.h>
#include <google/protobuf/arena.h>

#include "ledger/released_ids/released_tasks.h"
#include "ledger/state/assignment_hold.h"
#include "ledger/state/attempt_traces.h"
#include "ledger/state/model_records.h"
#include "ledger/state/responses.h"
#include "ledger/state/state_records.h"
#include "ledger/state/takeovers.h"
#include "ledger/state/task_attempts.h"
#include "ledger/state/task_operator_actions.h"
#include "ledger/state/task_outcomes.h"
#include "ledger/state/task_retention.h"
#include "ledger/state/task_submission.h"

namespace fleetbrain {
namespace {

// Holds a parsed command in one allocation, apart from its long strings.
google::protobuf::ArenaOptions make_arena_options(std::string_view command_bytes) {
  google::protobuf::ArenaOptions options;
  options.start_block_size = options.max_block_size = 1024 + 5 * command_bytes.size();
  return options;
}

void parse_command(std::string_view bytes, proto::Command& command) {
  if (!command.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw UnsupportedCommand("the command has an unknown encoding");
  }
  if (command.format_version() > kMaxLedgerVersion) {
    throw UnsupportedCommand(
        fmt::format("the command has ledger_version={}, and this build supports up to {}",
                    command.format_version(), kMaxLedgerVersion));
  }
}

// A request for an attempt or a key generation that has passed can succeed without an effect. For
// such types of request, returns the record of the task or robot.
std::optional<std::string> serialize_action_target(const TaskTransaction& transaction,
                                                   const proto::Operation& operation) {
  if (const auto& access = operation.set_robot_access(); access.is_disabled()) {
    return transaction.robots.get_robot(RobotId{access.robot_id()}).SerializeAsString();
  }
  for (const std::string* task_id :
       {&operation.retry_task().id(), &operation.resolve_task().id()}) {
    if (!task_id->empty()) {
      return transaction.tasks.find_task(*task_id).value_or(proto::Task()).SerializeAsString();
    }
  }
  return std::nullopt;
}

// A request to disable a disabled robot succeeds at any key generation.
std::optional<proto::LedgerResponse> check_key_generation(
    const RobotRegistry& robots, const proto::RobotAccessRequest& request) {
  const proto::RobotRecord& robot = robots.get_robot(RobotId{request.robot_id()});
  if (!request.has_expected_key_generation() ||
      request.expected_key_generation() == robot.min_key_generation() ||
      (request.is_disabled() && robot.is_disabled())) {
    return std::nullopt;
  }
  return make_error_response(
      proto::LedgerResponse::STATUS_CONFLICT,
      fmt::format("robot={} was disabled during the request: its key_generation is {}, not {}",
                  request.robot_id(), robot.min_key_generation(),
                  request.expected_key_generation()));
}

// Returns the current state of the target of a write that has succeeded before.
proto::LedgerResponse make_copy_response(const TaskTable& tasks, const proto::Operation& operation,
                                         const proto::WriteRecord& record) {
  if (record.refusal_status() != 0) {
    return make_error_response(static_cast<proto::LedgerResponse::Status>(record.refusal_status()),
                               record.refusal_message());
  }
  for (const std::string* task_id :
       {&operation.cancel_task().id(), &operation.set_task_priority().id(),
        &operation.retry_task().id(), &operation.resolve_task().id()}) {
    if (!task_id->empty()) {
      std::optional<proto::Task> task = tasks.find_task(*task_id);
      return task ? make_task_response(std::move(*task)) : make_task_not_found_response(*task_id);
    }
  }
  if (operation.has_cancel_group()) {
    return tasks.get_groups().read_group(operation.cancel_group().group());
  }
  proto::LedgerResponse response;
  if (operation.has_purge_tasks()) {
    response.set_purged_task_count(record.purged_task_count());
  }
  return response;
}

proto::LedgerResponse submit_tasks(TaskTransaction& transaction, proto::SubmitRequest& request) {
  proto::LedgerResponse response;
  for (proto::Task& task : *request.mutable_tasks()) {
    *response.mutable_submit_reply()->add_results() = submit_task(transaction, std::move(task));
  }
  return response;
}

proto::LedgerResponse set_robot_pause(RobotRegistry& robots,
                                      const proto::RobotPauseRequest& request) {
  if (const RobotId robot_id{request.robot_id()}; !robots.get_robots().contains(robot_id)) {
    return make_robot_not_found_response(robot_id);
  }
  robots.set_robot_pause(request);
  return {};
}

}  // namespace

std::vector<std::string> list_submission_keys(std::string_view command_bytes) {
  std::vector<std::string> keys;
  proto::Command command;
  // The entry is not committed yet, so it may be of a format that this build cannot apply.
  if (command.ParseFromArray(command_bytes.data(), static_cast<int>(command_bytes.size()))) {
    for (const proto::Operation& operation : command.operations()) {
      for (const proto::Task& task : operation.submit_tasks().tasks()) {
        keys.push_back(make_key(KeyPrefix::kClosedTask, task.id()));
        if (command.has_tombstones()) {
          keys.push_back(make_tombstone_key(task.id()));
        }
      }
    }
  }
  return keys;
}

CommandResult SiteState::apply_command(std::string_view bytes) {
  google::protobuf::Arena arena(make_arena_options(bytes));
  proto::Command& command = *google::protobuf::Arena::CreateMessage<proto::Command>(&arena);
  parse_command(bytes, command);
  if (command.format_version() > get_ledger_version()) {
    proto::SiteRecord& site = history_.modify_record();
    site.set_format_version(command.format_version());
    if (command.format_version() >= kLedgerVersion5) {
      site.clear_resume_expired_before_ms();  // It is an estimate by a clock.
      site.set_first_hashed_sequence(site.pick_count() + 1);
    }
  }
  if (command.permit_duration_ns() != 0 &&
      command.permit_duration_ns() != history_.get_record().permit_duration_ns()) {
    history_.modify_record().set_permit_duration_ns(command.permit_duration_ns());
  }
  if (const proto::SiteRecord& site = history_.get_record();
      command.has_confirmed_pick_count() &&
      (!site.has_confirmed_pick_count() ||
       site.confirmed_pick_count() != command.confirmed_pick_count())) {
    history_.modify_record().set_confirmed_pick_count(command.confirmed_pick_count());
  }
  if (command.confirmed_event_count() > history_.get_record().confirmed_event_count()) {
    history_.modify_record().set_confirmed_event_count(command.confirmed_event_count());
  }
  TaskTransaction transaction{tasks_, history_, robots_, command, recovery_record_, events_};
  if (command.format_version() == kLedgerVersion4) {
    history_.record_time(command.time_ms());
  }
  if (command.has_purge_record()) {
    merge_purge_record(command.purge_record(), history_);
  }
  // The record of a purge can be lost, and ledger version 3 wrote none.
  if (command.expired_before_ms() > 0 && history_.has_hold()) {
    history_.modify_record().set_resume_expired_before_ms(command.expired_before_ms());
  }
  CommandResult result;
  result.reserve(command.operations_size());
  for (proto::Operation& operation : *command.mutable_operations()) {
    result.push_back(operation.write_id().empty()
                         ? apply_audited_operation(transaction, operation, command.time_ms())
                         : apply_write_once(transaction, operation, command.time_ms()));
  }
  if (command.max_permit_duration_ns() != 0 &&
      history_.get_record().max_permit_duration_ns() == 0) {
    history_.modify_record().set_max_permit_duration_ns(command.max_permit_duration_ns());
  }
  if (command.ledger_id() != 0 && get_ledger_id() == 0) {
    history_.modify_record().set_ledger_id(command.ledger_id());
    history_.modify_record().set_ledger_id_generation(get_generation());
  }
  history_.flush_record();
  return result;
}

proto::RecoveryRecord SiteState::take_recovery_record() {
  const std::pair limits(get_generation(), history_.get_record().max_permit_duration_ns());
  if (std::exchange(recorded_limits_, limits) != limits) {
    recovery_record_.set_generation(limits.first);
    recovery_record_.set_max_permit_duration_ns(limits.second);
  }
  if (const std::int64_t time_ms = history_.get_record().purged_before_ms();
      std::exchange(recorded_purge_ms_, time_ms) != time_ms) {
    recovery_record_.set_purged_before_ms(time_ms);
  }
  if (const std::uint64_t count = history_.get_record().purged_pick_count();
      std::exchange(recorded_purged_pick_count_, count) != count) {
    *recovery_record_.mutable_purged_positions() = history_.get_record().purged_positions();
  }
  if (std::exchange(recorded_ledger_id_, get_ledger_id()) != get_ledger_id()) {
    recovery_record_.set_ledger_id(get_ledger_id());
  }
  if (!std::exchange(has_recorded_resolutions_, true)) {
    recovery_record_.MergeFrom(history_.read_resolutions());
  }
  for (const RobotId robot_id : robots_.take_new_robot_ids()) {
    recovery_record_.add_robot_ids(robot_id.value);
  }
  return std::exchange(recovery_record_, {});
}

proto::LedgerResponse SiteState::apply_write_once(TaskTransaction& transaction,
                                                  proto::Operation& operation,
                                                  std::int64_t time_ms) {
  const std::optional<proto::WriteRecord> previous = writes_.find_write(operation.write_id());
  if (previous && previous->next_id().empty()) {
    return make_copy_response(tasks_, operation, *previous);
  }
  if (previous && operation.has_cancel_group()) {
    operation.mutable_cancel_group()->set_after_id(previous->next_id());
  }
  proto::LedgerResponse response = apply_audited_operation(transaction, operation, time_ms);
  if (is_ok(response) || response.status() == proto::LedgerResponse::STATUS_NOT_FOUND ||
      response.status() == proto::LedgerResponse::STATUS_CONFLICT) {
    constexpr std::size_t kMaxRefusalMessageBytes = 1024;
    proto::WriteRecord record;
    record.set_refusal_status(response.status());
    record.set_refusal_message(response.error_message().substr(0, kMaxRefusalMessageBytes));
    record.set_next_id(response.group().next_id());
    record.set_purged_task_count(response.purged_task_count());
    writes_.store_write(operation.write_id(), record);
  }
  return response;
}

proto::LedgerResponse SiteState::apply_audited_operation(TaskTransaction& transaction,
                                                         proto::Operation& operation,
                                                         std::int64_t time_ms) {
  if (!operation.has_audit_entry()) {
    return apply_operation(transaction, operation, time_ms);
  }
  std::optional<std::string> previous_target;
  if (transaction.has_version_4()) {
    if (const std::uint64_t action_id = operation.record_action().action_id();
        action_id != 0 && !audit_log_.store_action_id(action_id)) {
      return {};
    }
    previous_target = serialize_action_target(transaction, operation);
  }
  proto::LedgerResponse response = apply_operation(transaction, operation, time_ms);
  if (is_ok(response) &&
      (!previous_target || previous_target != serialize_action_target(transaction, operation))) {
    audit_log_.append_entry(operation.audit_entry(), time_ms);
  }
  return response;
}

proto::LedgerResponse SiteState::apply_operation(TaskTransaction& transaction,
                                                 proto::Operation& operation,
                                                 std::int64_t time_ms) {
  switch (operation.body_case()) {
    case proto::Operation::kSubmitTasks:
      return submit_tasks(transaction, *operation.mutable_submit_tasks());
    case proto::Operation::kCancelTask:
      return cancel_task(transaction, operation.cancel_task().id());
    case proto::Operation::kCancelGroup:
      return cancel_group(transaction, operation.cancel_group());
    case proto::Operation::kSetTaskPriority:
      return set_task_priority(transaction, operation.set_task_priority());
    case proto::Operation::kRetryTask:
      return retry_task(transaction, operation.retry_task());
    case proto::Operation::kResolveTask:
      return resolve_task(transaction, operation.resolve_task());
    case proto::Operation::kBootRobot:
      boot_robot(transaction, *operation.mutable_boot_robot(), time_ms);
      break;
    case proto::Operation::kUpdateRobot:
      update_robot(transaction, operation.update_robot(), time_ms);
      break;
    case proto::Operation::kSetRobotAccess:
      return set_robot_access(transaction, operation.set_robot_access());
    case proto::Operation::kRaiseGeneration:
      if (operation.raise_generation() > get_generation()) {
        history_.raise_generation(operation.raise_generation());
        doubt_open_tasks(transaction, proto::TASK_STATE_QUEUED);
        raise_revocation_version();
      }
      break;
    case proto::Operation::kStartGeneration:
      if (start_generation(transaction, operation.start_generation())) {
        raise_revocation_version();
      }
      break;
    case proto::Operation::kResumeSite:
      return resume_site(transaction, operation.resume_site());
    case proto::Operation::kRecordAction:
      if (operation.record_action().is_backup()) {
        history_.modify_record().set_last_backup_time_ms(time_ms);
      }
      break;
    case proto::Operation::kRecordPresence:
      robots_.record_presence(operation.record_presence());
      break;
    case proto::Operation::kMergeRollout:
      merge_rollout(history_, operation.merge_rollout());
      break;
    case proto::Operation::kReleaseRobot:
      robots_.record_release(operation.release_robot());
      break;
    case proto::Operation::kChangeTakeover:
      return change_takeover(transaction, operation.change_takeover());
    case proto::Operation::kSetRobotPause:
      return set_robot_pause(robots_, operation.set_robot_pause());
    case proto::Operation::kPurgeTasks:
      return purge_tasks(transaction, operation.purge_tasks());
    case proto::Operation::BODY_NOT_SET:
      throw UnsupportedCommand("the command has an operation of an unknown type");
  }
  return {};
}

proto::LedgerResponse SiteState::set_robot_access(TaskTransaction& transaction,
                                                  const proto::RobotAccessRequest& request) {
  if (auto conflict = check_key_generation(robots_, request);
      conflict && transaction.has_version_4()) {
    return std::move(*conflict);
  }
  if (robots_.set_robot_access(request)) {
    withdraw_assignment(transaction, RobotId{request.robot_id()}, proto::FAILURE_REASON_NONE);
    raise_revocation_version();
  }
  return {};
}

void SiteState::boot_robot(TaskTransaction& transaction, proto::BootOperation& operation,
                           std::int64_t time_ms) {
  if (!transaction.has_version_3()) {
    operation.mutable_request()->clear_sdk_version();
    operation.mutable_request()->clear_labels();
  }
  if (!transaction.has_version_5()) {
    operation.mutable_request()->clear_is_taken_over();
  }
  if (robots_.boot_robot(operation, get_generation(), time_ms)) {
    withdraw_assignment(transaction, RobotId{operation.robot_id()},
                        proto::FAILURE_REASON_ROBOT_RESTARTED);
  }
}

void SiteState::update_robot(TaskTransaction& transaction, const proto::RobotOperation& operation,
                             std::int64_t time_ms) {
  const RobotId robot_id{operation.robot_id()};
  record_model_versions(transaction, operation);
  for (const proto::Outcome& outcome : operation.outcomes()) {
    record_reported_positions(transaction, outcome);
    record_outcome(transaction, robot_id, outcome);
  }
  for (const proto::Outcome& report : operation.traced_attempts()) {
    store_reported_trace(transaction, robot_id, report);
  }
  const BootCount boot_count{operation.boot_count()};
  if (get_ledger_version() >= kLedgerVersion2) {
    robots_.skip_used_boot(robot_id, boot_count, get_generation(), time_ms);
  }
  const proto::RobotRecord& robot = robots_.get_robot(robot_id);
  const bool is_current = robot.boot_count() == boot_count.value && !robot.is_disabled();
  if (is_current && operation.has_lease_change() && !robot.has_takeover()) {
    robots_.change_lease(robot_id, operation.lease_change(), get_generation(), time_ms);
  }
  if (is_current && operation.has_started_attempt()) {
    start_attempt(transaction, robot_id, boot_count, operation.started_attempt());
  }
  if (operation.has_help_request()) {
    record_help_request(transaction, robot_id, operation.help_request());
  }
  if (operation.has_release()) {
    release_attempt(transaction, robot_id, operation.release());
  }
  if (is_current && operation.claims_task()) {
    assign_next_task(transaction, operation);
  }
  if (is_current &&
      (operation.has_report() || !operation.sdk_version().empty() || !operation.labels().empty())) {
    robots_.record_report(operation);
    if (history_.is_reconciling_feed() && robots_.has_every_report(get_generation())) {
      history_.modify_record().mutable_hold()->clear_restored_pick_count();
    }
  }
}

void SiteState::raise_revocation_version() {
  proto::SiteRecord& record = history_.modify_record();
  record.set_revocation_version(
      kEpochSeries.get_next_number(record.revocation_version(), get_generation()));
}

}  // namespace fleetbrain
