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
// A held item has moved once a joint has covered the distance of this time at its max_velocity.
constexpr double kMovedSeconds = 0.01;
// A grip opens only while every joint is within the distance of this time of its target.
constexpr double kMaxReleaseErrorSeconds = 0.05;
// Bounds the rate of journal writes while a command changes.
constexpr Duration kMinRecordInterval = 20ms;

}  // namespace

GripperSet::GripperSet(const RobotOptions& options) : joints_(options.joints) {
  for (std::size_t index = 0; index < joints_.size(); ++index) {
    if (const JointSpecification& joint = joints_[index]; joint.type == JointType::kGripper) {
      const double range = joint.max_position - joint.min_position;
      grippers_.push_back({index, range, joint.min_position + options.min_approach_opening * range,
                           GripMonitor(joint, options.tick_period),
                           std::vector<double>(joints_.size())});
    }
  }
  is_permit_exclusive_ = grippers_.size() > 1 && !options.grippers_share_item;
}

bool GripperSet::set_holding_signal(std::size_t joint_index, bool is_holding) noexcept {
  const auto gripper = std::ranges::find(grippers_, joint_index, &Gripper::joint);
  if (gripper == grippers_.end() ||
      joints_[joint_index].grip_sensor.type != GripSensorType::kHoldingSignal) {
    return false;
  }
  gripper->monitor.set_holding_signal(is_holding);
  return true;
}

TICK_CODE void GripperSet::observe_state(RobotTime now, const JointState& measured_state,
                                         const JointState& command, bool is_permit_valid) noexcept {
  is_closing_ = is_tightening_ = false;
  const bool may_record = now >= next_record_time_;
  for (Gripper& gripper : grippers_) {
    GripMonitor& monitor = gripper.monitor;
    const bool had_touched_item = monitor.has_touched_item();
    if (monitor.has_grasp()) {
      track_arm_motion(gripper, measured_state);
    } else {
      gripper.has_start_positions &= gripper.has_touched_item;
    }
    if (monitor.update_widths(measured_state.positions[gripper.joint],
                              command.positions[gripper.joint], is_permit_valid) &&
        gripper.has_moved) {
      release_rule_ =
          monitor.has_sensor() ? ClosingRule::kItemReleased : ClosingRule::kPresumedItemReleased;
      has_started_grasp_ = true;
    }
    gripper.has_touched_item |= monitor.has_touched_item();
    has_started_grasp_ |= monitor.has_used_permit();
    // The tick of a new contact can start to tighten the grip.
    is_tightening_ |=
        (!had_touched_item && monitor.has_touched_item()) || monitor.is_presumed_tightening();
    is_closing_ |=
        !had_touched_item && (monitor.is_settling() || command.velocities[gripper.joint] < 0);
    if (may_record && monitor.update_record()) {
      has_unwritten_grip_ = true;
      next_record_time_ = now + kMinRecordInterval;
    }
  }
}

void GripperSet::track_arm_motion(Gripper& gripper,
                                  const JointState& measured_state) const noexcept {
  if (!std::exchange(gripper.has_start_positions, true)) {
    std::ranges::copy(measured_state.positions, gripper.start_positions.begin());
    // A robot that consists of grippers is moved by something that the runtime does not measure.
    gripper.has_moved = grippers_.size() == joints_.size();
  }
  for (std::size_t joint = 0; joint < joints_.size() && !gripper.has_moved; ++joint) {
    gripper.has_moved = joints_[joint].type != JointType::kGripper &&
                        std::abs(measured_state.positions[joint] - gripper.start_positions[joint]) >
                            kMovedSeconds * joints_[joint].max_velocity;
  }
}

