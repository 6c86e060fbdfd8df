#include "sim/real/brain_disk.h"

#include <fcntl.h>

#include <algorithm>

#include "ledger/replica/offline.h"
#include "sim/preload/preload.h"
#include "storage/rocksdb_disk.h"
#include "support/common/check.h"
#include "support/common/file.h"

namespace fleetbrain::sim {
namespace {

namespace fs = std::filesystem;

Result<> run_file_operations(const auto& operations) {
  try {
    operations();
    return {};
  } catch (const fs::filesystem_error& error) {
    return Error{error.what()};
  }
}

}  // namespace

Result<> bootstrap_disk(const ClusterConfig& config, BrainId brain_id,
                        std::uint64_t preloaded_pick_count, const fs::path& directory) {
  RETURN_IF_ERROR(run_file_operations([&] { fs::create_directories(directory); }));
  StatePreloader preloader;
  if (preloaded_pick_count > 0) {
    preloader = [&](StateStore& state) { preload_picks(state, preloaded_pick_count); };
  }
  const std::unique_ptr<Disk> disk = make_rocksdb_disk(directory);
  for (const SiteConfig& site : config.sites) {
    if (std::ranges::count(site.replicas, brain_id) > 0) {
      RETURN_IF_ERROR(bootstrap_replica(*disk, site, preloader));
    }
  }
  return {};
}

Result<> copy_disk(const fs::path& source, const fs::path& destination) {
  return run_file_operations([&] {
    fs::create_directories(destination);
    if (!fs::exists(source)) {
      return;
    }
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(source)) {
      const fs::path target = destination / entry.path().lexically_relative(source);
      if (entry.is_directory()) {
        fs::create_directory(target);
      } else if (entry.path().extension() == ".sst") {
        // RocksDB only appends to a table, and uses it only once a manifest names it.
        fs::create_hard_link(entry.path(), target);
      } else {
        fs::copy_file(entry.path(), target);
      }
    }
  });
}

Result<> restore_disk(const fs::path& source, const fs::path& directory) {
  RETURN_IF_ERROR(copy_disk(source, directory));
  std::vector<fs::path> paths = {directory.parent_path(), directory};
  RETURN_IF_ERROR(run_file_operations(
      [&] { paths.insert(paths.end(), fs::recursive_directory_iterator(directory), {}); }));
  for (const fs::path& path : paths) {
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file || fsync(file.get()) != 0) {
      return make_system_error("cannot sync " + path.string());
    }
  }
  return {};
}

Result<> erase_disk(const fs::path& directory) {
  return run_file_operations([&] { fs::remove_all(directory); });
}

}  // namespace fleetbrain::sim
