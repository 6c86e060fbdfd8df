#include "robot/control/gripper_set.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "motion/tick_code.h"

namespace fleetbrain {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// A fraction of the range, above the error of a chunk's float32 values.
constexpr double kRoundingError = 1e-5;
// Closing by this fraction of the range starts a grasp even if no force is measured.
constexpr double kGraspTravel = 0.1;
// The command of a held item counts as constant below this fraction of the range per second.
constexpr double kMinTighteningSpeed = 0.01;
// After a restart, fingers that have closed by this fraction of the range can hold an item.
constexpr double kRestartTravel = 0.02;
// A held item has moved once a joint has covered the distance of this time at its max_velocity.
constexpr double kMovedSeconds = 0.01;
// A grip opens only while every joint is within the distance of this time of its target.
constexpr double kMaxReleaseErrorSeconds = 0.05;

}  // namespace

GripperSet::GripperSet(const RobotOptions& options)
    : joints_(options.joints), contact_positions_(options.joints.size()) {
  for (std::size_t index = 0; index < joints_.size(); ++index) {
    if (const JointSpecification& joint = joints_[index]; joint.type == JointType::kGripper) {
      const double range = joint.max_position - joint.min_position;
      grippers_.push_back({index, range, joint.min_position + options.min_approach_opening * range,
                           GripMonitor(joint)});
    }
  }
}

TICK_CODE void GripperSet::observe_state(RobotTime now, const JointState& measured_state,
                                         const JointState& command) noexcept {
  is_closing_ = false;
  for (Gripper& gripper : grippers_) {
    GripMonitor& monitor = gripper.monitor;
    const double measured_width = measured_state.positions[gripper.joint];
    const double commanded_width = command.positions[gripper.joint];
    const std::optional<Grip> previous_grip = monitor.get_grip();
    if (previous_grip) {
      track_held_item(measured_state);
    }
    if (monitor.update_widths(now, measured_width, commanded_width) && has_moved_item_) {
      has_released_moved_item_ = true;
    }
    has_unwritten_grip_ |= monitor.get_grip() != previous_grip;
    gripper.open_width = std::max(gripper.open_width, measured_width);
    has_started_grasp_ |=
        monitor.is_stalled() || commanded_width < gripper.open_width - kGraspTravel * gripper.range;
    const double min_speed = monitor.get_grip() ? kMinTighteningSpeed * gripper.range : 0;
    is_closing_ |= command.velocities[gripper.joint] < -min_speed ||
                   (monitor.is_pressing() && !monitor.is_stalled());
  }
}

void GripperSet::track_held_item(const JointState& measured_state) noexcept {
  // A robot that consists of grippers is moved by something that the runtime does not measure.
  has_moved_item_ |= grippers_.size() == joints_.size();
  for (std::size_t joint = 0; joint < joints_.size(); ++joint) {
    const double position = measured_state.positions[joint];
    if (!has_contact_) {
      contact_positions_[joint] = position;
    }
    has_moved_item_ |= joints_[joint].type != JointType::kGripper &&
                       std::abs(position - contact_positions_[joint]) >
                           kMovedSeconds * joints_[joint].max_velocity;
  }
  has_contact_ = true;
}

TICK_CODE void GripperSet::limit_closing(ClosingPermission permission, const Chunk* chunk,
                                         MotionLimiter& limiter) noexcept {
  const JointTarget target = limiter.get_target();
  may_close_ = is_tightening_ = false;
  for (Gripper& gripper : grippers_) {
    double limit = kInfinity;
    if (gripper.monitor.get_grip()) {
      limit = -kInfinity;
      supervise_grip(gripper, limiter);
    } else if (permission != ClosingPermission::kNone) {
      limit = get_closing_limit(gripper, permission, *chunk,
                                limiter.get_command().positions[gripper.joint]);
    }
    if (const std::optional<double> width = gripper.monitor.get_clearance_width()) {
      limit = std::max(limit, *width);
      if (target.positions[gripper.joint] < *width) {
        target.positions[gripper.joint] = *width;
        target.velocities[gripper.joint] = 0;
      }
    }
    limiter.set_closing_limit(gripper.joint, limit);
    may_close_ |= limit < kInfinity;
  }
}

