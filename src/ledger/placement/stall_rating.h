#pragma once

#include <span>

#include "ledger/placement/brain_view.h"

// Keeps robots off the brains whose machines stall, as far as the other brains have room. See
// journal/decisions/placement/slow_machines.md.
namespace fleetbrain {

// Sets BrainView::is_stalling. A brain is compared with the better ones of `brains`, so that stalls
// that all machines share move no robot and request no further brain.
void mark_stalling_brains(std::span<BrainView* const> brains);

// Returns the fraction of the stalling brains' capacity that the demand on `brains` needs besides
// the other brains. It stays at `previous_usage` while that is about right.
double compute_stalling_usage(std::span<BrainView* const> brains, double robot_demand_hz,
                              double previous_usage);

}  // namespace fleetbrain
