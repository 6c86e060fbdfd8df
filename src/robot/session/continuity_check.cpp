#include "robot/session/continuity_check.h"

#include <cmath>

namespace fleetbrain {
namespace {

// A discontinuity is tolerated if the joint's max_velocity and max_acceleration span it in this
// time.
constexpr double kContinuityToleranceSeconds = 0.01;

}  // namespace

std::vector<float> copy_final_state(const proto::Trajectory& motion) {
  const auto joint_count = static_cast<std::ptrdiff_t>(motion.joint_count());
  std::vector<float> state(motion.positions().end() - joint_count, motion.positions().end());
  state.insert(state.end(), motion.velocities().end() - joint_count, motion.velocities().end());
  return state;
}

bool ContinuityCheck::is_superseded(const PendingRequest& request,
                                    const proto::Trajectory& trajectory) {
  const auto joint_count = static_cast<int>(options_.joints.size());
  if (request.start_state.empty() || trajectory.positions_size() < joint_count) {
    return false;
  }
  shared_.snapshots.fetch_value();
  const MotionSnapshot& snapshot = shared_.snapshots.get_read_buffer();
  if (!snapshot.time) {
    return false;
  }
  const JointState state = predictor_.predict_start_state(snapshot, request.header);
  // The distance from `requested` is the policy's own, which a later request would not remove.
  const auto is_discontinuous = [](double planned, double predicted, double requested,
                                   double limit) {
    return std::abs(planned - predicted) - std::abs(planned - requested) >
           limit * kContinuityToleranceSeconds;
  };
  for (int index = 0; index < joint_count; ++index) {
    const JointSpecification& joint = options_.joints[index];
    if (is_discontinuous(trajectory.positions(index), state.positions[index],
                         request.start_state[index], joint.max_velocity) ||
        (index < trajectory.velocities_size() &&
         is_discontinuous(trajectory.velocities(index), state.velocities[index],
                          request.start_state[joint_count + index], joint.max_acceleration))) {
      return true;
    }
  }
  return false;
}

}  // namespace fleetbrain
