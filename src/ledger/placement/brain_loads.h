#pragma once

#include "ledger/placement/placement.h"
#include "ledger/placement/pool_view.h"

namespace fleetbrain {

// See Placement::get_brain_loads.
inline std::vector<BrainLoad> list_brain_loads(BrainTime now, const PoolView& pool) {
  std::vector<BrainLoad> loads;
  for (const BrainView& brain : pool.get_brains()) {
    // A brain that is outside the subset stops reporting when it leaves, or is no longer needed.
    if (!brain.is_in_subset && PoolView::is_lost(now, brain)) {
      continue;
    }
    if (brain.report && brain.is_allowed()) {
      const BrainTime fault_end_time =
          std::max(brain.suspect_until, pool.get_zones()[brain.zone_index].path_failure_end_time);
      loads.push_back(
          {*brain.report, PoolView::is_lost(now, brain), !brain.is_home() && now < fault_end_time});
    } else if (brain.weight > 0 && PoolView::is_lost(now, brain)) {
      loads.push_back({.is_lost = true});
      loads.back().report.set_brain_id(brain.id.value);
    }
  }
  return loads;
}

}  // namespace fleetbrain
