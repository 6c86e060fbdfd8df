#pragma once

#include <functional>
#include <istream>
#include <nlohmann/json.hpp>
#include <string_view>

#include "fleetbrain/result.h"

// Parses JSON that users wrote. Accepts a byte order mark. Refuses what the parsed value would
// hide: a repeated key, and an integer that does not fit in 64 bits. Refuses more nesting than a
// bulk submission may have, because copying and printing a value recurse.
namespace fleetbrain {

inline constexpr int kMaxPayloadDepth = 32;

// Receives the depth of each value that starts. The root has depth 0.
using JsonValueListener = std::function<void(std::size_t depth)>;

// Takes each element of the array in the root's field `field_name` as soon as it is parsed. The
// result holds null in its place, so the elements are never in memory together.
struct JsonArrayConsumer {
  std::string_view field_name;
  std::function<void(std::size_t index, const nlohmann::json& element)> consume_element;
};

// For a request's body. Also limits the number of values in memory.
Result<nlohmann::json> parse_json_body(std::string_view body,
                                       const JsonArrayConsumer& consumer = {});

// For a user's own file or argument, of any size. After an Error, `stream` is at its cause.
// Long integers and repeated keys are accepted inside `unchecked_field`, which the caller ignores.
Result<nlohmann::json> parse_json_stream(std::istream& stream,
                                         const JsonValueListener& handle_value = {},
                                         std::string_view unchecked_field = {});

// A value's JSON text, shortened for an error message.
std::string quote_value(const nlohmann::json& value);

}  // namespace fleetbrain
