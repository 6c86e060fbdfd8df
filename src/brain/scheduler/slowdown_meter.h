#pragma once

#include <array>
#include <optional>

#include "brain/scheduler/cost_model.h"

namespace fleetbrain {

// Compares a candidate version's batch times with the cost model from before its first batch.
class SlowdownMeter {
 public:
  // Returns std::nullopt if `reference` has too few samples to know its own error.
  static std::optional<SlowdownMeter> create_meter(const CostModel& reference);

  // Returns a low estimate of the logarithm of the slowdown, once enough batches have run.
  std::optional<double> record_batch(std::size_t batch_size, Duration batch_time);

 private:
  explicit SlowdownMeter(CostModel reference) : reference_(std::move(reference)) {}

  CostModel reference_;
  // Their median excludes stalls, which every version has.
  std::array<double, 7> recent_log_ratios_{};
  std::size_t batch_count_ = 0;
};

}  // namespace fleetbrain
