#include "sim/arm/work_cell.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "policy/simulated/toy_planner.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

using toy_arm::kGripper;

// Distances in metres.
constexpr toy_arm::Point kBinPosition{0.5, 0, 0.6};
constexpr double kGraspRadius = 0.03;
constexpr double kBinRadius = 0.25;
constexpr double kMinItemDistance = 0.1;
constexpr double kMaxItemDistance = 1.2;
constexpr double kMaxDisplacement = 0.04;
// In metres per second. Short picks get near items, so that they stay within the arm's limits.
constexpr double kTypicalSpeed = 0.7;
// The part of a pick outside the two moves: the gripper's travel, and the time until the policy's
// reaction to the task and to the grasp starts to run.
constexpr Duration kPickOverhead = 550ms;
constexpr Duration kServoTimeConstant = 30ms;
// A joint this near its command reaches it. An exponential approach alone would never end.
constexpr double kServoResolution = 1e-6;
// The error of the stalled fingers, in metres, at which friction carries an item's weight.
constexpr double kMinGripError = 0.003;

}  // namespace

WorkCell::WorkCell(Duration pick_duration, double failure_fraction, Random random)
    : positions_(*toy_arm::solve_pose(kBinPosition)),
      commanded_positions_(positions_),
      scene_{.item = kBinPosition, .bin = kBinPosition},
      move_duration_(std::max((pick_duration - kPickOverhead) / 2, 0ns)),
      failure_fraction_(failure_fraction),
      random_(random) {}

void WorkCell::set_command(const JointState& command) {
  std::copy_n(command.positions.begin(), toy_arm::kJointCount, commanded_positions_.begin());
  std::copy_n(command.velocities.begin(), toy_arm::kJointCount, commanded_velocities_.begin());
}

WorkCell::Event WorkCell::advance_time(Duration step) {
  const bool was_open = positions_[kGripper] > toy_arm::kItemWidth;
  const double gain = std::min(1.0, to_seconds(step) / to_seconds(kServoTimeConstant));
  const auto follow_command = [gain](double command, double& value) {
    value =
        std::abs(command - value) < kServoResolution ? command : value + gain * (command - value);
  };
  for (std::size_t index = 0; index < toy_arm::kJointCount; ++index) {
    follow_command(commanded_positions_[index], positions_[index]);
    follow_command(commanded_velocities_[index], velocities_[index]);
  }
  const Event event = scene_.is_holding ? update_held_item() : update_grasp(was_open);
  if (is_item_between_fingers_ && positions_[kGripper] <= toy_arm::kItemWidth) {
    positions_[kGripper] = toy_arm::kItemWidth;
    velocities_[kGripper] = 0;
  }
  return event;
}

bool WorkCell::has_gripping_force() const {
  return commanded_positions_[kGripper] <= toy_arm::kItemWidth - kMinGripError;
}

WorkCell::Event WorkCell::update_grasp(bool was_open) {
  if (positions_[kGripper] > toy_arm::kItemWidth) {
    return Event::kNone;
  }
  if (was_open) {
    is_item_between_fingers_ = has_item_ && get_tool_distance(scene_.item) <= kGraspRadius &&
                               !random_.draw_bernoulli(failure_fraction_);
    if (!is_item_between_fingers_) {
      return Event::kFailedGrasp;
    }
  }
  if (!is_item_between_fingers_ || !has_gripping_force()) {
    return Event::kNone;
  }
  has_item_ = false;
  scene_.is_holding = true;
  set_target(scene_.bin);
  return Event::kGrasp;
}

WorkCell::Event WorkCell::update_held_item() {
  const bool is_released = positions_[kGripper] >= toy_arm::kReleaseWidth;
  if (!is_released && has_gripping_force()) {
    return Event::kNone;
  }
  const bool is_in_bin = get_tool_distance(scene_.bin) <= kBinRadius;
  const bool is_supported = is_in_bin || get_tool_distance(scene_.item) <= kGraspRadius;
  if (!is_released && is_supported) {
    return Event::kNone;
  }
  scene_.is_holding = is_item_between_fingers_ = false;
  return is_in_bin ? Event::kPlace : Event::kDrop;
}

