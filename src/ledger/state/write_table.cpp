#include "ledger/state/write_table.h"

#include "ledger/state/state_records.h"

namespace fleetbrain {

std::optional<proto::WriteRecord> WriteTable::find_write(const std::string& write_id) const {
  return read_record<proto::WriteRecord>(store_, make_key(KeyPrefix::kWrite, write_id));
}

void WriteTable::store_write(const std::string& write_id, const proto::WriteRecord& record) {
  if (!find_write(write_id)) {
    const std::uint64_t write_count = history_.get_record().write_count();
    const std::string slot_key = make_key(KeyPrefix::kWriteSlot, write_count % kCapacity);
    if (const std::optional<std::string> oldest_id = store_.get_value(slot_key)) {
      store_.erase_value(make_key(KeyPrefix::kWrite, *oldest_id));
    }
    store_.put_value(slot_key, write_id);
    history_.modify_record().set_write_count(write_count + 1);
  }
  store_.put_value(make_key(KeyPrefix::kWrite, write_id), record.SerializeAsString());
}

}  // namespace fleetbrain
