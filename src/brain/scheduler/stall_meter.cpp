#include "brain/scheduler/stall_meter.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// The numbers of batches, and of gaps between stalls, that the means remember.
constexpr double kBatchWeight = 1000;
constexpr double kGapWeight = 8;
// One stall counts as at most this many batches, so that a single hang is soon forgotten.
constexpr double kMaxStallRatio = 8;
// A stall below this fraction of the typical one is the host's noise, and does not end a gap.
constexpr double kMinRelativeStall = 0.5;
// The stalls have ended after this many mean gaps. 5% of the gaps of random stalls are as long.
constexpr double kEndGapCount = 3;
// The stall fraction that remains reserved after that.
constexpr double kMaxResidualFraction = 0.03;

}  // namespace

void StallMeter::record_batch(double stall_ratio) {
  stall_ratio = std::clamp(stall_ratio, 0.0, kMaxStallRatio);
  mean_ratio_ += (stall_ratio - mean_ratio_) / kBatchWeight;
  mean_square_ratio_ += (stall_ratio * stall_ratio - mean_square_ratio_) / kBatchWeight;
  ++gap_;
  // mean_square_ratio_ / mean_ratio_ is the mean stall, weighted by time.
  if (stall_ratio * mean_ratio_ > kMinRelativeStall * mean_square_ratio_) {
    // The gap before the first stall of a series must not dominate mean_gap_ for long.
    mean_gap_ = std::min(mean_gap_ + (gap_ - mean_gap_) / kGapWeight, 2 * mean_gap_ + 1);
    gap_ = 0;
  }
}

double StallMeter::get_stall_fraction() const {
  return gap_ > kEndGapCount * mean_gap_ ? std::min(mean_ratio_, kMaxResidualFraction)
                                         : mean_ratio_;
}

}  // namespace fleetbrain
