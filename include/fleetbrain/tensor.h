#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "fleetbrain/time.h"

namespace fleetbrain {

// The values are part of the wire format.
enum class ElementType : std::uint8_t {
  kOpaque = 0,  // Bytes that are passed to the model unchanged; the shape is empty.
  kUint8 = 1,
  kInt32 = 2,
  kInt64 = 3,
  kFloat32 = 4,
  kFloat64 = 5,
  kBool = 6,
  kUint16 = 7,
  // A JPEG file, which the model receives as kUint8 of the tensor's shape: (height, width),
  // (..., height, width, channels) or (..., channels, height, width), with 1 or 3 channels. The
  // frames of the leading dimensions are stacked from top to bottom in the file.
  kJpeg = 8,
  // A video frame, with the shapes of kJpeg. Only the runtime produces it.
  kVideo = 9,
};

// One named part of an observation.
struct Tensor {
  std::string name;
  ElementType element_type = ElementType::kOpaque;
  std::vector<std::uint32_t> shape;
  std::string data;  // Row-major and little-endian.
  // On the robot: when the sensor took the data, from read_robot_clock(). A chunk expires one
  // horizon after the oldest capture time of its observation. Without one, an image ages from when
  // its data first appeared. A tensor of floats that has had noise from its start ages while it
  // repeats its data and the arm moves. RobotTime::max() keeps a tensor valid.
  //
  // An image is opaque data other than text, an array of kUint8 or kUint16 with two or more
  // dimensions, or any array with two extents of at least 16. Once a tensor has been an image, an
  // empty frame or a scalar stops the arm, unless the tensor stays valid. A list without entries,
  // such as masks of shape (0, H, W), is not an empty frame. A camera that is absent from some
  // observations keeps its age. A frame whose time is over 50 ms ahead is never sent.
  std::optional<RobotTime> capture_time = std::nullopt;
  // `capture_time` only says when a driver returned the data, so repeated data ages as well.
  bool is_capture_time_estimated = false;
  friend bool operator==(const Tensor&, const Tensor&) = default;
};

}  // namespace fleetbrain
