#pragma once

#include <fmt/format.h>

#include <cmath>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

namespace fleetbrain {

// Appends JSON text without building a tree, which would cost several allocations for each field of
// a page. `key` is a literal that needs no escaping, and is empty outside an object.
class JsonWriter {
 public:
  JsonWriter& begin_object(std::string_view key = {}) { return begin_container(key, "{"); }
  JsonWriter& end_object() { return end_container('}'); }
  JsonWriter& begin_array(std::string_view key = {}) { return begin_container(key, "["); }
  JsonWriter& end_array() { return end_container(']'); }

  // `json` is a complete JSON value.
  JsonWriter& add_json(std::string_view key, std::string_view json);
  JsonWriter& add_null(std::string_view key) { return add_json(key, "null"); }
  JsonWriter& add_boolean(std::string_view key, bool value) {
    return add_json(key, value ? "true" : "false");
  }
  // Invalid UTF-8 becomes U+FFFD.
  JsonWriter& add_string(std::string_view key, std::string_view value);
  JsonWriter& add_string_or_null(std::string_view key, std::string_view value) {
    return value.empty() ? add_null(key) : add_string(key, value);
  }
  template <typename Number>
  JsonWriter& add_number(std::string_view key, Number value) {
    if constexpr (std::is_floating_point_v<Number>) {
      return std::isfinite(value) ? add_json(key, fmt::format("{:.6g}", value)) : add_null(key);
    } else {
      return add_json(key, fmt::format_int(value).c_str());
    }
  }
  template <typename Number>
  JsonWriter& add_number_or_null(std::string_view key, bool is_present, Number value) {
    return is_present ? add_number(key, value) : add_null(key);
  }
  // RFC 3339, in UTC.
  JsonWriter& add_time(std::string_view key, std::int64_t unix_milliseconds);
  JsonWriter& add_time_or_null(std::string_view key, bool is_present,
                               std::int64_t unix_milliseconds) {
    return is_present ? add_time(key, unix_milliseconds) : add_null(key);
  }

  // Ends the text with a newline and moves it out.
  std::string finish_text();

 private:
  JsonWriter& begin_container(std::string_view key, std::string_view bracket);
  JsonWriter& end_container(char bracket);

  std::string text_;
  bool needs_comma_ = false;
};

// "2027-01-08" for a count of days since 1970-01-01.
std::string format_day(std::int64_t day);

}  // namespace fleetbrain
