#pragma once

#include <array>
#include <deque>

#include "brain/scheduler/rate_plan.h"

namespace fleetbrain {

// Measures the chunks a second that a served robot has recently been sent in time, as a mean over
// the working robots and over the idle ones.
class ChunkRateMeter {
 public:
  // Resets the chunk_count of each robot.
  void record_sample(BrainTime now, const std::vector<RobotService*>& robots);
  // 0 if no robot has been in that state.
  [[nodiscard]] double compute_rate_hz(bool is_working) const;

 private:
  struct Sample {
    BrainTime time;
    // Indexed by RobotDemand::is_working().
    std::array<double, 2> chunk_counts{};
    std::array<double, 2> robot_seconds{};
  };

  std::deque<Sample> samples_;
};

}  // namespace fleetbrain
