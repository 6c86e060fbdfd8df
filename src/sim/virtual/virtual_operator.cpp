#include "sim/virtual/virtual_operator.h"

#include <fmt/core.h>

#include <algorithm>

#include "sim/scenario/scenario_file.h"
#include "sim/virtual/doubt_resolver.h"
#include "sim/virtual/history_choice.h"
#include "sim/virtual/key_revocation.h"
#include "sim/virtual/robot_takeover.h"
#include "sim/virtual/site_resumption.h"
#include "sim/virtual/task_cancellation.h"
#include "sim/virtual/task_retrier.h"
#include "sim/world/random_streams.h"

namespace fleetbrain::sim {

VirtualOperator::VirtualOperator(LedgerShard& ledger, BrainPool& brains, Fleet& fleet,
                                 Warehouse& warehouse, HistoryWriter& history)
    : context_{ledger.get_context().scenario,
               ledger,
               brains,
               fleet,
               warehouse,
               history,
               make_random(ledger.get_context().scenario.seed, RandomStream::kOperator, 0)} {
  for (std::uint32_t site = 0; site < context_.scenario.sites.size(); ++site) {
    ledgers_.emplace_back(context_, site);
    retentions_.emplace_back(context_, site);
    task_retries_.emplace_back();
  }
  if (context_.scenario.virtual_time.resolves_doubts) {
    doubt_resolutions_.resize(ledgers_.size());
  }
}

Result<std::vector<std::uint32_t>> VirtualOperator::start_fault(std::uint32_t fault_index) {
  const Fault& fault = context_.scenario.faults[fault_index];
  if (fault.kind == FaultKind::kRobotRevoke) {
    procedures_[fault_index] = plan_key_revocation(
        context_, context_.fleet.get_fault_robots(fault_index).front(), fault.duration);
  } else if (fault.kind == FaultKind::kRobotTakeover) {
    procedures_[fault_index] = plan_takeover(context_, fault_index);
  } else if (fault.kind == FaultKind::kTaskCancel) {
    procedures_[fault_index] = plan_cancellations(context_, fault.site, fault.count);
  } else if (fault.kind == FaultKind::kLedgerArchive) {
    procedures_[fault_index] = retentions_[fault.site].plan_archive(fault.offset);
  } else if (fault.kind == FaultKind::kIdReuse) {
    procedures_[fault_index] = retentions_[fault.site].plan_id_reuse(fault.count);
  }
  if (!is_ledger_procedure(fault) || procedures_.contains(fault_index)) {
    return std::vector<std::uint32_t>{};
  }
  LedgerProcedures& ledger = ledgers_[fault.site];
  Result<std::vector<std::uint32_t>> brains = ledger.choose_stopped_brains(fault);
  if (!brains) {
    return Error{fmt::format("faults[{}] ({}) could not be applied: {}", fault_index,
                             describe_fault(context_.scenario, fault), brains.error().message)};
  }
  if (is_ledger_reset(fault)) {
    context_.reset_end_times[fault.site] = Duration::max();
  }
  // Step 2 of the recovery checklist.
  if (is_ledger_reset(fault) && context_.scenario.virtual_time.retention_days > 0) {
    context_.ledger.share_records(SiteId{fault.site});
  }
  Procedure& procedure = procedures_[fault_index];
  if (fault.kind == FaultKind::kMemberChange) {
    procedure = ledger.plan_member_change(fault.count);
  } else if (fault.kind == FaultKind::kLedgerBackup) {
    procedure = ledger.plan_backup();
  } else if (fault.kind == FaultKind::kMemberLoss) {
    procedure = ledger.plan_member_loss(fault.count, fault.duration);
  } else if (fault.kind == FaultKind::kLedgerReinstate) {
    procedure = ledger.plan_reinstatement(*brains, fault.duration);
  } else if (fault.kind != FaultKind::kForcedRecovery) {
    procedure = ledger.plan_restore(*brains, fault.duration);
  } else {
    procedure = ledger.plan_forced_recovery(*brains, fault.duration);
  }
  return brains;
}

std::vector<std::uint32_t> VirtualOperator::advance_procedures() {
  for (std::uint32_t site = 0; site < doubt_resolutions_.size(); ++site) {
    if (advance_procedure(doubt_resolutions_[site])) {
      plan_doubt_resolution(context_, site, doubt_resolutions_[site]);
    }
  }
  for (std::uint32_t site = 0; site < task_retries_.size(); ++site) {
    if (advance_procedure(task_retries_[site]) && is_retrying_tasks_) {
      plan_task_retries(context_, site, task_retries_[site]);
    }
  }
  std::vector<std::uint32_t> ended_faults;
  for (auto& [fault_index, procedure] : procedures_) {
    if (advance_procedure(procedure)) {
      ended_faults.push_back(fault_index);
      if (const Fault& fault = context_.scenario.faults[fault_index]; is_ledger_reset(fault)) {
        context_.reset_end_times[fault.site] = context_.get_time();
        // An earlier resumption may still await the response to its request.
        std::ranges::move(plan_resumption(context_, fault.site),
                          std::back_inserter(resumptions_[fault.site]));
        history_choices_.try_emplace(fault.site);
      } else if (fault.kind == FaultKind::kRobotTakeover &&
                 std::ranges::any_of(context_.scenario.faults, is_ledger_reset)) {
        late_releases_[fault_index] = plan_late_release(context_, fault_index);
      }
    }
  }
  // After the faults, so that the run has suspended replicas, and the choice meets a leader.
  for (auto& [site, procedure] : history_choices_) {
    if (advance_procedure(procedure) && procedures_.empty() &&
        context_.get_time() > context_.scenario.warmup + context_.scenario.duration) {
      procedure = plan_history_choice(context_, site);
    }
  }
  for (auto* procedures : {&resumptions_, &late_releases_}) {
    for (auto& entry : *procedures) {
      advance_procedure(entry.second);
    }
  }
  for (auto* procedures : {&procedures_, &resumptions_}) {
    std::erase_if(*procedures, [](const auto& entry) { return entry.second.empty(); });
  }
  return ended_faults;
}

}  // namespace fleetbrain::sim
