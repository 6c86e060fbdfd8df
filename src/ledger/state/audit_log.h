#pragma once

#include "ledger/state/site_history.h"

namespace fleetbrain {

// The administrative actions of one site, in the order of their commands. None is in memory.
class AuditLog {
 public:
  static constexpr std::uint32_t kMaxPageSize = 1000;
  // A page ends with the entry that reaches this total.
  static constexpr std::size_t kMaxPageBytes = 256 << 10;

  AuditLog(StateStore& store, SiteHistory& history) : store_(store), history_(history) {}

  [[nodiscard]] proto::AuditPage read_entries(const proto::ReadAuditRequest& request) const;
  // Only while a command is applied. Skips a retry: an entry that equals the newest one, and
  // follows it within a minute.
  void append_entry(proto::AuditEntry entry, std::int64_t time_ms);
  // Only while a command is applied. Returns false if `action_id` has been stored before.
  [[nodiscard]] bool store_action_id(std::uint64_t action_id);

 private:
  StateStore& store_;
  SiteHistory& history_;
};

}  // namespace fleetbrain
