#include "ledger/placement/stall_rating.h"

#include <algorithm>
#include <vector>

namespace fleetbrain {
namespace {

// A brain stalls above both of these, and until it is below half of either.
constexpr double kMinStallFraction = 0.02;
constexpr double kMinStallRatio = 3;  // To the lower quartile of the brains.
// The load of the other brains stays in this range while a stalling brain has robots. It is above
// kScalingLoad, so that an autoscaler's further brains empty the stalling ones.
constexpr double kMinReliefLoad = 0.88;
constexpr double kMaxReliefLoad = 0.96;

}  // namespace

void mark_stalling_brains(std::span<BrainView* const> brains) {
  if (brains.empty()) {
    return;
  }
  std::vector<double> fractions(brains.size());
  std::ranges::transform(brains, fractions.begin(), &BrainView::get_stall_fraction);
  const auto quartile = fractions.begin() + std::ssize(fractions) / 4;
  std::ranges::nth_element(fractions, quartile);
  const double threshold = std::max(kMinStallFraction, kMinStallRatio * *quartile);
  for (BrainView* brain : brains) {
    brain->is_stalling = brain->get_stall_fraction() > threshold / (brain->is_stalling ? 2 : 1);
  }
}

double compute_stalling_usage(std::span<BrainView* const> brains, double robot_demand_hz,
                              double previous_usage) {
  double sound_hz = 0;
  double stalling_hz = 0;
  double demand_hz = robot_demand_hz;
  for (const BrainView* brain : brains) {
    (brain->is_stalling ? stalling_hz : sound_hz) += brain->full_capacity_hz;
    demand_hz += brain->report ? brain->report->other_site_demand_hz() : 0;
  }
  if (stalling_hz <= 0) {
    return 1;
  }
  const auto compute_usage = [&](double load) {
    return std::clamp((demand_hz / load - sound_hz) / stalling_hz, 0.0, 1.0);
  };
  return std::clamp(previous_usage, compute_usage(kMaxReliefLoad), compute_usage(kMinReliefLoad));
}

}  // namespace fleetbrain
