#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "ledger/state/site_history.h"

namespace fleetbrain {

// The newest writes that have succeeded or were finally refused, by Operation.write_id.
// Nothing is in memory.
class WriteTable {
 public:
  // Part of ledger version 4. The limit is a count, so that no clock can shorten it.
  static constexpr std::uint64_t kCapacity = 100'000;

  WriteTable(StateStore& store, SiteHistory& history) : store_(store), history_(history) {}

  [[nodiscard]] std::optional<proto::WriteRecord> find_write(const std::string& write_id) const;
  // Only while a command is applied. A new `write_id` replaces the oldest one of a full table.
  void store_write(const std::string& write_id, const proto::WriteRecord& record);

 private:
  StateStore& store_;
  SiteHistory& history_;
};

}  // namespace fleetbrain
