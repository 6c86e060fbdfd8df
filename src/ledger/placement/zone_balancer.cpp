#include "ledger/placement/zone_balancer.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// A zone keeps this fraction beyond its allotted demand. It exceeds the noise of the mean demand.
constexpr double kZoneHysteresis = 0.05;

// In robots; negative if the zone lacks some.
double count_excess_robots(const PoolView& pool, const ZoneView& zone) {
  return zone.placed_count - zone.allotted_hz / pool.get_robot_demand_hz();
}

double count_tolerated_robots(const PoolView& pool, const ZoneView& zone) {
  double allotted_hz = zone.allotted_hz;
  // An overloaded large zone must not leave a small one idle.
  if (allotted_hz > zone.totals.compute_available_hz(kZoneFillLoad)) {
    double other_allotted_hz = 0;
    for (const ZoneView* other : pool.get_zones().get_ordered_zones()) {
      other_allotted_hz += other != &zone ? other->allotted_hz : 0;
    }
    allotted_hz = std::min(allotted_hz, other_allotted_hz);
  }
  return zone.allotted_hz > 0
             ? std::max(kZoneHysteresis * allotted_hz / pool.get_robot_demand_hz(), 1.0)
             : 0;
}

}  // namespace

std::size_t rank_zone(const PoolView& pool, const BrainView& brain) {
  const std::vector<ZoneView*>& zones = pool.get_zones().get_ordered_zones();
  const ZoneView& zone = pool.get_zones()[brain.zone_index];
  if (!zone.is_lossy && (zone.placed_count + 1) * pool.get_robot_demand_hz() <=
                            zone.totals.compute_available_hz(kZoneFillLoad)) {
    return std::ranges::find(zones, &zone) - zones.begin();
  }
  return zones.size() + (zone.is_home ? 0 : 1);
}

bool draw_zone_departure(const PoolView& pool, const BrainView& source, Random& random) {
  const ZoneView& zone = pool.get_zones()[source.zone_index];
  const double excess_count = count_excess_robots(pool, zone);
  if ((zone.is_home && pool.get_zones().get_ordered_zones().size() == 1) ||
      excess_count <= count_tolerated_robots(pool, zone)) {
    return false;
  }
  if (zone.is_evacuating()) {
    return true;
  }
  // The robots of the zone's fuller brains leave first, which saves moves within the zone.
  const double zone_fraction = excess_count / zone.placed_count;
  const double brain_fraction = (source.get_mean_load() - pool.get_zone_load(source.zone_index)) /
                                std::max(source.placed_count * source.load_per_robot, 1e-6);
  return random.draw_bernoulli(kRebalancingGain *
                               std::clamp(zone_fraction + brain_fraction, zone_fraction / 4, 1.0));
}

const BrainView* draw_overflow_target(BrainTime now, PoolView& pool,
                                      const JointCompatibility& joints, Random& random) {
  const BrainView* target = nullptr;
  double total_weight = 0;
  for (const std::size_t index : pool.get_subset()) {
    const BrainView& brain = pool.get_brains()[index];
    ZoneView& zone = pool.modify_zones()[brain.zone_index];
    const double weight = (zone.get_allotted_load() - brain.get_mean_load()) * brain.capacity_hz;
    if (!zone.is_home && weight > 0 && count_excess_robots(pool, zone) < -0.5 &&
        PoolView::get_health(now, brain) == BrainHealth::kHealthy && joints.is_preferred(brain) &&
        zone.move_limiter.allows_move(now)) {
      total_weight += weight;
      target = random.draw_bernoulli(weight / total_weight) ? &brain : target;
    }
  }
  if (target != nullptr) {
    pool.modify_zones()[target->zone_index].move_limiter.record_move();
  }
  return target;
}

bool can_return_home(const PoolView& pool, const BrainView& source, bool leaves_zone) {
  const ZoneView& home = pool.get_zones()[ZoneTable::kHomeIndex];
  const double demand_hz =
      (home.placed_count + 1) * pool.get_robot_demand_hz() + home.totals.other_demand_hz;
  const double max_load =
      std::max(kScalingLoad * (1 + 2 * kZoneHysteresis), source.get_mean_load());
  const bool is_urgent = leaves_zone && pool.get_zones()[source.zone_index].is_lossy;
  return is_urgent || demand_hz < max_load * home.totals.capacity_hz ||
         (leaves_zone && count_excess_robots(pool, home) < 2 * count_tolerated_robots(pool, home));
}

}  // namespace fleetbrain
