#include "raft/history_conflict.h"

#include "raft/configuration.h"

namespace fleetbrain::raft {
namespace {

// Two quorums that start within this many seconds count as one power-up.
constexpr std::uint64_t kStartToleranceSeconds = 10;

bool was_running_first(const QuorumClaim& earlier, const QuorumClaim& later) {
  return earlier.start_time_s &&
         (*earlier.start_time_s <= later.generation ||
          *earlier.start_time_s + kStartToleranceSeconds < later.start_time_s.value_or(0));
}

}  // namespace

bool has_precedence(const QuorumClaim& claim, const QuorumClaim& other_claim) {
  return claim.generation < other_claim.generation ? was_running_first(claim, other_claim)
                                                   : !was_running_first(other_claim, claim);
}

bool is_superseded(MemberId member_id, const Configuration& configuration,
                   const Configuration& other_configuration) {
  if (other_configuration.voter_change_count() <= configuration.voter_change_count() ||
      !is_voter(configuration, member_id)) {
    return false;
  }
  const auto common_count = std::ranges::count_if(
      other_configuration.voters(),
      [&](std::uint32_t voter_id) { return is_voter(configuration, MemberId{voter_id}); });
  return 2 * common_count < other_configuration.voters_size();
}

}  // namespace fleetbrain::raft
