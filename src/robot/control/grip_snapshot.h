#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "robot/control/chunk_pool.h"

namespace fleetbrain {

// A closing that can hold an item. A position servo's force is proportional to the difference
// between the two widths.
struct Grip {
  // The widths are equal for a contact that no permitted closing has made.
  [[nodiscard]] bool shows_item() const noexcept { return item_width != commanded_width; }

  double item_width = 0;  // As measured.
  double commanded_width = 0;
};

// What a restarted runtime needs in order to keep a grip and to settle its attempt.
struct GripSnapshot {
  struct Gripper {
    // The measured width from which the grasp started. No measurement is below the default.
    double open_width = std::numeric_limits<double>::lowest();
    std::optional<Grip> grip;
  };

  AttemptNumber attempt;          // The newest one that has received its permit.
  bool uses_tool = false;         // It can have called use_permit.
  std::vector<Gripper> grippers;  // Indexed by joint.
};

}  // namespace fleetbrain
