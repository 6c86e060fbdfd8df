#pragma once

#include <cstdint>
#include <string_view>

namespace fleetbrain {

// The rule that forbids a new grasp.
enum class ClosingRule : std::uint16_t {
  kNone,
  kNoTask,
  kNoPermit,  // The only one that allows narrowing.
  kNoSensor,
  kApproachContact,
  kPermitExpired,
  kItemReleased,
  kPresumedItemReleased,
  kToolUsed,
  kInterrupted,
  kOtherGripper,
  kOutcomeDeferred,  // The only one that forbids tightening on a held item too.
};

// Why a gripper does not close as far as the running chunk plans.
struct alignas(4) ClosingRefusal {
  ClosingRule rule = ClosingRule::kNone;
  std::uint16_t joint_index = 0;
};

std::string_view describe_closing_rule(ClosingRule rule);

}  // namespace fleetbrain
