#include "api/strict_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

namespace fleetbrain {
namespace {

using nlohmann::json;

// A payload sits inside the body, its "tasks" array and a task.
constexpr std::size_t kMaxDepth = kMaxPayloadDepth + 3;
// Bounds the memory of a parsed body to about 100 MiB.
constexpr std::size_t kMaxBodyContainerCount = 500'000;
constexpr std::size_t kMaxQuotedBytes = 64;

// Builds the tree with the library's own builder, and stops at input that the tree would hide or
// that would be too costly.
class CheckingParser : public nlohmann::detail::json_sax_dom_parser<json> {
 public:
  CheckingParser(json& output, std::string_view input_name, std::size_t max_container_count,
                 JsonValueListener handle_value)
      : json_sax_dom_parser(output, /*allow_exceptions_=*/false),
        input_name_(input_name),
        max_container_count_(max_container_count),
        handle_value_(std::move(handle_value)) {}

  bool null() { return begin_value() && json_sax_dom_parser::null(); }
  bool boolean(bool value) { return begin_value() && json_sax_dom_parser::boolean(value); }
  bool string(std::string& value) { return begin_value() && json_sax_dom_parser::string(value); }
  bool number_integer(std::int64_t value) {
    return begin_value() && json_sax_dom_parser::number_integer(value);
  }
  bool number_unsigned(std::uint64_t value) {
    return begin_value() && json_sax_dom_parser::number_unsigned(value);
  }

  bool start_object(std::size_t size) {
    return enter_container() && json_sax_dom_parser::start_object(size);
  }
  bool start_array(std::size_t size) {
    return enter_container() && json_sax_dom_parser::start_array(size);
  }
  // The library reads an integer beyond 64 bits as a double, which would change its last digits.
  bool number_float(double value, const std::string& text) {
    if (text.find_first_of(".eE") == std::string::npos) {
      error_ = fmt::format("the integer {:.{}} does not fit in 64 bits; send it as a string", text,
                           kMaxQuotedBytes);
    }
    return begin_value() && json_sax_dom_parser::number_float(value, text);
  }
  bool key(std::string& name) {
    keys_.push_back(name);
    return json_sax_dom_parser::key(name);
  }
  bool end_object() { return leave_container() && json_sax_dom_parser::end_object(); }
  bool end_array() { return leave_container() && json_sax_dom_parser::end_array(); }
  bool parse_error(std::size_t, const std::string&, const json::exception& exception) {
    const std::string_view text = exception.what();
    error_ = fmt::format("{} is not JSON: {:.200}", input_name_, text.substr(text.find("] ") + 2));
    return false;
  }

  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  bool begin_value() {
    if (handle_value_) {
      handle_value_(first_key_indices_.size());
    }
    return error_.empty();
  }

  bool enter_container() {
    begin_value();
    first_key_indices_.push_back(keys_.size());
    if (first_key_indices_.size() > kMaxDepth) {
      error_ = fmt::format("{} is nested too deeply: a payload may have {} levels", input_name_,
                           kMaxPayloadDepth);
    } else if (++container_count_ > max_container_count_) {
      error_ =
          fmt::format("{} has more than {} objects and arrays", input_name_, max_container_count_);
    }
    return error_.empty();
  }

  bool leave_container() {
    const auto first_key = keys_.begin() + static_cast<std::ptrdiff_t>(first_key_indices_.back());
    first_key_indices_.pop_back();
    std::sort(first_key, keys_.end());
    if (const auto repeated = std::adjacent_find(first_key, keys_.end()); repeated != keys_.end()) {
      error_ = fmt::format("field {} appears twice in one object", quote_value(*repeated));
    }
    keys_.erase(first_key, keys_.end());
    return error_.empty();
  }

  std::string_view input_name_;
  std::size_t max_container_count_;
  JsonValueListener handle_value_;
  std::vector<std::string> keys_;  // Of all open objects.
  std::vector<std::size_t> first_key_indices_;
  std::size_t container_count_ = 0;
  std::string error_;
};

Result<json> parse_input(auto& input, std::string_view input_name, std::size_t max_container_count,
                         const JsonValueListener& handle_value) {
  json root;
  CheckingParser parser(root, input_name, max_container_count, handle_value);
  if (!json::sax_parse(input, &parser)) {
    return Error{parser.get_error()};
  }
  return root;
}

}  // namespace

// The library takes a NUL byte for the end of its input, and would ignore the rest.
Result<json> parse_json_body(std::string_view body) {
  if (const std::size_t offset = body.find('\0'); offset != std::string_view::npos) {
    return Error{
        fmt::format("the body is not JSON in UTF-8: it has a NUL byte at offset {}", offset)};
  }
  return parse_input(body, "the body", kMaxBodyContainerCount, {});
}

Result<json> parse_json_stream(std::istream& stream, const JsonValueListener& handle_value) {
  return parse_input(stream, "the text", std::numeric_limits<std::size_t>::max(), handle_value);
}

std::string quote_value(const json& value) {
  const std::string text = value.dump(-1, ' ', false, json::error_handler_t::replace);
  return text.size() <= kMaxQuotedBytes ? text : text.substr(0, kMaxQuotedBytes) + "...";
}

}  // namespace fleetbrain
