#pragma once

#include "ledger/numbering/generation.h"
#include "ledger/state/assignment_hold.h"
#include "ledger/state/task_attempts.h"
#include "ledger/state/task_operator_actions.h"
#include "ledger/state/task_outcomes.h"
#include "ledger/state/task_submission.h"
#include "ledger_fixture.h"

namespace fleetbrain {

inline constexpr std::uint32_t kGeneration = kMaxCountedGeneration + 10;
inline constexpr RobotId kRobotId{1};
inline constexpr std::int64_t kMaxPermitDurationNs = 1000;

// Calls the transitions of task "a" directly, because a leader's own checks hide their guards.
class TaskTransitionTest : public testing::Test {
 protected:
  TaskTransitionTest() {
    command.set_format_version(kMaxLedgerVersion);
    command.set_max_queued_tasks(10);
    command.set_max_returns(10);
    command.set_permit_duration_ns(kMaxPermitDurationNs / 2);
    history.modify_record().set_max_permit_duration_ns(kMaxPermitDurationNs);
    robots.add_robot(kRobotId);
    submit_content("a");
  }

  SubmitResult::Kind submit_content(const std::string& task_id, const TaskOptions& options = {}) {
    proto::Task task = make_submit_request(task_id, options).submit_tasks().tasks(0);
    return submit_task(transaction, std::move(task)).kind();
  }

  proto::Task read_task() { return tasks.find_task("a").value_or(proto::Task()); }

  proto::AttemptKey assign_task() {
    proto::RobotOperation claim;
    claim.set_robot_id(kRobotId.value);
    claim.set_boot_count(1);
    assign_next_task(transaction, claim);
    return get_attempt_key(read_task());
  }

  proto::AttemptKey start_task() {
    proto::AttemptKey key = assign_task();
    start_attempt(transaction, kRobotId, BootCount{1}, key);
    return key;
  }

  void report_outcome(std::uint64_t attempt, Outcome::Kind kind, RobotId robot_id = kRobotId) {
    Outcome outcome;
    outcome.mutable_key()->set_task_id("a");
    outcome.mutable_key()->set_attempt(attempt);
    outcome.set_kind(kind);
    record_outcome(transaction, robot_id, outcome);
  }

  LedgerResponse::Status resolve_attempt(proto::TaskState resolution, const char* task_id = "a") {
    proto::ResolveRequest request;
    request.set_id(task_id);
    request.set_attempt(read_task().attempt());
    request.set_resolution(resolution);
    return resolve_task(transaction, request).status();
  }

  LedgerResponse::Status retry_attempt(std::uint64_t attempt) {
    proto::RetryRequest request;
    request.set_id("a");
    request.set_attempt(attempt);
    return retry_task(transaction, request).status();
  }

  void fail_task() {
    command.set_max_attempts(1);
    report_outcome(start_task().attempt(), Outcome::KIND_FAILED);
    ASSERT_EQ(read_task().state(), TASK_STATE_FAILED);
  }

  bool restore_ledger(const proto::RecoveryRecord& record = {},
                      std::uint32_t generation = kGeneration) {
    proto::GenerationStart start;
    start.set_generation(generation);
    *start.mutable_record() = record;
    return start_generation(transaction, start);
  }

  proto::Pick read_first_pick() {
    proto::ReadPicksRequest request;
    request.mutable_after();
    request.set_limit(1);
    return history.read_picks(request)->picks(0);
  }

  MemoryStateStore store;
  SiteHistory history{store};
  TaskTable tasks{store};
  RobotRegistry robots{store};
  proto::Command command;
  proto::RecoveryRecord recovery_record;
  EventLog events{store, history};
  TaskTransaction transaction{tasks, history, robots, command, recovery_record, events};
};

}  // namespace fleetbrain
