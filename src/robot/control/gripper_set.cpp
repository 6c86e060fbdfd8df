#include "robot/control/gripper_set.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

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
// Without a permit, a gripper whose width is not trusted stays above this fraction of its range.
// That is too wide for a grasp, and lets EchoDetector observe the servo.
constexpr double kUntrustedApproachOpening = 0.95;

}  // namespace

GripperSet::GripperSet(const RobotOptions& options)
    : joints_(options.joints),
      contact_positions_(options.joints.size()),
      closing_positions_(options.joints.size()),
      tick_period_(options.tick_period),
      may_trust_widths_(options.min_approach_opening < 1) {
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
  bool has_untrusted_width = false;
  for (Gripper& gripper : grippers_) {
    GripMonitor& monitor = gripper.monitor;
    const double measured_width = measured_state.positions[gripper.joint];
    const double commanded_width = command.positions[gripper.joint];
    const std::optional<Grip> previous_grip = monitor.get_restorable_grip();
    const bool had_grip = monitor.get_grip().has_value();
    if (had_grip) {
      track_held_item(measured_state);
      if (has_moved_item_ && monitor.is_stalled()) {
        gripper.echo_detector.confirm_sensor();
      }
    }
    if (monitor.update_widths(now, measured_width, commanded_width) && has_moved_item_) {
      has_released_moved_item_ = true;
    }
    has_unwritten_grip_ |= monitor.get_restorable_grip() != previous_grip;
    gripper.open_width = std::max(gripper.open_width, measured_width);
    has_started_grasp_ |=
        monitor.is_stalled() || commanded_width < gripper.open_width - kGraspTravel * gripper.range;
    const double min_speed = monitor.get_grip() ? kMinTighteningSpeed * gripper.range : 0;
    is_closing_ |= command.velocities[gripper.joint] < -min_speed ||
                   (monitor.is_pressing() && !monitor.is_stalled());
    is_closing_ |= monitor.get_grip() && !had_grip;  // This tick can start to tighten it.
    has_untrusted_width |= !is_width_trusted(gripper);
  }
  if (has_untrusted_width || has_presumed_grip_) {
    track_presumed_grips(measured_state, command);
  }
}

void GripperSet::track_presumed_grips(const JointState& measured_state,
                                      const JointState& command) noexcept {
  const bool had_presumed_grip = std::exchange(has_presumed_grip_, false);
  has_moved_presumed_item_ =
      had_presumed_grip &&
      (has_moved_presumed_item_ || has_arm_moved(measured_state, closing_positions_));
  for (Gripper& gripper : grippers_) {
    if (is_width_trusted(gripper)) {
      gripper.presumed_grip = {};
      continue;
    }
    const auto get_opening = [&](const JointState& state) {
      return (state.positions[gripper.joint] - joints_[gripper.joint].min_position) / gripper.range;
    };
    gripper.echo_detector.update_widths(get_opening(measured_state), get_opening(command),
                                        tick_period_);
    if (may_presume_grips_) {
      has_released_moved_item_ |=
          gripper.presumed_grip.update_width(get_opening(command), has_moved_presumed_item_);
      has_presumed_grip_ |= gripper.presumed_grip.get_width().has_value();
    }
  }
  if (has_presumed_grip_ && !had_presumed_grip) {
    has_started_grasp_ = true;
    std::ranges::copy(measured_state.positions, closing_positions_.begin());
  }
}

void GripperSet::track_held_item(const JointState& measured_state) noexcept {
  if (!std::exchange(has_contact_, true)) {
    std::ranges::copy(measured_state.positions, contact_positions_.begin());
  }
  has_moved_item_ = has_moved_item_ || has_arm_moved(measured_state, contact_positions_);
}

bool GripperSet::has_arm_moved(const JointState& measured_state,
                               std::span<const double> start_positions) const noexcept {
  // A robot that consists of grippers is moved by something that the runtime does not measure.
  bool has_moved = grippers_.size() == joints_.size();
  for (std::size_t joint = 0; joint < joints_.size(); ++joint) {
    has_moved |= joints_[joint].type != JointType::kGripper &&
                 std::abs(measured_state.positions[joint] - start_positions[joint]) >
                     kMovedSeconds * joints_[joint].max_velocity;
  }
  return has_moved;
}

TICK_CODE void GripperSet::limit_closing(ClosingPermission permission, const Chunk* chunk,
                                         MotionLimiter& limiter) noexcept {
  const JointTarget target = limiter.get_target();
  may_close_ = is_tightening_ = is_holding_ = false;
  for (Gripper& gripper : grippers_) {
    is_holding_ |= gripper.monitor.get_restorable_grip().has_value();
    if (chunk != nullptr && gripper.monitor.get_restorable_grip()) {
      limiter.ignore_unplanned_opening(gripper.joint, *chunk);
    }
    double limit = kInfinity;
    if (gripper.monitor.get_grip()) {
      limit = -kInfinity;
      supervise_grip(gripper, limiter);
    } else if (permission != ClosingPermission::kNone) {
      limit = get_closing_limit(gripper, permission, *chunk,
                                limiter.get_command().positions[gripper.joint]);
    }
    if (const std::optional<double> opening = gripper.presumed_grip.get_holding_width()) {
      const double width = joints_[gripper.joint].min_position + *opening * gripper.range;
      if (width < limiter.get_command().positions[gripper.joint] - kRoundingError * gripper.range) {
        limit = std::min(limit, width);
      }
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
                                     const Chunk& chunk, double commanded_width) const noexcept {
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
  const double min_opening = is_width_trusted(gripper) ? 0 : kUntrustedApproachOpening;
  return std::max({gripper.min_approach_width, gripper.monitor.allow_narrowing(),
                   joints_[gripper.joint].min_position + min_opening * gripper.range});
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

bool GripperSet::is_settling(RobotTime now) const noexcept {
  return is_closing_ || is_tightening_ ||
         std::ranges::any_of(
             grippers_, [now](const Gripper& gripper) { return gripper.monitor.is_settling(now); });
}

void GripperSet::end_approach() noexcept {
  for (Gripper& gripper : grippers_) {
    gripper.monitor.end_approach();
  }
}

void GripperSet::start_permit() noexcept {
  has_contact_ = has_moved_item_ = has_released_moved_item_ = has_started_grasp_ = false;
  has_presumed_grip_ = false;
  may_presume_grips_ = true;
  for (Gripper& gripper : grippers_) {
    gripper.presumed_grip = {};
    gripper.open_width = joints_[gripper.joint].min_position;
  }
}

void GripperSet::cancel_grasps() noexcept {
  may_presume_grips_ = false;
  for (Gripper& gripper : grippers_) {
    gripper.presumed_grip = {};
    has_unwritten_grip_ |= gripper.monitor.get_restorable_grip().has_value();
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
    snapshot.grippers[gripper.joint] = {gripper.open_width, gripper.monitor.get_restorable_grip()};
  }
}

}  // namespace fleetbrain
