#include "brain/sent_chunk.h"

#include <algorithm>

#include "motion/interpolation.h"

namespace fleetbrain {

void splice_chunk(SentChunk& chunk, RobotTime observation_time, PolicyInput& input) {
  Trajectory& committed = input.committed_motion;
  const std::size_t joint_count = committed.joint_count;
  Trajectory& source = chunk.trajectory;
  if (source.joint_count != joint_count || source.step <= 0ns ||
      source.positions.size() % joint_count != 0 ||
      (!source.velocities.empty() && source.velocities.size() != source.positions.size())) {
    return;  // The robot rejects such a chunk.
  }
  if (chunk.start_time < observation_time) {
    return;  // It is in the committed motion already, or the robot will drop it as late.
  }
  estimate_missing_velocities(source);
  std::vector<double> positions(joint_count);
  std::vector<double> velocities(joint_count);
  RobotTime time = observation_time;
  for (std::size_t index = 0; index < committed.positions.size(); index += joint_count) {
    if (time >= chunk.start_time) {
      sample_trajectory(source, time - chunk.start_time, {positions, velocities});
      const auto to_float = [](double value) { return static_cast<float>(value); };
      std::ranges::transform(positions, &committed.positions[index], to_float);
      std::ranges::transform(velocities, &committed.velocities[index], to_float);
    }
    time += committed.step;
  }
}

}  // namespace fleetbrain
