#include "ledger/state/recovery.h"

#include "ledger/state/state_records.h"

namespace fleetbrain {

std::uint32_t read_generation(StateStore& store) { return read_site_record(store).generation(); }

std::uint32_t read_ledger_version(StateStore& store) {
  return read_site_record(store).format_version();
}

std::string make_generation_command(std::uint32_t generation, WallTime time,
                                    std::uint32_t ledger_version,
                                    const std::vector<KeyRevocation>& revocations) {
  CHECK(generation <= kMaxGeneration);
  proto::Command command;
  command.set_format_version(ledger_version);
  command.set_time_ms(to_unix_milliseconds(time));
  command.add_operations()->set_raise_generation(generation);
  if (ledger_version >= kLedgerVersion2) {
    for (const KeyRevocation& revocation : revocations) {
      proto::RobotAccessRequest& request = *command.add_operations()->mutable_set_robot_access();
      request.set_robot_id(revocation.robot_id.value);
      request.set_is_disabled(revocation.is_disabled);
      request.set_recorded_key_generation(revocation.min_key_generation);
    }
  }
  return command.SerializeAsString();
}

}  // namespace fleetbrain
