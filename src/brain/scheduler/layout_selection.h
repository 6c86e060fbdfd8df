#pragma once

#include <vector>

#include "brain/robot_entry.h"
#include "brain/scheduler/worker_pool.h"

namespace fleetbrain {

// A batch holds one layout, so layouts take turns. Sets is_layout_excluded for the robots of the
// smallest layouts, until one batch of each other layout takes at most `max_cycle_time` in total.
// The largest layout is never excluded.
void select_layouts(const std::vector<RobotService*>& robots, const WorkerPool& workers,
                    std::size_t worker_count, Duration max_cycle_time);

}  // namespace fleetbrain
