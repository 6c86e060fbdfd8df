#include "ledger/placement/brain_balancer.h"

#include "ledger/placement/brain_ranking.h"

namespace fleetbrain {
namespace {

// The hysteresis per unit of distance from the loads at which imbalance lowers a request rate.
constexpr double kHysteresisSlope = 0.25;
// The least hysteresis, as a fraction of the load. It exceeds the noise of the sites' mean demands.
constexpr double kMinHysteresisFraction = 0.05;
// Scales the probability of a move's target that is kSuspect or shares a failure domain with the
// owner: the target is the standby during the move. Above 0, so that every imbalance is corrected.
constexpr double kRiskyTargetWeight = 0.02;

// Imbalance lowers no rate below get_nominal_rate_load(), and above a load of 1 it only shifts
// the reduction between robots, so the hysteresis grows with the distance from that interval.
bool exceeds_hysteresis(const PoolView& pool, const BrainView& source, const BrainView& target,
                        bool is_urgent) {
  const double source_cost = compute_move_cost(source, is_urgent);
  const double target_cost = compute_move_cost(target, is_urgent) + target.load_per_robot;
  const double distance = std::max(pool.get_nominal_rate_load() - source_cost, source_cost - 1);
  const double hysteresis =
      std::max(kHysteresisSlope * distance, kMinHysteresisFraction * source_cost);
  return source_cost - target_cost > source.load_per_robot / 2 + hysteresis;
}

}  // namespace

const BrainView* draw_target(BrainTime now, const PoolView& pool, const JointCompatibility& joints,
                             const BrainView& source, const MoveGoal& goal, Random& random) {
  const auto& [level, is_urgent, excluded] = goal;
  const BrainHealth worst_health = is_urgent ? BrainHealth::kSuspect : BrainHealth::kHealthy;
  const BrainView* target = nullptr;
  double total_weight = 0;
  for (const std::size_t index : pool.get_subset()) {
    const BrainView& brain = pool.get_brains()[index];
    const double cost = compute_move_cost(brain, is_urgent);
    const BrainHealth health = PoolView::get_health(now, brain);
    const bool is_eligible =
        !pool.get_zones()[brain.zone_index].is_evacuating() &&
        (is_urgent ? is_valid_pair(source, brain) : brain.zone_index == source.zone_index);
    if (is_eligible && cost < level && health <= worst_health && brain.id != excluded &&
        (is_urgent ? joints.is_compatible(brain) : joints.is_preferred(brain)) &&
        exceeds_hysteresis(pool, source, brain, is_urgent)) {
      const bool is_risky = health != BrainHealth::kHealthy ||
                            rank_shared_domains(source, brain) > 0 || !joints.is_preferred(brain);
      const double weight =
          (level - cost) * brain.capacity_hz * (is_risky ? kRiskyTargetWeight : 1);
      total_weight += weight;
      target = random.draw_bernoulli(weight / total_weight) ? &brain : target;
    }
  }
  return target;
}

}  // namespace fleetbrain
