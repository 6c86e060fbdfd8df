#include "policy/openpi/openpi_codec.h"

#include <msgpuck.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "protocol/jpeg_codec.h"
#include "protocol/numpy_types.h"
#include "support/common/bytes.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// A server without a default prompt requires one, even in a call whose actions are discarded.
constexpr const char* kIdlePrompt = "do nothing";
constexpr std::size_t kSessionIdBytes = 36;
constexpr std::size_t kMaxServerErrorBytes = 1000;

// Appends what one of the mp_encode functions writes for `value`.
template <typename Argument, typename Value>
void append_token(char* (*encode)(char*, Argument), Value value, std::string& message) {
  std::array<char, 9> buffer{};
  message.append(buffer.data(), encode(buffer.data(), static_cast<Argument>(value)));
}

void append_string(std::string_view text, std::string& message) {
  append_token(mp_encode_strl, text.size(), message);
  message += text;
}

void append_binary(std::string_view bytes, std::string& message) {
  append_token(mp_encode_binl, bytes.size(), message);
  message += bytes;
}

void append_array(const Tensor& tensor, std::string& message) {
  append_token(mp_encode_map, 4, message);
  append_binary("__ndarray__", message);
  append_token(mp_encode_bool, true, message);
  append_binary("data", message);
  append_binary(tensor.data, message);
  append_binary("dtype", message);
  append_string(get_numpy_type(tensor.element_type).type_string, message);
  append_binary("shape", message);
  append_token(mp_encode_array, tensor.shape.size(), message);
  for (const std::uint32_t extent : tensor.shape) {
    append_token(mp_encode_uint, extent, message);
  }
}

std::string describe_array(const Tensor& tensor) {
  return std::string(get_numpy_type(tensor.element_type).name) + " of shape " +
         format_shape(tensor);
}

Result<> append_input(const OpenpiInput& mapping, const PolicyInput& input, std::string& message) {
  append_string(mapping.key, message);
  if (!mapping.joints.empty()) {
    Tensor state{.element_type = ElementType::kFloat32,
                 .shape = {static_cast<std::uint32_t>(mapping.joints.size())}};
    for (const OpenpiJoint& joint : mapping.joints) {
      const double position = input.joint_positions[joint.joint_index];
      append_fields(state.data, static_cast<float>(joint.scale * position + joint.offset));
    }
    append_array(state, message);
    return {};
  }
  const std::vector<Tensor>& tensors = input.get_tensors();
  const auto tensor = std::ranges::find(tensors, mapping.tensor.name, &Tensor::name);
  if (tensor == tensors.end()) {
    std::string names;
    for (const Tensor& other : tensors) {
      names += (names.empty() ? "\"" : ", \"") + other.name + "\"";
    }
    return Error{"the observation has no tensor \"" + mapping.tensor.name +
                 "\" for policy.openpi.inputs; its tensors are [" + names + "]"};
  }
  if (tensor->element_type != mapping.tensor.element_type ||
      tensor->shape != mapping.tensor.shape) {
    return Error{"tensor \"" + tensor->name + "\" is " + describe_array(*tensor) +
                 ", and policy.openpi.inputs expects " + describe_array(mapping.tensor)};
  }
  append_array(*tensor, message);
  return {};
}

Result<std::string> select_prompt(const OpenpiSettings& settings, const PolicyInput& input) {
  if (!input.task) {
    return settings.default_prompt.empty() ? kIdlePrompt : settings.default_prompt;
  }
  const auto payload =
      nlohmann::json::parse(input.task->payload, nullptr, /*allow_exceptions=*/false);
  const auto prompt = payload.find("prompt");
  if (prompt == payload.end() || prompt->is_null()) {
    return settings.default_prompt;
  }
  if (!prompt->is_string()) {
    return Error{std::string("the task's payload has a \"prompt\" of type ") + prompt->type_name() +
                 ", expected a string"};
  }
  const auto& text = prompt->get_ref<const std::string&>();
  return text.empty() ? settings.default_prompt : text;
}

