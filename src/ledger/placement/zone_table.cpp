#include "ledger/placement/zone_table.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// Outlasts an outage of the zone, so that an autoscaler keeps getting a value for it.
constexpr Duration kEmptyZoneLifetime = 1h;
// A zone overtakes another only with a round trip below this fraction of the other's.
constexpr double kReorderingFraction = 0.75;
// A CUSUM test. A late report adds 1 to the score, which so rises above 9% of late reports.
constexpr double kPunctualReportScore = -0.1;
constexpr double kLossyScore = 4;
constexpr double kMaxLateReportScore = 2 * kLossyScore;
// Each robot syncs once in this time, so it counts about once.
constexpr Duration kPathFaultWindow = 1s;
constexpr Duration kPathFailureDuration = 3s;
constexpr std::size_t kMinPathFaultCount = 3;
constexpr double kMinPathFaultFraction = 0.02;
// A fault of the site's own network shows in the home zone too.
constexpr double kMinPathFaultRatio = 4;

// A robot that has reported a fault has usually left the zone.
double compute_path_fault_fraction(const ZoneView& zone) {
  const auto fault_count = static_cast<double>(zone.path_fault_times.size());
  return fault_count / std::max(zone.placed_count + fault_count, 1.0);
}

bool has_failed_paths(const ZoneView& zone, const ZoneView& home) {
  const double fraction = compute_path_fault_fraction(zone);
  return (zone.path_fault_times.size() >= kMinPathFaultCount || fraction >= 0.5) &&
         fraction >= std::max(kMinPathFaultFraction,
                              kMinPathFaultRatio * compute_path_fault_fraction(home));
}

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
    zone.totals = zone.listed_totals = zone.joined_totals = {};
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

void ZoneTable::record_report(std::size_t zone_index, bool is_late) {
  double& score = zones_[zone_index].late_report_score;
  score = std::clamp(score + (is_late ? 1 : kPunctualReportScore), 0.0, kMaxLateReportScore);
}

void ZoneTable::detect_losses(BrainTime now) {
  // Late reports from the home zone mean that the leader itself is slow.
  const bool is_leader_slow = zones_[kHomeIndex].late_report_score > kLossyScore / 4;
  for (ZoneView& zone : zones_) {
    zone.late_report_score = is_leader_slow && !zone.is_home ? 0 : zone.late_report_score;
    std::erase_if(zone.path_fault_times,
                  [&](BrainTime time) { return now - time > kPathFaultWindow; });
    if (has_failed_paths(zone, zones_[kHomeIndex])) {
      zone.path_failure_end_time = now + kPathFailureDuration;
    }
    const bool has_failed = now < zone.path_failure_end_time;
    // Only robots can show that the failure has ended, so few of them return at first.
    if (has_failed) {
      zone.move_limiter.restart_slow_start(now);
    }
    zone.is_lossy = !zone.is_home &&
                    (has_failed || zone.late_report_score >= (zone.is_lossy ? 1 : kLossyScore));
  }
}

}  // namespace fleetbrain
