#include "robot/session/credentials.h"

#include <algorithm>
#include <set>

#include "protocol/key_text.h"
#include "support/common/check.h"
#include "support/common/host_names.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

constexpr std::uint32_t kVersion = 1;

std::string_view unquote_value(std::string_view value) {
  return trim_text(trim_text(value), "\"'");
}

Result<> parse_integer_value(std::string_view value, std::uint32_t& output) {
  const auto number = parse_integer<std::uint32_t>(value);
  if (!number) {
    return Error{"\"" + std::string(value) + "\" is not an integer from 0 to 4294967295"};
  }
  output = *number;
  return {};
}

Result<> parse_version(std::string_view value) {
  std::uint32_t version = 0;
  RETURN_IF_ERROR(parse_integer_value(value, version));
  if (version != kVersion) {
    return Error{std::to_string(version) + " is not supported, expected " +
                 std::to_string(kVersion)};
  }
  return {};
}

Result<> parse_secret_key(std::string_view digits, SecretKey& key) {
  const auto parsed_key = parse_key(digits);
  if (!parsed_key) {
    return Error{"expected 64 hexadecimal digits"};
  }
  key = *parsed_key;
  return {};
}

Result<> parse_seeds(std::string_view value, RobotCredentials& credentials) {
  if (!value.starts_with('[') || !value.ends_with(']')) {
    return Error{"expected a list such as [\"10.0.0.1:7400\"]"};
  }
  std::string_view items = trim_text(value.substr(1, value.size() - 2));
  // One name that does not resolve must not keep the robot from using the others.
  Error last_error{"the list is empty"};
  const auto add_endpoints = [&](const Result<std::vector<Endpoint>>& endpoints) {
    if (endpoints) {
      credentials.seed_endpoints.insert(credentials.seed_endpoints.end(), endpoints->begin(),
                                        endpoints->end());
    } else {
      last_error = endpoints.error();
    }
  };
  while (!items.empty()) {
    const std::string_view address = unquote_value(take_token(items, ','));
    if (address.find_first_of("\"'") != std::string_view::npos) {
      return Error{"expected a comma between the addresses \"" + std::string(address) + "\""};
    }
    if (has_host_name(address)) {
      credentials.seed_names.emplace_back(address);
    } else {
      add_endpoints(resolve_endpoints(address));
    }
  }
  if (credentials.seed_endpoints.empty()) {
    for (const auto& entry : resolve_names(credentials.seed_names)) {
      add_endpoints(entry.second);
    }
  }
  return credentials.seed_endpoints.empty() ? last_error : Result<>{};
}

Result<> parse_value(std::string_view key, std::string_view value, RobotCredentials& credentials) {
  if (key == "version") {
    return parse_version(value);
  }
  if (key == "site_id") {
    return parse_integer_value(value, credentials.identity.site_id.value);
  }
  if (key == "robot_id") {
    return parse_integer_value(value, credentials.identity.robot_id.value);
  }
  if (key == "key_generation") {
    return parse_integer_value(value, credentials.identity.key_generation);
  }
  if (key == "key") {
    return parse_secret_key(unquote_value(value), credentials.key);
  }
  if (key == "brains") {
    return parse_seeds(value, credentials);
  }
  if (key == "pool") {
    credentials.pool = unquote_value(value);
    return is_valid_name(credentials.pool)
               ? Result<>()
               : Error{R"(expected a name of 1 to 64 letters, digits, "_" and "-")"};
  }
  return Error{"unknown key"};
}

// Removes one line from `text`, and returns it without its comment.
std::string_view take_line(std::string_view& text) {
  std::string_view line = take_token(text, '\n');
  return trim_text(take_token(line, '#'));
}

}  // namespace

std::string format_robot_credentials(const RobotCredentials& credentials) {
  std::vector<std::string> addresses = credentials.seed_names;
  std::ranges::transform(credentials.seed_endpoints, std::back_inserter(addresses),
                         format_endpoint);
  std::string brains;
  for (const std::string& address : addresses) {
    brains += (brains.empty() ? "\"" : ", \"") + address + "\"";
  }
  const RobotIdentity& identity = credentials.identity;
  return "# fleetbrain credentials of one robot. Keep this file secret.\nversion = " +
         std::to_string(kVersion) + "\nsite_id = " + std::to_string(identity.site_id.value) +
         "\nrobot_id = " + std::to_string(identity.robot_id.value) +
         "\nkey_generation = " + std::to_string(identity.key_generation) + "\nkey = \"" +
         format_key(credentials.key) + "\"\nbrains = [" + brains + "]\n" +
         (credentials.pool.empty() ? "" : "pool = \"" + credentials.pool + "\"\n");
}

Result<RobotCredentials> parse_robot_credentials(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) {
    return Error{"NUL byte: the file is corrupt, or its encoding is UTF-16 and not UTF-8"};
  }
  if (text.find('\r') != std::string_view::npos && text.find('\n') == std::string_view::npos) {
    return Error{"the lines end with CR, expected LF or CRLF"};
  }
  text = remove_byte_order_mark(text);
  RobotCredentials credentials;
  std::set<std::string_view> parsed_keys;
  for (int line_number = 1; !text.empty(); ++line_number) {
    std::string_view line = take_line(text);
    if (line.empty()) {
      continue;
    }
    const std::string location = "line " + std::to_string(line_number) + ": ";
    if (line.find('=') == std::string_view::npos) {
      return Error{location + "expected key = value"};
    }
    const std::string_view key = trim_text(take_token(line, '='));
    std::string value(trim_text(line));
    for (; value.starts_with('[') && !value.ends_with(']') && !text.empty(); ++line_number) {
      value += take_line(text);
    }
    const Result<> result = parsed_keys.insert(key).second ? parse_value(key, value, credentials)
                                                           : Error{"duplicate key"};
    if (!result) {
      return Error{location + std::string(key) + ": " + result.error().message};
    }
  }
  for (const char* key : {"version", "site_id", "robot_id", "key_generation", "key", "brains"}) {
    if (!parsed_keys.contains(key)) {
      return Error{std::string(key) + ": missing key"};
    }
  }
  return credentials;
}

}  // namespace fleetbrain
