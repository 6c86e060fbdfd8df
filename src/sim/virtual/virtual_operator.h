#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "sim/virtual/ledger_procedures.h"
#include "sim/virtual/retention_procedures.h"

namespace fleetbrain::sim {

// Applies the faults that are operator procedures, through the HTTP API and the offline commands.
// Called between windows.
class VirtualOperator {
 public:
  VirtualOperator(LedgerShard& ledger, BrainPool& brains, Fleet& fleet, Warehouse& warehouse,
                  HistoryWriter& history);

  // Accepts every fault. Returns the brains that the procedure has stopped, or an Error if it is
  // infeasible.
  Result<std::vector<std::uint32_t>> start_fault(std::uint32_t fault_index);
  // Call it after each window. Returns the faults whose procedures have ended.
  std::vector<std::uint32_t> advance_procedures();
  [[nodiscard]] bool is_running(std::uint32_t fault_index) const {
    return procedures_.contains(fault_index);
  }
  [[nodiscard]] std::optional<std::uint32_t> find_running_fault() const {
    return procedures_.empty() ? std::nullopt : std::optional(procedures_.begin()->first);
  }
  [[nodiscard]] bool is_resuming_site() const { return !resumptions_.empty(); }
  void stop_retrying_tasks() { is_retrying_tasks_ = false; }
  void stop_resolving_doubts() { doubt_resolutions_.clear(); }
  [[nodiscard]] bool has_pending_write() const {
    return context_.pending_write_token.use_count() > 1 ||
           !std::ranges::all_of(task_retries_, &Procedure::empty);
  }

 private:
  OperatorContext context_;
  std::deque<LedgerProcedures> ledgers_;        // Per site.
  std::deque<RetentionProcedures> retentions_;  // Per site.
  std::deque<Procedure> doubt_resolutions_;     // Per site.
  std::deque<Procedure> task_retries_;          // Per site.
  bool is_retrying_tasks_ = context_.scenario.virtual_time.retries_failed_tasks;
  std::map<std::uint32_t, Procedure> procedures_;  // By fault.
  // By site. They follow their faults, because robots need no resume to regain cloud control.
  std::map<std::uint32_t, Procedure> resumptions_;
  std::map<std::uint32_t, Procedure> history_choices_;  // By site, from its first recovery on.
  std::map<std::uint32_t, Procedure> late_releases_;    // By fault.
};

}  // namespace fleetbrain::sim
