#include "brain/scheduler/chunk_rate_meter.h"

#include <utility>

namespace fleetbrain {
namespace {

constexpr Duration kChunkRateWindow = 3s;

}  // namespace

void ChunkRateMeter::record_sample(BrainTime now, const std::vector<RobotService*>& robots) {
  const double seconds = samples_.empty() ? 0 : to_seconds(now - samples_.back().time);
  Sample& sample = samples_.emplace_back(Sample{.time = now});
  for (RobotService* robot : robots) {
    const std::uint32_t chunk_count = std::exchange(robot->chunk_count, 0);
    if (robot->state == ServiceState::kServed) {
      const std::size_t index = robot->demand.is_working() ? 1 : 0;
      sample.chunk_counts[index] += chunk_count;
      sample.robot_seconds[index] += seconds;
    }
  }
  while (now - samples_.front().time >= kChunkRateWindow) {
    samples_.pop_front();
  }
}

double ChunkRateMeter::compute_rate_hz(bool is_working) const {
  const std::size_t index = is_working ? 1 : 0;
  double chunk_count = 0;
  double robot_seconds = 0;
  for (const Sample& sample : samples_) {
    chunk_count += sample.chunk_counts[index];
    robot_seconds += sample.robot_seconds[index];
  }
  return robot_seconds > 0 ? chunk_count / robot_seconds : 0;
}

}  // namespace fleetbrain
