#pragma once

#include "ledger/state/event_log.h"
#include "ledger/state/ledger_version.h"
#include "ledger/state/robot_registry.h"
#include "ledger/state/site_history.h"
#include "ledger/state/task_table.h"

namespace fleetbrain {

// The state that the task transitions of one command read and write. Each transition checks its own
// precondition, and changes nothing if that fails or if it is repeated.
struct TaskTransaction {
  // Every replica of a site, of any release, must store the same bytes for a command of its
  // version.
  [[nodiscard]] bool is_version_1() const { return command.format_version() < kLedgerVersion2; }
  [[nodiscard]] bool has_version_3() const { return command.format_version() >= kLedgerVersion3; }
  [[nodiscard]] bool has_version_4() const { return command.format_version() >= kLedgerVersion4; }
  [[nodiscard]] bool has_version_5() const { return command.format_version() >= kLedgerVersion5; }

  // Stores `task` in `state`, clears the fields that `state` does not use, and logs the event.
  void change_state(proto::Task task, proto::TaskState state) const;
  // Stores a task whose state is unchanged.
  void update_task(proto::Task task) const;
  // Gives `task` the next attempt number of the ledger's generation.
  void advance_attempt(proto::Task& task) const;
  // Appends the pick by task.robot_id() to the feed. `report` has no key for an operator's
  // resolution.
  void append_pick(proto::Task& task, const proto::Outcome& report) const;
  void set_alarm(proto::Task& task, proto::Alarm alarm) const;
  // Stores the running `task`, and logs the event.
  void set_help_reason(proto::Task task, proto::HelpReason reason) const;

  TaskTable& tasks;
  SiteHistory& history;
  RobotRegistry& robots;
  const proto::Command& command;
  proto::RecoveryRecord& recovery_record;  // Gets the new resolutions.
  EventLog& events;
};

}  // namespace fleetbrain
