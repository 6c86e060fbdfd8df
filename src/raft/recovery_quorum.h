#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "raft/types.h"

namespace fleetbrain::raft {

// What one member answered in a round of recovery requests.
struct RecoveryReply {
  LogPosition last_position;
  Configuration configuration;
  bool is_recovering = true;
  bool is_initialized = false;
  bool is_leader = false;
};

// Includes the recovering member's own reply.
using RecoveryReplies = std::map<MemberId, RecoveryReply>;

// What the recovery rule knows apart from the replies.
struct RecoveryScope {
  std::size_t seed_count = 0;
  // The seed members that no disk and no message has ever mentioned.
  std::vector<std::uint32_t> unknown_seed_ids;
  // A seed member that has not answered may still do so, with another history.
  bool is_awaiting_seed = false;
  std::set<MemberId> lost_members;  // See Node::declare_lost_members.
};

// Erases each reply whose configuration another reply supersedes.
void erase_superseded_replies(RecoveryReplies& replies);

// Returns the reply with the most advanced log. Its configuration defines the quorum.
const RecoveryReplies::value_type& find_most_advanced(const RecoveryReplies& replies);

// The recovery rule. The replies cover every promise that the member may have forgotten if they
// come from a majority of voters that are not recovering, or from all voters, of which at most a
// minority has lost its disk (spec/recovery.pml). In the second case the voters may all have been
// replaced since their disks were written, so most seed members must be known to them.
bool has_recovery_quorum(const RecoveryReplies& replies, const RecoveryScope& scope);

// Says, for an operator, why has_recovery_quorum is false.
std::string describe_missing_quorum(const RecoveryReplies& replies, const RecoveryScope& scope);

}  // namespace fleetbrain::raft
