#include "storage/rocksdb_disk.h"

#include <fmt/format.h>

#include <algorithm>

#include "storage/rocksdb_store.h"
#include "support/common/file.h"
#include "support/common/text.h"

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

// Returns, in ascending order, each N for which `directory` has an entry named `prefix` and N.
std::vector<std::uint32_t> list_numbered_entries(const std::filesystem::path& directory,
                                                 std::string_view prefix, std::error_code& error) {
  std::vector<std::uint32_t> numbers;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (const auto number = name.starts_with(prefix)
                                ? parse_integer<std::uint32_t>(name.substr(prefix.size()))
                                : std::nullopt) {
      numbers.push_back(*number);
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

class RocksdbDisk : public Disk {
 public:
  RocksdbDisk(const std::filesystem::path& data_directory, SyncListener listener)
      : data_directory_(std::filesystem::absolute(data_directory)),
        listener_(std::move(listener)) {}

  std::vector<SiteId> list_stores() override {
    std::vector<SiteId> site_ids;
    std::error_code error;
    for (const std::uint32_t number : list_numbered_entries(data_directory_, kStorePrefix, error)) {
      site_ids.push_back(SiteId{number});
    }
    if (error != std::errc::no_such_file_or_directory) {
      check_error(error, "list", data_directory_);
    }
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
    const std::vector<std::uint32_t> numbers = list_quarantined_stores(site_id);
    move_store(get_store_path(site_id),
               get_quarantine_path(site_id, numbers.empty() ? 1 : numbers.back() + 1));
  }

  std::vector<std::uint32_t> list_quarantined_stores(SiteId site_id) override {
    std::error_code error;
    return list_numbered_entries(data_directory_, get_quarantine_prefix(site_id), error);
  }

  Result<> reinstate_store(SiteId site_id, std::uint32_t store_number,
                           const StorePreparer& prepare_store) {
    const std::filesystem::path path = get_quarantine_path(site_id, store_number);
    const std::vector<std::uint32_t> numbers = list_quarantined_stores(site_id);
    if (!std::ranges::binary_search(numbers, store_number)) {
      return Error{fmt::format("{} does not exist; the quarantined stores are [{}]", path.string(),
                               fmt::join(numbers, ", "))};
    }
    prepare_store(open_rocksdb_store(path, site_id, make_block_cache(), listener_));
    if (std::ranges::binary_search(list_stores(), site_id)) {
      quarantine_store(site_id);
    }
    move_store(path, get_store_path(site_id));
    return {};
  }

 private:
  static std::string get_quarantine_prefix(SiteId site_id) {
    return fmt::format("{}{}.quarantined-", kStorePrefix, site_id.value);
  }

  [[nodiscard]] std::filesystem::path get_quarantine_path(SiteId site_id,
                                                          std::uint32_t store_number) const {
    return data_directory_ / (get_quarantine_prefix(site_id) + std::to_string(store_number));
  }

  void move_store(const std::filesystem::path& path, const std::filesystem::path& destination) {
    std::error_code error;
    std::filesystem::rename(path, destination, error);
    check_error(error, "rename", path);
    check_result(sync_directory(data_directory_));
  }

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

Result<> reinstate_store(const std::filesystem::path& data_directory, SiteId site_id,
                         std::uint32_t store_number, const StorePreparer& prepare_store) {
  try {
    return RocksdbDisk(data_directory, {}).reinstate_store(site_id, store_number, prepare_store);
  } catch (const StorageFailure& failure) {
    return Error{fmt::format("cannot reinstate store {}: {}", store_number, failure.what())};
  }
}

}  // namespace fleetbrain
