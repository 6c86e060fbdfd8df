#include "ledger/placement/zone_view.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fleetbrain {
namespace {

constexpr double kMinRateHz = 1;
constexpr double kFailureDivisor = 8;
// The rate then grows about fourfold per second, and a failure shows within half of one.
constexpr double kRateIncreaseHz = 1.4;
constexpr Duration kIdleDoublingTime = 3s;
constexpr Duration kMaxBurstDuration = 250ms;
// Above the load that an autoscaler keeps.
constexpr double kShortageLoad = (kScalingLoad + 1) / 2;

double compute_limit_hz(const ZoneView& zone, double load) {
  return std::min(zone.totals.compute_available_hz(load), zone.max_allotted_hz);
}

}  // namespace

BrainTotals& BrainTotals::operator+=(const BrainTotals& other) {
  brain_count += other.brain_count;
  capacity_hz += other.capacity_hz;
  other_demand_hz += other.other_demand_hz;
  share_hz += other.share_hz;
  return *this;
}

double BrainTotals::compute_available_hz(double load) const {
  return std::max(load * capacity_hz - other_demand_hz, load * share_hz);
}

void MoveLimiter::refill_tokens(BrainTime now) {
  const double elapsed_s = to_seconds(std::max(now - std::exchange(refill_time_, now), 0ns));
  rate_hz_ = std::min(rate_hz_ * std::exp2(elapsed_s / to_seconds(kIdleDoublingTime)), kMaxRateHz);
  token_count_ = std::min(token_count_ + rate_hz_ * elapsed_s,
                          std::max(rate_hz_ * to_seconds(kMaxBurstDuration), 1.0));
}

void MoveLimiter::record_failure(BrainTime now) {
  refill_tokens(now);
  rate_hz_ = std::max(rate_hz_ / kFailureDivisor, kMinRateHz);
  token_count_ = 0;
}

void MoveLimiter::restart_slow_start(BrainTime now) {
  record_failure(now);
  rate_hz_ = kMinRateHz;
}

void MoveLimiter::record_move() {
  token_count_ -= 1;
  rate_hz_ += kRateIncreaseHz;
}

double MoveLimiter::get_rate_hz(BrainTime now) {
  refill_tokens(now);
  return rate_hz_;
}

bool MoveLimiter::allows_move(BrainTime now) {
  refill_tokens(now);
  return token_count_ >= 1;
}

bool allot_demand(std::span<ZoneView* const> zones, double demand_hz, double shedding_load) {
  // No site is overloaded by this factor, so the last step allots all that remains.
  constexpr double kMaxLoad = 1e6;
  constexpr double kMinExclusiveShare = 0.999;
  double remaining_hz = demand_hz;
  // Raises the selected zones towards `load`, each by the same fraction of its distance.
  const auto fill_zones = [&](double load, const auto& is_selected) {
    const auto compute_increase_hz = [&](const ZoneView& zone) {
      return is_selected(zone) ? std::max(compute_limit_hz(zone, load) - zone.allotted_hz, 0.0) : 0;
    };
    double increase_hz = 0;
    for (const ZoneView* zone : zones) {
      increase_hz += compute_increase_hz(*zone);
    }
    const double fraction = increase_hz > remaining_hz ? remaining_hz / increase_hz : 1;
    for (ZoneView* zone : zones) {
      zone->allotted_hz += fraction * compute_increase_hz(*zone);
    }
    remaining_hz = std::max(remaining_hz - increase_hz, 0.0);
  };
  for (ZoneView* zone : zones) {
    zone->allotted_hz =
        zone->is_lossy ? 0 : std::min(compute_limit_hz(*zone, kZoneFillLoad), remaining_hz);
    remaining_hz -= zone->allotted_hz;
  }
  const auto is_reliable = [](const ZoneView& zone) { return !zone.is_lossy; };
  fill_zones(kShortageLoad, is_reliable);
  if (remaining_hz <= 0) {
    return false;
  }
  fill_zones(1, is_reliable);
  fill_zones(shedding_load, [&](const ZoneView& zone) {
    return zone.is_home ||
           (!zone.is_lossy && zone.totals.share_hz >= kMinExclusiveShare * zone.totals.capacity_hz);
  });
  fill_zones(shedding_load, is_reliable);
  fill_zones(shedding_load, [](const ZoneView& zone) { return zone.is_lossy; });
  fill_zones(kMaxLoad, [](const ZoneView& zone) { return zone.is_home; });
  return true;
}

}  // namespace fleetbrain
