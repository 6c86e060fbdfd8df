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

Result<SensorFrame> FrameTracker::find_oldest_frame(RobotTime now,
                                                    std::span<const Tensor> tensors) {
  const auto is_absent = [&](const auto& entry) {
    return std::ranges::find(tensors, entry.first, &Tensor::name) == tensors.end();
  };
  if (images_.size() > kMaxTrackedNameCount) {
    std::erase_if(images_, is_absent);
  }
  std::erase_if(future_frames_, is_absent);
  Result<> result;
  SensorFrame oldest_frame;
  for (const Tensor& tensor : tensors) {
    RobotTime capture_time = tensor.capture_time.value_or(RobotTime::max());
    const bool has_image = is_image(tensor);
    if (has_image) {
      images_.try_emplace(tensor.name);
    }
    if (tensor.capture_time != RobotTime::max() && images_.contains(tensor.name) &&
        is_empty_frame(tensor)) {
      result = Error{"tensor \"" + tensor.name + "\" is empty, expected an image"};
    } else if (!tensor.capture_time && has_image) {
      const std::size_t data_hash = std::hash<std::string>{}(tensor.data);
      ImageRecord& image = images_[tensor.name];
      if (std::exchange(image.data_hash, data_hash) != data_hash) {
        image.change_time = now;
      }
      capture_time = image.change_time;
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
