#pragma once

#include <cstdint>
#include <vector>

#include "raft/types.h"

namespace fleetbrain::raft {

// The highest known incarnation of each member that the group has ever had.
using IncarnationVector = google::protobuf::RepeatedPtrField<proto::RaftIncarnation>;

// Returns 0 for an unknown member.
std::uint64_t find_incarnation(const IncarnationVector& vector, MemberId member_id);

// Returns true if `number` exceeds the member's incarnation, which it then replaces.
bool raise_incarnation(IncarnationVector& vector, MemberId member_id, std::uint64_t number);

// The high half counts starts. The low half is random, so that two starts from copies of one disk
// differ.
constexpr std::uint64_t make_next_incarnation(std::uint64_t previous, std::uint64_t random_bits) {
  return ((previous >> 32) + 1) << 32 | random_bits >> 32;
}

}  // namespace fleetbrain::raft
