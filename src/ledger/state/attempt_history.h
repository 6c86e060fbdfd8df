#pragma once

#include <vector>

#include "fleetbrain/identifiers.h"
#include "proto/task.pb.h"

// The history of a task's attempts.
namespace fleetbrain {

inline constexpr int kMaxAttemptRecordCount = 32;

// In the order of their numbers.
std::vector<proto::AttemptRecord> list_attempts(const proto::Task& task);

// Returns nullptr if Task.attempts lacks it.
const proto::AttemptRecord* find_attempt_record(const proto::Task& task, std::uint64_t attempt);
// False only if `attempt` is certainly none of the task's.
bool may_have_attempt(const proto::Task& task, std::uint64_t attempt);

// Ends the record of the task's newest attempt, unless it has that outcome already.
proto::AttemptRecord& end_attempt_record(proto::Task& task, proto::AttemptRecord::Outcome outcome,
                                         std::int64_t time_ms);
// The same for an assigned or started attempt that ends without its robot's report.
void interrupt_attempt_record(proto::Task& task, std::int64_t time_ms);
// Records the robot's `report` of any attempt.
void add_reported_attempt(proto::Task& task, RobotId robot_id, const proto::Outcome& report,
                          std::int64_t time_ms);
// Changes nothing else in the attempt's record.
void add_attempt_details(proto::Task& task, const proto::Outcome& report);

}  // namespace fleetbrain
