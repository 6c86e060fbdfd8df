#pragma once

#include <algorithm>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Allows bursts of `capacity` events, and one event per `interval` on average. Starts full.
class TokenBucket {
 public:
  void set_rate(Duration interval, int capacity) {
    interval_ = interval;
    capacity_ = capacity;
  }

  // In the past if a token is available.
  [[nodiscard]] BrainTime get_next_token_time() const {
    return full_time_ - interval_ * (capacity_ - 1);
  }

  // Returns false if the bucket is empty.
  bool take_token(BrainTime now) {
    if (now < get_next_token_time()) {
      return false;
    }
    full_time_ = std::max(full_time_, now) + interval_;
    return true;
  }

 private:
  Duration interval_{};
  int capacity_ = 1;
  BrainTime full_time_{-24h};
};

}  // namespace fleetbrain
