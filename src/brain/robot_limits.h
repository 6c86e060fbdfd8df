#pragma once

#include <memory>
#include <vector>

#include "motion/joint_limits.h"

namespace fleetbrain {

inline constexpr float kMinTimeScale = 0.005F;

// The decoded form of proto::MotionLimits.
struct RobotLimits {
  float time_scale = 1;
  float max_time_scale = 1;
  std::shared_ptr<const std::vector<PositionRange>> ranges;  // nullptr for the pool's.
};

}  // namespace fleetbrain
