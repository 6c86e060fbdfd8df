#include "ledger/state/state_records.h"

#include <endian.h>

#include "protocol/keys.h"
#include "support/common/bytes.h"

namespace fleetbrain {

std::string make_key(KeyPrefix prefix, std::string_view suffix) {
  std::string key(1, static_cast<char>(prefix));
  key += suffix;
  return key;
}

std::string make_key(KeyPrefix prefix, std::uint64_t number) {
  std::string key = make_key(prefix);
  append_fields(key, std::uint64_t{htobe64(number)});
  return key;
}

std::uint64_t get_key_number(std::string_view key) {
  std::uint64_t number = 0;
  key.remove_prefix(1);
  CHECK(consume_fields(key, number));
  return be64toh(number);
}

std::string make_tombstone_key(std::string_view task_id) {
  const SecretKey hash = derive_key({}, "task id", task_id);
  return make_key(KeyPrefix::kTombstone).append(hash.begin(), hash.begin() + 12);
}

std::uint64_t hash_stored_text(std::string_view text) {
  return get_key_number(make_tombstone_key(text));
}

void scan_prefix(StateStore& store, std::string_view begin_key,
                 const StateStore::Visitor& visitor) {
  store.scan_range(begin_key, std::string(1, static_cast<char>(begin_key[0] + 1)), visitor);
}

proto::SiteRecord read_site_record(StateStore& store) {
  proto::SiteRecord record = read_record<proto::SiteRecord>(store, make_key(KeyPrefix::kSite))
                                 .value_or(proto::SiteRecord{});
  record.set_format_version(std::max(record.format_version(), kLedgerVersion1));
  return record;
}

}  // namespace fleetbrain
