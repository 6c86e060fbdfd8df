#pragma once

#include <map>
#include <string>
#include <vector>

#include "raft/types.h"

namespace fleetbrain::raft {

// What one member answered in a round of recovery requests.
struct RecoveryAnswer {
  LogPosition last_position;
  Configuration configuration;
  bool is_recovering = true;
  bool is_initialized = false;
  bool is_leader = false;
};

// Includes the recovering member's own answer.
using RecoveryAnswers = std::map<MemberId, RecoveryAnswer>;

// Returns the answer with the most advanced log. Its configuration defines the quorum.
const RecoveryAnswers::value_type& find_most_advanced(const RecoveryAnswers& answers);

// The recovery rule. The answers cover every promise that the member may have forgotten if they
// come from a majority of voters that are not recovering, or from all voters, of which at most a
// minority has lost its disk (spec/recovery.pml).
bool has_recovery_quorum(const RecoveryAnswers& answers);

// Says, for an operator, why has_recovery_quorum is false.
std::string describe_missing_quorum(const RecoveryAnswers& answers);

}  // namespace fleetbrain::raft
