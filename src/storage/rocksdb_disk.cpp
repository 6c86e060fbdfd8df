#include "storage/rocksdb_disk.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/file.h"
#include "common/text.h"
#include "storage/rocksdb_store.h"

namespace fleetbrain {
namespace {

constexpr std::string_view kStorePrefix = "site-";

void check_error(const std::error_code& error, std::string_view operation,
                 const std::filesystem::path& path) {
  if (error) {
    throw StorageFailure(
        StorageFailure::Kind::kInputOutput,
        fmt::format("cannot {} {}: {}", operation, path.string(), error.message()));
  }
}

void check_result(const Result<>& result) {
  if (!result) {
    throw StorageFailure(StorageFailure::Kind::kInputOutput, result.error().message);
  }
}

// Opening a store turns its write-ahead log into a table file. On a full disk, each retry would
// block the ledger thread for the whole replay before it fails.
void check_free_space(const std::filesystem::path& path) {
  std::uintmax_t needed_bytes = 1 << 20;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
    const std::uintmax_t size = entry.file_size(error);
    needed_bytes += !error && entry.path().extension() == ".log" ? size : 0;
  }
  const std::uintmax_t available_bytes = std::filesystem::space(path, error).available;
  if (!error && available_bytes < needed_bytes) {
    throw StorageFailure(StorageFailure::Kind::kInputOutput,
                         fmt::format("opening {} needs {} bytes of disk space, and {} are free",
                                     path.string(), needed_bytes, available_bytes));
  }
}

std::optional<SiteId> parse_store_name(std::string_view name) {
  if (!name.starts_with(kStorePrefix)) {
    return std::nullopt;
  }
  const auto value = parse_integer<std::uint32_t>(name.substr(kStorePrefix.size()));
  return value ? std::optional(SiteId{*value}) : std::nullopt;
}

class RocksdbDisk : public Disk {
 public:
  RocksdbDisk(const std::filesystem::path& data_directory, SyncListener listener)
      : data_directory_(std::filesystem::absolute(data_directory)),
        listener_(std::move(listener)) {}

  std::vector<SiteId> list_stores() override {
    std::vector<SiteId> site_ids;
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(data_directory_, error)) {
      if (const auto site_id = parse_store_name(entry.path().filename().string())) {
        site_ids.push_back(*site_id);
      }
    }
    if (error != std::errc::no_such_file_or_directory) {
      check_error(error, "list", data_directory_);
    }
    std::ranges::sort(site_ids);
    return site_ids;
  }

  std::unique_ptr<KeyValueStore> open_store(SiteId site_id) override {
    if (!cache_) {
      cache_ = make_block_cache();
    }
    check_result(create_durable_directory(get_store_path(site_id)));
    // An earlier call may have created the store's directory, and then failed or been killed.
    check_result(sync_directory(data_directory_));
    check_free_space(get_store_path(site_id));
    return open_rocksdb_store(get_store_path(site_id), site_id, cache_, listener_);
  }

  void quarantine_store(SiteId site_id) override {
    const std::filesystem::path path = get_store_path(site_id);
    std::error_code error;
    std::filesystem::path destination;
    for (int number = 1; destination.empty() || std::filesystem::exists(destination, error);
         ++number) {
      destination = fmt::format("{}.quarantined-{}", path.string(), number);
    }
    std::filesystem::rename(path, destination, error);
    check_error(error, "rename", path);
    check_result(sync_directory(data_directory_));
  }

 private:
  [[nodiscard]] std::filesystem::path get_store_path(SiteId site_id) const {
    return data_directory_ / fmt::format("{}{}", kStorePrefix, site_id.value);
  }

  std::filesystem::path data_directory_;
  SyncListener listener_;
  std::shared_ptr<rocksdb::Cache> cache_;
};

}  // namespace

std::unique_ptr<Disk> make_rocksdb_disk(const std::filesystem::path& data_directory,
                                        SyncListener listener) {
  return std::make_unique<RocksdbDisk>(data_directory, std::move(listener));
}

}  // namespace fleetbrain
