#include "cli/task_csv.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "api/strict_json.h"
#include "cli/task_file.h"
#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

constexpr std::string_view kPayloadColumnPrefix = "payload.";
constexpr std::string_view kDecimalDigits = "0123456789";

// Excel saves a long number as 1.23457E+11, and its other digits are lost.
bool is_scientific_notation(std::string_view text) {
  text.remove_prefix(text.starts_with('-') || text.starts_with('+') ? 1 : 0);
  const std::size_t exponent = std::min(text.find("E+"), text.find("e+"));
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

std::string normalize_column_name(std::string_view column) {
  std::string name = absl::AsciiStrToLower(std::string(column));
  std::ranges::replace(name, ' ', '_');
  return name;
}

// True for the header of a concatenated file with other columns or another delimiter.
bool is_header_row(const CsvRow& row, const std::string& id) {
  constexpr std::array<std::string_view, 8> kColumns = {
      "robot", "priority", "labels", "group", "due_at", "payload", "attempt", "resolution"};
  const auto is_id_column = [](const std::string& text) {
    return normalize_column_name(trim_text(text, " \"")) == "id";
  };
  const std::string name = normalize_column_name(id);
  if (name.starts_with(kPayloadColumnPrefix) || std::ranges::count(kColumns, name) > 0) {
    return std::ranges::any_of(row, is_id_column, &CsvRow::value_type::second);
  }
  const std::vector<std::string> cells = absl::StrSplit(id, absl::ByAnyChar(",;\t"));
  return std::ranges::any_of(cells, is_id_column);
}

// True for a spreadsheet's error value, such as #N/A or #REF!, and for a cell that looks empty.
bool is_missing_value(const std::string& text) {
  const bool is_error =
      text.ends_with('!') || text.ends_with('?') || text.starts_with("#N/") || text == "#NV";
  return (text.starts_with('#') && is_error) ||
         absl::StrReplaceAll(text, {{"\u00A0", ""}, {"\u3000", ""}, {" ", ""}, {"#", ""}}).empty();
}

bool is_utf8(const std::string& text) {
  try {
    return !nlohmann::json(text).dump().empty();
  } catch (const nlohmann::json::type_error&) {
    return false;
  }
}

}  // namespace

const std::string* find_id_cell(const CsvRow& row) {
  const auto cell = std::ranges::find_if(
      row, [](const auto& entry) { return normalize_column_name(entry.first) == "id"; });
  return cell == row.end() ? nullptr : &cell->second;
}

Result<> check_id_cell(const CsvRow& row, const std::string& id) {
  if (is_header_row(row, id)) {
    return Error{"the row is a second header that differs from the first; use separate files"};
  }
  if (is_missing_value(id)) {
    return Error{fmt::format("id={} is blank or a spreadsheet's error value", quote_value(id))};
  }
  return {};
}

Result<nlohmann::json> convert_csv_row(const CsvRow& row, const TimeFormat& time_format) {
  nlohmann::json object = nlohmann::json::object();
  nlohmann::json payload = nlohmann::json::object();
  for (const auto& [column, text] : row) {
    const std::string name = normalize_column_name(column);
    if (!is_utf8(name) || !is_utf8(text)) {
      return Error{"the row or the header is not UTF-8; save the file as \"CSV UTF-8\""};
    }
    if (is_scientific_notation(text)) {
      return Error{
          fmt::format("{} is {}, so the spreadsheet has dropped digits; format the column as text",
                      quote_value(column), text)};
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
