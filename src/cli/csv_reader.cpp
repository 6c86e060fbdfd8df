#include "cli/csv_reader.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/spirit/home/x3.hpp>
#include <optional>

#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

constexpr int kMaxTitleLineCount = 20;

using CsvCells = std::vector<std::string>;

// Removes one row of RFC 4180 from `text`. Returns std::nullopt if its quotes are malformed.
std::optional<CsvCells> take_csv_row(std::string_view& text, char delimiter) {
  namespace x3 = boost::spirit::x3;
  const auto cell_end = x3::lit(delimiter) | x3::eol | x3::eoi;
  const auto quoted_cell = x3::omit[*x3::lit(' ')] >> '"' >>
                           *(('"' >> x3::char_('"')) | (x3::char_ - '"')) >> '"' >>
                           x3::omit[*x3::lit(' ')];
  CsvCells cells;
  const char* position = text.begin();
  do {
    std::string& cell = cells.emplace_back();
    if (!x3::parse(position, text.end(), quoted_cell, cell)) {
      const char* start = position;
      x3::parse(position, text.end(), *(x3::char_ - cell_end));
      cell = trim_text({start, position});
      if (cell.starts_with('"')) {
        return std::nullopt;
      }
    }
  } while (x3::parse(position, text.end(), x3::lit(delimiter)));
  if (!x3::parse(position, text.end(), cell_end)) {
    return std::nullopt;
  }
  text = {position, text.end()};
  return cells;
}

struct CsvHeader {
  CsvCells names;
  char delimiter = ',';
  bool has_title = false;
};

// Removes the header and all that precedes it from `text`.
std::optional<CsvHeader> take_csv_header(std::string_view& text, std::string_view key_column) {
  const auto is_key = [&](const std::string& name) { return boost::iequals(name, key_column); };
  bool has_title = false;
  for (int line_count = 0; line_count <= kMaxTitleLineCount; ++line_count) {
    for (const char delimiter : {',', ';', '\t'}) {
      std::string_view rest = text;
      if (auto names = take_csv_row(rest, delimiter);
          names && std::ranges::any_of(*names, is_key)) {
        text = rest;
        return CsvHeader{std::move(*names), delimiter, has_title};
      }
    }
    has_title = has_title || text.find_first_not_of(",;\t ") < text.find_first_of("\r\n");
    text.remove_prefix(
        std::min(text.find_first_not_of("\r\n", text.find_first_of("\r\n")), text.size()));
  }
  return std::nullopt;
}

// True for a row of one cell, if `first_row` has more cells or lacks its spaces.
bool is_possible_title(const CsvRow& row, const CsvRow& first_row) {
  return row.size() == 1 && (first_row.size() > 1 || (boost::contains(row[0].second, " ") &&
                                                      !boost::contains(first_row[0].second, " ")));
}

Result<CsvRow> take_named_row(std::string_view& text, const CsvHeader& header,
                              bool follows_possible_title) {
  // Each part of a concatenated file can start with a byte order mark.
  const char* row_start = text.begin();
  text = remove_byte_order_mark(text);
  std::optional<CsvCells> cells = take_csv_row(text, header.delimiter);
  if (!cells) {
    return Error{"a quoted cell has no closing quote, or text after it"};
  }
  CsvRow row;
  if (*cells == header.names) {
    if (header.has_title || follows_possible_title) {
      return Error{
          "the header repeats, so the rows above it can be another title; remove the titles and "
          "this header"};
    }
    return row;
  }
  for (std::size_t index = 0; index < std::max(cells->size(), header.names.size()); ++index) {
    const bool has_name = index < header.names.size() && !header.names[index].empty();
    if (index >= cells->size() && has_name && !row.empty()) {
      return Error{fmt::format("the row has {} cells, and the header {}", cells->size(),
                               header.names.size())};
    }
    if (index < cells->size() && !(*cells)[index].empty()) {
      if (!has_name) {
        return Error{fmt::format("cell {} is in a column without a name", index + 1)};
      }
      row.emplace_back(header.names[index], std::move((*cells)[index]));
    }
  }
  if (!row.empty() && boost::contains(std::string_view(row_start, text.begin()), "\uFEFF")) {
    return Error{"the row has a byte order mark, and is no copy of the header; use separate files"};
  }
  return row;
}

}  // namespace

Result<> read_csv_rows(std::string_view text, std::string_view key_column,
                       const std::function<Result<>(const CsvRow& row)>& handle_row) {
  std::string_view rest = remove_byte_order_mark(text);
  const std::optional<CsvHeader> header = take_csv_header(rest, key_column);
  if (!header) {
    return Error{
        fmt::format("1: expected JSON, or CSV whose header row has the column \"{}\"", key_column)};
  }
  CsvRow first_row;
  bool follows_possible_title = false;
  while (!rest.empty()) {
    const char* row_start = rest.begin();
    const Result<CsvRow> row = take_named_row(rest, *header, follows_possible_title);
    if (row && row->empty()) {
      continue;
    }
    if (row) {
      if (first_row.empty()) {
        first_row = *row;
      }
      follows_possible_title = is_possible_title(*row, first_row);
    }
    if (const Result<> result = row ? handle_row(*row) : Result<>(row.error()); !result) {
      const char line_break = text.find('\n') != std::string_view::npos ? '\n' : '\r';
      return Error{fmt::format("{}: {}", 1 + std::count(text.begin(), row_start, line_break),
                               result.error().message)};
    }
  }
  return {};
}

}  // namespace fleetbrain
