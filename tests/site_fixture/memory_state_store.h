#pragma once

#include <map>

#include "ledger/site_host.h"

namespace fleetbrain {

class MemoryStateStore : public StateStore {
 public:
  std::optional<std::string> get_value(std::string_view key) override {
    ++read_count;
    const auto entry = values.find(key);
    return entry != values.end() ? std::optional(entry->second) : std::nullopt;
  }
  void scan_range(std::string_view begin_key, std::string_view end_key,
                  const Visitor& visitor) override {
    for (auto entry = values.lower_bound(begin_key);
         entry != values.end() && entry->first < end_key; ++entry) {
      ++read_count;
      if (!visitor(entry->first, entry->second)) {
        return;
      }
    }
  }
  void put_value(std::string_view key, std::string value) override {
    ++write_count;
    values[std::string(key)] = value;
  }
  void erase_value(std::string_view key) override {
    ++write_count;
    values.erase(std::string(key));
  }

  std::map<std::string, std::string, std::less<>> values;
  std::size_t read_count = 0;
  std::size_t write_count = 0;
};

}  // namespace fleetbrain
