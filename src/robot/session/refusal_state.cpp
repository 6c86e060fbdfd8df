#include "robot/session/refusal_state.h"

#include <algorithm>
#include <utility>

#include "protocol/conversion.h"

namespace fleetbrain {
namespace {

using Reason = proto::GoLocal;

constexpr std::size_t kMaxRefusalBytes = 600;

// Names the first difference. Empty if there is none.
std::string describe_joint_mismatch(const proto::GoLocal& message,
                                    std::span<const JointSpecification> joints) {
  const std::vector<std::string> robot_joints = describe_joints(joints);
  const auto& policy_joints = message.policy_joints();
  const auto [robot_joint, policy_joint] = std::ranges::mismatch(robot_joints, policy_joints);
  const bool has_robot_joint = robot_joint != robot_joints.end();
  const bool has_policy_joint = policy_joint != policy_joints.end();
  if (!has_robot_joint && !has_policy_joint) {
    return {};
  }
  return "the robot has " + std::to_string(robot_joints.size()) + " joints, and policy.joints " +
         std::to_string(policy_joints.size()) + "; at index " +
         std::to_string(robot_joint - robot_joints.begin()) + " the robot has " +
         (has_robot_joint ? *robot_joint : "no joint") + ", and the policy has " +
         (has_policy_joint ? *policy_joint : "no joint");
}

std::string describe_refusal(const proto::GoLocal& message,
                             std::span<const JointSpecification> joints) {
  std::string text = Reason::Reason_IsValid(message.reason())
                         ? Reason::Reason_Name(message.reason())
                         : "reason " + std::to_string(message.reason());
  const std::string mismatch =
      message.policy_joints().empty() ? "" : describe_joint_mismatch(message, joints);
  const std::string& detail = mismatch.empty() ? message.detail() : mismatch;
  if (!detail.empty()) {
    text += ": " + detail.substr(0, kMaxRefusalBytes);
  }
  return text;
}

}  // namespace

void RefusalState::record_send_result(const Result<>& result) {
  send_error_ = result ? std::nullopt : std::optional(result.error());
}

void RefusalState::record_chunk_result(const Result<>& result) {
  reply_.reset();
  if (!result) {
    reply_ = {Reason::REASON_UNSPECIFIED, result.error().message};
  }
}

void RefusalState::record_go_local(const proto::GoLocal& message,
                                   std::span<const JointSpecification> joints) {
  reply_ = {message.reason(), describe_refusal(message, joints)};
}

bool RefusalState::clear_reply() { return std::exchange(reply_, std::nullopt).has_value(); }

Reason::Reason RefusalState::get_reason() const {
  return reply_ && !send_error_ ? reply_->reason : Reason::REASON_UNSPECIFIED;
}

std::string RefusalState::get_description(SessionState state) const {
  if (state == SessionState::kBooting || state == SessionState::kFenced ||
      state == SessionState::kTakenOver) {
    return {};
  }
  if (send_error_) {
    return send_error_->message;
  }
  return reply_ && state != SessionState::kNoReply ? reply_->description : std::string();
}

}  // namespace fleetbrain
