#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Finds the rate at which a path takes the fragments of a request. A policer or a short queue drops
// the end of a burst without any delay, however low the mean rate is.
class BurstLimit {
 public:
  // A request of `byte_count` bytes that left at `send_time` has arrived only in part. Those up to
  // `newest_send_time` had the same rate.
  void record_loss(RobotTime send_time, RobotTime newest_send_time, std::size_t byte_count,
                   Duration max_pacing_time);
  void record_delivery();

  [[nodiscard]] bool is_active() const { return seconds_per_byte_ > 0; }
  [[nodiscard]] Duration get_pacing_time(std::size_t byte_count) const {
    return std::min(from_seconds(seconds_per_byte_ * static_cast<double>(byte_count)),
                    max_pacing_time_);
  }
  // What the path takes in the longest pacing time.
  [[nodiscard]] double get_max_bytes() const {
    return is_active() ? to_seconds(max_pacing_time_) / seconds_per_byte_
                       : std::numeric_limits<double>::infinity();
  }

 private:
  double seconds_per_byte_ = 0;
  double decay_rate_ = 0;  // Of seconds_per_byte_, for each delivered request.
  Duration max_pacing_time_{};
  bool is_loss_consecutive_ = false;
  RobotTime change_time_ = RobotTime::min();
};

}  // namespace fleetbrain
