#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "fleetbrain/result.h"

namespace fleetbrain {

using Json = nlohmann::ordered_json;

// A field "result" is text that a robot wrote, and can have numbers of any length and repeated
// keys. Where parsing could change it, it becomes a binary value that holds the text.
Result<Json> parse_response_json(const std::string& text);

// One line of JSON. Invalid UTF-8 is replaced, and a binary value is written as its text.
std::string format_json(const Json& value);

}  // namespace fleetbrain
