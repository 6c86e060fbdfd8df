#include "cli/task_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <set>
#include <sstream>
#include <tuple>

#include "api/task_json.h"
#include "common/check.h"
#include "common/file.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxTaskFileBytes = 1 << 30;
// Copying and printing a value recurse, so its depth is limited.
constexpr int kMaxDepth = 64;
// Json searches the fields of an object linearly. A valid payload has fewer.
constexpr std::size_t kMaxFieldCount = 4096;

// Receives the depth of each value that starts.
using ValueListener = std::function<void(int depth)>;

// `stream` must be at its start.
Result<Json> parse_json_stream(std::istream& stream, const ValueListener& handle_value) {
  using Event = Json::parse_event_t;
  std::vector<std::set<std::string>> keys;  // Of each open object.
  const auto check_event = [&](int depth, Event event, Json& value) {
    if (depth > kMaxDepth) {
      throw std::length_error(fmt::format("JSON is nested more than {} levels deep", kMaxDepth));
    }
    if (event == Event::object_start) {
      keys.emplace_back();
    } else if (event == Event::object_end) {
      keys.pop_back();
    } else if (event == Event::key && !keys.back().insert(value.get<std::string>()).second) {
      throw std::invalid_argument(
          fmt::format("field {} appears twice in one object", value.dump()));
    } else if (event == Event::key && keys.back().size() > kMaxFieldCount) {
      throw std::length_error(fmt::format("an object has more than {} fields", kMaxFieldCount));
    }
    if (event == Event::object_start || event == Event::array_start || event == Event::value) {
      handle_value(depth);
    }
    return event != Event::object_end;
  };
  try {
    // With a callback, the parser scans the whole parent after each object, which takes quadratic
    // time. So this pass discards every object, and a second one builds the value.
    std::ignore = Json::parse(stream, check_event);
    return Result<Json>(Json::parse(stream.seekg(0)));
  } catch (const std::exception& error) {
    const std::string_view message = error.what();
    return Error{std::string(message.substr(message.starts_with('[') ? message.find(' ') + 1 : 0))};
  }
}

Result<std::vector<Json>> parse_task_document(const std::string& path, const std::string& text) {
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
  auto document = parse_json_stream(stream, [&](int depth) {
    if (depth < std::ssize(offsets)) {
      offsets.at(depth).push_back(get_offset());
    }
  });
  if (!document) {
    return make_error(get_offset(), document.error());
  }
  const bool is_wrapped = document->size() == 1 && document->contains("tasks");
  Json& content = is_wrapped ? document->at("tasks") : *document;
  const int depth = (is_wrapped ? 1 : 0) + (content.is_array() ? 1 : 0);
  std::vector<Json> tasks = content.is_array() ? std::move(content.get_ref<Json::array_t&>())
                                               : std::vector<Json>(1, content);
  for (std::size_t index = 0; index < tasks.size(); ++index) {
    if (const Result<> result = validate_task(tasks[index].dump()); !result) {
      return make_error(offsets.at(depth).at(index), result.error());
    }
  }
  return tasks;
}

Result<std::vector<Json>> parse_task_lines(const std::string& path, const std::string& text) {
  std::vector<Json> tasks;
  std::istringstream stream(text);
  std::size_t line_number = 1;
  for (std::string line; std::getline(stream, line); ++line_number) {
    if (line.find_first_not_of(" \t\r\xEF\xBB\xBF") == std::string::npos) {
      continue;
    }
    auto task = parse_json(line);
    if (const Result<> result = task ? validate_task(line) : Result<>(task.error()); !result) {
      return Error{fmt::format("{}:{}: {}", path, line_number, result.error().message)};
    }
    tasks.push_back(*std::move(task));
  }
  return tasks;
}

}  // namespace

Result<Json> parse_json(std::string_view text) {
  std::istringstream stream{std::string(text)};
  return parse_json_stream(stream, [](int /*depth*/) {});
}

Result<std::vector<Json>> read_task_file(const std::string& path) {
  const auto text = read_file(path == "-" ? "/dev/stdin" : path, kMaxTaskFileBytes);
  RETURN_IF_ERROR(text);
  // In JSON Lines the first line is a whole task; a document of several lines starts with a part.
  const std::size_t start = std::min(text->find_first_of("[{"), text->size());
  const auto first_line = parse_json(text->substr(start, text->find('\n', start) - start));
  const bool is_json_lines =
      first_line && first_line->is_object() && !first_line->contains("tasks");
  return start == text->size() || is_json_lines ? parse_task_lines(path, *text)
                                                : parse_task_document(path, *text);
}

}  // namespace fleetbrain
