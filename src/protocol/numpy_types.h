#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <string_view>

#include "fleetbrain/tensor.h"
#include "support/common/check.h"

namespace fleetbrain {

struct NumpyType {
  ElementType element_type = ElementType::kOpaque;
  std::string_view name;         // dtype.name
  std::string_view type_string;  // dtype.str
  std::size_t element_bytes = 0;
};

// NumPy has no counterpart of the first.
inline constexpr std::array<NumpyType, 9> kNumpyTypes = {{
    {ElementType::kOpaque, "opaque", "", 1},
    {ElementType::kUint8, "uint8", "|u1", 1},
    {ElementType::kUint16, "uint16", "<u2", 2},
    {ElementType::kInt32, "int32", "<i4", 4},
    {ElementType::kInt64, "int64", "<i8", 8},
    {ElementType::kFloat16, "float16", "<f2", 2},
    {ElementType::kFloat32, "float32", "<f4", 4},
    {ElementType::kFloat64, "float64", "<f8", 8},
    {ElementType::kBool, "bool", "|b1", 1},
}};

// `type` is not kJpeg.
inline const NumpyType& get_numpy_type(ElementType type) {
  const auto* entry = std::ranges::find(kNumpyTypes, type, &NumpyType::element_type);
  CHECK(entry != kNumpyTypes.end());
  return *entry;
}

}  // namespace fleetbrain
