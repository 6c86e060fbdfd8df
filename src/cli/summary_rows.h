#pragma once

#include <bitset>
#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "cli/csv_reader.h"

namespace fleetbrain {

// Finds the titles, totals and footers of a report by one rule, in any language: the id of such a
// row lacks the shape of the file's other ids. It is a label among codes, or a count or a sum.
// Every row must pass through add_row, and then through check_row, in the file's order.
// `id` refers to its cell of `row`.
class SummaryRowDetector {
 public:
  void add_row(const CsvRow& row, const std::string& id);
  Result<> check_row(const CsvRow& row, const std::string& id);

 private:
  // Of the checked rows.
  struct Column {
    std::string group_text;  // The newest rows with this text are one group.
    std::uint64_t group_id_sum = 0;
    double sum = 0;
    bool has_only_codes = true;
  };

  [[nodiscard]] bool is_foreign_label(const CsvRow& row, const std::string& id) const;
  [[nodiscard]] bool is_total_of_ids(const CsvRow& row, std::uint64_t id);
  [[nodiscard]] bool has_only_totals(const CsvRow& row, const std::string& id);
  [[nodiscard]] bool ends_with_new_word(const CsvRow& row, const std::string& id) const;

  // Of the whole file.
  std::string first_id_;
  std::size_t first_cell_count_ = 0;
  std::set<std::string> full_row_shapes_;  // Of ids in rows with at least that many cells.
  std::uint64_t file_row_count_ = 0;
  std::uint64_t id_step_ = 0;  // The greatest common divisor of the numeric ids.
  std::bitset<256> code_alphabet_;
  std::set<std::size_t> code_lengths_;

  // Of the checked rows.
  std::uint64_t row_count_ = 0;
  std::uint64_t id_sum_ = 0;
  std::map<std::string, Column> columns_;
  std::set<std::string>
      patterns_;  // The ids of full rows without their digits, while they are few.
};

}  // namespace fleetbrain
