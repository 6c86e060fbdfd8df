#pragma once

#include <vector>

#include "brain/robot_entry.h"
#include "brain/scheduler/worker_pool.h"

namespace fleetbrain {

// A batch holds one layout, so layouts take turns. Selects them by ShedRank and then by size, while
// one batch of each takes at most `max_cycle_time` in total, and sets is_layout_excluded for the
// robots of the others. One layout for each worker is always selected.
void select_layouts(const std::vector<RobotService*>& robots, const WorkerPool& workers,
                    std::size_t worker_count, Duration max_cycle_time);

}  // namespace fleetbrain
