#include "cli/summary_rows.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <regex>
#include <tuple>

#include "api/strict_json.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

bool has_any_of(std::string_view text, std::string_view characters) {
  return text.find_first_of(characters) != std::string_view::npos;
}
bool has_digit(std::string_view text) { return std::ranges::any_of(text, absl::ascii_isdigit); }
bool has_letter(std::string_view text) { return std::ranges::any_of(text, absl::ascii_isalpha); }
bool has_space(std::string_view text) {
  return has_any_of(text, " \t\n") || text.find("\u00A0") != std::string_view::npos ||
         text.find("\u3000") != std::string_view::npos;
}

// True for "4711", "A-12" and "order-a", but not for "Total", "Total:18" and "wave-7 Total".
bool is_code(std::string_view text) {
  const bool is_capitalized = absl::ascii_isupper(text[0]) || !absl::ascii_isascii(text[0]);
  const bool has_colon = has_any_of(text, ":=") || text.find("：") != std::string_view::npos;
  return !has_space(text) && !(is_capitalized && has_colon) &&
         (has_digit(text) || (absl::ascii_islower(text[0]) && has_any_of(text, "-_./")));
}

// Digits and the letters of each case are one class. Any other byte is a class of its own.
std::string list_character_classes(std::string_view text) {
  std::set<char> classes;
  for (const char character : text) {
    classes.insert(absl::ascii_isdigit(character)   ? '0'
                   : absl::ascii_islower(character) ? 'a'
                   : absl::ascii_isupper(character) ? 'A'
                                                    : character);
  }
  return {classes.begin(), classes.end()};
}

// "Order 7" and "Order 1008" have one pattern.
std::string remove_digits(std::string text) {
  std::erase_if(text, absl::ascii_isdigit);
  return text;
}

auto get_label_shape(std::string_view text) {
  return std::tuple(has_digit(text), std::ranges::any_of(text, absl::ascii_islower),
                    std::ranges::any_of(text, absl::ascii_isupper), has_any_of(text, ":=*"),
                    std::ranges::count(text, ' '));
}

// True for "$12.50", "USD 5" and "3 kg", but not for "A-12".
bool is_formatted_number(const std::string& text) {
  const std::string prefix = text.substr(0, text.find_first_of("0123456789"));
  return prefix != text && (prefix.ends_with(' ') || prefix.ends_with('$') || !has_letter(prefix));
}

double parse_amount(std::string text) {
  std::erase_if(text, [](char c) { return !absl::ascii_isdigit(c) && c != '.' && c != ','; });
  std::ranges::replace(text, ',', '.');
  double amount = 0;
  return absl::SimpleAtod(text, &amount) ? amount : 0;
}

std::ptrdiff_t count_text_cells(const CsvRow& row) {
  return std::ssize(row) -
         std::ranges::count_if(row, is_formatted_number, &CsvRow::value_type::second);
}

}  // namespace

void SummaryRowDetector::add_row(const CsvRow& row, const std::string& id) {
  if (file_row_count_++ == 0) {
    first_id_ = id;
    first_cell_count_ = row.size();
  }
  if (row.size() >= first_cell_count_) {
    full_row_shapes_.insert(list_character_classes(id));
  }
  id_step_ = std::gcd(id_step_, parse_integer<std::uint64_t>(id).value_or(0));
  if (is_code(id)) {
    code_lengths_.insert(id.size());
    for (const char character : id) {
      code_alphabet_.set(static_cast<unsigned char>(character));
    }
  }
}

bool SummaryRowDetector::is_foreign_label(const CsvRow& row, const std::string& id) const {
  if (id.size() == 1 && has_letter(id)) {
    return false;
  }
  // A row that lacks cells needs an id like that of a full row.
  if (row.size() < first_cell_count_ && (!full_row_shapes_.contains(list_character_classes(id)) ||
                                         (row.size() == 1 && !has_digit(id) && !is_code(id)))) {
    return true;
  }
  if (is_code(id)) {
    // A date or a page number on a line of its own.
    return row.size() == 1 && has_letter(first_id_) && !has_letter(id) &&
           !parse_integer<std::uint64_t>(id);
  }
  // A word in lower case is a name if its row describes an item.
  if (std::ranges::all_of(id, absl::ascii_islower) && count_text_cells(row) > 1) {
    return false;
  }
  if (code_lengths_.empty()) {
    return get_label_shape(id) != get_label_shape(first_id_);
  }
  // A random code can lack a digit by chance.
  return !has_letter(id) || !code_lengths_.contains(id.size()) ||
         !std::ranges::all_of(id, [&](char character) {
           return code_alphabet_.test(static_cast<unsigned char>(character));
         });
}

