#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>
#include <vector>

#include "cli/global_options.h"
#include "cli/response_json.h"

namespace fleetbrain {

// A value as a table shows it: "-" for null, and control characters escaped.
std::string format_cell(const Json& value);

// Like the print functions, throws std::system_error if stdout cannot be written.
void flush_output();

// Writes to stderr. A failed write is ignored, so that it does not interrupt the command.
void write_diagnostic(std::string_view text);
template <typename... Arguments>
void print_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_diagnostic(fmt::format(format, std::forward<Arguments>(arguments)...));
}

void print_json(const Json& value);
// Prints one row for each object in `rows`, with one column for each of `keys`. A heading is its
// key in upper case.
void print_table(const Json& rows, const std::vector<std::string>& keys);
// Prints one "key  value" line for each member of `object`.
void print_fields(const Json& object);

// These print JSON with --json, and otherwise call print_table or print_fields.
void print_rows(const GlobalOptions& options, const Json& rows,
                const std::vector<std::string>& keys);
void print_object(const GlobalOptions& options, const Json& object);
// Prints `object` with --json, and otherwise the line `text`.
void print_outcome(const GlobalOptions& options, const Json& object, std::string_view text);

// Reports long work on stderr, after its first second: on one line of a terminal, and otherwise on
// a new line every few seconds.
class Progress {
 public:
  Progress() = default;
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress();

  void update_text(std::string_view text);

 private:
  BrainTime next_print_time_ = read_brain_clock() + 1s;
  bool has_open_line_ = false;
};

}  // namespace fleetbrain
