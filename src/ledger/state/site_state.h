#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "ledger/state/audit_log.h"
#include "ledger/state/ledger_version.h"
#include "ledger/state/robot_registry.h"
#include "ledger/state/site_history.h"
#include "ledger/state/task_table.h"
#include "ledger/state/task_transaction.h"
#include "ledger/state/write_table.h"

namespace fleetbrain {

// The replicated state of one site. It changes only by committed commands, identically on every
// replica.
class SiteState {
 public:
  explicit SiteState(StateStore& store)
      : history_(store),
        events_(store, history_),
        tasks_(store),
        robots_(store),
        audit_log_(store, history_),
        writes_(store, history_) {}

  // Takes a serialized proto::Command and returns one response for each operation.
  CommandResult apply_command(std::string_view bytes);
  // Returns what must be kept outside the ledger, and no earlier call has returned.
  proto::RecoveryRecord take_recovery_record();

  [[nodiscard]] const SiteHistory& get_history() const { return history_; }
  [[nodiscard]] const EventLog& get_events() const { return events_; }
  [[nodiscard]] const TaskTable& get_tasks() const { return tasks_; }
  [[nodiscard]] const RobotRegistry& get_robots() const { return robots_; }
  [[nodiscard]] const AuditLog& get_audit_log() const { return audit_log_; }
  [[nodiscard]] const WriteTable& get_writes() const { return writes_; }
  [[nodiscard]] std::uint32_t get_generation() const { return history_.get_generation(); }
  // The site's active version: the highest Command.format_version applied so far.
  [[nodiscard]] std::uint32_t get_ledger_version() const {
    return history_.get_record().format_version();
  }
  // Identifies this ledger across restores and forced recoveries; 0 before version 4.
  [[nodiscard]] std::uint64_t get_ledger_id() const { return history_.get_record().ledger_id(); }

 private:
  // For an operation with a write_id. A copy changes nothing after a success or a final refusal.
  proto::LedgerResponse apply_write_once(TaskTransaction& transaction, proto::Operation& operation,
                                         std::int64_t time_ms);
  // Also appends the audit entry, unless the operation is refused or changes nothing.
  proto::LedgerResponse apply_audited_operation(TaskTransaction& transaction,
                                                proto::Operation& operation, std::int64_t time_ms);
  proto::LedgerResponse apply_operation(TaskTransaction& transaction, proto::Operation& operation,
                                        std::int64_t time_ms);
  proto::LedgerResponse set_robot_access(TaskTransaction& transaction,
                                         const proto::RobotAccessRequest& request);
  void boot_robot(TaskTransaction& transaction, proto::BootOperation& operation,
                  std::int64_t time_ms);
  void update_robot(TaskTransaction& transaction, const proto::RobotOperation& operation,
                    std::int64_t time_ms);
  void raise_revocation_version();

  SiteHistory history_;
  EventLog events_;
  TaskTable tasks_;
  RobotRegistry robots_;
  AuditLog audit_log_;
  WriteTable writes_;
  proto::RecoveryRecord recovery_record_;
  // The generation and max_permit_duration_ns that take_recovery_record has returned.
  std::pair<std::uint32_t, std::int64_t> recorded_limits_;
  std::int64_t recorded_purge_ms_ = 0;
  std::uint64_t recorded_purged_pick_count_ = 0;
  std::uint64_t recorded_ledger_id_ = 0;
  bool has_recorded_resolutions_ = false;  // Those that the store held at first.
};

// Returns the keys that applying a serialized proto::Command reads to refuse duplicate task ids.
std::vector<std::string> list_submission_keys(std::string_view command_bytes);

}  // namespace fleetbrain