double GripperSet::get_closing_limit(Gripper& gripper, ClosingPermission permission,
                                     const Chunk& chunk, double commanded_width) noexcept {
  if (gripper.scanned_sequence != chunk.header.sequence) {
    gripper.scanned_sequence = chunk.header.sequence;
    gripper.planned_width = kInfinity;
    const Trajectory& trajectory = chunk.trajectory;
    for (std::size_t index = gripper.joint; index < trajectory.positions.size();
         index += trajectory.joint_count) {
      gripper.planned_width = std::min<double>(gripper.planned_width, trajectory.positions[index]);
    }
  }
  if (gripper.planned_width > commanded_width - kRoundingError * gripper.range) {
    return kInfinity;
  }
  if (permission == ClosingPermission::kGrasp) {
    gripper.monitor.allow_grasp();
    return -kInfinity;
  }
  // This chunk plans a grasp, no part of which runs without a permit.
  if (gripper.planned_width < gripper.min_approach_width) {
    return kInfinity;
  }
  return std::max(gripper.min_approach_width, gripper.monitor.allow_narrowing());
}

void GripperSet::supervise_grip(const Gripper& gripper, MotionLimiter& limiter) noexcept {
  const JointState command = limiter.get_command();
  const JointTarget target = limiter.get_target();
  const double width = command.positions[gripper.joint];
  double& target_width = target.positions[gripper.joint];
  double& target_velocity = target.velocities[gripper.joint];
  is_tightening_ |= target_width < width - kRoundingError * gripper.range ||
                    command.velocities[gripper.joint] < -kMinTighteningSpeed * gripper.range;
  // A chunk can continue one that never ran. Its release must wait until the arm has caught up.
  for (std::size_t joint = 0; joint < joints_.size() && target_width > width; ++joint) {
    if (joints_[joint].type != JointType::kGripper &&
        std::abs(target.positions[joint] - command.positions[joint]) >
            kMaxReleaseErrorSeconds * joints_[joint].max_velocity) {
      target_width = width;
      target_velocity = 0;
    }
  }
}

void GripperSet::keep_grips(MotionLimiter& limiter) const noexcept {
  for (const Gripper& gripper : grippers_) {
    const double measured_width = limiter.get_command().positions[gripper.joint];
    if (const double width = gripper.monitor.get_restart_width(measured_width);
        width < measured_width) {
      limiter.reset_joint(gripper.joint, std::max(width, joints_[gripper.joint].min_position), 0);
    }
  }
}

void GripperSet::end_approach() noexcept {
  for (Gripper& gripper : grippers_) {
    gripper.monitor.end_approach();
  }
}

void GripperSet::start_permit() noexcept {
  has_contact_ = has_moved_item_ = has_released_moved_item_ = has_started_grasp_ = false;
  for (Gripper& gripper : grippers_) {
    gripper.open_width = joints_[gripper.joint].min_position;
  }
}

void GripperSet::cancel_grasps() noexcept {
  for (Gripper& gripper : grippers_) {
    has_unwritten_grip_ |= gripper.monitor.get_grip().has_value();
    gripper.monitor.cancel_grasp();
  }
}

bool GripperSet::restore_grips(const GripSnapshot& snapshot,
                               const JointState& measured_state) noexcept {
  bool can_hold_item = false;
  for (Gripper& gripper : grippers_) {
    const auto& [open_width, grip] = snapshot.grippers[gripper.joint];
    const double measured_width = measured_state.positions[gripper.joint];
    gripper.open_width = open_width;
    if (grip) {
      gripper.monitor.restore_grip(*grip, measured_width);
    }
    can_hold_item |=
        gripper.monitor.get_grip() || measured_width < open_width - kRestartTravel * gripper.range;
  }
  return can_hold_item;
}

void GripperSet::write_grips(GripSnapshot& snapshot) noexcept {
  has_unwritten_grip_ = false;
  for (const Gripper& gripper : grippers_) {
    snapshot.grippers[gripper.joint] = {gripper.open_width, gripper.monitor.get_grip()};
  }
}

}  // namespace fleetbrain
