#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sim/checker/report.h"

namespace fleetbrain::sim {

struct PlotSeries {
  std::string_view label;
  double TimelinePoint::*value;
};

// Returns a <figure> with an inline SVG of up to three series of report.timeline over
// [0, duration], with report.faults marked by their numbers.
std::string render_time_plot(std::string_view title, const std::vector<PlotSeries>& series,
                             const Report& report, Duration duration);

// The smallest of 1, 2 or 5 times a power of ten that divides `range` into at most `count` steps.
double choose_step(double range, double count);

std::string escape_html(std::string_view text);

}  // namespace fleetbrain::sim
