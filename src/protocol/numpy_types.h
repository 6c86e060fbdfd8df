#pragma once

#include <array>
#include <cstddef>
#include <string_view>

#include "fleetbrain/tensor.h"

namespace fleetbrain {

struct NumpyType {
  std::string_view name;         // dtype.name
  std::string_view type_string;  // dtype.str
  std::size_t element_bytes = 0;
};

// Indexed by ElementType. NumPy has no counterpart of kOpaque.
inline constexpr std::array<NumpyType, 8> kNumpyTypes = {{{"opaque", "", 1},
                                                          {"uint8", "|u1", 1},
                                                          {"int32", "<i4", 4},
                                                          {"int64", "<i8", 8},
                                                          {"float32", "<f4", 4},
                                                          {"float64", "<f8", 8},
                                                          {"bool", "|b1", 1},
                                                          {"uint16", "<u2", 2}}};

constexpr const NumpyType& get_numpy_type(ElementType type) {
  return kNumpyTypes.at(static_cast<std::size_t>(type));
}

}  // namespace fleetbrain
