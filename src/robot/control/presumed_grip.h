#pragma once

#include <algorithm>
#include <optional>

namespace fleetbrain {

// Infers a grip from the command alone, for a gripper whose measured width is not trusted: every
// closing under a permit counts as a held item. Widths are fractions of the range.
class PresumedGrip {
 public:
  // Call it each tick from the start of the permit. `has_arm_moved` refers to the time since
  // get_width() last became valid. Returns true if a moved item can have left the fingers.
  bool update_width(double commanded_width, bool has_arm_moved) noexcept {
    const bool is_reopened = width_ && commanded_width > *width_ + kMinTravel;
    was_reopened_ = is_reopened || (was_reopened_ && width_ && commanded_width > *width_);
    if (is_reopened && has_arm_moved) {
      *this = {};
      return true;
    }
    open_width_ = std::max(open_width_, commanded_width);
    // The item's width is unknown, so partly reopened fingers can still hold it.
    if (commanded_width < std::min(open_width_ - kMinTravel, kMaxGripWidth)) {
      width_ = std::min(width_.value_or(commanded_width), commanded_width);
    } else if (!has_arm_moved) {
      width_.reset();
    }
    return false;
  }

  // The narrowest command of the grip, if there is one.
  [[nodiscard]] std::optional<double> get_width() const noexcept { return width_; }
  // The same, unless the fingers have opened far enough since then to get around another item.
  [[nodiscard]] std::optional<double> get_holding_width() const noexcept {
    return was_reopened_ ? std::nullopt : width_;
  }

 private:
  // Fingers that move less take and release no item.
  static constexpr double kMinTravel = 0.05;
  // A wider command is noise on an open gripper.
  static constexpr double kMaxGripWidth = 0.9;

  double open_width_ = 0;
  std::optional<double> width_;
  bool was_reopened_ = false;
};

}  // namespace fleetbrain
