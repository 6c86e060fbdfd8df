#pragma once

#include "robot/session/link_demand.h"

namespace fleetbrain {

inline constexpr std::size_t kNominalBytes = 60'000;
inline constexpr std::size_t kMinBytes = 15'000;

inline RobotOptions make_link_options(std::size_t nominal_bytes, std::size_t min_bytes) {
  return {.horizon = 1s, .observation_bytes = nominal_bytes, .min_observation_bytes = min_bytes};
}

inline proto::RequestSchedule make_link_schedule() {
  proto::RequestSchedule schedule;
  schedule.set_max_active_period_ms(200);
  schedule.set_max_idle_period_ms(400);
  return schedule;
}

}  // namespace fleetbrain
