#pragma once

#include <string>
#include <vector>

#include "sim/checker/report.h"

namespace fleetbrain::sim {

// Rows of plain text, of which the first is the header.
using TextTable = std::vector<std::vector<std::string>>;

// The parts, the slowest brains and the slowest robots.
std::vector<TextTable> make_time_budget_tables(const TimeBudget& budget);

}  // namespace fleetbrain::sim
