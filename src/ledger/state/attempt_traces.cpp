#include "ledger/state/attempt_traces.h"

#include <algorithm>

#include "ledger/state/attempt_history.h"
#include "protocol/chunk_timing.h"

namespace fleetbrain {
namespace {

proto::AttemptTrace& modify_attempt_trace(proto::Task& task, std::uint64_t attempt) {
  auto& traces = *task.mutable_traces();
  if (const auto trace = std::ranges::find(traces, attempt, &proto::AttemptTrace::attempt);
      trace != traces.end()) {
    return *trace;
  }
  if (traces.size() == kMaxAttemptRecordCount) {
    traces.DeleteSubrange(0, 1);
  }
  proto::AttemptTrace& trace = *traces.Add();
  trace.set_attempt(attempt);
  return trace;
}

bool is_attempt_of_robot(const proto::Task& task, std::uint64_t attempt, RobotId robot_id) {
  const auto has_robot = [&](const auto& record) {
    return record.has_robot_id() && record.robot_id() == robot_id.value;
  };
  const proto::AttemptRecord* record = find_attempt_record(task, attempt);
  return record != nullptr ? has_robot(*record) : attempt == task.attempt() && has_robot(task);
}

}  // namespace

const proto::AttemptTrace* find_attempt_trace(const proto::Task& task, std::uint64_t attempt) {
  const auto trace = std::ranges::find(task.traces(), attempt, &proto::AttemptTrace::attempt);
  return trace != task.traces().end() ? &*trace : nullptr;
}

void trace_transition(const TaskTransaction& transaction, proto::Task& task,
                      proto::TaskState state) {
  if (!transaction.has_version_5()) {
    return;
  }
  proto::AttemptTrace& trace = modify_attempt_trace(task, task.attempt());
  if (const proto::Lease& owner = transaction.robots.get_robot(RobotId{task.robot_id()}).owner();
      owner.epoch() != 0 && !trace.has_timings()) {
    add_trace_owner(BrainId{owner.brain_id()}, trace);
  }
  if (state == proto::TASK_STATE_STARTED && task.has_assign_delay_ms()) {
    // Another leader, with another clock, can have assigned the attempt.
    trace.set_start_ms(static_cast<std::uint32_t>(std::clamp<std::int64_t>(
        transaction.command.time_ms() - task.submit_time_ms() - task.assign_delay_ms(), 0,
        UINT32_MAX)));
  }
}

void trace_takeover(const TaskTransaction& transaction, RobotId robot_id) {
  if (const proto::Task* running_task = transaction.tasks.find_robot_task(robot_id)) {
    proto::Task task = *running_task;
    modify_attempt_trace(task, task.attempt()).set_was_taken_over(true);
    transaction.update_task(std::move(task));
  }
}

bool is_new_trace(const proto::Task& task, RobotId robot_id, const proto::Outcome& report) {
  const proto::AttemptTrace* trace = find_attempt_trace(task, report.key().attempt());
  return report.trace().has_timings() && (trace == nullptr || !trace->has_timings()) &&
         is_attempt_of_robot(task, report.key().attempt(), robot_id) &&
         report.trace().ByteSizeLong() <= kMaxTraceBytes;
}

bool add_reported_trace(const TaskTransaction& transaction, proto::Task& task, RobotId robot_id,
                        const proto::Outcome& report) {
  if (!transaction.has_version_5() || !is_new_trace(task, robot_id, report)) {
    return false;
  }
  proto::AttemptTrace& trace = modify_attempt_trace(task, report.key().attempt());
  proto::AttemptTrace merged_trace = report.trace();
  merged_trace.set_attempt(trace.attempt());
  merged_trace.set_was_taken_over(trace.was_taken_over());
  merged_trace.clear_start_ms();
  if (trace.has_start_ms()) {
    merged_trace.set_start_ms(trace.start_ms());
  }
  if (merged_trace.owner_ids().empty()) {
    *merged_trace.mutable_owner_ids() = trace.owner_ids();
  }
  limit_trace_size(merged_trace);
  trace = std::move(merged_trace);
  return true;
}

void store_reported_trace(const TaskTransaction& transaction, RobotId robot_id,
                          const proto::Outcome& report) {
  if (std::optional<proto::Task> task = transaction.tasks.find_task(report.key().task_id());
      task && add_reported_trace(transaction, *task, robot_id, report)) {
    transaction.update_task(*std::move(task));
  }
}

}  // namespace fleetbrain
