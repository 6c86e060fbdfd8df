#include "cli/response_json.h"

#include <algorithm>
#include <sstream>

namespace fleetbrain {
namespace {

constexpr std::string_view kResultKey = "result";

class ResponseParser : public nlohmann::detail::json_sax_dom_parser<Json> {
 public:
  ResponseParser(Json& output, const std::istringstream& input)
      : json_sax_dom_parser(output, /*allow_exceptions_=*/false), input_(input) {}

  bool key(std::string& name) {
    follows_result_key_ = name == kResultKey;
    return json_sax_dom_parser::key(name);
  }
  bool number_float(double value, const std::string& text) {
    return follows_result_key_ ? store_text(text) : json_sax_dom_parser::number_float(value, text);
  }
  bool start_object(std::size_t size) {
    enter_container();
    return json_sax_dom_parser::start_object(size);
  }
  bool start_array(std::size_t size) {
    enter_container();
    return json_sax_dom_parser::start_array(size);
  }
  bool end_object() { return json_sax_dom_parser::end_object() && leave_container(); }
  bool end_array() { return json_sax_dom_parser::end_array() && leave_container(); }

 private:
  [[nodiscard]] std::size_t get_offset() const {
    return static_cast<std::size_t>(input_.rdbuf()->pubseekoff(0, std::ios::cur, std::ios::in));
  }

  bool store_text(std::string_view text) {
    Json::binary_t bytes(std::vector<std::uint8_t>(text.begin(), text.end()));
    // Valid JSON has control characters only between its tokens.
    std::erase_if(bytes, [](std::uint8_t byte) { return byte < ' '; });
    return binary(bytes);
  }

  void enter_container() {
    if (result_depth_ > 0) {
      ++result_depth_;
    } else if (follows_result_key_) {
      result_depth_ = 1;
      result_offset_ = get_offset() - 1;
    }
  }

  bool leave_container() {
    follows_result_key_ = false;
    if (result_depth_ == 0 || --result_depth_ > 0) {
      return true;
    }
    std::string name(kResultKey);  // Repeating the key replaces the parsed value.
    return json_sax_dom_parser::key(name) &&
           store_text(input_.view().substr(result_offset_, get_offset() - result_offset_));
  }

  const std::istringstream& input_;
  bool follows_result_key_ = false;
  std::size_t result_depth_ = 0;
  std::size_t result_offset_ = 0;
};

bool contains_binary_value(const Json& value) {
  return value.is_structured() ? std::any_of(value.begin(), value.end(), contains_binary_value)
                               : value.is_binary();
}

}  // namespace

Result<Json> parse_response_json(const std::string& text) {
  std::istringstream input(text);
  Json root;
  ResponseParser parser(root, input);
  if (!Json::sax_parse(input, &parser)) {
    return Error{"the response is not JSON: size=" + std::to_string(text.size())};
  }
  return Result<Json>(std::move(root));
}

std::string format_json(const Json& value) {
  if (!contains_binary_value(value)) {
    return value.dump(-1, ' ', false, Json::error_handler_t::replace);
  }
  if (value.is_binary()) {
    return {value.get_binary().begin(), value.get_binary().end()};
  }
  std::string text;
  for (auto element = value.begin(); element != value.end(); ++element) {
    text += text.empty() ? "" : ",";
    text += value.is_object() ? format_json(element.key()) + ':' : "";
    text += format_json(*element);
  }
  return value.is_object() ? '{' + text + '}' : '[' + text + ']';
}

}  // namespace fleetbrain
