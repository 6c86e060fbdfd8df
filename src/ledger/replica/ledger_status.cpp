#include "ledger/replica/ledger_status.h"

#include <array>

namespace fleetbrain {

std::string_view get_role_name(ReplicaRole role) {
  constexpr std::array<std::string_view, 5> kNames = {"stopped", "recovering", "follower",
                                                      "candidate", "leader"};
  return kNames.at(static_cast<std::size_t>(role));
}

}  // namespace fleetbrain
