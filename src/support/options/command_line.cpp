#include "support/options/command_line.h"

#include <algorithm>
#include <cmath>

#include "support/common/text.h"

namespace fleetbrain {
namespace {

// CLI11 reads "--name=" as "--name", and would take the next argument for its value.
std::vector<std::string> split_empty_values(int argument_count, char** argument_values) {
  std::vector<std::string> arguments;
  bool is_positional = false;
  for (int index = 1; index < argument_count; ++index) {
    std::string& argument = arguments.emplace_back(argument_values[index]);
    is_positional = is_positional || argument == "--";
    if (!is_positional && argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      argument.pop_back();
      arguments.emplace_back();
    }
  }
  return arguments;
}

// CLI11 would read "010" as octal, and "" as 0, which selects another robot or brain.
std::string normalize_integer(std::string& text) {
  if (const auto signed_value = parse_integer<std::int64_t>(text)) {
    text = std::to_string(*signed_value);
  } else if (const auto unsigned_value = parse_integer<std::uint64_t>(text)) {
    text = std::to_string(*unsigned_value);
  } else {
    return "expected a decimal integer, found \"" + text + '"';
  }
  return "";
}

// CLI::Range accepts NaN.
std::string check_number(const std::string& text) {
  return std::isnan(std::strtod(text.c_str(), nullptr)) ? "expected a number, found " + text : "";
}

std::string check_not_empty(const std::string& text) {
  return text.empty() ? "the value is empty" : "";
}

void add_value_checks(CLI::App& command, const CLI::Validator& is_not_option) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_max() == 0) {
      continue;  // A flag.
    }
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("INT") || type_name.starts_with("UINT")) {
      option->transform(CLI::Validator(normalize_integer, /*validator_desc=*/""));
    } else if (type_name.starts_with("FLOAT")) {
      option->check(check_number);
    }
    if (type_name != kOptionalTextType) {
      option->check(check_not_empty);
    }
    if (option->nonpositional()) {
      option->check(is_not_option);
    }
  }
  for (CLI::App* subcommand : command.get_subcommands(/*filter=*/{})) {
    add_value_checks(*subcommand, is_not_option);
  }
}

}  // namespace

void parse_command_line(CLI::App& app, int argument_count, char** argument_values) {
  std::vector<std::string> arguments = split_empty_values(argument_count, argument_values);
  const auto check_not_option = [arguments](const std::string& value) -> std::string {
    // A delimiter can have split the argument into several values.
    const auto is_source = [&](const std::string& argument) { return argument.starts_with(value); };
    return value.starts_with("--") && std::ranges::any_of(arguments, is_source)
               ? "the value is missing before " + value + "; if that is the value, attach it with ="
               : "";
  };
  add_value_checks(app, CLI::Validator(check_not_option, /*validator_desc=*/""));
  std::ranges::reverse(arguments);  // CLI11 takes them from the back.
  app.parse(std::move(arguments));
}

}  // namespace fleetbrain
