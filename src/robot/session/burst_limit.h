#pragma once

#include <cstddef>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Finds the rate at which a path takes the fragments of a request. A policer or a short queue drops
// the end of a burst without any delay, however low the mean rate is.
class BurstLimit {
 public:
  // A request of `byte_count` bytes that left at `send_time` has arrived only in part. Those up to
  // `newest_send_time` had the same rate. `period` bounds the time that a request may take.
  void record_loss(RobotTime send_time, RobotTime newest_send_time, std::size_t byte_count,
                   Duration period);
  void record_delivery();

  [[nodiscard]] bool is_active() const { return seconds_per_byte_ > 0; }
  [[nodiscard]] Duration get_pacing_time(std::size_t byte_count) const {
    return from_seconds(seconds_per_byte_ * static_cast<double>(byte_count));
  }

 private:
  double seconds_per_byte_ = 0;
  double decay_rate_ = 0;  // Of seconds_per_byte_, for each delivered request.
  RobotTime change_time_ = RobotTime::min();
};

}  // namespace fleetbrain
