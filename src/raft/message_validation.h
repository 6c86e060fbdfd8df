#pragma once

#include "raft/types.h"

namespace fleetbrain::raft {

// Checks what the handlers assume about a message's structure.
bool is_well_formed(const Message& message);

}  // namespace fleetbrain::raft