// Removes one encoded value from `input` and returns it; empty if it is truncated. Each value is
// checked by itself, because mp_check accepts a container whose element count overflows an int.
std::string_view consume_value(std::string_view& input) {
  const char* position = input.data();
  if (input.empty() || mp_check(&position, input.data() + input.size()) != 0) {
    return input = {};
  }
  const std::string_view value(input.data(), position);
  input.remove_prefix(value.size());
  return value;
}

bool has_type(std::string_view value, mp_type type) {
  return !value.empty() && mp_typeof(value.front()) == type;
}

// Returns the bytes of a string or binary value, and nothing for any other value.
std::string_view read_bytes(std::string_view value) {
  if (!has_type(value, MP_STR) && !has_type(value, MP_BIN)) {
    return {};
  }
  const char* position = value.data();
  std::uint32_t size = 0;
  const char* bytes = mp_decode_strbin(&position, &size);
  return {bytes, size};
}

// Returns the encoded elements of `value` if it is a container of `type`, and nothing otherwise.
std::string_view read_elements(std::string_view value, mp_type type) {
  if (!has_type(value, type)) {
    return {};
  }
  const char* position = value.data();
  type == MP_MAP ? mp_decode_map(&position) : mp_decode_array(&position);
  return value.substr(position - value.data());
}

// Returns nothing unless `map` is a map with that key.
std::string_view find_value(std::string_view map, std::string_view key) {
  for (std::string_view elements = read_elements(map, MP_MAP); !elements.empty();) {
    const bool is_match = read_bytes(consume_value(elements)) == key;
    if (const std::string_view value = consume_value(elements); is_match) {
      return value;
    }
  }
  return {};
}

bool read_shape(std::string_view shape, ActionMatrix& actions) {
  std::string_view elements = read_elements(shape, MP_ARRAY);
  for (std::size_t* extent : {&actions.row_count, &actions.column_count}) {
    const std::string_view value = consume_value(elements);
    if (!has_type(value, MP_UINT)) {
      return false;
    }
    const char* position = value.data();
    *extent = std::min<std::uint64_t>(mp_decode_uint(&position), UINT32_MAX);
  }
  return elements.empty();
}

float read_number(std::string_view value) {
  if (!find_value(value, "__npgeneric__").empty()) {
    value = find_value(value, "data");
  }
  const char* position = value.data();
  switch (value.empty() ? MP_NIL : mp_typeof(value.front())) {
    case MP_BOOL:
      return mp_decode_bool(&position) ? 1 : 0;
    case MP_UINT:
      return static_cast<float>(mp_decode_uint(&position));
    case MP_INT:
      return static_cast<float>(mp_decode_int(&position));
    case MP_FLOAT:
      return mp_decode_float(&position);
    case MP_DOUBLE:
      return static_cast<float>(mp_decode_double(&position));
    default:
      return NAN;
  }
}

template <typename Element>
void read_values(std::string_view data, std::vector<double>& values) {
  values.reserve(data.size() / sizeof(Element));
  for (Element element{}; consume_fields(data, element);) {
    values.push_back(element);
  }
}

}  // namespace

