#include "robot/control/closing_refusal.h"

namespace fleetbrain {

std::string_view describe_closing_rule(ClosingRule rule) {
  switch (rule) {
    case ClosingRule::kNone:
      break;
    case ClosingRule::kNoTask:
    case ClosingRule::kOutcomeDeferred:
      return "no_task: the robot has no open attempt";
    case ClosingRule::kNoPermit:
      return "no_permit: a grasp, or a width below min_approach_opening, needs a chunk that was "
             "planned with the permit";
    case ClosingRule::kNoSensor:
      return "no_sensor: narrowing before the permit needs a grip_sensor: a width, or a holding "
             "signal with the resolution of the measured width";
    case ClosingRule::kApproachContact:
      return "approach_contact: the fingers touched something before the permit";
    case ClosingRule::kPermitExpired:
      return "permit_expired: permit_duration_s has elapsed since request_permit";
    case ClosingRule::kItemReleased:
      return "item_released: the permit is spent, because an item was moved and released";
    case ClosingRule::kPresumedItemReleased:
      return "presumed_item_released: the permit is spent, because the fingers closed, the arm "
             "moved and the grip ended; no grip_sensor proves that they were empty";
    case ClosingRule::kToolUsed:
      return "tool_used: use_permit has spent the permit";
    case ClosingRule::kInterrupted:
      return "interrupted: the attempt of an earlier boot awaits settle_attempt";
    case ClosingRule::kOtherGripper:
      return "other_gripper: another gripper uses the permit, and grippers_share_item is false";
  }
  return {};
}

}  // namespace fleetbrain
