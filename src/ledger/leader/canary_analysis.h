#pragma once

#include <cstdint>
#include <optional>

#include "proto/rollout.pb.h"

// The statistics that compare two model versions. See journal/decisions/placement/rollouts.md.
namespace fleetbrain {

// Below this many attempts or picks of either version, the intervals of a difference are
// unreliable.
inline constexpr std::uint64_t kMinComparedCount = 30;

// With its 95% confidence interval.
struct Estimate {
  double value = 0;
  double low = 0;
  double high = 0;
};

inline std::uint64_t count_attempts(const proto::VersionCounts& counts) {
  return counts.picked_count() + counts.failed_count();
}

// Each returns std::nullopt for too few attempts or picks.
std::optional<Estimate> estimate_success_rate(const proto::VersionCounts& counts);
std::optional<Estimate> estimate_cycle_time_s(const proto::VersionCounts& counts);
// The candidate's rate minus the baseline's.
std::optional<Estimate> estimate_success_change(const proto::VersionCounts& baseline,
                                                const proto::VersionCounts& candidate);
// The candidate's mean time over the baseline's.
std::optional<Estimate> estimate_cycle_ratio(const proto::VersionCounts& baseline,
                                             const proto::VersionCounts& candidate);

// The next three stop a rollout. They are stricter than the intervals above, because each site
// repeats them after every attempt.

// Whether chance cannot explain the candidate's higher failure rate, by a likelihood-ratio test.
bool has_higher_failure_rate(const proto::VersionCounts& baseline,
                             const proto::VersionCounts& candidate);
// A lower confidence bound of estimate_cycle_ratio; 0 for too few picks.
double compute_min_cycle_ratio(const proto::VersionCounts& baseline,
                               const proto::VersionCounts& candidate);
// A lower confidence bound of the factor by which batches take longer; 0 without any.
double compute_min_slowdown(std::uint64_t batch_count, double log_slowdown_sum);

}  // namespace fleetbrain