void WorkCell::present_item() {
  CHECK(!scene_.is_holding);
  const double distance =
      std::clamp(kTypicalSpeed * to_seconds(move_duration_), kMinItemDistance, kMaxItemDistance);
  const double direction = random_.draw_uniform(-0.4, 0.4) * std::numbers::pi;
  scene_.item = {.x = kBinPosition.x + distance * std::cos(direction),
                 .y = kBinPosition.y + distance * std::sin(direction),
                 .z = kBinPosition.z + distance * random_.draw_uniform(-0.3, 0.3)};
  has_item_ = true;
  is_item_between_fingers_ = false;
  set_target(scene_.item);
}

bool WorkCell::present_task_item(const RobotTask& task) {
  if (task.attempt != item_task_.attempt || task.id != item_task_.id) {
    item_task_.id = task.id;
    item_task_.attempt = task.attempt;
    present_item();
    return true;
  }
  return false;
}

void WorkCell::displace_item() {
  toy_arm::Point displaced = scene_.item;
  displaced.x += random_.draw_uniform(-kMaxDisplacement, kMaxDisplacement);
  displaced.y += random_.draw_uniform(-kMaxDisplacement, kMaxDisplacement);
  if (const auto pose = toy_arm::solve_pose(displaced); pose && has_item_) {
    scene_.item = displaced;
    target_pose_ = *pose;
  }
}

void WorkCell::stop_joints() {
  if (!scene_.is_holding) {
    positions_[kGripper] = commanded_positions_[kGripper] = toy_arm::kOpenWidth;
  } else if (!has_gripping_force()) {
    commanded_positions_[kGripper] = positions_[kGripper];
  }
  std::copy_n(positions_.begin(), kGripper, commanded_positions_.begin());
  commanded_velocities_ = velocities_ = {};
}

void WorkCell::remove_item() {
  scene_.is_holding = is_item_between_fingers_ = has_item_ = false;
  item_task_ = {};
  positions_[kGripper] = commanded_positions_[kGripper];
}

bool WorkCell::is_near_item(Duration lead_time) const {
  const std::vector<JointSpecification>& joints = toy_arm::get_joints();
  const double seconds_at_max_velocity = scene_.speed_fraction * to_seconds(lead_time);
  for (std::size_t index = 0; index < kGripper; ++index) {
    const double distance = std::abs(target_pose_[index] - positions_[index]);
    if (distance > joints[index].max_velocity * seconds_at_max_velocity + kMaxDisplacement / 4) {
      return false;
    }
  }
  return has_item_ && positions_[kGripper] >= toy_arm::kReleaseWidth &&
         velocities_[kGripper] > -1e-3;
}

Duration WorkCell::estimate_travel_time() const {
  const std::vector<JointSpecification>& joints = toy_arm::get_joints();
  double seconds = 0;
  for (std::size_t index = 0; index < kGripper; ++index) {
    const double distance =
        std::abs(target_pose_[index] - positions_[index]) - kMaxDisplacement / 4;
    seconds = std::max(seconds, distance / joints[index].max_velocity);
  }
  return from_seconds(seconds / std::max(scene_.speed_fraction, 1e-3));
}

void WorkCell::set_target(const toy_arm::Point& target) {
  // The lower bound applies when the arm happens to start near the target.
  constexpr double kMinTypicalFraction = 0.5;
  target_pose_ = *toy_arm::solve_pose(target);
  const toy_arm::JointVector item_pose = *toy_arm::solve_pose(scene_.item);
  const toy_arm::JointVector bin_pose = *toy_arm::solve_pose(scene_.bin);
  scene_.speed_fraction = std::max(
      toy_arm::compute_speed_fraction(positions_, target_pose_, move_duration_),
      kMinTypicalFraction * toy_arm::compute_speed_fraction(bin_pose, item_pose, move_duration_));
}

double WorkCell::get_tool_distance(const toy_arm::Point& point) const {
  return toy_arm::compute_distance(toy_arm::compute_tool_position(positions_), point);
}

}  // namespace fleetbrain::sim
