#include "api/strict_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

namespace fleetbrain {
namespace {

using nlohmann::json;

// A payload sits inside the body, its "tasks" array and a task.
constexpr std::size_t kMaxDepth = kMaxPayloadDepth + 3;
constexpr std::size_t kElementDepth = 2;
// Bounds the memory of a parsed body to about 10 MiB besides its strings.
constexpr std::size_t kMaxBodyValueCount = 100'000;
// The library's error message quotes all input since the last string or number, with 8 bytes for
// each control character.
constexpr std::size_t kMaxControlCharacterCount = 100'000;
constexpr std::size_t kMaxQuotedBytes = 64;

struct ParserOptions {
  std::string_view input_name;
  std::size_t max_value_count = std::numeric_limits<std::size_t>::max();
  JsonValueListener handle_value;
  JsonArrayConsumer consumer;
  std::string_view unchecked_field;
};

// Builds the tree with the library's own builder, and stops at input that the tree would hide or
// that would be too costly.
class CheckingParser : public nlohmann::detail::json_sax_dom_parser<json> {
 public:
  CheckingParser(json& output, const ParserOptions& options)
      : json_sax_dom_parser(output, /*allow_exceptions_=*/false),
        root_(output),
        options_(options) {}

  bool null() { return begin_value() && json_sax_dom_parser::null() && end_value(); }
  bool boolean(bool value) {
    return begin_value() && json_sax_dom_parser::boolean(value) && end_value();
  }
  bool string(std::string& value) {
    return begin_value() && json_sax_dom_parser::string(value) && end_value();
  }
  bool number_integer(std::int64_t value) {
    return begin_value() && json_sax_dom_parser::number_integer(value) && end_value();
  }
  bool number_unsigned(std::uint64_t value) {
    return begin_value() && json_sax_dom_parser::number_unsigned(value) && end_value();
  }

  bool start_object(std::size_t size) {
    return enter_container() && json_sax_dom_parser::start_object(size);
  }
  bool start_array(std::size_t size) {
    return enter_container() && json_sax_dom_parser::start_array(size);
  }
  // The library reads an integer beyond 64 bits as a double, which would change its last digits.
  bool number_float(double value, const std::string& text) {
    if (text.find_first_of(".eE") == std::string::npos && !is_in_unchecked_field()) {
      error_ = fmt::format("the integer {:.{}} does not fit in 64 bits; send it as a string", text,
                           kMaxQuotedBytes);
    }
    return begin_value() && json_sax_dom_parser::number_float(value, text) && end_value();
  }
  bool key(std::string& name) {
    keys_.push_back(name);
    return json_sax_dom_parser::key(name);
  }
  bool end_object() {
    return leave_container() && json_sax_dom_parser::end_object() && end_value();
  }
  bool end_array() { return leave_container() && json_sax_dom_parser::end_array() && end_value(); }
  bool parse_error(std::size_t, const std::string&, const json::exception& exception) {
    const std::string_view text = exception.what();
    error_ = fmt::format("{} is not JSON: {:.200}", options_.input_name,
                         text.substr(text.find("] ") + 2));
    return false;
  }

  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  [[nodiscard]] bool is_in_unchecked_field() const {
    return !options_.unchecked_field.empty() &&
           std::ranges::any_of(first_key_indices_, [this](std::size_t index) {
             return index > 0 && keys_[index - 1] == options_.unchecked_field;
           });
  }

  bool begin_value() {
    if (options_.handle_value) {
      options_.handle_value(first_key_indices_.size());
    }
    if (++value_count_ > options_.max_value_count) {
      error_ = fmt::format("{} has more than {} values in one task or field", options_.input_name,
                           options_.max_value_count);
    }
    if (first_key_indices_.size() == kElementDepth) {
      value_count_at_element_ = value_count_;
    }
    return error_.empty();
  }

  bool end_value() {
    const JsonArrayConsumer& consumer = options_.consumer;
    if (first_key_indices_.size() != kElementDepth || !consumer.consume_element || keys_.empty() ||
        keys_.back() != consumer.field_name) {
      return true;
    }
    // The key is the root's only if the open container has none of its own.
    if (first_key_indices_.back() == keys_.size()) {
      json& elements = root_[keys_.back()];
      consumer.consume_element(elements.size() - 1, std::exchange(elements.back(), nullptr));
      value_count_ = value_count_at_element_;
    }
    return true;
  }

  bool enter_container() {
    begin_value();
    first_key_indices_.push_back(keys_.size());
    if (first_key_indices_.size() > kMaxDepth) {
      error_ = fmt::format("{} is nested too deeply: a payload may have {} levels",
                           options_.input_name, kMaxPayloadDepth);
    }
    return error_.empty();
  }

  bool leave_container() {
    const auto first_key = keys_.begin() + static_cast<std::ptrdiff_t>(first_key_indices_.back());
    first_key_indices_.pop_back();
    std::sort(first_key, keys_.end());
    if (const auto repeated = std::adjacent_find(first_key, keys_.end());
        repeated != keys_.end() && !is_in_unchecked_field()) {
      error_ = fmt::format("field {} appears twice in one object", quote_value(*repeated));
    }
    keys_.erase(first_key, keys_.end());
    return error_.empty();
  }

  json& root_;
  const ParserOptions& options_;
  std::vector<std::string> keys_;  // Of all open objects.
  std::vector<std::size_t> first_key_indices_;
  std::size_t value_count_ = 0;
  std::size_t value_count_at_element_ = 0;
  std::string error_;
};

bool has_too_many_control_characters(std::string_view body) {
  std::size_t count = 0;
  return std::ranges::any_of(body, [&count](unsigned char byte) {
    count = byte == '"' ? 0 : count + (byte < ' ' ? 1 : 0);
    return count > kMaxControlCharacterCount;
  });
}

Result<json> parse_input(auto& input, const ParserOptions& options) {
  json root;
  CheckingParser parser(root, options);
  if (!json::sax_parse(input, &parser)) {
    return Error{parser.get_error()};
  }
  return root;
}

}  // namespace

// The library takes a NUL byte for the end of its input, and would ignore the rest.
Result<json> parse_json_body(std::string_view body, const JsonArrayConsumer& consumer) {
  if (const std::size_t offset = body.find('\0'); offset != std::string_view::npos) {
    return Error{
        fmt::format("the body is not JSON in UTF-8: it has a NUL byte at offset {}", offset)};
  }
  if (has_too_many_control_characters(body)) {
    return Error{fmt::format("the body has more than {} control characters between two strings",
                             kMaxControlCharacterCount)};
  }
  return parse_input(
      body,
      {.input_name = "the body", .max_value_count = kMaxBodyValueCount, .consumer = consumer});
}

Result<json> parse_json_stream(std::istream& stream, const JsonValueListener& handle_value,
                               std::string_view unchecked_field) {
  return parse_input(
      stream,
      {.input_name = "the text", .handle_value = handle_value, .unchecked_field = unchecked_field});
}

std::string quote_value(const json& value) {
  const std::string text = value.dump(-1, ' ', false, json::error_handler_t::replace);
  return text.size() <= kMaxQuotedBytes ? text : text.substr(0, kMaxQuotedBytes) + "...";
}

}  // namespace fleetbrain
