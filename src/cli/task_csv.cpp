#include "cli/task_csv.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <optional>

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

std::vector<std::string> split_words(const std::string& text) {
  return absl::StrSplit(absl::StrReplaceAll(absl::AsciiStrToLower(text),
                                            {{"\u00A0", " "}, {"\u3000", " "}, {"：", ":"}}),
                        absl::ByAnyChar(" ()"), absl::SkipEmpty());
}

// True for a label such as "Total:" or "wave-7 Total", but not for "total-7".
bool has_total_word(const std::string& text) {
  // Only ASCII letters are compared without regard to case.
  constexpr std::string_view kWords =
      " total totals subtotal subtotals sub-total grandtotal sum count average rows records"
      " summe gesamt insgesamt ergebnis gesamtergebnis teilergebnis gesamtsumme zwischensumme"
      " endsumme anzahl gesamtanzahl somme sous-total totaux totaal subtotaal eindtotaal totale"
      " totali subtotale somma totales suma totais soma summa totalsumma delsumma totalt totalsum"
      " hovedtotal yhteensä razem ogółem celkem celkom součet spolu összesen Összesen végösszeg "
      "toplam"
      " ukupno skupaj jumlah tổng Итог Итого итог итого ИТОГО Всего всего ВСЕГО Разом Всього"
      " Σύνολο 合計 総計 小計 集計 總計 合计 总计 小计 汇总 합계 총합계 소계 รวม المجموع الإجمالي ";
  return std::ranges::any_of(split_words(text), [&](const std::string& word) {
    return kWords.find(fmt::format(" {} ", trim_text(word, ":.*=-"))) != std::string_view::npos;
  });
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

// True for "$12.50", "USD 5" and "3 kg", but not for "A-12".
bool is_formatted_number(const std::string& text) {
  const std::string prefix = text.substr(0, text.find_first_of(kDecimalDigits));
  return prefix != text && (prefix.ends_with(' ') || prefix.ends_with('$') ||
                            std::ranges::none_of(prefix, absl::ascii_isalpha));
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

std::optional<std::string> CsvLayoutChecker::find_total_label(const CsvRow& row, std::uint64_t id) {
  const auto label = std::ranges::find_if(row, [&](const auto& cell) {
    return id != 0 && (has_total_word(cell.second) ||
                       cell.second.starts_with(groups_[std::string(cell.first)].text + " "));
  });
  const auto are_other_cells = [&](const auto& predicate) {
    return std::ranges::all_of(
        row, [&](const auto& cell) { return &cell == &*label || predicate(cell.second); });
  };
  if (label == row.end() || !are_other_cells(is_formatted_number)) {
    return std::nullopt;
  }
  // 3 both follows 1 and 2, and is their sum. "Total" is then a label, and "Total Care" a name.
  const std::vector<std::string> words = split_words(label->second);
  if (previous_id_ != 0 && id == previous_id_ + 1 && !std::ranges::all_of(words, has_total_word)) {
    return std::nullopt;
  }
  const RowGroup& group = groups_[std::string(label->first)];
  // In any language, a spreadsheet's subtotal extends the group's text, as in "wave-7 Count", and
  // applies one function to all of its columns. A count skips empty cells.
  const auto is_count = [&](const std::string& text) {
    const nlohmann::json count = convert_integer_cell(text);
    return count.is_number() && count <= group.row_count;
  };
  const bool is_total =
      id == group.id_sum ||
      (has_total_word(label->second) ? id <= row_count_ || id == id_sum_
                                     : id == group.row_count && are_other_cells(is_count));
  return is_total ? std::optional(label->second) : std::nullopt;
}

Result<> CsvLayoutChecker::check_data_row(const CsvRow& row) {
  const auto cell = std::ranges::find_if(
      row, [](const auto& entry) { return normalize_column_name(entry.first) == "id"; });
  if (cell == row.end()) {
    return {};
  }
  const std::string& id = cell->second;
  if (is_header_row(row, id)) {
    return Error{"the row is a second header that differs from the first; use separate files"};
  }
  if (is_missing_value(id)) {
    return Error{fmt::format("id={} is blank or a spreadsheet's error value", quote_value(id))};
  }
  const std::uint64_t number = parse_integer<std::uint64_t>(id).value_or(0);
  const std::optional<std::string> label = find_total_label(row, number);
  if (label || has_total_word(id) || id == "(1 row)") {
    return Error{
        fmt::format("{} marks a row of totals; remove that row, or use JSON for such a task",
                    quote_value(label.value_or(id)))};
  }
  for (const auto& [column, text] : row) {
    RowGroup& group = groups_[std::string(column)];
    if (group.text != text) {
      group = {.text = text};
    }
    ++group.row_count;
    group.id_sum += number;
  }
  id_sum_ += number;
  previous_id_ = number;
  ++row_count_;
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
