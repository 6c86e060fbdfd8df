#pragma once

#include <optional>
#include <vector>

#include "robot/control/chunk_pool.h"

namespace fleetbrain {

// An item between a gripper's fingers. A position servo's force is proportional to the difference
// between the two widths.
struct Grip {
  double item_width = 0;
  double commanded_width = 0;  // The narrowest since the contact.
  friend bool operator==(const Grip&, const Grip&) = default;
};

// What a restarted runtime needs in order to keep a grip and to settle its attempt.
struct GripSnapshot {
  struct Gripper {
    double open_width = 0;  // The measured width from which the grasp of `attempt` started.
    std::optional<Grip> grip;
  };

  AttemptNumber attempt;          // The newest one that has used its permit.
  bool uses_tool = false;         // It did so by use_permit.
  std::vector<Gripper> grippers;  // Indexed by joint.
};

}  // namespace fleetbrain
