#include "ledger/leader/switch_planner.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "ledger/placement/site_subset.h"
#include "protocol/rollout_order.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

// Until the brain's report shows the order.
constexpr Duration kOrderConfirmationTime = 4 * kLoadReportInterval;
// One brain at a time may change up to get_max_tolerable_load, and several up to this load.
constexpr double kMaxParallelLoad = 0.9;
// At most one in this many brains of a zone changes at a time.
constexpr std::size_t kBrainsPerChange = 5;

struct ZoneCounts {
  std::size_t brain_count = 0;
  std::size_t changing_count = 0;
  std::size_t new_count = 0;  // Those that have the new version, or change to it.
  std::map<std::uint32_t, std::size_t> new_counts_by_rack;
};

// The pool as it will be while the chosen brains change.
class SwitchBudget {
 public:
  SwitchBudget(const std::vector<RolloutBrain>& brains, const ControlConfig& control)
      : max_load_(get_max_tolerable_load(control)) {
    for (const RolloutBrain& brain : brains) {
      ++zones[brain.zone].brain_count;
      demand_hz_ += brain.report.demand_hz();
      if (is_available(brain)) {
        ++serving_count_;
        capacity_hz_ += brain.report.capacity_hz();
      }
    }
  }

  // Whether the other brains carry all robots without `brain`.
  [[nodiscard]] bool can_spare(const RolloutBrain& brain, bool has_started) const {
    const bool is_counted = is_available(brain);
    if (!is_counted && !brain.is_changing()) {
      return true;
    }
    const double capacity_hz = capacity_hz_ - (is_counted ? brain.report.capacity_hz() : 0);
    const double max_load =
        has_started || changing_count == 0 ? max_load_ : std::min(kMaxParallelLoad, max_load_);
    // A brain that has never had a robot has not measured its capacity.
    return serving_count_ > (is_counted ? 1 : 0) &&
           (capacity_hz <= 0 || demand_hz_ <= max_load * capacity_hz);
  }

  void add_change(const RolloutBrain& brain) {
    ++changing_count;
    ++zones[brain.zone].changing_count;
    if (is_available(brain)) {
      --serving_count_;
      capacity_hz_ -= brain.report.capacity_hz();
    }
  }

  void add_new_brain(const RolloutBrain& brain) {
    ++new_count;
    ++zones[brain.zone].new_count;
    ++zones[brain.zone].new_counts_by_rack[brain.rack];
  }

  std::map<std::string, ZoneCounts> zones;
  std::size_t changing_count = 0;
  std::size_t new_count = 0;

 private:
  static bool is_available(const RolloutBrain& brain) {
    return brain.report.can_serve() && !brain.is_changing() && !brain.has_path_fault;
  }

  double max_load_;
  std::size_t serving_count_ = 0;
  double demand_hz_ = 0;
  double capacity_hz_ = 0;
};

// A brain with a third version first gets the stable one.
const std::string& get_goal_version(const proto::Rollout& rollout, const RolloutBrain& brain) {
  const std::string& version = brain.report.model_version();
  return is_rollout_running(rollout) &&
                 (version == rollout.old_version() || version == rollout.new_version())
             ? rollout.new_version()
             : get_stable_version(rollout);
}

}  // namespace

void SwitchPlanner::update_orders(BrainTime now, const proto::Rollout& rollout,
                                  const std::vector<RolloutBrain>& brains, std::size_t new_count,
                                  const ControlConfig& control) {
  const bool is_running = is_rollout_running(rollout);
  const std::map<BrainId, Order> previous_orders = std::exchange(orders_, {});
  obstacle_.clear();
  SwitchBudget budget(brains, control);
  std::vector<const RolloutBrain*> candidates;
  bool has_loaded_goal = !is_running;
  for (const RolloutBrain& brain : brains) {
    const std::string& goal = get_goal_version(rollout, brain);
    const auto order = previous_orders.find(brain.id);
    const bool is_done = brain.report.model_version() == goal;
    const bool is_ordered = !is_done && order != previous_orders.end() &&
                            order->second.version == goal &&
                            now - order->second.time < kOrderConfirmationTime;
    has_loaded_goal |= brain.serves_version(rollout.new_version());
    if (brain.is_changing() || is_ordered) {
      if ((is_ordered || brain.report.model().target_version() == goal) &&
          budget.can_spare(brain, /*has_started=*/true)) {
        orders_[brain.id] = {goal, is_ordered ? order->second.time : now};
      }
      budget.add_change(brain);
    } else if (!is_done && !brain.report.model().obstacle().empty()) {
      obstacle_ = fmt::format("brain {}: {}", brain.id.value, brain.report.model().obstacle());
    } else if (!is_done) {
      candidates.push_back(&brain);
    }
    // An operator can have drained a brain with the new version.
    if (goal == rollout.new_version() &&
        (brain.is_changing() || is_ordered || (is_done && brain.report.can_serve()))) {
      budget.add_new_brain(brain);
    }
  }
  // The new version spreads evenly over the zones and their racks, and starts at home.
  const auto rank_candidate = [&](const RolloutBrain* brain) {
    ZoneCounts& zone = budget.zones[brain->zone];
    return std::tuple(
        zone.changing_count >= std::max<std::size_t>(zone.brain_count / kBrainsPerChange, 1),
        is_running && get_goal_version(rollout, *brain) == rollout.new_version(),
        brain->report.can_serve() != is_running,
        static_cast<double>(zone.new_count) / static_cast<double>(zone.brain_count),
        !brain->is_home, zone.new_counts_by_rack[brain->rack],
        Random(rollout.id(), brain->id.value)());
  };
  // A version that does not load then costs one brain.
  while (!candidates.empty() && (has_loaded_goal || budget.changing_count == 0)) {
    const auto best = std::ranges::min_element(candidates, {}, rank_candidate);
    const RolloutBrain& brain = **best;
    const std::string& goal = get_goal_version(rollout, brain);
    if (get<0>(rank_candidate(&brain)) ||
        (is_running && goal == rollout.new_version() && budget.new_count >= new_count)) {
      break;
    }
    if (!budget.can_spare(brain, /*has_started=*/false)) {
      if (budget.changing_count == 0) {
        obstacle_ = fmt::format("the other brains cannot carry the robots of brain {}; add a brain",
                                brain.id.value);
      }
      break;
    }
    orders_[brain.id] = {goal, now};
    budget.add_change(brain);
    if (goal == rollout.new_version()) {
      budget.add_new_brain(brain);
    }
    candidates.erase(best);
  }
}

std::string SwitchPlanner::get_target_version(BrainId brain_id) const {
  const auto order = orders_.find(brain_id);
  return order != orders_.end() ? order->second.version : "";
}

}  // namespace fleetbrain
