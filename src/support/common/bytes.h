#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

// Fixed-width little-endian fields, for headers that precede a Protobuf body and for hash inputs.
namespace fleetbrain {

static_assert(std::endian::native == std::endian::little, "the wire formats are little-endian");

template <typename... Values>
requires(std::is_arithmetic_v<Values>&&...) void append_fields(std::string& output,
                                                               Values... values) {
  (output.append(reinterpret_cast<const char*>(&values), sizeof(values)), ...);
}

// Reads the fields from the front of `input` and removes them. Returns false, and changes nothing,
// if `input` is too short.
template <typename... Values>
requires(std::is_arithmetic_v<Values>&&...) bool consume_fields(std::string_view& input,
                                                                Values&... values) {
  if (input.size() < (sizeof(values) + ...)) {
    return false;
  }
  ((std::memcpy(&values, input.data(), sizeof(values)), input.remove_prefix(sizeof(values))), ...);
  return true;
}

// The pointer types that C libraries take.
inline const std::uint8_t* get_bytes(std::string_view text) {
  return reinterpret_cast<const std::uint8_t*>(text.data());
}
inline std::uint8_t* get_mutable_bytes(std::string& text) {
  return reinterpret_cast<std::uint8_t*>(text.data());
}

}  // namespace fleetbrain
