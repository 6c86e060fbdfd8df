#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "sim/scenario/scenario.h"

// Where a scenario's brains are. A scenario without [[zones]] has the one zone 0.
namespace fleetbrain::sim {

inline constexpr std::uint32_t kMaxBrainCount = 10'000;
// The autoscaler's period, the time for which a lower demand must last, and its grace period.
inline constexpr Duration kAutoscalerInterval = 5s;
inline constexpr Duration kScaleDownDelay = 30s;
inline constexpr Duration kScaleDownNotice = 30s;

struct BrainLocation {
  std::uint32_t zone = 0;
  std::uint32_t rack = 0;  // Among those of all zones.
};

struct IndexRange {
  std::uint32_t first = 0;
  std::uint32_t count = 0;
};

// Scenario::zones, or one zone that holds all of Scenario::brains.
std::vector<ZoneSettings> list_zones(const Scenario& scenario);

// Of the brains that run at the start.
IndexRange get_zone_brains(const Scenario& scenario, std::uint32_t zone);
IndexRange get_zone_racks(const Scenario& scenario, std::uint32_t zone);
std::vector<BrainLocation> list_initial_brains(const Scenario& scenario);

// Of each brain in the zone.
std::uint32_t get_worker_count(const Scenario& scenario, std::uint32_t zone);

// Whether the zone is no site's home, so that all sites may use it.
bool is_common_zone(const Scenario& scenario, std::uint32_t zone);

// Whether the configuration file lists the brain. The others join by themselves.
bool is_listed_brain(const Scenario& scenario, std::uint32_t brain);

bool has_autoscaler(const Scenario& scenario);

// A bound on the initial and the further brains of a run together, at most kMaxBrainCount.
std::uint32_t get_max_brain_count(const Scenario& scenario);

inline bool is_wan_fault(const Fault& fault) {
  return fault.kind == FaultKind::kWanOutage || fault.kind == FaultKind::kWanDegrade;
}

// The zone's link under `faults`, of any kind, in the order of their starts. Absent in an outage.
std::optional<WanSettings> apply_wan_faults(const Scenario& scenario, std::uint32_t zone,
                                            std::span<const Fault* const> faults);

}  // namespace fleetbrain::sim
