#include "brain/scheduler/phase_spreading.h"

#include <algorithm>
#include <vector>

namespace fleetbrain {

void compute_phase_errors(BrainTime now, std::span<RobotService* const> robots, Duration period) {
  std::vector<std::pair<Duration, RobotTiming*>> phases;
  phases.reserve(robots.size());
  for (RobotService* robot : robots) {
    RobotTiming& timing = robot->timing;
    const BrainTime arrival_time = timing.due_time + timing.uplink_jitter + timing.reassembly_time;
    phases.emplace_back(((arrival_time - now) % period + period) % period, &timing);
  }
  std::ranges::stable_sort(phases, {}, [](const auto& entry) { return entry.first; });
  const std::int64_t robot_count = std::ssize(phases);
  Duration total_error{};
  for (std::int64_t index = 0; const auto& [phase, timing] : phases) {
    timing->phase_error = period * index++ / robot_count - phase;
    total_error += timing->phase_error;
  }
  for (const auto& [phase, timing] : phases) {
    timing->phase_error -= total_error / robot_count;
  }
}

}  // namespace fleetbrain