Result<> encode_openpi_observation(const OpenpiSettings& settings, const PolicyInput& input,
                                   std::string& message) {
  std::map<std::string_view, std::vector<const OpenpiInput*>> children{{"", {}}};
  for (const OpenpiInput& mapping : settings.inputs) {
    children[mapping.parent_key].push_back(&mapping);
  }
  message.clear();
  // The server applies its default prompt only if the key is absent.
  const Result<std::string> prompt = select_prompt(settings, input);
  RETURN_IF_ERROR(prompt);
  const std::size_t nested_map_count = children.size() - 1;
  const bool has_session = settings.max_session_count > 0;
  append_token(
      mp_encode_map,
      children[""].size() + nested_map_count + (prompt->empty() ? 0 : 1) + (has_session ? 2 : 0),
      message);
  if (!prompt->empty()) {
    append_string("prompt", message);
    append_string(*prompt, message);
  }
  for (const auto& [parent_key, mappings] : children) {
    if (!parent_key.empty()) {
      append_string(parent_key, message);
      append_token(mp_encode_map, mappings.size(), message);
    }
    for (const OpenpiInput* mapping : mappings) {
      RETURN_IF_ERROR(append_input(*mapping, input, message));
    }
  }
  // RoboArena's server requires `endpoint`. The id is last, for set_openpi_session.
  if (has_session) {
    for (const char* text : {"endpoint", "infer", "session_id"}) {
      append_string(text, message);
    }
    append_string(std::string(kSessionIdBytes, '0'), message);
  }
  return {};
}

void set_openpi_session(std::string_view session_id, std::string& message) {
  CHECK(session_id.size() == kSessionIdBytes);
  message.replace(message.size() - kSessionIdBytes, kSessionIdBytes, session_id);
}

bool needs_openpi_session(std::string_view message) {
  // The encodings of nil, false and 0.
  constexpr std::array<std::string_view, 3> kFalseValues = {"\xc0", "\xc2", {"\0", 1}};
  const std::string_view value = find_value(consume_value(message), "needs_session_id");
  return !value.empty() && std::ranges::count(kFalseValues, value) == 0;
}

Result<ActionMatrix> decode_openpi_actions(std::string_view message) {
  const std::string_view reply = consume_value(message);
  if (reply.empty() || !message.empty()) {
    return Error{
        "the reply is not one MessagePack value: value_bytes=" + std::to_string(reply.size()) +
        " trailing_bytes=" + std::to_string(message.size())};
  }
  // vLLM-Omni reports an exception in a map, and returns its actions without one.
  if (read_bytes(find_value(reply, "type")) == "error") {
    return Error{
        "the server failed: " +
        std::string(read_bytes(find_value(reply, "message")).substr(0, kMaxServerErrorBytes))};
  }
  const std::string_view array =
      find_value(reply, "__ndarray__").empty() ? find_value(reply, "actions") : reply;
  ActionMatrix actions;
  if (!read_shape(find_value(array, "shape"), actions)) {
    return Error{"the reply has no two-dimensional array \"actions\""};
  }
  const std::string_view type_string = read_bytes(find_value(array, "dtype"));
  const std::string_view data = read_bytes(find_value(array, "data"));
  if (type_string == get_numpy_type(ElementType::kFloat32).type_string) {
    read_values<float>(data, actions.values);
  } else if (type_string == get_numpy_type(ElementType::kFloat64).type_string) {
    read_values<double>(data, actions.values);
  } else {
    return Error{"\"actions\" has dtype \"" + std::string(type_string.substr(0, 16)) +
                 "\", expected <f4 or <f8"};
  }
  if (actions.values.empty() || actions.values.size() != actions.row_count * actions.column_count) {
    return Error{"\"actions\" has " + std::to_string(actions.values.size()) +
                 " values for shape (" + std::to_string(actions.row_count) + ", " +
                 std::to_string(actions.column_count) + ")"};
  }
  return actions;
}

std::vector<OutputSeries> decode_openpi_outputs(std::string_view message) {
  const std::string_view map = find_value(consume_value(message), "fleetbrain_outputs");
  std::vector<OutputSeries> outputs;
  for (std::string_view elements = read_elements(map, MP_MAP);
       !elements.empty() && outputs.size() <= kMaxOutputCount;) {
    const std::string_view name = read_bytes(consume_value(elements));
    outputs.push_back({std::string(name), {{0ns, read_number(consume_value(elements))}}});
  }
  return outputs;
}

}  // namespace fleetbrain
