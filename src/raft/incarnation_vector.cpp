#include "raft/incarnation_vector.h"

namespace fleetbrain::raft {

std::uint64_t find_incarnation(const IncarnationVector& vector, MemberId member_id) {
  for (const proto::RaftIncarnation& incarnation : vector) {
    if (incarnation.member_id() == member_id.value) {
      return incarnation.number();
    }
  }
  return 0;
}

bool raise_incarnation(IncarnationVector& vector, MemberId member_id, std::uint64_t number) {
  if (number <= find_incarnation(vector, member_id)) {
    return false;
  }
  for (proto::RaftIncarnation& incarnation : vector) {
    if (incarnation.member_id() == member_id.value) {
      incarnation.set_number(number);
      return true;
    }
  }
  proto::RaftIncarnation& added = *vector.Add();
  added.set_member_id(member_id.value);
  added.set_number(number);
  return true;
}

}  // namespace fleetbrain::raft
