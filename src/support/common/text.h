#pragma once

#include <charconv>
#include <concepts>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

namespace fleetbrain {

inline constexpr std::size_t kMaxNameLength = 64;

// Returns std::nullopt unless all of `text` is a number that fits T. Accepts no "+" and no space.
template <std::integral T>
std::optional<T> parse_integer(std::string_view text, int base = 10) {
  T value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc{} && end == text.end() ? std::optional(value) : std::nullopt;
}

// Parses "N", or "FIRST-LAST" with FIRST <= LAST, into inclusive bounds.
template <std::unsigned_integral T>
std::optional<std::pair<T, T>> parse_integer_range(std::string_view text) {
  const std::size_t dash = text.find('-');
  const auto first = parse_integer<T>(text.substr(0, dash));
  const auto last =
      dash == std::string_view::npos ? first : parse_integer<T>(text.substr(dash + 1));
  return first && last && *first <= *last ? std::optional(std::pair(*first, *last)) : std::nullopt;
}

// Removes the text up to and including the first `separator`, or all of it if there is none, and
// returns it without the separator.
std::string_view take_token(std::string_view& text, char separator);

// Removes `characters` from both ends.
std::string_view trim_text(std::string_view text, std::string_view characters = " \t\r\n");

std::string_view remove_byte_order_mark(std::string_view text);

// True for 1 to kMaxNameLength letters, digits, "_" and "-".
bool is_valid_name(std::string_view name);

}  // namespace fleetbrain
