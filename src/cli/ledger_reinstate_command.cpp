#include <fmt/format.h>

#include "cli/ledger_commands.h"
#include "cli/output.h"
#include "ledger/replica/replica_store.h"
#include "server/data_directory.h"
#include "storage/rocksdb_disk.h"
#include "support/common/check.h"

namespace fleetbrain {

Result<> run_ledger_reinstate(const GlobalOptions& options, const LedgerArguments& arguments) {
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  const auto site = find_site(*config, arguments.site);
  RETURN_IF_ERROR(site);
  RETURN_IF_ERROR(check_data_directory_owner(arguments.data_directory));
  const auto lock = lock_data_directory(arguments.data_directory, arguments.brain_id);
  RETURN_IF_ERROR(lock);
  RETURN_IF_ERROR(reinstate_store(lock->get_pinned_path(), site->id, arguments.store_number,
                                  [&](std::unique_ptr<KeyValueStore> store) {
                                    ReplicaStore(std::move(store), *site).mark_reinstated();
                                  }));
  print_outcome(options, {{"store", arguments.store_number}},
                fmt::format("Reinstated store {} of {}. Any store that it replaced is quarantined.",
                            arguments.store_number, site->name));
  return {};
}

}  // namespace fleetbrain
