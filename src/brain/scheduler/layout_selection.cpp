#include "brain/scheduler/layout_selection.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <tuple>

namespace fleetbrain {
namespace {

// An excluded layout returns at once below this fraction of max_cycle_time, and otherwise after it
// has fitted for kReadmitDelay. It displaces another one only with kDisplacementRatio times its
// robots. The selection therefore rarely changes.
constexpr double kReadmitFraction = 0.9;
constexpr Duration kReadmitDelay = 1s;
constexpr double kDisplacementRatio = 1.5;

struct Layout {
  std::size_t hash = 0;
  std::vector<RobotService*> robots;
  std::size_t unheld_count = 0;
  std::size_t served_count = 0;  // Of unheld_count.
  ShedRank rank = ShedRank::kIdle;
  std::size_t rank_count = 0;  // The robots that have `rank`, which is the highest.
  bool was_selected = false;
  BrainTime fit_time = BrainTime::max();

  void add_robot(BrainTime now, RobotService* robot) {
    robots.push_back(robot);
    if (!robot->demand.is_held) {
      ++unheld_count;
      served_count += robot->state == ServiceState::kServed ? 1 : 0;
    }
    if (robot->demand.shed_rank > rank) {
      rank = robot->demand.shed_rank;
      rank_count = 0;
    }
    rank_count += robot->demand.shed_rank == rank ? 1 : 0;
    const LayoutState& state = robot->layout;
    was_selected |= !state.is_excluded;
    fit_time = std::min(fit_time, state.fit_time.value_or(now));
  }

  [[nodiscard]] auto get_priority() const {
    return std::tuple(rank == ShedRank::kTask, unheld_count > 0, rank,
                      static_cast<double>(rank_count) * (was_selected ? kDisplacementRatio : 1));
  }

  void store_selection(bool is_selected, bool fits) const {
    for (RobotService* robot : robots) {
      LayoutState& state = robot->layout;
      state.is_excluded = !is_selected;
      state.fit_time = fits && !is_selected ? std::optional(fit_time) : std::nullopt;
    }
  }
};

// In the order of their first robots. Refused robots must not displace others. A held robot sends
// no observation, so it counts for the layout of its newest task, which the next one will need.
std::vector<Layout> group_by_layout(BrainTime now, const std::vector<RobotService*>& robots) {
  std::vector<Layout> layouts;
  boost::unordered_flat_map<std::size_t, std::size_t> indices;
  for (RobotService* robot : robots) {
    const std::optional<std::size_t> hash =
        robot->demand.is_held ? robot->layout.task_hash : robot->demand.layout_hash;
    if (!hash || robot->demand.is_refused) {
      robot->layout.is_excluded = false;
      continue;
    }
    const auto [entry, is_new] = indices.try_emplace(*hash, layouts.size());
    (is_new ? layouts.emplace_back(*hash) : layouts[entry->second]).add_robot(now, robot);
  }
  return layouts;
}

}  // namespace

bool LayoutSelection::would_exclude(const RobotService& robot) const {
  return robot.layout.is_excluded && is_full &&
         std::ranges::count(selected_hashes, robot.demand.layout_hash) == 0;
}

LayoutSelection select_layouts(BrainTime now, const std::vector<RobotService*>& robots,
                               const WorkerPool& workers, std::size_t worker_count,
                               Duration max_cycle_time) {
  std::vector<Layout> layouts = group_by_layout(now, robots);
  std::ranges::stable_sort(layouts, std::greater{}, &Layout::get_priority);
  const CostModel& cost_model = workers.get_cost_model();
  const Duration max_total_time = scale_duration(max_cycle_time, static_cast<double>(worker_count));
  LayoutSelection selection;
  Duration total_time{};
  for (const Layout& layout : layouts) {
    const Duration batch_time = cost_model.predict_likely_time(
        std::clamp<std::size_t>(layout.served_count > 0 ? layout.served_count : layout.unheld_count,
                                1, workers.get_max_batch_size()));
    const bool fits = total_time + batch_time <= max_total_time;
    const bool is_selected =
        selection.selected_hashes.size() < worker_count ||
        total_time + batch_time <= scale_duration(max_total_time, kReadmitFraction) ||
        (fits && (layout.was_selected || now - layout.fit_time >= kReadmitDelay));
    if (is_selected) {
      total_time += batch_time;
      selection.selected_hashes.push_back(layout.hash);
    }
    layout.store_selection(is_selected, fits);
  }
  selection.is_full = selection.selected_hashes.size() >= worker_count &&
                      total_time + cost_model.predict_likely_time(1) > max_total_time;
  return selection;
}

}  // namespace fleetbrain
