#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

namespace fleetbrain {

// The type name of an option whose empty value is the same as its absence.
inline constexpr const char* kOptionalTextType = "TEXT_OR_EMPTY";

// Calls app.parse, which throws CLI::ParseError. Integers are decimal. Refuses what an empty shell
// variable leaves: an empty value, and an option whose value would be the next option.
void parse_command_line(CLI::App& app, int argument_count, char** argument_values);

}  // namespace fleetbrain
