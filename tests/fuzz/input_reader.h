#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "support/common/bytes.h"

namespace fleetbrain {

// Splits a fuzzer's input into values. After the end of the input they are zero or empty.
class InputReader {
 public:
  InputReader(const std::uint8_t* data, std::size_t size)
      : input_(reinterpret_cast<const char*>(data), size) {}

  [[nodiscard]] bool is_empty() const { return input_.empty(); }

  std::uint8_t read_byte() {
    std::uint8_t value = 0;
    return consume_fields(input_, value) ? value : 0;
  }

  // Reads a length and that many bytes. The length 255 stands for `long_size`.
  std::string_view read_string(std::size_t long_size = 255) {
    const std::size_t size = read_byte();
    const std::string_view text = input_.substr(0, size == 255 ? long_size : size);
    input_.remove_prefix(text.size());
    return text;
  }

  [[nodiscard]] std::string_view get_remainder() const { return input_; }

 private:
  std::string_view input_;
};

}  // namespace fleetbrain
