#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "ledger/numbering/generation.h"
#include "ledger/state/ledger_version.h"
#include "ledger/state/site_host.h"
#include "proto/site_state.pb.h"
#include "support/common/check.h"

// The layout of a site's StateStore.
namespace fleetbrain {

// The first byte of a key. Numbers in keys are big-endian, so they sort in numeric order.
enum class KeyPrefix : char {
  kAlarmIndex = 'a',      // Task id -> nothing.
  kCancelledIndex = 'c',  // Task id -> nothing.
  kDay = 'd',             // Day -> DayCounts.
  kEvent = 'e',           // Generation and sequence -> TaskEvent.
  kFailedIndex = 'f',     // Task id -> nothing.
  kGroup = 'g',           // Group -> Group.
  kActionId = 'h',        // RecordActionRequest.action_id -> nothing.
  kClock = 'j',           // ClockRecord.
  kClockSetback = 'k',    // Index -> ClockSetback.
  kGroupIndex = 'm',      // Group, a zero byte and task id -> nothing.
  // Slot -> Task. Slots are reused, so the deletion markers that a restart must skip are bounded
  // by the longest queue and not by the history.
  kOpenTask = 'o',
  kPick = 'p',         // Sequence -> Pick.
  kDaySnapshot = 'q',  // Count interval -> the DayCounts at its start.
  kRobot = 'r',        // Robot id -> RobotRecord.
  kSite = 's',         // SiteRecord.
  kClosedTask = 't',   // Task id -> Task.
  kAuditEntry = 'u',   // Sequence -> AuditEntry.
  kResolution = 'v',   // RecoveryRecord.Resolution -> nothing.
  kWrite = 'w',        // Operation.write_id -> WriteRecord.
  kReleasedId = 'x',   // Task id -> ReleasedId.
  kTombstone = 'y',    // Hash of a task id -> a few fields of its Task.
  kWriteSlot = 'z',    // Index in the ring buffer of the newest writes -> Operation.write_id.
};

std::string make_key(KeyPrefix prefix, std::string_view suffix = {});
std::string make_key(KeyPrefix prefix, std::uint64_t number);
std::uint64_t get_key_number(std::string_view key);
// Holds 96 bits of the id's hash: among 10^10 ids, two collide with a probability below 10^-9.
std::string make_tombstone_key(std::string_view task_id);
// A hash that is equal on every platform and in every release.
std::uint64_t hash_stored_text(std::string_view text);

// Visits the keys from `begin_key` on that share its prefix.
void scan_prefix(StateStore& store, std::string_view begin_key, const StateStore::Visitor& visitor);

// The store verifies checksums, so a record that does not parse is a bug.
template <typename Record>
Record parse_state_record(std::string_view bytes) {
  Record record;
  CHECK(record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  return record;
}

template <typename Record>
std::optional<Record> read_record(StateStore& store, std::string_view key) {
  const std::optional<std::string> bytes = store.get_value(key);
  return bytes ? std::optional(parse_state_record<Record>(*bytes)) : std::nullopt;
}

// Returns the initial record if the store is empty.
proto::SiteRecord read_site_record(StateStore& store);

inline std::int64_t to_unix_milliseconds(WallTime time) {
  return std::chrono::floor<std::chrono::milliseconds>(time.time_since_epoch()).count();
}

}  // namespace fleetbrain
