#include "api/json_writer.h"

#include <fmt/compile.h>

#include <algorithm>
#include <chrono>
#include <nlohmann/json.hpp>

namespace fleetbrain {

JsonWriter& JsonWriter::add_json(std::string_view key, std::string_view json) {
  if (std::exchange(needs_comma_, true)) {
    text_ += ',';
  }
  if (!key.empty()) {
    text_.append(1, '"').append(key).append("\":");
  }
  text_ += json;
  return *this;
}

JsonWriter& JsonWriter::add_string(std::string_view key, std::string_view value) {
  const bool is_plain = std::ranges::all_of(value, [](unsigned char byte) {
    return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\';
  });
  if (!is_plain) {
    return add_json(
        key, nlohmann::json(value).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  add_json(key, "\"");
  text_.append(value).append(1, '"');
  return *this;
}

JsonWriter& JsonWriter::add_time(std::string_view key, std::int64_t unix_milliseconds) {
  const std::chrono::milliseconds time(unix_milliseconds);
  const auto day = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::hh_mm_ss clock(time - day);
  return add_json(
      key, fmt::format(FMT_COMPILE("\"{}T{:02}:{:02}:{:02}.{:03}Z\""), format_day(day.count()),
                       clock.hours().count(), clock.minutes().count(), clock.seconds().count(),
                       clock.subseconds().count()));
}

std::string JsonWriter::finish_text() {
  text_ += '\n';
  return std::move(text_);
}

JsonWriter& JsonWriter::begin_container(std::string_view key, std::string_view bracket) {
  add_json(key, bracket);
  needs_comma_ = false;
  return *this;
}

JsonWriter& JsonWriter::end_container(char bracket) {
  text_ += bracket;
  needs_comma_ = true;
  return *this;
}

std::string format_day(std::int64_t day) {
  const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(day))};
  return fmt::format(FMT_COMPILE("{:04}-{:02}-{:02}"), static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()));
}

}  // namespace fleetbrain
