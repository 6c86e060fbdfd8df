#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>

#include "fleetbrain/time.h"

namespace fleetbrain::sim {

// A policer, which starts full and drops what exceeds its rate and burst size.
class TokenBucket {
 public:
  // Returns whether the packet passes. `now` must not decrease.
  bool admit_packet(Duration now, std::size_t byte_count, double rate_mbit_s, double burst_bytes) {
    const double refill_bytes =
        update_time_ ? to_seconds(now - *update_time_) * rate_mbit_s * 1e6 / 8 : burst_bytes;
    update_time_ = now;
    token_bytes_ = std::min(token_bytes_ + refill_bytes, burst_bytes);
    const bool is_admitted = token_bytes_ >= static_cast<double>(byte_count);
    token_bytes_ -= is_admitted ? static_cast<double>(byte_count) : 0;
    return is_admitted;
  }

 private:
  std::optional<Duration> update_time_;
  double token_bytes_ = 0;
};

}  // namespace fleetbrain::sim
