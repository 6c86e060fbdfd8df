#include "cli/task_file.h"

#include <fmt/format.h>

#include <sstream>

#include "common/check.h"
#include "common/file.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxTaskFileBytes = 1 << 30;
// Copying and printing a value recurse, so its depth is limited.
constexpr int kMaxDepth = 64;

Result<std::vector<Json>> parse_task_lines(const std::string& path, const std::string& text) {
  std::vector<Json> tasks;
  std::istringstream stream(text);
  std::size_t line_number = 1;
  for (std::string line; std::getline(stream, line); ++line_number) {
    if (line.find_first_not_of(" \t\r\xEF\xBB\xBF") == std::string::npos) {
      continue;
    }
    auto task = parse_json(line);
    if (!task || !task->is_object()) {
      return Error{fmt::format("{}:{}: {}", path, line_number,
                               task ? "expected a JSON object" : task.error().message)};
    }
    tasks.push_back(*std::move(task));
  }
  return tasks;
}

}  // namespace

Result<Json> parse_json(std::string_view text) {
  try {
    return Result<Json>(Json::parse(text, [](int depth, Json::parse_event_t, Json&) {
      if (depth > kMaxDepth) {
        throw std::length_error(fmt::format("JSON is nested more than {} levels deep", kMaxDepth));
      }
      return true;
    }));
  } catch (const std::exception& error) {
    const std::string_view message = error.what();
    return Error{std::string(message.substr(message.starts_with('[') ? message.find(' ') + 1 : 0))};
  }
}

Result<std::vector<Json>> read_task_file(const std::string& path) {
  const auto text = read_file(path == "-" ? "/dev/stdin" : path, kMaxTaskFileBytes);
  RETURN_IF_ERROR(text);
  // In JSON Lines the first line is a whole task; a document of several lines starts with a part.
  const std::size_t start = std::min(text->find_first_of("[{"), text->size());
  const auto first_line = parse_json(text->substr(start, text->find('\n', start) - start));
  const bool is_json_lines =
      first_line && first_line->is_object() && !first_line->contains("tasks");
  if (start == text->size() || is_json_lines) {
    return parse_task_lines(path, *text);
  }
  auto document = parse_json(*text);
  if (!document) {
    return Error{path + ": " + document.error().message};
  }
  Json& tasks = document->contains("tasks") ? document->at("tasks") : *document;
  return tasks.is_array() ? std::move(tasks.get_ref<Json::array_t&>())
                          : std::vector<Json>(1, tasks);
}

}  // namespace fleetbrain
