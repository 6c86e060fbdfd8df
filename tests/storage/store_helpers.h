#pragma once

#include <algorithm>
#include <filesystem>

#include "sim/disk/memory_disk.h"
#include "storage/rocksdb_disk.h"

namespace fleetbrain {

using Table = sim::DiskImage::Table;

inline constexpr SiteId kSiteId{7};
inline constexpr std::size_t kLogBlockBytes = 32 << 10;

inline Table read_table(KeyValueReader& reader, std::string_view begin_key = "",
                        std::string_view end_key = "~") {
  Table table;
  reader.scan_range(begin_key, end_key, [&](std::string_view key, std::string_view value) {
    table.emplace(key, value);
    return true;
  });
  return table;
}

inline void put_value(KeyValueStore& store, std::string key, std::string value) {
  WriteBatch batch;
  batch.put_value(std::move(key), std::move(value));
  store.write_batch(std::move(batch));
}

// Returns the kind of the StorageFailure that `function` throws.
inline std::optional<StorageFailure::Kind> catch_failure(const std::function<void()>& function) {
  try {
    function();
  } catch (const StorageFailure& failure) {
    return failure.get_kind();
  }
  return std::nullopt;
}

// In ascending order of their numbers.
inline std::vector<std::filesystem::path> list_files(const std::filesystem::path& directory,
                                                     std::string_view extension) {
  std::vector<std::filesystem::path> paths;
  for (const auto& file : std::filesystem::directory_iterator(directory)) {
    if (file.path().extension() == extension) {
      paths.push_back(file.path());
    }
  }
  std::ranges::sort(paths);
  return paths;
}

}  // namespace fleetbrain
