#pragma once

#include "proto/robot_ledger.pb.h"

namespace fleetbrain {

// False for memberships of different ledgers or generations, which have no order.
inline bool is_older_membership(const proto::LedgerMembership& membership,
                                const proto::LedgerMembership& other) {
  return membership.group_id() == other.group_id() &&
         membership.generation() == other.generation() &&
         membership.voter_change_count() < other.voter_change_count();
}

}  // namespace fleetbrain
