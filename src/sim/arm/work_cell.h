#pragma once

#include <cstdint>

#include "common/random.h"
#include "fleetbrain/robot_types.h"
#include "policy/toy_scene.h"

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
    kDrop,         // The item was released elsewhere.
  };

  // Items are put where a pick under cloud control takes about `pick_duration`.
  WorkCell(Duration pick_duration, double failure_fraction, Random random);

  // The joints follow `command` exactly.
  Event move_joints(const JointState& command);
  // Replaces the item with a new one. Requires !get_scene().is_holding.
  void present_item();
  // Calls present_item unless the item belongs to this attempt already.
  void present_task_item(const RobotTask& task);
  // Moves an item that has not been grasped by a few centimetres.
  void displace_item();
  // The state after a power cycle: at rest, with an open gripper and without an item.
  void reset_after_power_loss();

  // True once the open gripper is within `lead_time` of the item at the planned speed.
  [[nodiscard]] bool is_near_item(Duration lead_time) const;
  // The time that the joints need to reach the item, or the bin, at the planned speed.
  [[nodiscard]] Duration estimate_travel_time() const;
  [[nodiscard]] JointState get_joint_state() const { return {positions_, velocities_}; }
  [[nodiscard]] const toy_arm::Scene& get_scene() const { return scene_; }
  // The attempt that the item belongs to, without its payload.
  [[nodiscard]] const RobotTask& get_item_task() const { return item_task_; }

 private:
  Event close_gripper();
  Event release_item();
  void set_target(const toy_arm::Point& target);
  [[nodiscard]] double get_tool_distance(const toy_arm::Point& point) const;

  toy_arm::JointVector positions_{};
  toy_arm::JointVector velocities_{};
  toy_arm::JointVector target_pose_{};
  toy_arm::Scene scene_;
  bool has_item_ = false;
  RobotTask item_task_;
  Duration move_duration_;  // Of the approach, and of the way to the bin.
  double failure_fraction_;
  Random random_;
};

}  // namespace fleetbrain::sim
