#include "brain/pause_meter.h"

#include <algorithm>
#include <cmath>

namespace fleetbrain {
namespace {

constexpr Duration kMeanTimeConstant = 10s;
constexpr Duration kPeakHalfLife = 30s;
// A longer pause counts as this, so that a single one does not mark the machine.
constexpr Duration kMaxCountedPause = 4 * kPauseThreshold;
constexpr Duration kSamplingInterval = kPauseThreshold / 2;

}  // namespace

void PauseMeter::record_pause(BrainTime now, Duration lateness) {
  const double elapsed_s = to_seconds(std::max(now - pause_time_, 0ns));
  mean_fraction_ = mean_fraction_ * std::exp(-elapsed_s / to_seconds(kMeanTimeConstant)) +
                   to_seconds(std::min(lateness, kMaxCountedPause)) / to_seconds(kMeanTimeConstant);
  peak_fraction_ = std::max(get_stall_fraction(now), mean_fraction_);
  pause_time_ = now;
}

double PauseMeter::get_stall_fraction(BrainTime now) const {
  return peak_fraction_ *
         std::exp2(-to_seconds(std::max(now - pause_time_, 0ns)) / to_seconds(kPeakHalfLife));
}

BrainTime PauseMeter::get_next_deadline(BrainTime last_event_time) const {
  return mean_fraction_ > 0 && last_event_time - pause_time_ < kMeanTimeConstant
             ? last_event_time + kSamplingInterval
             : BrainTime::max();
}

}  // namespace fleetbrain
