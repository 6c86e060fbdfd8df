#include "cli/task_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "api/strict_json.h"
#include "cli/summary_rows.h"
#include "cli/task_csv.h"
#include "support/common/check.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxTaskFileBytes = 1 << 30;
// Whitespace, and the bytes of a byte order mark.
constexpr std::string_view kBlankBytes = " \t\r\n\xEF\xBB\xBF";

Result<std::vector<Json>> parse_task_document(const std::string& path, const std::string& text,
                                              const RecordFormat& format) {
  std::istringstream stream(text);
  const auto get_offset = [&] {
    return stream.rdbuf()->pubseekoff(0, std::ios::cur, std::ios::in);
  };
  const auto make_error = [&](std::streamoff offset, const Error& error) {
    // The last character read can be the line break that ends a number.
    const auto end = text.begin() + std::max<std::streamoff>(offset - 1, 0);
    return Error{
        fmt::format("{}:{}: {}", path, 1 + std::count(text.begin(), end, '\n'), error.message)};
  };
  std::array<std::vector<std::streamoff>, 3> offsets;  // Of the values at each depth.
  auto document = parse_json_stream(
      stream,
      [&](std::size_t depth) {
        if (depth < offsets.size()) {
          offsets.at(depth).push_back(get_offset());
        }
      },
      format.unchecked_field);
  if (!document) {
    return make_error(get_offset(), document.error());
  }
  const bool is_wrapped = document->size() == 1 && document->contains("tasks");
  nlohmann::json& content = is_wrapped ? document->at("tasks") : *document;
  const int depth = (is_wrapped ? 1 : 0) + (content.is_array() ? 1 : 0);
  if (!content.is_array()) {
    content = nlohmann::json::array({std::move(content)});
  }
  std::vector<Json> tasks;
  for (nlohmann::json& task : content) {
    if (const Result<> result = format.validate_record(task); !result) {
      return make_error(offsets.at(depth).at(tasks.size()), result.error());
    }
    tasks.emplace_back(task);
  }
  return tasks;
}

Result<std::vector<Json>> parse_task_lines(const std::string& path, const std::string& text,
                                           const RecordFormat& format) {
  std::vector<Json> tasks;
  std::istringstream stream(text);
  std::size_t line_number = 1;
  for (std::string line; std::getline(stream, line); ++line_number) {
    if (line.find_first_not_of(kBlankBytes) == std::string::npos) {
      continue;
    }
    auto task = parse_json(line, format.unchecked_field);
    if (const Result<> result = task ? format.validate_record(*task) : Result<>(task.error());
        !result) {
      return Error{fmt::format("{}:{}: {}", path, line_number, result.error().message)};
    }
    tasks.emplace_back(*task);
  }
  return tasks;
}

Result<std::vector<Json>> parse_task_rows(const std::string& path, const std::string& text,
                                          const RecordFormat& format) {
  std::vector<Json> tasks;
  SummaryRowDetector detector;
  if (format.refuses_summary_rows) {
    // The second pass reports the file's first error.
    std::ignore = read_csv_rows(text, "id", [&](const CsvRow& row) -> Result<> {
      if (const std::string* id = find_id_cell(row)) {
        detector.add_row(row, *id);
      }
      return {};
    });
  }
  const Result<> result = read_csv_rows(text, "id", [&](const CsvRow& row) -> Result<> {
    const std::string* id = find_id_cell(row);
    if (id != nullptr) {
      RETURN_IF_ERROR(check_id_cell(row, *id));
    }
    if (id != nullptr && format.refuses_summary_rows) {
      RETURN_IF_ERROR(detector.check_row(row, *id));
    }
    Result<nlohmann::json> task = convert_csv_row(row, format.time_format);
    RETURN_IF_ERROR(task);
    RETURN_IF_ERROR(format.validate_record(*task));
    tasks.emplace_back(*task);
    return {};
  });
  if (!result) {
    const std::string& message = result.error().message;
    const bool has_unknown_column = message.find("unknown field") != std::string::npos;
    return Error{fmt::format("{}:{}{}", path, message,
                             has_unknown_column ? format.unknown_column_hint : "")};
  }
  return tasks;
}

Result<std::vector<Json>> parse_tasks(const std::string& path, const std::string& text,
                                      const RecordFormat& format) {
  // The JSON library takes a NUL byte for the end of its input, and would ignore the rest.
  if (const auto nul = std::ranges::find(text, '\0'); nul != text.end()) {
    return Error{
        fmt::format("{}:{}: NUL byte at offset {}: the file is corrupt, or its encoding is UTF-16 "
                    "and not UTF-8",
                    path, 1 + std::count(text.begin(), nul, '\n'), nul - text.begin())};
  }
  const std::size_t start = text.find_first_not_of(kBlankBytes);
  if (start == std::string::npos) {
    return std::vector<Json>();
  }
  if (text[start] != '[' && text[start] != '{') {
    return parse_task_rows(path, text, format);
  }
  // In JSON Lines the first line is a whole task; a document of several lines starts with a part.
  const auto first_line =
      parse_json(text.substr(start, text.find('\n', start) - start), format.unchecked_field);
  const bool is_json_lines =
      first_line && first_line->is_object() && !first_line->contains("tasks");
  return is_json_lines ? parse_task_lines(path, text, format)
                       : parse_task_document(path, text, format);
}

}  // namespace

Result<nlohmann::json> parse_json(std::string_view text, std::string_view unchecked_field) {
  std::istringstream stream{std::string(text)};
  return parse_json_stream(stream, /*handle_value=*/{}, unchecked_field);
}

Result<std::vector<Json>> read_task_file(const std::string& path, const RecordFormat& format) {
  const auto text = read_file(path == "-" ? "/dev/stdin" : path, kMaxTaskFileBytes);
  RETURN_IF_ERROR(text);
  Result<std::vector<Json>> tasks = parse_tasks(path, *text, format);
  if (tasks && tasks->empty()) {
    return Error{fmt::format("{}: the file holds no task", path)};
  }
  return tasks;
}

}  // namespace fleetbrain
