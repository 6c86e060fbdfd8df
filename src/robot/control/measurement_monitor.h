#pragma once

#include <optional>
#include <span>
#include <vector>

#include "fleetbrain/robot_types.h"
#include "support/common/prefetch.h"

namespace fleetbrain {

// Validates and unwraps the measured joint state, and compares it with the command. Only the
// constructor allocates.
class MeasurementMonitor {
 public:
  // `joints` must outlive the monitor.
  explicit MeasurementMonitor(std::span<const JointSpecification> joints);

  // Returns the index of a joint whose position or velocity is invalid. `is_restart` means that the
  // arm can have moved any distance since the previous measurement.
  std::optional<std::size_t> add_measurement(const JointState& state, bool is_restart) noexcept;
  // Each joint's newest valid position, in the command's turn, and its velocity, or 0 if invalid.
  [[nodiscard]] JointState get_state() const noexcept {
    const std::span values(values_);
    return {values.first(joints_.size()), values.subspan(joints_.size(), joints_.size())};
  }
  // True once every joint has had a valid position.
  [[nodiscard]] bool has_positions() const noexcept;

  // Call it once a tick with the previous tick's `command`. Returns the index of a joint that is
  // beyond its following-error limit.
  std::optional<std::size_t> find_following_error(const JointState& command,
                                                  Duration step) noexcept;
  // Call it after a following error. For some seconds, each joint has a small default limit until
  // it moves, so that a retry against an obstacle stores no error for the servo to make up at
  // speed.
  void start_probing() noexcept;

  [[gnu::always_inline]] void prefetch_buffers() const noexcept { prefetch_elements(values_); }

 private:
  std::span<const JointSpecification> joints_;
  // Three blocks: positions, velocities, and the distances by which a lagging servo trails.
  std::vector<double> values_;
  Duration remaining_probe_time_{};
  std::vector<double> blocked_positions_;  // At start_probing; NaN once the joint has moved.
};

}  // namespace fleetbrain
