#include "ledger/recovery.h"

#include "ledger/state_records.h"

namespace fleetbrain {

std::uint32_t read_generation(StateStore& store) { return read_site_record(store).generation(); }

std::uint32_t read_ledger_version(StateStore& store) {
  return read_site_record(store).format_version();
}

std::string make_generation_command(std::uint32_t generation, WallTime time,
                                    std::uint32_t ledger_version) {
  CHECK(generation <= kMaxGeneration);
  proto::Command command;
  command.set_format_version(ledger_version);
  command.set_time_ms(to_unix_milliseconds(time));
  command.add_operations()->set_raise_generation(generation);
  return command.SerializeAsString();
}

}  // namespace fleetbrain
