#include "brain/scheduler/canary_monitor.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace fleetbrain {
namespace {

// Each batch counts with the median of this many, so that stalls do not.
constexpr std::size_t kSlowdownMedianCount = 7;
// Added to both batch times. The host's noise can double a time that no robot would notice.
constexpr double kNegligiblePeriodFraction = 0.02;
// One or two robots can have bad inputs.
constexpr std::size_t kMaxUnservedRobotCount = 2;
// Hosts and sound models stall now and then. Chance exceeds this count plus this multiple of the
// expected one on fewer than 1 brain in 100,000.
constexpr double kToleratedStallCount = 4;
constexpr double kToleratedStallRatio = 4;

}  // namespace

void CanaryMonitor::start_version(const CostModel& reference, Duration period) {
  const double stall_rate = (stall_count_ + 1) / (total_batch_count_ + 1);
  *this = {};
  reference_stall_rate_ = stall_rate;
  is_watching_ = true;
  reference_ = reference;
  negligible_time_ = scale_duration(period, kNegligiblePeriodFraction);
}

void CanaryMonitor::record_batch(const FinishedBatch& batch, const Result<>& result,
                                 std::span<const InputFault> faults, bool has_usable_chunk) {
  ++total_batch_count_;
  stall_count_ += batch.verdict == BatchVerdict::kUnusablySlow ? 1 : 0;
  if (!is_watching_) {
    return;
  }
  const auto exception = std::ranges::find(faults, true, &InputFault::has_raised);
  if (batch.verdict == BatchVerdict::kFailed) {
    fault_ = {"failed: " + result.error().message, batch.request_contexts};
  } else if (exception != faults.end()) {
    fault_ = {"raised: " + exception->message};
    for (const InputFault& fault : faults) {
      if (fault.has_raised && fault.input_index < batch.request_contexts.size()) {
        fault_->requests.push_back(batch.request_contexts[fault.input_index]);
      }
    }
  } else if (batch.verdict == BatchVerdict::kUnusablySlow) {
    fault_ = fault_.value_or(
        ModelFault{"took " + std::to_string(batch.duration / 1ms) + " ms for a batch",
                   batch.request_contexts, /*is_stall=*/true});
  } else if (has_usable_chunk) {
    if (batch.has_task && !batch.request_contexts.empty()) {
      unserved_robots_.clear();
    }
    record_time(batch);
  } else if (result) {
    for (const RequestContext& request : batch.request_contexts) {
      if (std::ranges::count(unserved_robots_, request.robot_key) == 0) {
        unserved_robots_.push_back(request.robot_key);
      }
    }
    if (unserved_robots_.size() > kMaxUnservedRobotCount) {
      fault_ = {"had no usable chunk for " + std::to_string(unserved_robots_.size()) + " robots"};
      unserved_robots_.clear();
    }
  }
}

bool CanaryMonitor::stalls_too_often() const {
  return stall_count_ >
         kToleratedStallCount + kToleratedStallRatio * reference_stall_rate_ * total_batch_count_;
}

void CanaryMonitor::record_time(const FinishedBatch& batch) {
  if (batch.pause_time > 0ns || batch.request_contexts.empty() ||
      !reference_.is_measured(batch.size)) {
    return;
  }
  recent_log_slowdowns_.push_back(std::log(
      to_seconds(std::max(batch.duration - batch.extra_time, Duration{}) + negligible_time_) /
      to_seconds(reference_.predict_time(batch.size) + negligible_time_)));
  if (recent_log_slowdowns_.size() == kSlowdownMedianCount) {
    std::array<double, kSlowdownMedianCount> values{};
    std::ranges::partial_sort_copy(recent_log_slowdowns_, values);
    log_slowdown_sum_ += values[kSlowdownMedianCount / 2];
    ++batch_count_;
    recent_log_slowdowns_.pop_front();
  }
}

}  // namespace fleetbrain
