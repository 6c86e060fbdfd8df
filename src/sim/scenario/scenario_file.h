#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "fleetbrain/result.h"
#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// An error names the file, the line and the key.
Result<Scenario> parse_scenario(std::string_view text, std::string_view file_name);
Result<Scenario> load_scenario(const std::filesystem::path& path);

// Returns TOML with every key, from which parse_scenario restores exactly `scenario`.
std::string render_scenario(const Scenario& scenario);

// The keyword of the scenario file, such as "brain_kill".
std::string_view get_fault_name(FaultKind kind);
// One line for people, such as "brain_kill leader:north".
std::string describe_fault(const Scenario& scenario, const Fault& fault);

}  // namespace fleetbrain::sim
