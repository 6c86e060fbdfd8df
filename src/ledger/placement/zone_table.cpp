#include "ledger/placement/zone_table.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// Outlasts an outage of the zone, so that an autoscaler keeps getting a value for it.
constexpr Duration kEmptyZoneLifetime = 1h;
// A zone overtakes another only with a round trip below this fraction of the other's.
constexpr double kReorderingFraction = 0.75;
constexpr Duration kLossWindow = 3s;
// One interruption makes one report of each brain late. This many more indicate a lasting loss.
constexpr int kExcessLateReportCount = 4;

bool is_clearly_nearer(const ZoneView& zone, const ZoneView& other) {
  return zone.round_trip > 0s &&
         (other.round_trip == 0s ||
          zone.round_trip + 1ms < scale_duration(other.round_trip, kReorderingFraction));
}

}  // namespace

void ZoneTable::update_config(BrainTime now, const ClusterConfig& config, const SiteConfig& site) {
  for (ZoneView* zone : ordered_zones_) {
    zone->is_allowed = zone->name != site.home_zone && config.is_zone_allowed(site, zone->name);
  }
  ZoneView& home = zones_[kHomeIndex];
  home.name = site.home_zone;
  home.is_home = home.is_allowed = true;
  std::erase_if(ordered_zones_, [](const ZoneView* zone) { return !zone->is_allowed; });
  if (ordered_zones_.empty()) {
    ordered_zones_.push_back(&home);
  }
  named_zones_ = site.overflow_zones.value_or(std::vector<std::string>{});
  for (const std::string& name : named_zones_) {
    // Such a zone can only be meant for joining brains, so it is asked for them even while empty.
    zones_[add_zone(now, name)].has_joined_brains |=
        std::ranges::count(config.brains, name, &BrainConfig::zone) == 0;
  }
}

std::size_t ZoneTable::add_zone(BrainTime now, std::string_view name) {
  auto zone = std::ranges::find_if(
      zones_, [&](const ZoneView& entry) { return entry.is_allowed && entry.name == name; });
  if (zone == zones_.end()) {
    zone = std::ranges::find(zones_.begin() + kExcludedIndex + 1, zones_.end(), false,
                             &ZoneView::is_allowed);
    zone = zone != zones_.end() ? zone : zones_.emplace(zone);
    *zone = {.name = std::string(name), .is_allowed = true, .last_brain_time = now};
    ordered_zones_.push_back(&*zone);
  }
  return zone - zones_.begin();
}

void ZoneTable::reset_totals(BrainTime now) {
  for (ZoneView& zone : zones_) {
    zone.totals = zone.joined_totals = {};
    zone.demand_hz = zone.allotted_hz = 0;
    zone.placed_count = 0;
    zone.is_allowed &= zone.is_home || now - zone.last_brain_time < kEmptyZoneLifetime ||
                       std::ranges::count(named_zones_, zone.name) > 0;
  }
  std::erase_if(ordered_zones_, [](const ZoneView* zone) { return !zone->is_allowed; });
}

// One pass of a bubble sort for each call suffices, and needs no strict weak ordering.
void ZoneTable::sort_zones() {
  for (std::size_t index = 2; index < ordered_zones_.size(); ++index) {
    if (is_clearly_nearer(*ordered_zones_[index], *ordered_zones_[index - 1])) {
      std::swap(ordered_zones_[index], ordered_zones_[index - 1]);
    }
  }
}

// Late reports from the home zone mean that the leader itself is slow.
void ZoneTable::detect_losses(BrainTime now) {
  const auto has_late_reports = [](const ZoneView& zone, double fraction) {
    return static_cast<double>(zone.late_report_times.size()) >=
           fraction * (zone.totals.brain_count + kExcessLateReportCount);
  };
  for (ZoneView& zone : zones_) {
    std::erase_if(zone.late_report_times, [&](BrainTime time) { return now - time > kLossWindow; });
    zone.is_lossy = !zone.is_home && !has_late_reports(zones_[kHomeIndex], 0.5) &&
                    has_late_reports(zone, zone.is_lossy ? 0.5 : 1);
  }
}

}  // namespace fleetbrain
