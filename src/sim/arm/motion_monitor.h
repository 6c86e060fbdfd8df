#pragma once

#include <array>
#include <cstdint>

#include "fleetbrain/robot_types.h"
#include "sim/history/history.h"

namespace fleetbrain::sim {

// Measures the toy arm's commands against its limits, separately for each kind of Transition,
// and against their chunks.
class MotionMonitor {
 public:
  // `previous` is the command of the tick that ran `time_step` earlier.
  void add_tick(Transition transition, const JointState& previous, const JointState& command,
                Duration time_step);
  // Records the maxima since the last call, and resets them.
  void flush_events(Duration now, std::uint32_t robot, HistoryWriter& history);

  // Counts the tick for a TrackingEvent.
  void compare_with_plan(const TickOutput& output);
  // Records the counts since the last call, which was at `start_time`, and resets them.
  void flush_tracking(Duration start_time, Duration now, std::uint32_t robot,
                      HistoryWriter& history);

 private:
  struct Maxima {
    float position_jump_ratio = 0;
    float acceleration_ratio = 0;
  };
  std::array<Maxima, static_cast<std::size_t>(Transition::kFallbackExit) + 1> maxima_{};
  std::uint32_t moving_tick_count_ = 0;
  std::uint32_t off_plan_tick_count_ = 0;
};

}  // namespace fleetbrain::sim
