#pragma once

#include <CLI/CLI.hpp>
#include <optional>

#include "sim/conventional/conventional_run.h"

namespace fleetbrain::sim {

// Adds --conventional, which sets `settings`, and the options that change them.
void define_conventional_options(CLI::App& app, CLI::Option* virtual_flag,
                                 std::optional<ConventionalSettings>& settings);

}  // namespace fleetbrain::sim
