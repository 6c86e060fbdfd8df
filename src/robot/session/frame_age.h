#pragma once

#include <string>

#include "robot/platform/robot_environment.h"

namespace fleetbrain {

// Fails if `frame` is `max_age` old or older.
inline Result<> check_frame_age(const SensorFrame& frame, RobotTime now, Duration max_age,
                                Duration horizon) {
  if (frame.capture_time > now - max_age) {
    return {};
  }
  return Error{
      "stale observation: tensor \"" + std::string(frame.tensor_name) + "\" is " +
      std::to_string((now - frame.capture_time) / 1ms) + " ms old, and horizon is " +
      std::to_string(horizon / 1ms) + " ms" +
      (frame.is_repeated
           ? "; it had noise, and now repeats its data. If that is valid, give it a capture time"
           : "")};
}

}  // namespace fleetbrain
