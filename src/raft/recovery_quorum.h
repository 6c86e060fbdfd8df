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
  std::uint32_t replacing_generation = 0;
};

// Includes the recovering member's own reply.
using RecoveryReplies = std::map<MemberId, RecoveryReply>;

// What the recovery rule knows apart from the replies.
struct RecoveryScope {
  std::vector<MemberId> seed_members;
  // A seed member that has not answered may still do so, with another history.
  bool awaits_all_seeds = false;
  bool awaits_survey = false;                // So may one of Node::set_possible_members.
  std::set<MemberId> lost_members;           // See Node::declare_lost_members.
  std::uint64_t min_voter_change_count = 0;  // From ExternalRecords, as the following are.
  std::uint32_t covered_generation = 0;
  bool has_committed_work = false;
  std::string read_error;
  std::string rival;  // Describes MemberState::rival, if that stops the group.
  // A brain without a replica that has known a leader in a later term than that of any reply.
  std::optional<MemberId> later_leader_witness;
  // The highest of this generation that a brain without a replica has reported, and that brain.
  LogPosition known_commit_position;
  MemberId commit_witness;
};

// Erases each reply whose configuration another reply supersedes.
void erase_superseded_replies(RecoveryReplies& replies);

// Returns the reply with the most advanced log. Its configuration defines the quorum.
const RecoveryReplies::value_type& find_most_advanced(const RecoveryReplies& replies);

// The recovery rule. The replies cover every promise that the member may have forgotten if they
// come from a majority of voters that are not recovering, or from all voters, of which at most a
// minority has lost its disk (spec/recovery.pml). In the second case the voters may all have been
// replaced since their disks were written. So their configuration must be as new as any that was
// recorded, and most seed members must have replied or be former voters of it. The records must
// also be readable, and must not show that another history has served since.
bool has_recovery_quorum(const RecoveryReplies& replies, const RecoveryScope& scope);

// Says, for an operator, why has_recovery_quorum is false.
std::string describe_missing_quorum(const RecoveryReplies& replies, const RecoveryScope& scope);

}  // namespace fleetbrain::raft
