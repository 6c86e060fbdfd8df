#include "ledger/state/attempt_history.h"

#include <algorithm>

namespace fleetbrain {
namespace {

using proto::AttemptRecord;

AttemptRecord describe_newest_attempt(const proto::Task& task) {
  AttemptRecord record;
  record.set_attempt(task.attempt());
  *record.mutable_model_versions() = task.model_versions();
  if (task.has_robot_id()) {
    record.set_robot_id(task.robot_id());
  }
  if (task.has_assign_delay_ms()) {
    record.set_assign_delay_ms(task.assign_delay_ms());
  }
  return record;
}

AttemptRecord& modify_attempt_record(proto::Task& task, std::uint64_t attempt) {
  auto& records = *task.mutable_attempts();
  if (const auto record = std::ranges::find(records, attempt, &AttemptRecord::attempt);
      record != records.end()) {
    return *record;
  }
  if (records.size() == kMaxAttemptRecordCount) {
    records.DeleteSubrange(0, 1);
  }
  AttemptRecord& record = *records.Add();
  if (attempt == task.attempt()) {
    record = describe_newest_attempt(task);
  }
  record.set_attempt(attempt);
  return record;
}

AttemptRecord::Outcome to_recorded_outcome(proto::Outcome::Kind kind) {
  switch (kind) {
    case proto::Outcome::KIND_PICKED:
      return AttemptRecord::OUTCOME_PICKED;
    case proto::Outcome::KIND_FAILED:
    case proto::Outcome::KIND_PERMIT_UNUSED:
      return AttemptRecord::OUTCOME_NOT_PICKED;
    default:
      return AttemptRecord::OUTCOME_UNKNOWN;
  }
}

}  // namespace

std::vector<AttemptRecord> list_attempts(const proto::Task& task) {
  std::vector<AttemptRecord> records(task.attempts().begin(), task.attempts().end());
  if (task.has_assign_delay_ms() && find_attempt_record(task, task.attempt()) == nullptr) {
    AttemptRecord& record = records.emplace_back(describe_newest_attempt(task));
    if (task.state() == proto::TASK_STATE_PICKED) {
      record.set_outcome(AttemptRecord::OUTCOME_PICKED);
      record.set_end_delay_ms(task.update_delay_ms());
    }
  }
  std::ranges::sort(records, {}, &AttemptRecord::attempt);
  return records;
}

const AttemptRecord* find_attempt_record(const proto::Task& task, std::uint64_t attempt) {
  const auto record = std::ranges::find(task.attempts(), attempt, &AttemptRecord::attempt);
  return record != task.attempts().end() ? &*record : nullptr;
}

bool may_have_attempt(const proto::Task& task, std::uint64_t attempt) {
  // A full list has dropped its oldest records, and ledger version 2 kept none.
  const bool may_lack_records =
      task.attempts_size() == kMaxAttemptRecordCount ||
      (task.attempts().empty() && !task.has_assign_delay_ms() && !task.has_content_fingerprint());
  return attempt == task.attempt() || attempt == task.picked_attempt() ||
         find_attempt_record(task, attempt) != nullptr ||
         (may_lack_records && attempt < task.attempt());
}

AttemptRecord& end_attempt_record(proto::Task& task, AttemptRecord::Outcome outcome,
                                  std::int64_t time_ms) {
  AttemptRecord& record = modify_attempt_record(task, task.attempt());
  if (record.outcome() != outcome) {
    record.set_outcome(outcome);
    record.set_end_delay_ms(time_ms - task.submit_time_ms());
  }
  task.clear_assign_delay_ms();
  return record;
}

void interrupt_attempt_record(proto::Task& task, std::int64_t time_ms) {
  if (task.state() == proto::TASK_STATE_ASSIGNED) {
    end_attempt_record(task, AttemptRecord::OUTCOME_NOT_PICKED, time_ms);
  } else if (task.state() == proto::TASK_STATE_STARTED) {
    end_attempt_record(task, AttemptRecord::OUTCOME_UNKNOWN, time_ms);
  }
}

void add_reported_attempt(proto::Task& task, RobotId robot_id, const proto::Outcome& report,
                          std::int64_t time_ms) {
  AttemptRecord& record = modify_attempt_record(task, report.key().attempt());
  record.set_robot_id(robot_id.value);
  record.set_outcome(to_recorded_outcome(report.kind()));
  record.set_end_delay_ms(time_ms - task.submit_time_ms());
  if (report.has_details()) {
    *record.mutable_details() = report.details();
  }
}

void add_attempt_details(proto::Task& task, const proto::Outcome& report) {
  *modify_attempt_record(task, report.key().attempt()).mutable_details() = report.details();
}

}  // namespace fleetbrain