TICK_CODE ClosingRefusal GripperSet::limit_closing(ClosingRule rule, const Chunk* chunk,
                                                   Duration chunk_offset,
                                                   MotionLimiter& limiter) noexcept {
  const JointTarget target = limiter.get_target();
  may_close_ = is_command_closing_ = is_command_tightening_ = is_holding_ = false;
  if (chunk != nullptr) {
    for (Gripper& gripper : grippers_) {
      scan_chunk(gripper, *chunk);
    }
    if (is_permit_exclusive_) {
      select_gripper(rule, limiter.get_command());
    }
  }
  ClosingRefusal refusal;
  for (Gripper& gripper : grippers_) {
    const double commanded_width = limiter.get_command().positions[gripper.joint];
    ClosingLimit limit{kInfinity};
    if (chunk != nullptr) {
      const bool is_other_gripper = rule == ClosingRule::kNone && is_permit_exclusive_ &&
                                    is_excluded(gripper, limiter.get_command());
      if (is_other_gripper) {
        gripper.monitor.revoke_grasp();
      }
      limit = apply_rule(gripper, is_other_gripper ? ClosingRule::kOtherGripper : rule,
                         commanded_width);
    }
    if (gripper.monitor.is_holding()) {
      is_holding_ = true;
      if (chunk != nullptr) {
        limiter.ignore_unplanned_opening(gripper.joint, *chunk, chunk_offset);
      }
      if (const double width = gripper.monitor.get_holding_limit();
          rule != ClosingRule::kOutcomeDeferred &&
          width < commanded_width - kRoundingError * gripper.range) {
        limit.width = std::min(limit.width, width);
      }
      supervise_grip(gripper, limiter);
      if (chunk != nullptr && target.positions[gripper.joint] > commanded_width &&
          is_handover_refused(gripper, rule, limiter.get_command())) {
        target.positions[gripper.joint] = commanded_width;
        target.velocities[gripper.joint] = 0;
      }
    } else if (const std::optional<double> width = gripper.monitor.get_clearance_width()) {
      limit = {std::max(limit.width, *width), ClosingRule::kApproachContact};
      if (target.positions[gripper.joint] < *width) {
        target.positions[gripper.joint] = *width;
        target.velocities[gripper.joint] = 0;
      }
    }
    limiter.set_closing_limit(gripper.joint, limit.width);
    may_close_ |= limit.width < kInfinity;
    if (is_next_command_narrower(gripper, limit.width, limiter)) {
      (gripper.monitor.has_touched_item() ? is_command_tightening_ : is_command_closing_) = true;
    }
    if (chunk != nullptr && limit.rule != ClosingRule::kNone &&
        gripper.planned_width <
            std::min(limit.width, commanded_width) - kMinGripTravel * gripper.range) {
      refusal = {limit.rule, static_cast<std::uint16_t>(gripper.joint)};
    }
  }
  return refusal;
}

TICK_INLINE void GripperSet::scan_chunk(Gripper& gripper, const Chunk& chunk) noexcept {
  if (gripper.scanned_sequence != chunk.header.sequence) {
    gripper.scanned_sequence = chunk.header.sequence;
    gripper.planned_width = kInfinity;
    const Trajectory& trajectory = chunk.trajectory;
    for (std::size_t index = gripper.joint; index < trajectory.positions.size();
         index += trajectory.joint_count) {
      gripper.planned_width = std::min<double>(gripper.planned_width, trajectory.positions[index]);
    }
  }
}

// Selects the gripper that uses the permit, or else the longest planned stroke. The length includes
// the part that has run, so that two equal strokes do not alternate.
void GripperSet::select_gripper(ClosingRule rule, const JointState& command) noexcept {
  const auto get_travel = [](const Gripper& gripper) {
    return gripper.monitor.is_using_permit()
               ? kInfinity
               : (gripper.monitor.get_stroke_start() - gripper.planned_width) / gripper.range;
  };
  // A stroke that has begun could grip an item within its braking distance.
  const Gripper& selected = grippers_[selected_index_];
  if (rule != ClosingRule::kNone || get_travel(selected) <= kMinGripTravel ||
      command.velocities[selected.joint] >= 0) {
    selected_index_ = std::ranges::max_element(grippers_, {}, get_travel) - grippers_.begin();
  }
}

// A gripper that loses the selection stops closing, so that its sensor can show it empty despite a
// policy's noise. The selected one waits for that.
bool GripperSet::is_excluded(const Gripper& gripper, const JointState& command) const noexcept {
  return (&gripper != &grippers_[selected_index_] && !gripper.monitor.is_using_permit()) ||
         std::ranges::any_of(grippers_, [&](const Gripper& other) {
           return &other != &gripper &&
                  (other.monitor.may_hold_item() || command.velocities[other.joint] < 0);
         });
}

// The chunk's release of a moved item can rely on another gripper, whose closing was refused.
// Each chunk starts at that gripper's command, so only the whole chunk shows the closing.
bool GripperSet::is_handover_refused(const Gripper& gripper, ClosingRule rule,
                                     const JointState& command) const noexcept {
  const bool is_attempt_open = rule != ClosingRule::kNoTask && rule != ClosingRule::kNoPermit &&
                               rule != ClosingRule::kOutcomeDeferred;
  // The item can have moved in another gripper, or before a restart.
  const bool has_moved =
      gripper.has_moved || release_rule_ != ClosingRule::kNone || rule == ClosingRule::kInterrupted;
  if (!is_attempt_open || !has_moved || (rule == ClosingRule::kNone && !is_permit_exclusive_)) {
    return false;
  }
  return std::ranges::any_of(grippers_, [&](const Gripper& other) {
    const double min_width =
        std::min(command.positions[other.joint], other.monitor.get_holding_limit());
    return &other != &gripper && other.planned_width < min_width - kMaxWidthDeviation * other.range;
  });
}

