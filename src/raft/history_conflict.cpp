#include "raft/history_conflict.h"

#include "raft/configuration.h"

namespace fleetbrain::raft {
namespace {

// Two quorums that start within this time count as one power-up.
constexpr Duration kStartTolerance = 10s;
// Covers the rounding of two start times, and the delay of a message.
constexpr Duration kMaxClockError = 2s;

bool was_running_first(const QuorumClaim& earlier, const QuorumClaim& later) {
  if (!earlier.start_time_s || !later.start_time_s) {
    return earlier.start_time_s && *earlier.start_time_s <= later.generation;
  }
  // Both sides compute the same value from the start times, so those are preferred.
  const Duration lead = (std::int64_t{*later.start_time_s} - *earlier.start_time_s) * 1s;
  if (earlier.age && later.age) {
    const Duration measured_lead = *earlier.age - *later.age;
    if (std::chrono::abs(measured_lead - lead) > kMaxClockError) {
      const bool has_run_since_creation = *later.start_time_s == later.generation;
      return measured_lead > (has_run_since_creation ? 0s : kStartTolerance);
    }
  }
  return (*earlier.start_time_s <= later.generation && lead >= 0s) || lead > kStartTolerance;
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
