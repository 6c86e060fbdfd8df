#pragma once

#include <algorithm>
#include <optional>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Decides how much motion each tick covers. The steps are whole tick periods, so that wake-up
// jitter stays out of the positions. Time that no step covers is never made up: it delays the plan.
class TickGrid {
 public:
  struct Tick {
    Duration step;
    Duration stall_time;  // The time that the step omits because the loop stalled; otherwise 0.
  };

  explicit TickGrid(Duration period) : period_(period) {}

  // `tick_time` has any origin.
  Tick advance_time(RobotTime now, Duration tick_time) noexcept {
    if (!previous_time_) {
      previous_time_ = now - period_;
      previous_tick_time_ = tick_time - period_;
    }
    const Duration real_interval = now - *previous_time_;
    const Duration interval = std::max(tick_time - previous_tick_time_, Duration{});
    previous_time_ = now;
    previous_tick_time_ = tick_time;
    const Duration longer_interval = std::max(interval, real_interval);
    const bool has_stalled =
        longer_interval > std::max(kMaxStepTickCount * period_, kMinStallTime) + period_ / 2;
    const Tick tick =
        has_stalled ? Tick{period_, longer_interval - period_} : Tick{choose_step(interval), {}};
    lag_ += real_interval - tick.step;
    return tick;
  }

  // The real time since the first tick, less the sum of the steps.
  [[nodiscard]] Duration get_lag() const noexcept { return lag_; }

 private:
  static constexpr int kMaxStepTickCount = 4;
  static constexpr Duration kMinStallTime = 20ms;
  // The loop's rate may differ from the configured one by one part in this many.
  static constexpr int kRateToleranceDivisor = 200;

  // A loop of another rate drives offset_ to its bound, and from then on steps by its intervals.
  Duration choose_step(Duration interval) noexcept {
    // A wake-up is late by less than 0.9 periods, or else it belongs to the next tick. A step
    // over skipped ticks never exceeds its interval, so the limits also hold in real time.
    const Duration padded_interval = interval + period_ / 10;
    const Duration grid_step = padded_interval < 2 * period_
                                   ? period_
                                   : std::min(interval, padded_interval / period_ * period_);
    const Duration total_offset = offset_ + interval - grid_step;
    // A burst of irregular ticks leaves a margin for the jitter of the regular ones after it.
    const bool is_regular = std::chrono::abs(interval - grid_step) < period_ / 4;
    const Duration max_offset =
        is_regular ? 2 * period_ : std::max(period_ * 3 / 2, std::chrono::abs(offset_));
    const Duration kept_offset = std::clamp(total_offset, -max_offset, max_offset);
    const Duration tolerance = interval / kRateToleranceDivisor;
    offset_ = kept_offset - std::clamp(kept_offset, -tolerance, tolerance);
    return std::max<Duration>(grid_step + total_offset - kept_offset, 1us);
  }

  Duration period_;
  std::optional<RobotTime> previous_time_;
  Duration previous_tick_time_{};
  Duration offset_{};  // How late the newest tick was on the grid.
  Duration lag_{};
};

}  // namespace fleetbrain
