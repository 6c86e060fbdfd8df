#pragma once

#include <algorithm>
#include <optional>

#include "fleetbrain/robot_types.h"
#include "support/common/random.h"

namespace fleetbrain {

// A site's robots power on together. They spread their boots over a time that grows with the size
// of their smallest requests. If that is below kMinRequestSpread, they spread their first requests.
class StartSchedule {
 public:
  StartSchedule(const RobotOptions& options, Random& random)
      : size_weight_(
            static_cast<double>(options.min_observation_bytes.value_or(options.observation_bytes)) /
            kMaxSpreadBytes),
        boot_delay_(
            scale_duration(kMaxBootSpread, std::min(size_weight_, 1.0) * random.draw_fraction())) {}

  void record_message(RobotTime now, Random& random) {
    if (!first_request_time_) {
      const Duration delay = random.draw_duration(0ns, kMinRequestSpread);
      const bool is_spread = scale_duration(kMaxBootSpread, size_weight_) >= kMinRequestSpread;
      first_request_time_ = is_spread ? now : now + delay;
    }
  }

  // In proportion to the smallest requests, and 1 if those can fill a cell.
  [[nodiscard]] double get_size_weight() const { return size_weight_; }
  [[nodiscard]] Duration get_boot_delay() const { return boot_delay_; }
  [[nodiscard]] RobotTime get_first_request_time() const {
    return first_request_time_.value_or(RobotTime{});
  }

 private:
  static constexpr Duration kMaxBootSpread = 800ms;
  static constexpr double kMaxSpreadBytes = 12'000;
  static constexpr Duration kMinRequestSpread = 200ms;

  double size_weight_;
  Duration boot_delay_;
  std::optional<RobotTime> first_request_time_;
};

}  // namespace fleetbrain
