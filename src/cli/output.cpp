#include "cli/output.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <csignal>
#include <mutex>
#include <system_error>

#include "support/common/file.h"

namespace fleetbrain {
namespace {

using Row = std::vector<std::string>;

void print_aligned_rows(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths(rows.empty() ? 0 : rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  for (const Row& row : rows) {
    for (std::size_t index = 0; index + 1 < row.size(); ++index) {
      fmt::print("{:<{}}  ", row[index], widths[index]);
    }
    fmt::print("{}\n", row.back());
  }
}

}  // namespace

std::string format_cell(const Json& value) {
  if (value.is_null() || (value.is_string() && value.get_ref<const std::string&>().empty())) {
    return "-";
  }
  if (value.is_number_float()) {
    return fmt::format("{:.2f}", value.get<double>());
  }
  if (value.is_boolean()) {
    return value.get<bool>() ? "yes" : "no";
  }
  const auto is_control = [](unsigned char byte) { return std::iscntrl(byte) != 0; };
  const auto* text = value.get_ptr<const std::string*>();
  return text != nullptr && std::ranges::none_of(*text, is_control) ? *text : format_json(value);
}

void flush_output() {
  if (std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write to stdout");
  }
}

void write_diagnostic(std::string_view text) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  const auto previous_handler = std::signal(SIGPIPE, SIG_IGN);
  std::ignore = write_all(STDERR_FILENO, text);
  std::ignore = std::signal(SIGPIPE, previous_handler);
}

void print_json(const Json& value) {
  fmt::print("{}\n", format_json(value));
  flush_output();
}

void print_table(const Json& rows, const std::vector<std::string>& keys) {
  std::vector<Row> cells(1);
  for (const std::string& key : keys) {
    cells.front().push_back(boost::to_upper_copy(key));
  }
  for (const Json& row : rows) {
    cells.emplace_back();
    for (const std::string& key : keys) {
      cells.back().push_back(format_cell(row.value(key, Json())));
    }
  }
  print_aligned_rows(cells);
}

void print_fields(const Json& object) {
  std::vector<Row> cells;
  for (const auto& [key, value] : object.items()) {
    cells.push_back({key, format_cell(value)});
  }
  print_aligned_rows(cells);
}

void print_rows(const GlobalOptions& options, const Json& rows,
                const std::vector<std::string>& keys) {
  options.is_json ? print_json(rows) : print_table(rows, keys);
}

void print_object(const GlobalOptions& options, const Json& object) {
  options.is_json ? print_json(object) : print_fields(object);
}

void print_outcome(const GlobalOptions& options, const Json& object, std::string_view text) {
  options.is_json ? print_json(object) : fmt::print("{}\n", text);
}

Progress::~Progress() {
  if (has_open_line_) {
    write_diagnostic("\r\033[K");
  }
}

void Progress::update_text(std::string_view text) {
  const BrainTime now = read_brain_clock();
  if (now < next_print_time_) {
    return;
  }
  has_open_line_ = isatty(STDERR_FILENO) == 1;
  next_print_time_ = now + (has_open_line_ ? 100ms : 5000ms);
  has_open_line_ ? print_diagnostic("\r\033[K{}", text) : print_diagnostic("{}\n", text);
}

}  // namespace fleetbrain
