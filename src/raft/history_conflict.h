#pragma once

#include <optional>

#include "raft/types.h"

// The rules for two members whose logs may belong to different histories
// (docs/design/consensus.md).
namespace fleetbrain::raft {

// What a member knows about the quorum of its own generation.
struct QuorumClaim {
  std::uint32_t generation = 0;
  // RaftMessage.quorum_start_time_s. Absent until the member or one of its peers has recovered.
  std::optional<std::uint32_t> start_time_s;
  std::optional<Duration> age;  // The time since then, by monotonic clocks.
};

// Decides between two generations that both have a leader. The later one wins, unless the earlier
// one was running when the later one was created, or well before it last started. The ages
// decide if they contradict the start times, which come from different wall clocks.
bool has_precedence(const QuorumClaim& claim, const QuorumClaim& other_claim);

// True if `member_id` votes in `configuration`, whose voters are only a minority of the later
// `other_configuration`. Started from old disks, they can have formed a second group.
bool is_superseded(MemberId member_id, const Configuration& configuration,
                   const Configuration& other_configuration);

}  // namespace fleetbrain::raft
