#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "robot/control/chunk_pool.h"

namespace fleetbrain {

// A closing that can hold an item.
struct Grip {
  double min_command = 0;   // To which the fingers may return without a permit.
  double start_width = 0;   // Measured before the closing.
  double closed_width = 0;  // Measured at its end.
  double item_width = 0;    // Measured since then; an item can spread the fingers.
  // A permitted closing has made the contact, and no sensor has shown its end.
  bool is_contact_permitted = false;
};

// What a restarted runtime needs in order to keep a grip and to settle its attempt.
struct GripSnapshot {
  struct Gripper {
    // The measured width from which the grasp started. No measurement is below the default.
    double open_width = std::numeric_limits<double>::lowest();
    std::optional<Grip> grip;
    std::optional<double> command;  // The newest one. Present if `grip` is.
    bool has_placeholder = false;   // The driver's width of 0 is not the drive's command.
  };

  AttemptNumber attempt;          // The newest one that has received its permit.
  bool uses_tool = false;         // It can have called use_permit.
  std::vector<Gripper> grippers;  // Indexed by joint.
  bool is_stale = false;          // The journal can lack newer commands.
};

}  // namespace fleetbrain