TICK_INLINE GripperSet::ClosingLimit GripperSet::apply_rule(Gripper& gripper, ClosingRule rule,
                                                            double commanded_width) noexcept {
  if (gripper.planned_width > commanded_width - kRoundingError * gripper.range) {
    return {kInfinity};
  }
  if (rule == ClosingRule::kNone) {
    gripper.monitor.allow_grasp();
    return {-kInfinity};
  }
  // No part of a chunk that plans a grasp runs without a permit.
  if (rule != ClosingRule::kNoPermit || gripper.planned_width < gripper.min_approach_width ||
      gripper.monitor.has_grasp()) {
    return {kInfinity, rule};
  }
  if (!gripper.monitor.may_narrow()) {
    return {kInfinity, ClosingRule::kNoSensor};
  }
  return {std::max(gripper.min_approach_width, gripper.monitor.allow_narrowing())};
}

TICK_INLINE bool GripperSet::is_next_command_narrower(const Gripper& gripper, double limit,
                                                      MotionLimiter& limiter) const noexcept {
  const JointSpecification& joint = joints_[gripper.joint];
  const JointState command = limiter.get_command();
  const double width = command.positions[gripper.joint];
  const double closing_speed = std::max(-command.velocities[gripper.joint], 0.0);
  const double rest_width = width - closing_speed * closing_speed / (2 * joint.max_acceleration);
  const double target_width = std::max(limiter.get_target().positions[gripper.joint], limit);
  return std::max(std::min(target_width, rest_width), joint.min_position) <
         width - kRoundingError * gripper.range;
}

void GripperSet::supervise_grip(const Gripper& gripper, MotionLimiter& limiter) const noexcept {
  const JointState command = limiter.get_command();
  const JointTarget target = limiter.get_target();
  const double width = command.positions[gripper.joint];
  double& target_width = target.positions[gripper.joint];
  // A chunk can continue one that never ran. Its release must wait until the arm has caught up.
  for (std::size_t joint = 0; joint < joints_.size() && target_width > width; ++joint) {
    if (joints_[joint].type != JointType::kGripper &&
        std::abs(target.positions[joint] - command.positions[joint]) >
            kMaxReleaseErrorSeconds * joints_[joint].max_velocity) {
      target_width = width;
      target.velocities[gripper.joint] = 0;
    }
  }
}

void GripperSet::restart_motion(const JointState& measured_state, bool has_command,
                                MotionLimiter& limiter) noexcept {
  for (Gripper& gripper : grippers_) {
    const std::size_t joint = gripper.joint;
    const double measured_width = measured_state.positions[joint];
    if (const std::optional<double> width = gripper.monitor.get_restart_command(
            measured_width,
            has_command ? std::optional(limiter.get_command().positions[joint]) : std::nullopt)) {
      limiter.reset_joint(joint, std::max(*width, joints_[joint].min_position), 0);
    } else {
      // Braking from a closing velocity would be a closing without a permit.
      limiter.reset_joint(joint, measured_width, std::max(measured_state.velocities[joint], 0.0));
    }
    gripper.monitor.set_command(limiter.get_command().positions[joint]);
  }
}

bool GripperSet::is_contact_pending() const noexcept {
  return is_command_closing_ ||
         std::ranges::any_of(grippers_, &GripMonitor::is_contact_pending, &Gripper::monitor);
}

void GripperSet::start_permit() noexcept {
  has_started_grasp_ = false;
  release_rule_ = ClosingRule::kNone;
  for (Gripper& gripper : grippers_) {
    gripper.has_start_positions = gripper.has_touched_item = gripper.has_moved = false;
    gripper.monitor.start_permit();
  }
}

void GripperSet::end_approach() noexcept {
  for (Gripper& gripper : grippers_) {
    gripper.monitor.end_approach();
  }
}

void GripperSet::cancel_grasps() noexcept {
  for (Gripper& gripper : grippers_) {
    gripper.monitor.cancel_grasp();
  }
}

void GripperSet::confirm_placement() noexcept {
  for (Gripper& gripper : grippers_) {
    gripper.monitor.confirm_placement();
  }
}

bool GripperSet::restore_grips(const GripSnapshot& snapshot,
                               const JointState& measured_state) noexcept {
  bool can_hold_item = false;
  for (Gripper& gripper : grippers_) {
    can_hold_item |= gripper.monitor.restore_grasp(
        snapshot.grippers[gripper.joint], snapshot.attempt != AttemptNumber{}, snapshot.is_stale,
        measured_state.positions[gripper.joint]);
  }
  return can_hold_item;
}

void GripperSet::write_grips(GripSnapshot& snapshot) noexcept {
  has_unwritten_grip_ = false;
  for (Gripper& gripper : grippers_) {
    gripper.monitor.update_record();
    snapshot.grippers[gripper.joint] = gripper.monitor.get_record();
  }
}

}  // namespace fleetbrain
