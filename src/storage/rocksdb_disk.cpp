#include "storage/rocksdb_disk.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "storage/rocksdb_store.h"
#include "storage/store_file_system.h"
#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

constexpr std::string_view kStorePrefix = "site-";

void check_error(const std::error_code& error, std::string_view operation,
                 const std::filesystem::path& path) {
  if (error) {
    throw_storage_failure(
        StorageFailure::Kind::kInputOutput,
        fmt::format("cannot {} {}: {}", operation, path.string(), error.message()));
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

class RocksdbDisk : public DirectoryDisk {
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
    check_storage_result(create_durable_directory(get_store_path(site_id)));
    // An earlier call may have created the store's directory, and then failed or been killed.
    check_storage_result(sync_directory(data_directory_));
    auto file_system = std::make_shared<StoreFileSystem>(get_store_path(site_id));
    file_systems_[site_id] = file_system;
    return open_rocksdb_store(std::move(file_system), site_id, cache_, listener_,
                              /*may_create=*/true);
  }

  [[nodiscard]] Result<> check_store_directories() const override {
    for (const auto& [site_id, weak_file_system] : file_systems_) {
      std::error_code error;
      if (const auto file_system = weak_file_system.lock();
          file_system && std::filesystem::is_directory(get_store_path(site_id), error)) {
        RETURN_IF_ERROR(file_system->get_directory().check_original_path());
      }
    }
    return {};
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
      return Error{fmt::format("{} does not exist; the quarantined stores are [{}]",
                               resolve_pinned_paths(path), fmt::join(numbers, ", "))};
    }
    prepare_store(open_rocksdb_store(std::make_shared<StoreFileSystem>(path), site_id,
                                     make_block_cache(), listener_, /*may_create=*/false));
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
    check_storage_result(sync_directory(data_directory_));
  }

  [[nodiscard]] std::filesystem::path get_store_path(SiteId site_id) const {
    return data_directory_ / fmt::format("{}{}", kStorePrefix, site_id.value);
  }

  std::filesystem::path data_directory_;
  SyncListener listener_;
  std::shared_ptr<rocksdb::Cache> cache_;
  std::map<SiteId, std::weak_ptr<const StoreFileSystem>> file_systems_;
};

}  // namespace

std::unique_ptr<DirectoryDisk> make_rocksdb_disk(const std::filesystem::path& data_directory,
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
