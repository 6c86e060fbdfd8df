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
  // arm can have moved any distance since the previous measurement; it is true until
  // has_positions().
  std::optional<std::size_t> add_measurement(const JointState& state, bool is_restart) noexcept;
  // Each joint's newest valid position, in the command's turn, and its velocity, or 0 if invalid.
  [[nodiscard]] JointState get_state() const noexcept {
    const std::span values(values_);
    return {values.first(joints_.size()), values.subspan(joints_.size(), joints_.size())};
  }
  // True once every joint has had a valid position.
  [[nodiscard]] bool has_positions() const noexcept;

  // Call it once a tick with the previous tick's `command`. Returns the index of a joint that is
  // beyond its following-error limit, or was blocked and now makes up its error above the plan's
  // speed.
  std::optional<std::size_t> find_following_error(const JointState& command,
                                                  Duration step) noexcept;
  // True shortly after a blockage of the joint has ended, which confirms its following error.
  [[nodiscard]] bool was_blocked(std::size_t index) const noexcept {
    return blockages_[index].remaining_release_seconds > 0;
  }
  // Call it after choose_restart_position. For some seconds, each joint has a small default limit
  // until it moves, so that a retry against an obstacle stores no error for the servo to make up at
  // speed.
  void start_probing() noexcept;
  // Returns the position from which the joint's command restarts after a following error: the
  // measured one, unless that leaves the range or the error has followed the previous restart.
  double choose_restart_position(std::size_t index, double commanded_position) noexcept;

  [[gnu::always_inline]] void prefetch_buffers() const noexcept {
    prefetch_elements(values_);
    prefetch_elements(blockages_);
    prefetch_elements(restarts_);
  }

 private:
  struct BlockageRecord {
    // 1 or -1 if the joint has moved that way since its command was at rest, and otherwise 0.
    std::int8_t direction = 0;
    bool is_retry = false;  // It has not moved since a following error.
    float blocked_seconds = 0;
    float remaining_release_seconds = 0;
  };

  struct RestartRecord {
    double position = 0;           // Of the restarted command.
    double error = 0;              // The measured position less the command, before the restart.
    double following_seconds = 0;  // Without that error, since the restart.
  };

  void expire_restart_record(std::size_t index, double commanded_position, double step) noexcept;
  // `excess_error` is the following error less the distance by which a lagging servo trails.
  bool detect_release(std::size_t index, double commanded_velocity, double excess_error,
                      double step) noexcept;

  std::span<const JointSpecification> joints_;
  // Three blocks: positions, velocities, and the distances by which a lagging servo trails.
  std::vector<double> values_;
  Duration remaining_probe_time_{};
  std::vector<double> blocked_positions_;  // At start_probing; NaN once the joint has moved.
  std::vector<double> probe_offsets_;  // The errors that the restart before start_probing has kept.
  std::vector<BlockageRecord> blockages_;
  std::vector<RestartRecord> restarts_;
};

}  // namespace fleetbrain
