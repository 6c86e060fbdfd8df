#include "brain/scheduler/layout_selection.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

namespace fleetbrain {
namespace {

// An excluded layout returns only below this fraction of max_cycle_time, and displaces another one
// only with this many times its robots, so that the selection rarely changes.
constexpr double kReadmitFraction = 0.9;
constexpr double kDisplacementRatio = 1.5;

struct Layout {
  std::vector<RobotService*> robots;
  std::size_t served_count = 0;
  bool was_selected = false;

  // The highest ShedRank, and the weighted number of the robots that have it.
  [[nodiscard]] std::pair<ShedRank, double> get_priority() const {
    const auto get_rank = [](const RobotService* robot) { return robot->demand.shed_rank; };
    const ShedRank rank = get_rank(std::ranges::max(robots, {}, get_rank));
    return {rank, static_cast<double>(std::ranges::count(robots, rank, get_rank)) *
                      (was_selected ? kDisplacementRatio : 1)};
  }
};

// In the order of their first robots. Held robots need no batch, and refused ones must not displace
// others.
std::vector<Layout> group_by_layout(const std::vector<RobotService*>& robots) {
  std::vector<Layout> layouts;
  boost::unordered_flat_map<std::size_t, std::size_t> indices;
  for (RobotService* robot : robots) {
    if (robot->demand.is_held || robot->demand.is_refused) {
      robot->is_layout_excluded = false;
      continue;
    }
    const auto [entry, is_new] = indices.try_emplace(robot->demand.layout_hash, layouts.size());
    Layout& layout = is_new ? layouts.emplace_back() : layouts[entry->second];
    layout.robots.push_back(robot);
    layout.served_count += robot->state == ServiceState::kServed ? 1 : 0;
    layout.was_selected |= !robot->is_layout_excluded;
  }
  return layouts;
}

}  // namespace

void select_layouts(const std::vector<RobotService*>& robots, const WorkerPool& workers,
                    std::size_t worker_count, Duration max_cycle_time) {
  std::vector<Layout> layouts = group_by_layout(robots);
  std::ranges::stable_sort(layouts, std::greater{}, &Layout::get_priority);
  Duration total_time{};
  std::size_t selected_count = 0;
  for (const Layout& layout : layouts) {
    const Duration batch_time = workers.get_cost_model().predict_likely_time(
        std::min(layout.served_count > 0 ? layout.served_count : layout.robots.size(),
                 workers.get_max_batch_size()));
    const Duration max_total_time =
        scale_duration(max_cycle_time, static_cast<double>(worker_count) *
                                           (layout.was_selected ? 1 : kReadmitFraction));
    const bool is_selected =
        selected_count < worker_count || total_time + batch_time <= max_total_time;
    if (is_selected) {
      total_time += batch_time;
      ++selected_count;
    }
    for (RobotService* robot : layout.robots) {
      robot->is_layout_excluded = !is_selected;
    }
  }
}

}  // namespace fleetbrain
