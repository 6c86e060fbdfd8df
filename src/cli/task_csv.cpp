#include "cli/task_csv.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "api/strict_json.h"
#include "api/time_zone.h"
#include "cli/task_file.h"
#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

constexpr std::string_view kPayloadColumnPrefix = "payload.";
constexpr std::string_view kDecimalDigits = "0123456789";

// Excel saves a long number as 1.23457E+11, and its other digits are lost.
bool is_scientific_notation(std::string_view text) {
  const std::size_t exponent = text.find("E+");
  return exponent != std::string_view::npos && exponent > 0 && exponent + 2 < text.size() &&
         text.find_first_not_of("0123456789.,") == exponent &&
         text.find_first_not_of(kDecimalDigits, exponent + 2) == std::string_view::npos;
}

// Accepts 5.0 and 5,00, but not 1.000, which can also mean a thousand.
nlohmann::json convert_integer_cell(const std::string& text) {
  const std::size_t separator = std::min(text.find_first_of(".,"), text.size());
  const std::string fraction = text.substr(std::min(separator + 1, text.size()));
  const auto value = parse_integer<std::int64_t>(text.substr(0, separator));
  const bool is_whole =
      fraction.size() != 3 && fraction.find_first_not_of('0') == std::string::npos;
  return value && is_whole ? nlohmann::json(*value) : nlohmann::json(text);
}

Result<nlohmann::json> convert_cell(const std::string& name, const std::string& text,
                                    const TimeFormat& time_format) {
  if (name == "robot" || name == "priority" || name == "attempt") {
    return convert_integer_cell(text);
  }
  if (name == "labels") {
    const std::vector<std::string> labels =
        absl::StrSplit(text, absl::ByAnyChar(" ,;\r\n"), absl::SkipEmpty());
    return nlohmann::json(labels);
  }
  if (name == "due_at") {
    const Result<std::string> time = convert_due_time(text, time_format);
    RETURN_IF_ERROR(time);
    return nlohmann::json(*time);
  }
  if (name == "payload") {
    Result<nlohmann::json> payload = parse_json(text);
    if (!payload) {
      return Error{
          fmt::format("payload must be JSON, got {}; for text, name the column payload.NAME",
                      quote_value(text))};
    }
    return payload;
  }
  return nlohmann::json(text);
}

bool is_total_label(const std::string& text) {
  constexpr std::array<std::string_view, 7> kLabels = {"total", "totals", "grand total", "sum",
                                                       "summe", "gesamt", "ergebnis"};
  return std::ranges::count(kLabels, trim_text(absl::AsciiStrToLower(text), ": ")) > 0;
}

bool is_utf8(const std::string& text) {
  try {
    return !nlohmann::json(text).dump().empty();
  } catch (const nlohmann::json::type_error&) {
    return false;
  }
}

}  // namespace

Result<std::string> convert_due_time(const std::string& text, const TimeFormat& format) {
  const Result<absl::TimeZone> zone =
      format.time_zone.empty() ? absl::UTCTimeZone() : load_time_zone(format.time_zone);
  RETURN_IF_ERROR(zone);
  const std::vector<std::string> iso_patterns = {
      "%E4Y-%m-%d%ET%H:%M:%E*S%Ez", "%E4Y-%m-%d %H:%M:%E*S%Ez", "%E4Y-%m-%d%ET%H:%M%Ez",
      "%E4Y-%m-%d %H:%M%Ez",        "%E4Y-%m-%d%ET%H:%M:%E*S",  "%E4Y-%m-%d %H:%M:%E*S",
      "%E4Y-%m-%d%ET%H:%M",         "%E4Y-%m-%d %H:%M"};
  for (const std::string& pattern :
       format.pattern.empty() ? iso_patterns : std::vector{format.pattern}) {
    absl::Time time;
    if (!absl::ParseTime(pattern, text, *zone, &time, /*err=*/nullptr)) {
      continue;
    }
    // A time with its own offset is the same in every zone.
    absl::Time other_time;
    absl::ParseTime(pattern, text, absl::FixedTimeZone(3600), &other_time, /*err=*/nullptr);
    if (format.time_zone.empty() && time != other_time) {
      return Error{
          fmt::format("the due time {} has no UTC offset; pass --time-zone", quote_value(text))};
    }
    return absl::FormatTime(absl::RFC3339_full, time, absl::UTCTimeZone());
  }
  return Error{fmt::format(
      "the due time {} does not match \"{}\"; pass a --date-format such as \"%d.%m.%Y %H:%M\"",
      quote_value(text), format.pattern.empty() ? "%Y-%m-%d %H:%M" : format.pattern)};
}

Result<nlohmann::json> convert_csv_row(const CsvRow& row, const TimeFormat& time_format) {
  nlohmann::json object = nlohmann::json::object();
  nlohmann::json payload = nlohmann::json::object();
  for (const auto& [column, text] : row) {
    std::string name = absl::AsciiStrToLower(std::string(column));
    std::ranges::replace(name, ' ', '_');
    if (!is_utf8(name) || !is_utf8(text)) {
      return Error{"the row or the header is not UTF-8; save the file as \"CSV UTF-8\""};
    }
    if (is_scientific_notation(text)) {
      return Error{
          fmt::format("{} is {}, so the spreadsheet has dropped digits; format the column as text",
                      quote_value(column), text)};
    }
    if (name == "id" && is_total_label(text)) {
      return Error{fmt::format("id {} marks a row of totals; remove that row", quote_value(text))};
    }
    const Result<nlohmann::json> value = convert_cell(name, text, time_format);
    RETURN_IF_ERROR(value);
    const bool is_new =
        name.starts_with(kPayloadColumnPrefix)
            ? payload.emplace(column.substr(kPayloadColumnPrefix.size()), *value).second
            : object.emplace(name, *value).second;
    if (!is_new) {
      return Error{fmt::format("the column {} appears twice", quote_value(column))};
    }
  }
  if (!payload.empty() && !object.emplace("payload", std::move(payload)).second) {
    return Error{"the row has both payload and payload.NAME"};
  }
  return object;
}

}  // namespace fleetbrain
