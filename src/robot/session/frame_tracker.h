#pragma once

#include <map>
#include <span>

#include "fleetbrain/tensor.h"
#include "robot/platform/robot_environment.h"

namespace fleetbrain {

// The records of absent tensors are kept until there are more than this.
inline constexpr std::size_t kMaxTrackedNameCount = 256;

// True for opaque data other than text, for an array of uint8 or uint16 with two or more
// dimensions, and for any array with two extents of at least 16.
bool is_image(const Tensor& tensor);
// True for no data or a scalar, which a camera's driver can return in place of an image. False for
// a list without entries, such as 0 masks of shape (0, H, W).
bool is_empty_frame(const Tensor& tensor);

// Finds the oldest sensor data of successive observations.
class FrameTracker {
 public:
  // `now` was read after the tensors were stored. Fails for a capture time after it.
  Result<SensorFrame> find_oldest_frame(RobotTime now, std::span<const Tensor> tensors);

 private:
  // A tensor that has been an image.
  struct ImageRecord {
    std::optional<std::size_t> data_hash;  // Of the newest frame without a capture time.
    RobotTime change_time;                 // When that frame first appeared.
  };

  // A tensor's newest frame with a capture time in the future.
  struct FutureFrame {
    std::optional<RobotTime> capture_time;
    Duration clock_error{};
  };

  std::map<std::string, ImageRecord> images_;
  std::map<std::string, FutureFrame> future_frames_;
};

}  // namespace fleetbrain
