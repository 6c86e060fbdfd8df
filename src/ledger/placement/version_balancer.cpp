#include "ledger/placement/version_balancer.h"

#include "ledger/placement/site_subset.h"
#include "ledger/placement/zone_balancer.h"

namespace fleetbrain {
namespace {

// The move, the site's report of it to the target, and the target's report to the other sites.
constexpr Duration kMoveVisibilityDelay = 3 * kLoadReportInterval;
// A brain takes robots up to this multiple of the mean load, so that a full zone can change too.
constexpr double kMaxLoadRatio = 1.1;

}  // namespace

const BrainView* VersionBalancer::draw_target(BrainTime now, PoolView& pool,
                                              const JointCompatibility& joints,
                                              const BrainView& source, Random& random) {
  std::erase_if(moves_, [&](const Move& move) { return now - move.time >= kMoveVisibilityDelay; });
  // A robot has a brain at home at all times, so one from another zone moves there.
  std::vector<const BrainView*> candidates;
  double load_sum = 0;
  double site_load_sum = 0;
  double serving_count = 0;
  for (const std::size_t index : pool.get_subset()) {
    const BrainView& brain = pool.get_brains()[index];
    if (brain.is_home() && PoolView::get_health(now, brain) == BrainHealth::kHealthy) {
      load_sum += brain.get_mean_load();
      site_load_sum += brain.placed_count * brain.load_per_robot;
      serving_count += brain.report->model().target_version().empty() ? 1 : 0;
      if (joints.is_preferred(brain)) {
        candidates.push_back(&brain);
      }
    }
  }
  if (candidates.empty()) {
    return source.is_home() ? draw_overflow_target(now, pool, joints, random) : nullptr;
  }
  const double max_load = std::max(1.0, kMaxLoadRatio * load_sum / serving_count);
  const double site_share = load_sum > 0 ? site_load_sum / load_sum : 1;
  const BrainView* target = nullptr;
  double total_weight = 0;
  for (const BrainView* brain : candidates) {
    const double spare_count = (max_load - brain->get_mean_load()) / brain->load_per_robot;
    const auto move_count =
        static_cast<double>(std::ranges::count(moves_, brain->id, &Move::target_id));
    if (spare_count > 0 && (move_count == 0 || move_count < site_share * spare_count)) {
      total_weight += spare_count;
      target = random.draw_bernoulli(spare_count / total_weight) ? brain : target;
    }
  }
  if (target != nullptr) {
    moves_.push_back({target->id, now});
  }
  return target;
}

}  // namespace fleetbrain
