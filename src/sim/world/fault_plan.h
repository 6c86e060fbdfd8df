#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "fleetbrain/result.h"
#include "sim/scenario/zones.h"

namespace fleetbrain::sim {

struct FaultStep {
  enum class Kind : std::uint8_t {
    kEnd,     // The end of the fault's duration, or the restart after a kill or a drain.
    kResume,  // The end of the pause with which a brain_zombie fault begins.
    kStart,
  };
  Duration at{};  // From the start of the measured time.
  Kind kind = Kind::kStart;
  std::uint32_t fault = 0;  // Index into Scenario::faults.
};

// Returns the steps of all faults in time order. A permanent or instant fault has no kEnd.
std::vector<FaultStep> plan_fault_steps(const Scenario& scenario);

// Returns, for each fault, its robots as indices into list_robots(scenario). Restarts, pauses and
// clones draw theirs among the robots that no other such fault holds at the time. Fails if a site
// has too few of those.
Result<std::vector<std::vector<std::uint32_t>>> plan_fault_robots(const Scenario& scenario);

bool targets_brains(const Fault& fault);

// Whether `target` can resolve to `brain`, whichever brains lead and live by then. `members` holds
// the brains of each site's replicas.
bool may_target_brain(const FaultTarget& target,
                      const std::vector<std::vector<std::uint32_t>>& members, std::uint32_t brain,
                      const BrainLocation& location);

// The cluster at the time when a fault fires.
struct ClusterView {
  std::vector<bool> is_live;                          // Per brain: its process exists.
  std::vector<std::vector<std::uint32_t>> members;    // Per site.
  std::vector<std::optional<std::uint32_t>> leaders;  // Per site: the current or the last leader.
  std::vector<BrainLocation> further_brains{};        // Those from Scenario::brains.count on.
};

// Returns the brains of a fault for which targets_brains holds, in ascending order. Only a
// partition includes brains that are not live. Fails if too few brains match.
Result<std::vector<std::uint32_t>> resolve_target(const Scenario& scenario,
                                                  std::uint32_t fault_index,
                                                  const ClusterView& view);

}  // namespace fleetbrain::sim
