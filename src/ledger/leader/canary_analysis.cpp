#include "ledger/leader/canary_analysis.h"

#include <algorithm>
#include <cmath>
#include <initializer_list>

namespace fleetbrain {
namespace {

// In standard errors.
constexpr double kIntervalWidth = 1.96;
constexpr double kStopWidth = 4;
// Three standard deviations of the logarithm of a very jittery batch time.
constexpr double kLogSlowdownMargin = 3 * 0.5;

struct CycleMean {
  double seconds = 0;
  double standard_error = 0;
};

std::uint64_t count_timed_picks(const proto::VersionCounts& counts) {
  return counts.picked_count() - counts.untimed_pick_count();
}

// Requires two timed picks.
CycleMean compute_cycle_mean(const proto::VersionCounts& counts) {
  const auto count = static_cast<double>(count_timed_picks(counts));
  const double mean_ms = static_cast<double>(counts.cycle_ms_sum()) / count;
  const double square_mean = static_cast<double>(counts.cycle_ms_square_sum()) / count;
  return {mean_ms / 1e3,
          std::sqrt(std::max(square_mean - mean_ms * mean_ms, 0.0) / (count - 1)) / 1e3};
}

std::optional<Estimate> bound_cycle_ratio(const proto::VersionCounts& baseline,
                                          const proto::VersionCounts& candidate, double width) {
  if (std::min(count_timed_picks(baseline), count_timed_picks(candidate)) < kMinComparedCount ||
      std::min(baseline.cycle_ms_sum(), candidate.cycle_ms_sum()) == 0) {
    return std::nullopt;
  }
  const CycleMean first = compute_cycle_mean(baseline);
  const CycleMean second = compute_cycle_mean(candidate);
  const double ratio = second.seconds / first.seconds;
  const double margin = std::exp(width * std::hypot(first.standard_error / first.seconds,
                                                    second.standard_error / second.seconds));
  return Estimate{ratio, ratio / margin, ratio * margin};
}

double compute_log_likelihood(std::uint64_t picked_count, std::uint64_t failed_count) {
  double sum = 0;
  for (const std::uint64_t count : {picked_count, failed_count}) {
    const auto value = static_cast<double>(count);
    sum +=
        count > 0 ? value * std::log(value / static_cast<double>(picked_count + failed_count)) : 0;
  }
  return sum;
}

}  // namespace

// Wilson's interval, which also holds near a rate of 1.
std::optional<Estimate> estimate_success_rate(const proto::VersionCounts& counts) {
  if (count_attempts(counts) == 0) {
    return std::nullopt;
  }
  const auto count = static_cast<double>(count_attempts(counts));
  const double rate = static_cast<double>(counts.picked_count()) / count;
  const double weight = kIntervalWidth * kIntervalWidth / count;
  const double center = (rate + weight / 2) / (1 + weight);
  const double margin = std::sqrt(weight * (rate * (1 - rate) + weight / 4)) / (1 + weight);
  return Estimate{rate, std::max(center - margin, 0.0), std::min(center + margin, 1.0)};
}

std::optional<Estimate> estimate_cycle_time_s(const proto::VersionCounts& counts) {
  if (count_timed_picks(counts) < 2) {
    return std::nullopt;
  }
  // Approximates Student's quantile.
  const auto freedom = static_cast<double>(count_timed_picks(counts) - 1);
  const double width = kIntervalWidth + 2.4 / freedom + 8.4 / (freedom * freedom * freedom);
  const auto [seconds, standard_error] = compute_cycle_mean(counts);
  return Estimate{seconds, std::max(seconds - width * standard_error, 0.0),
                  seconds + width * standard_error};
}

// Newcombe's interval.
std::optional<Estimate> estimate_success_change(const proto::VersionCounts& baseline,
                                                const proto::VersionCounts& candidate) {
  if (std::min(count_attempts(baseline), count_attempts(candidate)) < kMinComparedCount) {
    return std::nullopt;
  }
  const Estimate first = *estimate_success_rate(baseline);
  const Estimate second = *estimate_success_rate(candidate);
  const double change = second.value - first.value;
  return Estimate{change, change - std::hypot(second.value - second.low, first.high - first.value),
                  change + std::hypot(second.high - second.value, first.value - first.low)};
}

std::optional<Estimate> estimate_cycle_ratio(const proto::VersionCounts& baseline,
                                             const proto::VersionCounts& candidate) {
  return bound_cycle_ratio(baseline, candidate, kIntervalWidth);
}

bool has_higher_failure_rate(const proto::VersionCounts& baseline,
                             const proto::VersionCounts& candidate) {
  const double statistic =
      2 * (compute_log_likelihood(candidate.picked_count(), candidate.failed_count()) +
           compute_log_likelihood(baseline.picked_count(), baseline.failed_count()) -
           compute_log_likelihood(candidate.picked_count() + baseline.picked_count(),
                                  candidate.failed_count() + baseline.failed_count()));
  return statistic > kStopWidth * kStopWidth &&
         candidate.failed_count() * count_attempts(baseline) >
             baseline.failed_count() * count_attempts(candidate);
}

double compute_min_cycle_ratio(const proto::VersionCounts& baseline,
                               const proto::VersionCounts& candidate) {
  return bound_cycle_ratio(baseline, candidate, kStopWidth).value_or(Estimate{}).low;
}

double compute_min_slowdown(std::uint64_t batch_count, double log_slowdown_sum) {
  const auto count = static_cast<double>(batch_count);
  return batch_count > 0
             ? std::exp(log_slowdown_sum / count - kLogSlowdownMargin / std::sqrt(count))
             : 0;
}

}  // namespace fleetbrain
