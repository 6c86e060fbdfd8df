#include "motion/interpolation.h"

#include <algorithm>
#include <cmath>

#include "motion/tick_code.h"

namespace fleetbrain {
namespace {

constexpr float kRestVelocity = 1e-6F;

// The harmonic mean of the slopes keeps each cubic segment monotonic (Fritsch and Butland, 1984).
double combine_slopes(double slope_before, double slope_after) {
  const double product = slope_before * slope_after;
  return product > 0 ? 2 * product / (slope_before + slope_after) : 0;
}

}  // namespace

void estimate_missing_velocities(Trajectory& trajectory) {
  if (!trajectory.velocities.empty()) {
    return;
  }
  const std::vector<float>& positions = trajectory.positions;
  const std::size_t stride = trajectory.joint_count;
  trajectory.velocities.resize(positions.size());
  if (positions.size() == stride) {
    return;
  }
  const double step = to_seconds(trajectory.step);
  const auto get_slope = [&](std::size_t index) {
    return (static_cast<double>(positions[index + stride]) - positions[index]) / step;
  };
  constexpr double kLargestVelocity = 1e30;  // Finite in single precision.
  for (std::size_t index = 0; index < positions.size(); ++index) {
    const double before = get_slope(index >= stride ? index - stride : index);
    const double after = get_slope(index + stride < positions.size() ? index : index - stride);
    trajectory.velocities[index] = static_cast<float>(
        std::clamp(combine_slopes(before, after), -kLargestVelocity, kLargestVelocity));
  }
}

Duration get_valid_duration(const Trajectory& trajectory) {
  const bool ends_at_rest =
      std::ranges::all_of(std::span(trajectory.velocities).last(trajectory.joint_count),
                          [](float velocity) { return std::abs(velocity) < kRestVelocity; });
  const auto waypoint_count =
      static_cast<std::int64_t>(trajectory.positions.size() / trajectory.joint_count);
  return ends_at_rest ? Duration::max() : trajectory.step * (waypoint_count - 1);
}

TICK_CODE void sample_segment(const Trajectory& trajectory, std::size_t waypoint_index,
                              Duration duration, Duration offset,
                              const JointTarget& output) noexcept {
  const std::size_t joint_count = trajectory.joint_count;
  const std::size_t first = waypoint_index * joint_count;
  const std::size_t last = trajectory.positions.size() - joint_count;
  if (first >= last) {
    std::copy_n(&trajectory.positions[last], joint_count, output.positions.begin());
    std::copy_n(&trajectory.velocities[last], joint_count, output.velocities.begin());
    return;
  }
  const double step = to_seconds(duration);
  const double inverse_step = 1 / step;
  const double fraction = to_seconds(offset) * inverse_step;
  const float* positions = &trajectory.positions[first];
  const float* velocities = &trajectory.velocities[first];
  for (std::size_t joint = 0; joint < joint_count; ++joint) {
    const double distance = static_cast<double>(positions[joint + joint_count]) - positions[joint];
    const double linear = velocities[joint] * step;
    const double cubic = linear + velocities[joint + joint_count] * step - 2 * distance;
    const double quadratic = distance - linear - cubic;
    output.positions[joint] =
        positions[joint] + fraction * (linear + fraction * (quadratic + fraction * cubic));
    output.velocities[joint] =
        (linear + fraction * (2 * quadratic + 3 * fraction * cubic)) * inverse_step;
  }
}

}  // namespace fleetbrain
