#pragma once

#include <fmt/format.h>

#include <charconv>
#include <map>

#include "support/toml/toml_reader.h"

// The batch_times_ms key of a configuration or a scenario, such as {1 = 42, 4 = 76, 8 = 120}.
namespace fleetbrain {

inline constexpr std::string_view kBatchTimesKey = "batch_times_ms";

inline std::map<std::uint32_t, Duration> read_batch_times(const TomlTable& parent,
                                                          std::uint32_t max_batch) {
  const TomlTable table = parent.get_table(kBatchTimesKey);
  std::map<std::uint32_t, Duration> batch_times;
  for (const std::string& key : table.get_keys()) {
    std::uint32_t size = 0;
    std::from_chars(key.data(), key.data() + key.size(), size);
    if (size == 0 || std::to_string(size) != key) {
      table.report_error(key, "expected a batch size of at least 1 as the key");
    }
    batch_times[size] = std::chrono::round<Duration>(
        std::chrono::duration<double, std::milli>(table.get_number(key, 0, 0, 1e7)));
  }
  if (!batch_times.empty() && batch_times.rbegin()->first < max_batch) {
    parent.report_error(kBatchTimesKey, fmt::format("the largest size, {}, is below max_batch = {}",
                                                    batch_times.rbegin()->first, max_batch));
  }
  return batch_times;
}

// Returns one line of TOML, or nothing for an empty table.
inline std::string render_batch_times(const std::map<std::uint32_t, Duration>& batch_times) {
  std::string entries;
  for (const auto& [size, time] : batch_times) {
    entries += fmt::format("{}{} = {}", entries.empty() ? "" : ", ", size, to_milliseconds(time));
  }
  return entries.empty() ? entries : fmt::format("{} = {{{}}}\n", kBatchTimesKey, entries);
}

}  // namespace fleetbrain
