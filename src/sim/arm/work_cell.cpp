#include "sim/arm/work_cell.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "common/check.h"
#include "policy/toy_planner.h"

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

}  // namespace

WorkCell::WorkCell(Duration pick_duration, double failure_fraction, Random random)
    : positions_(*toy_arm::solve_pose(kBinPosition)),
      scene_{.item = kBinPosition, .bin = kBinPosition},
      move_duration_(std::max((pick_duration - kPickOverhead) / 2, 0ns)),
      failure_fraction_(failure_fraction),
      random_(random) {}

WorkCell::Event WorkCell::move_joints(const JointState& command) {
  const bool was_open = positions_[kGripper] > toy_arm::kItemWidth;
  std::copy_n(command.positions.begin(), toy_arm::kJointCount, positions_.begin());
  std::copy_n(command.velocities.begin(), toy_arm::kJointCount, velocities_.begin());
  if (scene_.is_holding) {
    return positions_[kGripper] >= toy_arm::kReleaseWidth ? release_item() : Event::kNone;
  }
  return was_open && positions_[kGripper] <= toy_arm::kItemWidth ? close_gripper() : Event::kNone;
}

WorkCell::Event WorkCell::close_gripper() {
  if (!has_item_ || get_tool_distance(scene_.item) > kGraspRadius ||
      random_.draw_bernoulli(failure_fraction_)) {
    return Event::kFailedGrasp;
  }
  has_item_ = false;
  scene_.is_holding = true;
  set_target(scene_.bin);
  return Event::kGrasp;
}

WorkCell::Event WorkCell::release_item() {
  scene_.is_holding = false;
  return get_tool_distance(scene_.bin) <= kBinRadius ? Event::kPlace : Event::kDrop;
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
  set_target(scene_.item);
}

void WorkCell::present_task_item(const RobotTask& task) {
  if (task.attempt != item_task_.attempt || task.id != item_task_.id) {
    item_task_.id = task.id;
    item_task_.attempt = task.attempt;
    present_item();
  }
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

void WorkCell::reset_after_power_loss() {
  velocities_ = {};
  positions_[kGripper] = toy_arm::kOpenWidth;
  scene_.is_holding = false;
  has_item_ = false;
  item_task_ = {};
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
