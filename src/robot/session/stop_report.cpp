#include "robot/session/stop_report.h"

namespace fleetbrain {

void add_tick_status(const SharedState& shared, std::span<const JointSpecification> joints,
                     RobotStatus& status) {
  status.tick_count = shared.tick_count;
  status.fallback_tick_count = shared.fallback_tick_count;
  status.counters.invalid_measurement_count = shared.invalid_measurement_count;
  status.counters.following_error_count = shared.following_error_count;
  status.counters.loop_stall_count = shared.loop_stall_count;
  if (const ClosingRefusal refusal = shared.closing_refusal;
      refusal.rule != ClosingRule::kNone && status.refusal.empty()) {
    status.refusal = "closing of joint \"" + joints[refusal.joint_index].name +
                     "\" refused by rule " + std::string(describe_closing_rule(refusal.rule));
  }
  const StopReport report = shared.stop_report;
  const std::string& joint_name = joints[report.joint_index].name;
  switch (report.cause) {
    case StopCause::kNone:
      break;
    case StopCause::kInvalidMeasurement:
      status.refusal = "invalid measurement: the position or velocity of joint \"" + joint_name +
                       "\" is not finite";
      break;
    case StopCause::kFollowingError:
      status.refusal = "following error: joint \"" + joint_name + "\" was " +
                       std::to_string(report.value) +
                       " from its command, which exceeds max_following_error";
      break;
    case StopCause::kLoopStall:
      status.refusal = "loop stall: compute_command was " + std::to_string(report.value) +
                       " s late while the arm moved";
      break;
  }
}

}  // namespace fleetbrain
