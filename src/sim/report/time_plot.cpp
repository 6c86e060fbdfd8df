#include "sim/report/time_plot.h"

#include <fmt/format.h>

#include <cmath>
#include <map>

#include "sim/report/report_output.h"

namespace fleetbrain::sim {
namespace {

// In SVG units.
constexpr double kWidth = 560;
constexpr double kHeight = 190;
constexpr double kLeft = 66;
constexpr double kRight = kWidth - 16;
constexpr double kTop = 18;
constexpr double kBottom = kHeight - 24;

struct Axes {
  double max_time_s;
  double value_step;
  double max_value;

  [[nodiscard]] double get_x(double time_s) const {
    return kLeft + (kRight - kLeft) * std::clamp(time_s / max_time_s, 0.0, 1.0);
  }
  [[nodiscard]] double get_y(double value) const {
    return kBottom - (kBottom - kTop) * value / max_value;
  }
};

Axes choose_axes(const std::vector<PlotSeries>& series, const Report& report, Duration duration) {
  double max_value = 1;
  for (const PlotSeries& line : series) {
    for (const TimelinePoint& point : report.timeline) {
      max_value = std::max(max_value, point.*line.value);
    }
  }
  const double step = choose_step(max_value, 4);
  return {to_seconds(duration), step, std::ceil(max_value / step) * step};
}

std::string render_grid(const Axes& axes) {
  std::string svg;
  for (int index = 0; index * axes.value_step < axes.max_value * 1.001; ++index) {
    const double value = index * axes.value_step;
    svg += fmt::format(R"(<path class="grid" d="M{0} {1:.1f}H{2}"/>)"
                       R"(<text x="{3}" y="{1:.1f}" dy="4" text-anchor="end">{4}</text>)",
                       kLeft, axes.get_y(value), kRight, kLeft - 6, format_metric(value));
  }
  const double time_step = choose_step(axes.max_time_s, 8);
  for (int index = 0; index * time_step < axes.max_time_s * 1.001; ++index) {
    svg +=
        fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{} s</text>)",
                    axes.get_x(index * time_step), kHeight - 6, format_metric(index * time_step));
  }
  return svg;
}

// Faults whose labels would overlap share one, such as "3-5".
std::string render_fault_labels(const Axes& axes, const std::vector<FaultSpan>& faults) {
  constexpr double kCharacterWidth = 7.5;
  std::string svg;
  for (std::size_t index = 0; index < faults.size();) {
    const double x = axes.get_x(to_seconds(faults[index].start));
    const std::size_t first_number = ++index;
    std::string label = std::to_string(first_number);
    while (index < faults.size() &&
           axes.get_x(to_seconds(faults[index].start)) <
               x + kCharacterWidth * static_cast<double>(label.size() + 1)) {
      label = fmt::format("{}-{}", first_number, ++index);
    }
    svg += fmt::format(R"(<text class="fault" x="{:.1f}" y="{}">{}</text>)",
                       x - kCharacterWidth / 2, kTop - 5, label);
  }
  return svg;
}

std::string render_faults(const Axes& axes, const std::vector<FaultSpan>& faults) {
  // Simultaneous faults share a band, which would otherwise darken with each.
  std::map<std::pair<long, long>, std::vector<std::string>> bands;
  for (const FaultSpan& fault : faults) {
    bands[{std::lround(axes.get_x(to_seconds(fault.start))),
           std::lround(axes.get_x(to_seconds(fault.end.value_or(fault.start))))}]
        .push_back(escape_html(fault.description));
  }
  std::string svg;
  for (const auto& [range, descriptions] : bands) {
    svg += fmt::format(
        R"(<g class="fault"><title>{0}</title><rect x="{1}" y="{2}" width="{3}" height="{4}"/>)"
        R"(<path d="M{1} {2}v{4}"/></g>)",
        fmt::join(descriptions, "; "), range.first, kTop, range.second - range.first,
        kBottom - kTop);
  }
  return svg + render_fault_labels(axes, faults);
}

}  // namespace

double choose_step(double range, double count) {
  const double magnitude = std::pow(10, std::floor(std::log10(range / count)));
  for (const double factor : {1, 2, 5}) {
    if (factor * magnitude * count >= range) {
      return factor * magnitude;
    }
  }
  return 10 * magnitude;
}

std::string render_time_plot(std::string_view title, const std::vector<PlotSeries>& series,
                             const Report& report, Duration duration) {
  const Axes axes = choose_axes(series, report, duration);
  std::string legend;
  std::string lines;
  for (std::size_t index = 0; index < series.size(); ++index) {
    legend += fmt::format(R"( <span class="series{}">{}</span>)", index, series[index].label);
    std::string points;
    for (const TimelinePoint& point : report.timeline) {
      points += fmt::format("{:.1f},{:.1f} ", axes.get_x(point.time_s),
                            axes.get_y(point.*series[index].value));
    }
    // The first series is drawn last, on top.
    lines.insert(0, fmt::format(R"(<polyline class="series{}" points="{}"/>)", index, points));
  }
  return fmt::format(
      R"(<figure><figcaption><b>{0}</b>{1}</figcaption>)"
      R"(<svg role="img" aria-label="{0}" viewBox="0 0 {2} {3}">{4}{5}{6}</svg></figure>)"
      "\n",
      title, series.size() > 1 ? legend : "", kWidth, kHeight, render_grid(axes),
      render_faults(axes, report.faults), lines);
}

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (std::string_view("<>&\"'").find(character) == std::string_view::npos) {
      escaped += character;
    } else {
      escaped += fmt::format("&#{};", static_cast<int>(character));
    }
  }
  return escaped;
}

}  // namespace fleetbrain::sim
