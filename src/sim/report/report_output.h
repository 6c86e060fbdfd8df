#pragma once

#include <string>

#include "sim/checker/report.h"
#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

std::string render_report_json(const Scenario& scenario, const Report& report);

// A page that needs no script and no other file.
std::string render_report_html(const Scenario& scenario, const Report& report);

// Markdown tables.
std::string render_time_budget(const TimeBudget& budget);

// The text for the terminal.
std::string render_summary(const Scenario& scenario, const Report& report);

// One line, such as "PASS: no promise violated, 4 limits met".
std::string format_verdict(const Report& report);
std::string format_violation(const Violation& violation);
std::string format_expectation(const ExpectationResult& result);
// An integer in full, and any other value with at least 4 significant digits.
std::string format_metric(double value);

}  // namespace fleetbrain::sim
