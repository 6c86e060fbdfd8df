#include "ledger/leader/canary_analysis.h"

#include <cmath>
#include <initializer_list>

namespace fleetbrain {
namespace {

// Four standard errors, because each site repeats the test every second.
constexpr double kMinLikelihoodStatistic = 16;
// Three standard deviations of the logarithm of a very jittery batch time.
constexpr double kLogSlowdownMargin = 3 * 0.5;

double compute_log_likelihood(FailureSample sample) {
  double sum = 0;
  for (const std::uint64_t count :
       {sample.failure_count, sample.total_count - sample.failure_count}) {
    const auto value = static_cast<double>(count);
    sum += count > 0 ? value * std::log(value / static_cast<double>(sample.total_count)) : 0;
  }
  return sum;
}

}  // namespace

bool has_higher_failure_rate(FailureSample canary, FailureSample baseline) {
  const FailureSample pooled{canary.failure_count + baseline.failure_count,
                             canary.total_count + baseline.total_count};
  const double statistic = 2 * (compute_log_likelihood(canary) + compute_log_likelihood(baseline) -
                                compute_log_likelihood(pooled));
  return statistic > kMinLikelihoodStatistic &&
         canary.failure_count * baseline.total_count > baseline.failure_count * canary.total_count;
}

double compute_min_slowdown(std::uint64_t batch_count, double log_slowdown_sum) {
  const auto count = static_cast<double>(batch_count);
  return batch_count > 0
             ? std::exp(log_slowdown_sum / count - kLogSlowdownMargin / std::sqrt(count))
             : 0;
}

}  // namespace fleetbrain
