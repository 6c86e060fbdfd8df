#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace fleetbrain {

// The values are part of the wire format.
enum class ElementType : std::uint8_t {
  kOpaque = 0,  // Bytes that are passed through, such as a JPEG image; the shape is empty.
  kUint8 = 1,
  kInt32 = 2,
  kInt64 = 3,
  kFloat32 = 4,
  kFloat64 = 5,
  kBool = 6,
  kUint16 = 7,
};

// One named part of an observation.
struct Tensor {
  std::string name;
  ElementType element_type = ElementType::kOpaque;
  std::vector<std::uint32_t> shape;
  std::string data;  // Row-major and little-endian.
  friend bool operator==(const Tensor&, const Tensor&) = default;
};

}  // namespace fleetbrain
