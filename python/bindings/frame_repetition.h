#pragma once

#include <pybind11/pybind11.h>

#include "fleetbrain/tensor.h"

namespace fleetbrain {

// Gives one image its default capture time. A frozen camera's driver returns its last frame again:
// the same object with the same data. An equal frame in a new object is a rendering of a static
// scene, and an image that has never been a stream is a constant, such as a goal.
class FrameRepetition {
 public:
  // A stream has had this many different frames in a row, each within kMaxFrameInterval.
  explicit FrameRepetition(int min_stream_frame_count = 3)
      : min_stream_frame_count_(min_stream_frame_count) {}

  // `tensor` was converted from `value` at `now`.
  RobotTime add_frame(RobotTime now, pybind11::handle value, const Tensor& tensor) {
    const std::size_t data_hash = std::hash<std::string>{}(tensor.data);
    const bool was_stream = is_stream();
    if (data_hash != data_hash_) {
      if (!was_stream) {
        frame_count_ = now - capture_time_ <= kMaxFrameInterval ? frame_count_ + 1 : 1;
      }
      capture_time_ = now;
    } else if (was_stream && !value.is(value_)) {
      capture_time_ = now;
    }
    data_hash_ = data_hash;
    value_ = pybind11::reinterpret_borrow<pybind11::object>(value);
    return was_stream ? capture_time_ : now;
  }

  [[nodiscard]] bool is_stream() const { return frame_count_ >= min_stream_frame_count_; }

 private:
  static constexpr Duration kMaxFrameInterval = 500ms;

  int min_stream_frame_count_;
  pybind11::object value_;  // A reference, so that no new object gets its address.
  std::size_t data_hash_ = 0;
  RobotTime capture_time_;
  int frame_count_ = 0;
};

}  // namespace fleetbrain
