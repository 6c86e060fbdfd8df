#include "ledger/state/audit_log.h"

#include <algorithm>

#include "ledger/state/state_records.h"

namespace fleetbrain {

proto::AuditPage AuditLog::read_entries(const proto::ReadAuditRequest& request) const {
  const auto limit = static_cast<int>(std::clamp(request.limit(), 1U, kMaxPageSize));
  proto::AuditPage page;
  std::size_t byte_count = 0;
  scan_prefix(
      store_, make_key(KeyPrefix::kAuditEntry, request.after_sequence() + 1),
      [&](std::string_view key, std::string_view value) {
        const std::uint64_t sequence = get_key_number(key);
        (*page.add_entries() = parse_state_record<proto::AuditEntry>(value)).set_sequence(sequence);
        page.set_has_more(sequence < history_.get_record().audit_entry_count());
        byte_count += value.size();
        return page.entries_size() < limit && byte_count < kMaxPageBytes;
      });
  return page;
}

void AuditLog::append_entry(proto::AuditEntry entry, std::int64_t time_ms) {
  constexpr std::int64_t kRetryWindowMs = 60'000;
  const std::uint64_t entry_count = history_.get_record().audit_entry_count();
  if (const auto newest = store_.get_value(make_key(KeyPrefix::kAuditEntry, entry_count))) {
    entry.set_time_ms(parse_state_record<proto::AuditEntry>(*newest).time_ms());
    if (std::abs(time_ms - entry.time_ms()) < kRetryWindowMs &&
        entry.SerializeAsString() == *newest) {
      return;
    }
  }
  entry.set_time_ms(time_ms);
  history_.modify_record().set_audit_entry_count(entry_count + 1);
  store_.put_value(make_key(KeyPrefix::kAuditEntry, entry_count + 1), entry.SerializeAsString());
}

bool AuditLog::store_action_id(std::uint64_t action_id) {
  const std::string key = make_key(KeyPrefix::kActionId, action_id);
  if (store_.get_value(key)) {
    return false;
  }
  store_.put_value(key, {});
  return true;
}

}  // namespace fleetbrain
