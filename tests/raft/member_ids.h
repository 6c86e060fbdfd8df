#pragma once

#include <initializer_list>
#include <vector>

#include "raft/types.h"

namespace fleetbrain::raft {

inline std::vector<MemberId> make_ids(std::initializer_list<std::uint32_t> values) {
  std::vector<MemberId> member_ids;
  for (const std::uint32_t value : values) {
    member_ids.push_back(MemberId{value});
  }
  return member_ids;
}

}  // namespace fleetbrain::raft
