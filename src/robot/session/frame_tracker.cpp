#include "robot/session/frame_tracker.h"

#include <algorithm>
#include <utility>

#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::uint32_t kMinImageExtent = 16;
constexpr std::uint32_t kMaxChannelCount = 4;
// For a capture time that was converted from a camera's own clock.
constexpr Duration kMaxClockError = 50ms;
// A tensor that has had this many values before its first rest is a stream. A sensor has noise,
// whereas a goal or the pose of an item rests from the start.
constexpr int kMinStreamValueCount = 10;
constexpr Duration kMinRestTime = 500ms;

// UTF-8 has no byte above 0xF4. Every image format's header has one, or a control character.
bool is_text_byte(unsigned char byte) {
  return (byte >= ' ' && byte <= 0xF4) || byte == '\t' || byte == '\n' || byte == '\r';
}

}  // namespace

bool is_image(const Tensor& tensor) {
  if (tensor.element_type == ElementType::kOpaque) {
    return !std::ranges::all_of(tensor.data, is_text_byte);
  }
  const bool has_pixel_type =
      tensor.element_type == ElementType::kUint8 || tensor.element_type == ElementType::kUint16;
  return std::ranges::count_if(tensor.shape, [&](std::uint32_t extent) {
           return has_pixel_type || extent >= kMinImageExtent;
         }) >= 2;
}

bool is_empty_frame(const Tensor& tensor) {
  const auto& shape = tensor.shape;
  if (!tensor.data.empty()) {
    return shape.empty() && tensor.element_type != ElementType::kOpaque;
  }
  return shape.size() < 2 || std::find(shape.begin() + 1, shape.end(), 0) != shape.end() ||
         (shape.size() == 3 && shape[2] <= kMaxChannelCount);
}

RobotTime FrameTracker::DataRecord::add_data(RobotTime now, const Tensor& tensor,
                                             Duration motion_duration) {
  const std::size_t new_hash = std::hash<std::string>{}(tensor.data);
  if (std::exchange(data_hash, new_hash) != new_hash) {
    change_time = now;
    change_motion_duration = motion_duration;
    change_count += can_rest || change_count == kMinStreamValueCount ? 0 : 1;
  }
  can_rest |= now - change_time > kMinRestTime;
  if (!tensor.capture_time && is_image(tensor)) {
    return change_time;
  }
  // A stream that measures the arm itself rests while the arm does.
  const Duration age = motion_duration - change_motion_duration;
  return change_count == kMinStreamValueCount && age > 0ns ? now - age : RobotTime::max();
}

Result<SensorFrame> FrameTracker::find_oldest_frame(RobotTime now, std::span<const Tensor> tensors,
                                                    Duration motion_duration) {
  const auto is_absent = [&](const auto& entry) {
    return std::ranges::find(tensors, entry.first, &Tensor::name) == tensors.end();
  };
  if (records_.size() > kMaxTrackedNameCount) {
    std::erase_if(records_, is_absent);
  }
  std::erase_if(future_frames_, is_absent);
  Result<> result;
  SensorFrame oldest_frame;
  for (const Tensor& tensor : tensors) {
    RobotTime capture_time = tensor.capture_time.value_or(RobotTime::max());
    DataRecord& record = records_[tensor.name];
    record.was_image |= is_image(tensor);
    if (tensor.capture_time != RobotTime::max() && record.was_image && is_empty_frame(tensor)) {
      result = Error{"tensor \"" + tensor.name + "\" is empty, expected an image"};
    } else if (!tensor.capture_time || tensor.is_capture_time_estimated) {
      capture_time = std::min(capture_time, record.add_data(now, tensor, motion_duration));
    }
    // A frame stays invalid when the clock reaches its time, because its age is unknown.
    FutureFrame& future_frame = future_frames_[tensor.name];
    if (capture_time != RobotTime::max() && capture_time > now + kMaxClockError &&
        capture_time != future_frame.capture_time) {
      future_frame = {capture_time, capture_time - now};
    }
    if (capture_time == future_frame.capture_time) {
      result = Error{"tensor \"" + tensor.name + "\" has a capture time " +
                     std::to_string(future_frame.clock_error / 1ms) +
                     " ms in the future, expected a time of CLOCK_BOOTTIME"};
    }
    if (capture_time < oldest_frame.capture_time) {
      oldest_frame = {tensor.name, std::max(capture_time, RobotTime{})};
    }
  }
  RETURN_IF_ERROR(result);
  return oldest_frame;
}

}  // namespace fleetbrain
