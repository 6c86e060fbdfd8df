#include "robot/session/frame_tracker.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::uint32_t kMinImageExtent = 16;
constexpr std::uint32_t kMaxChannelCount = 4;
// For a capture time that was converted from a camera's own clock.
constexpr Duration kMaxClockError = 50ms;
// White noise reverses its direction in two of three samples, and a motion or a counter rarely.
constexpr int kNoiseSampleCount = 20;
constexpr int kMinReversalCount = 7;
// Two observations within this time can share one reading.
constexpr Duration kMaxReadingAge = 50ms;

template <typename Element>
double sum_elements(const std::string& data) {
  double sum = 0;
  for (std::size_t offset = 0; offset + sizeof(Element) <= data.size(); offset += sizeof(Element)) {
    Element element = 0;
    std::memcpy(&element, &data[offset], sizeof(element));
    sum += element;
  }
  return sum;
}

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

void FrameTracker::DataRecord::add_data(RobotTime now, const Tensor& tensor,
                                        Duration motion_duration) {
  const std::size_t new_hash = std::hash<std::string>{}(tensor.data);
  if (std::exchange(data_hash, new_hash) == new_hash) {
    has_rested |= now - change_time > kMaxReadingAge;
    return;
  }
  change_time = now;
  change_motion_duration = motion_duration;
  const bool is_double = tensor.element_type == ElementType::kFloat64;
  if (!has_rested && !was_image && change_count < kNoiseSampleCount &&
      (is_double || tensor.element_type == ElementType::kFloat32)) {
    const double sum =
        is_double ? sum_elements<double>(tensor.data) : sum_elements<float>(tensor.data);
    const bool was_rising = std::exchange(is_rising, sum > std::exchange(element_sum, sum));
    reversal_count += ++change_count > 2 && is_rising != was_rising ? 1 : 0;
  }
}

bool FrameTracker::DataRecord::has_noise() const {
  return change_count == kNoiseSampleCount && reversal_count >= kMinReversalCount;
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
    bool is_repeated = false;
    DataRecord& record = records_[tensor.name];
    record.was_image |= is_image(tensor);
    if (tensor.capture_time != RobotTime::max() && record.was_image && is_empty_frame(tensor)) {
      result = Error{"tensor \"" + tensor.name + "\" is empty, expected an image"};
    } else if (!tensor.capture_time || tensor.is_capture_time_estimated) {
      record.add_data(now, tensor, motion_duration);
      // A sensor that measures the arm itself can rest while the arm does.
      const Duration repetition_age = motion_duration - record.change_motion_duration;
      if (is_image(tensor)) {
        capture_time = tensor.capture_time.value_or(record.change_time);
      } else if (record.has_noise() && repetition_age > 0ns &&
                 now - repetition_age < capture_time) {
        capture_time = now - repetition_age;
        is_repeated = true;
      }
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
      oldest_frame = {tensor.name, std::max(capture_time, RobotTime{}), is_repeated};
    }
  }
  RETURN_IF_ERROR(result);
  return oldest_frame;
}

}  // namespace fleetbrain
