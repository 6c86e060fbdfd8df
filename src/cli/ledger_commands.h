#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/global_options.h"

namespace fleetbrain {

// The arguments of all `fleetbrain ledger` commands.
struct LedgerArguments {
  std::string site;
  std::uint32_t old_brain_id = 0;
  std::uint32_t new_brain_id = 0;
  std::vector<std::uint32_t> member_ids;
  bool accepts_data_loss = false;
  bool accepts_no_fault_tolerance = false;
  bool confirms_current_disks = false;
  std::string backup_path;
  std::string archive_path;
  std::optional<std::uint32_t> source_brain_id;
  BrainId brain_id;
  std::string data_directory;
  std::optional<std::uint32_t> generation;
  std::uint32_t store_number = 0;
  std::vector<std::string> accepted_robot_ranges;
};

Result<> run_ledger_archive(const GlobalOptions& options, const LedgerArguments& arguments);
Result<> run_ledger_backup(const GlobalOptions& options, const LedgerArguments& arguments);
Result<> run_ledger_backup_verify(const GlobalOptions& options, const LedgerArguments& arguments);
Result<> run_ledger_reinstate(const GlobalOptions& options, const LedgerArguments& arguments);
Result<> run_ledger_resume(const GlobalOptions& options, const LedgerArguments& arguments);
Result<> run_ledger_restore(const GlobalOptions& options, const LedgerArguments& arguments);

}  // namespace fleetbrain
