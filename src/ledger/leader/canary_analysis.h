#pragma once

#include <cstdint>

// The statistical tests that stop a canary. See journal/rollouts.md.
namespace fleetbrain {

struct FailureSample {
  std::uint64_t failure_count = 0;
  std::uint64_t total_count = 0;
};

// Whether chance cannot explain the canary's higher failure rate, by a likelihood-ratio test.
bool has_higher_failure_rate(FailureSample canary, FailureSample baseline);

// A lower confidence bound of the factor by which the canary's batches take longer; 0 without any.
double compute_min_slowdown(std::uint64_t batch_count, double log_slowdown_sum);

}  // namespace fleetbrain
