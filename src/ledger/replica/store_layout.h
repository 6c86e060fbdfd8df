#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "storage/key_value_store.h"

// The keys of a replica's store.
namespace fleetbrain::store_layout {

inline constexpr const char* kAppliedKey = "a";    // proto::RaftSnapshotMetadata
inline constexpr const char* kBoundsKey = "b";     // proto::LogBounds
inline constexpr const char* kHardStateKey = "h";  // proto::RaftHardState
inline constexpr const char* kIdentityKey = "i";   // proto::StoreIdentity

// The key of a proto::RaftEntry. The index is big-endian, so that keys sort by it.
inline std::string make_log_key(std::uint64_t index) {
  std::string key = "l";
  for (int shift = 56; shift >= 0; shift -= 8) {
    key.push_back(static_cast<char>(index >> shift));
  }
  return key;
}

// The site's state is stored under the prefix of one slot.
inline constexpr std::uint32_t kSlotCount = 255;
inline constexpr std::size_t kStatePrefixSize = 2;

inline std::uint32_t get_next_slot(std::uint32_t slot) { return (slot + 1) % kSlotCount; }

inline std::string make_state_key(std::uint32_t slot, std::string_view key) {
  std::string state_key;
  state_key.reserve(kStatePrefixSize + key.size());
  state_key.push_back('s');
  state_key.push_back(static_cast<char>(slot));
  state_key.append(key);
  return state_key;
}

inline std::string make_state_end_key(std::uint32_t slot) { return make_state_key(slot + 1, {}); }

// Returns the default record if `value` is absent. Throws StorageFailure if it is malformed.
template <typename Record>
Record parse_record(std::optional<std::string_view> value) {
  Record record;
  if (value && !record.ParseFromArray(value->data(), static_cast<int>(value->size()))) {
    throw StorageFailure(StorageFailure::Kind::kCorruption,
                         "stored " + record.GetTypeName() + " record is malformed");
  }
  return record;
}

}  // namespace fleetbrain::store_layout
