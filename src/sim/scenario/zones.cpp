#include "sim/scenario/zones.h"

#include <algorithm>

namespace fleetbrain::sim {
namespace {

IndexRange get_zone_range(const Scenario& scenario, std::uint32_t zone,
                          std::uint32_t ZoneSettings::*count) {
  IndexRange range{0, scenario.zones[zone].*count};
  for (std::uint32_t earlier = 0; earlier < zone; ++earlier) {
    range.first += scenario.zones[earlier].*count;
  }
  return range;
}

}  // namespace

std::vector<ZoneSettings> list_zones(const Scenario& scenario) {
  if (!scenario.zones.empty()) {
    return scenario.zones;
  }
  return {{.brain_count = scenario.brains.count, .rack_count = scenario.brains.rack_count}};
}

IndexRange get_zone_brains(const Scenario& scenario, std::uint32_t zone) {
  return scenario.zones.empty() ? IndexRange{0, scenario.brains.count}
                                : get_zone_range(scenario, zone, &ZoneSettings::brain_count);
}

IndexRange get_zone_racks(const Scenario& scenario, std::uint32_t zone) {
  return scenario.zones.empty() ? IndexRange{0, scenario.brains.rack_count}
                                : get_zone_range(scenario, zone, &ZoneSettings::rack_count);
}

std::vector<BrainLocation> list_initial_brains(const Scenario& scenario) {
  std::vector<BrainLocation> brains;
  BrainLocation first;
  for (const ZoneSettings& zone : list_zones(scenario)) {
    for (std::uint32_t index = 0; index < zone.brain_count; ++index) {
      brains.push_back(
          {first.zone, first.rack + get_range_index(index, zone.brain_count, zone.rack_count)});
    }
    first = {first.zone + 1, first.rack + zone.rack_count};
  }
  return brains;
}

std::uint32_t get_worker_count(const Scenario& scenario, std::uint32_t zone) {
  const std::uint32_t default_count = scenario.brains.worker_count;
  return scenario.zones.empty() ? default_count
                                : scenario.zones[zone].worker_count.value_or(default_count);
}

bool is_common_zone(const Scenario& scenario, std::uint32_t zone) {
  return std::ranges::count(scenario.sites, zone, &SiteSettings::home_zone) == 0;
}

bool is_listed_brain(const Scenario& scenario, std::uint32_t brain) {
  std::uint32_t end = 0;
  for (const ZoneSettings& zone : scenario.zones) {
    if (end += zone.brain_count; brain < end) {
      return !zone.is_ephemeral;
    }
  }
  return brain < scenario.brains.count;
}

bool has_autoscaler(const Scenario& scenario) {
  return std::ranges::any_of(scenario.zones, &ZoneSettings::is_autoscaled);
}

std::uint32_t get_max_brain_count(const Scenario& scenario) {
  // An autoscaler can start all of a zone's brains once, and again after each reduction or loss.
  std::int64_t refill_count =
      1 + (scenario.warmup + scenario.duration + scenario.drain) / kScaleDownDelay;
  std::int64_t count = scenario.brains.count;
  for (const Fault& fault : scenario.faults) {
    count += fault.kind == FaultKind::kBrainJoin ? fault.count : 0;
    refill_count += removes_brains(fault) ? 1 : 0;
  }
  for (const ZoneSettings& zone : scenario.zones) {
    count += refill_count * zone.max_brain_count;
  }
  return static_cast<std::uint32_t>(std::min<std::int64_t>(count, kMaxBrainCount));
}

std::optional<WanSettings> apply_wan_faults(const Scenario& scenario, std::uint32_t zone,
                                            std::span<const Fault* const> faults) {
  WanSettings wan = scenario.zones.empty() ? WanSettings{} : scenario.zones[zone].wan;
  for (const Fault* fault : faults) {
    if (!is_wan_fault(*fault) || fault->zone != zone) {
      continue;
    }
    if (fault->kind == FaultKind::kWanOutage) {
      return std::nullopt;
    }
    const WanOverrides& overrides = fault->wan;
    wan = {overrides.delay.value_or(wan.delay), overrides.mbit_s.value_or(wan.mbit_s),
           overrides.loss.value_or(wan.loss),
           overrides.max_packet_bytes.value_or(wan.max_packet_bytes)};
  }
  return wan;
}

}  // namespace fleetbrain::sim
