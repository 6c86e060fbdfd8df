#pragma once

#include <vector>

#include "brain/robot_entry.h"
#include "brain/scheduler/worker_pool.h"

namespace fleetbrain {

struct LayoutSelection {
  std::vector<std::size_t> selected_hashes;
  bool is_full = false;  // One more layout would not fit, even with a batch of one robot.

  // Whether a robot that left this brain with an excluded layout would be excluded again.
  [[nodiscard]] bool would_exclude(const RobotService& robot) const;
};

// A batch holds one layout. Selects layouts while one batch of each takes at most `max_cycle_time`
// in total, and sets LayoutState::is_excluded for the robots of the others. One layout for each
// worker is always selected. Layouts are selected by ShedRank, and then by size.
LayoutSelection select_layouts(BrainTime now, const std::vector<RobotService*>& robots,
                               const WorkerPool& workers, std::size_t worker_count,
                               Duration max_cycle_time);

}  // namespace fleetbrain
