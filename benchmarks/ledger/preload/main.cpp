// Bootstraps one replica of the first configured site with a history of saved picks.
#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "compaction_backlog.h"
#include "config/config_file.h"
#include "ledger/replica/offline.h"
#include "sim/preload/preload.h"
#include "storage/rocksdb_disk.h"
#include "support/common/check.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

// Ids in random order are the worst case for the store's caches, filters and compression.
std::string make_random_task_id(std::uint64_t sequence) {
  return fmt::format("{:016x}", Random(sequence)());
}

Result<> preload_replica(const std::string& config_path, const std::string& data_directory,
                         std::uint64_t pick_count, bool has_compaction_backlog) {
  const Result<ConfigFile> config = load_config_file(config_path);
  RETURN_IF_ERROR(config);
  const SiteConfig& site = config->cluster.sites.at(0);
  RETURN_IF_ERROR(bootstrap_replica(
      *make_rocksdb_disk(data_directory), site,
      [&](StateStore& store) { sim::preload_picks(store, pick_count, make_random_task_id); }));
  return has_compaction_backlog
             ? create_compaction_backlog(fmt::format("{}/site-{}", data_directory, site.id.value))
             : Result<>();
}

}  // namespace
}  // namespace fleetbrain

int main(int argument_count, char** argument_values) {
  std::string config_path;
  std::string data_directory;
  std::uint64_t pick_count = 0;
  bool has_compaction_backlog = false;
  CLI::App app("Bootstrap a replica with saved picks");
  app.add_option("config", config_path)->required();
  app.add_option("data_directory", data_directory)->required();
  app.add_option("pick_count", pick_count)->required();
  app.add_flag("--compaction-backlog", has_compaction_backlog,
               "Leave every record to be compacted when the replica starts");
  CLI11_PARSE(app, argument_count, argument_values);
  const auto result =
      fleetbrain::preload_replica(config_path, data_directory, pick_count, has_compaction_backlog);
  if (!result) {
    fmt::print(stderr, "error: {}\n", result.error().message);
  }
  return result ? 0 : 1;
}