bool SummaryRowDetector::is_total_of_ids(const CsvRow& row, std::uint64_t id) {
  if (id == 0 || row_count_ == 0 || count_text_cells(row) > 1) {
    return false;
  }
  const auto label =
      std::ranges::find_if_not(row, is_formatted_number, &CsvRow::value_type::second);
  const Column* column = label == row.end() ? nullptr : &columns_[std::string(label->first)];
  const std::uint64_t first_id = parse_integer<std::uint64_t>(first_id_).value_or(0);
  if (first_id != 0 &&
      (std::max(id, first_id) - std::min(id, first_id)) / id_step_ < file_row_count_) {
    // The id belongs to the numbering, but 3 is also the sum of 1 and 2.
    return row_count_ > 1 && id == id_sum_ && column != nullptr && column->has_only_codes &&
           !has_digit(label->second);
  }
  return id <= row_count_ || id == id_sum_ || (column != nullptr && id == column->group_id_sum);
}

// Only its numbers tell a row of totals whose label looks like the other ids.
bool SummaryRowDetector::has_only_totals(const CsvRow& row, const std::string& id) {
  const auto is_text_or_sum = [&](const auto& cell) {
    const double sum = columns_[std::string(cell.first)].sum;
    return !is_formatted_number(cell.second) ||
           std::abs(parse_amount(cell.second) - sum) < 1e-9 * sum;
  };
  return !is_code(id) && !has_digit(id) && id.size() > 1 && row_count_ > 1 &&
         (count_text_cells(row) == 1 || std::ranges::all_of(id, absl::ascii_islower)) &&
         count_text_cells(row) < std::ssize(row) && std::ranges::all_of(row, is_text_or_sum);
}

// A footer such as "Page 1" can have the shape of "Order 7", but it has another word.
bool SummaryRowDetector::ends_with_new_word(const CsvRow& row, const std::string& id) const {
  static const std::regex word("[^ -@]{4}");
  const bool has_other_text = count_text_cells(row) > (is_formatted_number(id) ? 0 : 1);
  const std::size_t min_row_count = has_digit(id) && !is_code(id) ? 1 : 2;
  return row_count_ + 1 == file_row_count_ && row_count_ >= min_row_count &&
         (row.size() < first_cell_count_ || !has_other_text) &&
         patterns_.size() * patterns_.size() <= row_count_ &&
         !patterns_.contains(remove_digits(id)) && std::regex_search(id, word);
}

Result<> SummaryRowDetector::check_row(const CsvRow& row, const std::string& id) {
  const std::uint64_t number = parse_integer<std::uint64_t>(id).value_or(0);
  if (is_foreign_label(row, id) || is_total_of_ids(row, number) || has_only_totals(row, id) ||
      ends_with_new_word(row, id)) {
    return Error{fmt::format(
        "id={} lacks the shape of the other ids, so this can be a footer, another title or a row "
        "of totals; remove that row, or pass --all-rows if every row is a task",
        quote_value(id))};
  }
  for (const auto& [name, text] : row) {
    Column& column = columns_[std::string(name)];
    if (column.group_text != text) {
      column.group_text = text;
      column.group_id_sum = 0;
    }
    column.group_id_sum += number;
    column.sum += parse_amount(text);
    column.has_only_codes = column.has_only_codes && is_code(text);
  }
  if (row.size() >= first_cell_count_ && patterns_.size() * patterns_.size() <= file_row_count_) {
    patterns_.insert(remove_digits(id));
  }
  ++row_count_;
  id_sum_ += number;
  return {};
}

}  // namespace fleetbrain
