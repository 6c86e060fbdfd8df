#pragma once

#include "proto/robot_control.pb.h"

namespace fleetbrain {

// The policy cannot use this robot's observation or task, so no other brain would serve it either.
constexpr bool is_input_fault(proto::GoLocal::Reason reason) {
  return reason == proto::GoLocal::REASON_INPUT_REFUSED ||
         reason == proto::GoLocal::REASON_QUARANTINED;
}

}  // namespace fleetbrain
