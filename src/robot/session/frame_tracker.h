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
  // `motion_duration` is the total time for which the arm has moved.
  Result<SensorFrame> find_oldest_frame(RobotTime now, std::span<const Tensor> tensors,
                                        Duration motion_duration = {});

 private:
  // Of a tensor's data without a measured capture time.
  struct DataRecord {
    void add_data(RobotTime now, const Tensor& tensor, Duration motion_duration);
    [[nodiscard]] bool has_noise() const;

    bool was_image = false;
    std::optional<std::size_t> data_hash;
    RobotTime change_time;  // When that data first appeared.
    Duration change_motion_duration{};
    // Of the changes before the first rest, up to kNoiseSampleCount.
    int change_count = 0;
    int reversal_count = 0;
    double element_sum = 0;
    bool is_rising = false;
    bool has_rested = false;
  };

  // A tensor's newest frame with a capture time in the future.
  struct FutureFrame {
    std::optional<RobotTime> capture_time;
    Duration clock_error{};
  };

  std::map<std::string, DataRecord> records_;
  std::map<std::string, FutureFrame> future_frames_;
};

}  // namespace fleetbrain
