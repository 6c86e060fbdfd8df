#pragma once

#include "proto/robot_control.pb.h"

namespace fleetbrain {

// The policy cannot use this robot's observation or task, so no other brain would serve it either.
constexpr bool is_input_fault(proto::GoLocal::Reason reason) {
  return reason == proto::GoLocal::REASON_INPUT_REFUSED ||
         reason == proto::GoLocal::REASON_QUARANTINED;
}

// The brain failed a request that another brain could have served. Only such refusals count against
// the owner. Overload is not among them: RequestSchedule.handover moves robots for that.
inline bool is_owner_failure(const proto::GoLocal& message) {
  switch (message.reason()) {
    case proto::GoLocal::REASON_DEADLINE:
      return !message.is_link_fault();
    case proto::GoLocal::REASON_POLICY_FAILURE:
    case proto::GoLocal::REASON_DRAINING:
    case proto::GoLocal::REASON_INVALID_GRANT:
      return true;
    default:
      return false;
  }
}

}  // namespace fleetbrain
