#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "cli/global_options.h"

namespace fleetbrain {

using Json = nlohmann::ordered_json;

// One line of JSON; invalid UTF-8 is replaced.
std::string format_json(const Json& value);
// A value as a table shows it: "-" for null, and control characters escaped.
std::string format_cell(const Json& value);

// Like the print functions, throws std::system_error if stdout cannot be written.
void flush_output();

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
