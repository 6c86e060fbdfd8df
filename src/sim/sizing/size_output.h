#pragma once

#include <string>

#include "sim/sizing/size_search.h"

namespace fleetbrain::sim {

// One line: "pass", or the first reason for the failure.
std::string format_trial(const Report& report);
// One line for each search.
std::string render_size_summary(const std::vector<SizeSearch>& searches);
std::string render_size_json(const std::vector<SizeSearch>& searches);
// An SVG document with one panel for each search and measured limit.
std::string render_size_plot(const std::vector<SizeSearch>& searches);

}  // namespace fleetbrain::sim
