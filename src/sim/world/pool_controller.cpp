#include "sim/world/pool_controller.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace fleetbrain::sim {

PoolController::PoolController(const Scenario& scenario)
    : scenario_(scenario),
      max_brain_count_(get_max_brain_count(scenario)),
      locations_(list_initial_brains(scenario)),
      zones_(list_zones(scenario).size(),
             {.site_demands = std::vector<double>(scenario.sites.size())}) {
  for (std::uint32_t brain = 0; brain < locations_.size(); ++brain) {
    zones_[locations_[brain].zone].brains.insert(brain);
  }
}

void PoolController::start_fault(Duration now, const Fault& fault,
                                 const std::vector<std::uint32_t>& brains) {
  faults_.push_back(&fault);
  if (fault.kind == FaultKind::kBrainJoin) {
    start_brains(now, fault.zone, fault.count);
  } else if (removes_brains(fault)) {
    for (const std::uint32_t brain : brains) {
      zones_[locations_[brain].zone].brains.erase(brain);
    }
  }
}

void PoolController::end_fault(const Fault& fault) { std::erase(faults_, &fault); }

std::vector<std::uint32_t> PoolController::poll_due_sites(Duration now) {
  std::vector<std::uint32_t> sites;
  if (now < next_poll_time_) {
    return sites;
  }
  const bool is_first_poll = next_poll_time_ == Duration::min();
  next_poll_time_ = has_autoscaler(scenario_) ? now + kAutoscalerInterval : Duration::max();
  if (next_poll_time_ == Duration::max()) {
    return sites;
  }
  for (std::uint32_t zone = 0; zone < zones_.size(); ++zone) {
    if (is_first_poll) {
      zones_[zone].recent_counts.emplace_back(now, zones_[zone].brains.size());
    }
    scale_zone(now, zone);
  }
  for (std::uint32_t site = 0; site < scenario_.sites.size(); ++site) {
    if (!has_fault(FaultKind::kWanOutage, scenario_.sites[site].home_zone)) {
      sites.push_back(site);
    }
  }
  return sites;
}

void PoolController::set_site_demand(Duration now, std::uint32_t site,
                                     const std::map<std::string, double>& brain_counts) {
  for (std::uint32_t zone = 0; zone < scenario_.zones.size(); ++zone) {
    const auto entry = brain_counts.find(scenario_.zones[zone].name);
    zones_[zone].site_demands[site] = entry == brain_counts.end() ? 0 : entry->second;
    scale_zone(now, zone);
  }
}

std::string PoolController::get_pool_name(const std::string& zone_name) const {
  const auto zone = std::ranges::find(scenario_.zones, zone_name, &ZoneSettings::name);
  return format_pool_name(zone != scenario_.zones.end() ? zone->pool : "");
}

void PoolController::scale_zone(Duration now, std::uint32_t zone_index) {
  const ZoneSettings& settings = scenario_.zones[zone_index];
  Zone& zone = zones_[zone_index];
  if (!settings.is_autoscaled()) {
    return;
  }
  // The margin keeps the rounding error of the sum from adding a brain.
  const double sum = std::reduce(zone.site_demands.begin(), zone.site_demands.end()) - 1e-9;
  const auto count =
      static_cast<std::size_t>(std::clamp<double>(std::ceil(sum), 1, settings.max_brain_count));
  // The previous count has applied until now.
  zone.recent_counts.emplace_back(now, std::max(count, std::exchange(zone.count, count)));
  while (zone.recent_counts.front().first + kScaleDownDelay <= now) {
    zone.recent_counts.pop_front();
  }
  if (has_fault(FaultKind::kWanOutage, zone_index)) {
    return;
  }
  if (zone.brains.size() < count) {
    start_brains(now, zone_index, count - zone.brains.size());
  }
  const std::size_t max_count = std::ranges::max(zone.recent_counts, {}, [](const auto& entry) {
                                  return entry.second;
                                }).second;
  while (zone.brains.size() > max_count) {
    events_.emplace_back(BrainTerminationEvent{now, *zone.brains.rbegin()});
    zone.brains.erase(*zone.brains.rbegin());
  }
}

void PoolController::start_brains(Duration now, std::uint32_t zone_index, std::size_t count) {
  if (has_fault(FaultKind::kZoneStockout, zone_index)) {
    return;
  }
  Zone& zone = zones_[zone_index];
  const IndexRange racks = get_zone_racks(scenario_, zone_index);
  std::vector<std::uint32_t> rack_sizes(racks.count);
  for (const std::uint32_t brain : zone.brains) {
    ++rack_sizes[locations_[brain].rack - racks.first];
  }
  for (; count > 0; --count) {
    const auto brain = static_cast<std::uint32_t>(locations_.size());
    if (brain == max_brain_count_) {
      events_.emplace_back(
          RunErrorEvent{now, fmt::format("the run has started its limit of {} brains", brain)});
      break;
    }
    const auto emptiest = std::ranges::min_element(rack_sizes);
    ++*emptiest;
    const auto rack = racks.first + static_cast<std::uint32_t>(emptiest - rack_sizes.begin());
    locations_.push_back({zone_index, rack});
    zone.brains.insert(brain);
    events_.emplace_back(BrainStartEvent{now, brain, zone_index, rack});
  }
  zone.recent_counts.emplace_back(now, zone.brains.size());
}

bool PoolController::has_fault(FaultKind kind, std::uint32_t zone) const {
  return std::ranges::any_of(
      faults_, [&](const Fault* fault) { return fault->kind == kind && fault->zone == zone; });
}

}  // namespace fleetbrain::sim
