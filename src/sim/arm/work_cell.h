#pragma once

#include <cstdint>

#include "fleetbrain/robot_types.h"
#include "policy/simulated/toy_scene.h"
#include "support/common/random.h"

namespace fleetbrain::sim {

// The physical world of one toy arm: its joints, one item, and a bin. An item moves only because
// the joints do. The cell knows nothing of permits, so it shows a runtime that ignores them.
class WorkCell {
 public:
  enum class Event : std::uint8_t {
    kNone,
    kGrasp,        // The gripper closed on the item and took it.
    kFailedGrasp,  // The gripper closed and took nothing.
    kPlace,        // The item was released in the bin.
    kDrop,         // The item was released, or slipped out, elsewhere.
  };

  // Items are put where a pick under cloud control takes about `pick_duration`.
  WorkCell(Duration pick_duration, double failure_fraction, Random random);

  // The servos follow `command` until the next call.
  void set_command(const JointState& command);
  void set_gripper_command(double width) { commanded_positions_[toy_arm::kGripper] = width; }
  // Moves the joints toward their command with a first-order lag. An item stalls the fingers, which
  // grip it with a force proportional to their remaining error.
  Event advance_time(Duration step);
  // Replaces the item with a new one. Requires !get_scene().is_holding.
  void present_item();
  // Calls present_item unless the item belongs to this attempt already. Returns whether it did.
  bool present_task_item(const RobotTask& task);
  // Moves an item that has not been grasped by a few centimetres.
  void displace_item();
  void set_failure_fraction(double fraction) { failure_fraction_ = fraction; }
  // The servos' reaction to a lost controller. The gripper keeps an item, and otherwise opens.
  void stop_joints();
  // Takes the item out of the cell, or out of the gripper.
  void remove_item();

  // True once the open gripper is within `lead_time` of the item at the planned speed.
  [[nodiscard]] bool is_near_item(Duration lead_time) const;
  // The time that the joints need to reach the item, or the bin, at the planned speed.
  [[nodiscard]] Duration estimate_travel_time() const;
  [[nodiscard]] JointState get_joint_state() const { return {positions_, velocities_}; }
  [[nodiscard]] JointState get_command() const {
    return {commanded_positions_, commanded_velocities_};
  }
  // The command presses stalled fingers hard enough to lift an item.
  [[nodiscard]] bool has_gripping_force() const;
  [[nodiscard]] const toy_arm::Scene& get_scene() const { return scene_; }
  // The attempt that the item belongs to, without its payload.
  [[nodiscard]] const RobotTask& get_item_task() const { return item_task_; }

 private:
  Event update_grasp(bool was_open);
  Event update_held_item();
  void set_target(const toy_arm::Point& target);
  [[nodiscard]] double get_tool_distance(const toy_arm::Point& point) const;

  toy_arm::JointVector positions_{};
  toy_arm::JointVector velocities_{};
  toy_arm::JointVector commanded_positions_{};
  toy_arm::JointVector commanded_velocities_{};
  toy_arm::JointVector target_pose_{};
  toy_arm::Scene scene_;
  bool has_item_ = false;
  bool is_item_between_fingers_ = false;
  RobotTask item_task_;
  Duration move_duration_;  // Of the approach, and of the way to the bin.
  double failure_fraction_;
  Random random_;
};

}  // namespace fleetbrain::sim
