#pragma once

#include <ctime>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Requires duration >= 0.
constexpr timespec to_timespec(Duration duration) {
  return {duration / 1s, (duration % 1s).count()};
}

constexpr Duration to_duration(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

}  // namespace fleetbrain
