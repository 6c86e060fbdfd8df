#pragma once

#include <cstdint>

namespace fleetbrain {

enum class PickState : std::uint8_t {
  kIdle,
  kAssigned,         // Call request_permit late in the approach.
  kPermitRequested,  // Until the permit arrives, the ledger can withdraw the task.
  kPermitted,        // If the permit expires unused, the runtime returns it and becomes kIdle.
  kGrasping,         // The gripper has started to close. Only report_outcome ends the attempt.
  // The permit has expired, or an item has been moved and released: no new grasp is possible.
  // Report kFailed if no item was taken; otherwise report kPicked after placing it.
  kPermitSpent,
  // The runtime has restarted, and the robot may hold the item of `task`. Call settle_attempt.
  kInterrupted,
};

}  // namespace fleetbrain
