#include <fmt/format.h>

#include <cmath>

#include "sim/report/report_output.h"
#include "sim/report/time_plot.h"
#include "sim/sizing/size_output.h"

namespace fleetbrain::sim {
namespace {

constexpr int kColumnCount = 3;
// In SVG units.
constexpr int kHeadingHeight = 36;
constexpr int kPanelWidth = 340;
constexpr int kPanelHeight = 220;
constexpr double kLeft = 64;
constexpr double kRight = kPanelWidth - 20;
constexpr double kTop = 28;
constexpr double kBottom = kPanelHeight - 44;

constexpr std::string_view kStyle =
    "text{font:12px sans-serif;text-anchor:middle}.value{text-anchor:end}"
    ".heading{font:bold 16px sans-serif;text-anchor:start}path,polyline{fill:none;stroke:#ddd}"
    "polyline{stroke:#888}.limit{stroke:#d33a2c;stroke-dasharray:4 3}.result{stroke:#1f6fd0}";

// One limit's figure against the searched quantity.
class LimitPanel {
 public:
  LimitPanel(const SizeSearch& search, std::size_t index)
      : search_(search),
        index_(index),
        expectation_(search.reports.begin()->second.expectations[index].expectation) {
    double max_figure = std::max(expectation_.limit, 1e-6);
    for (const auto& [value, report] : search.reports) {
      max_figure = std::max(max_figure, get_figure(report));
    }
    is_logarithmic_ = max_figure > 20 * std::max(expectation_.limit, 1.0);
    const double step = choose_step(max_figure, 5);
    while (figure_ticks_.back() < max_figure) {
      figure_ticks_.push_back(is_logarithmic_ ? std::max(10 * figure_ticks_.back(), 10.0)
                                              : figure_ticks_.back() + step);
    }
  }

  [[nodiscard]] std::string render_axes() const {
    std::string svg =
        fmt::format(R"(<text x="{0}" y="16">{1}_{2} = {3}</text><text x="{0}" y="{4}">{5}</text>)",
                    (kLeft + kRight) / 2, expectation_.is_maximum ? "max" : "min",
                    expectation_.report_key, expectation_.limit, kBottom + 32, search_.quantity);
    for (const double tick : figure_ticks_) {
      svg += fmt::format(
          R"(<path d="M{0} {1:.1f}H{2}"/><text class="value" x="{0}" dx="-6" y="{1:.1f}" dy="4">{3}</text>)",
          kLeft, get_y(tick), kRight, format_metric(tick));
    }
    const auto step = static_cast<std::uint32_t>(std::max(choose_step(get_max_value(), 6), 1.0));
    for (std::uint32_t value = 0; value <= get_max_value(); value += step) {
      svg += fmt::format(R"(<text x="{:.1f}" y="{}">{}</text>)", get_x(value), kBottom + 16, value);
    }
    svg += fmt::format(R"(<path class="limit" d="M{} {:.1f}H{}"/>)", kLeft,
                       get_y(expectation_.limit), kRight);
    if (search_.result) {
      svg += fmt::format(R"(<path class="result" d="M{:.1f} {}V{}"/>)", get_x(*search_.result),
                         kTop, kBottom);
    }
    return svg;
  }

  [[nodiscard]] std::string render_trials() const {
    std::string points;
    std::string markers;
    for (const auto& [value, report] : search_.reports) {
      const double y = get_y(get_figure(report));
      points += fmt::format("{:.1f},{:.1f} ", get_x(value), y);
      markers += fmt::format(R"(<circle cx="{:.1f}" cy="{:.1f}" r="3" fill="{}"/>)", get_x(value),
                             y, report.expectations[index_].is_met ? "#1f6fd0" : "#d33a2c");
    }
    return fmt::format(R"(<polyline points="{}"/>{})", points, markers);
  }

 private:
  [[nodiscard]] double get_figure(const Report& report) const {
    return report.expectations[index_].value.value_or(0);
  }
  [[nodiscard]] std::uint32_t get_max_value() const { return search_.reports.rbegin()->first; }
  [[nodiscard]] double get_x(std::uint32_t value) const {
    return std::lerp(kLeft, kRight, static_cast<double>(value) / get_max_value());
  }
  [[nodiscard]] double get_y(double figure) const {
    const auto transform = [&](double value) {
      return is_logarithmic_ ? std::log1p(value) : value;
    };
    return std::lerp(kBottom, kTop,
                     transform(std::max(figure, 0.0)) / transform(figure_ticks_.back()));
  }

  const SizeSearch& search_;
  std::size_t index_;
  const Expectation& expectation_;
  bool is_logarithmic_ = false;
  std::vector<double> figure_ticks_{0};
};

}  // namespace

std::string render_size_plot(const std::vector<SizeSearch>& searches) {
  std::string body;
  int height = 0;
  for (const SizeSearch& search : searches) {
    body += fmt::format(R"(<text class="heading" x="12" y="{}">{}</text>)", height + 24,
                        render_size_summary({search}));
    height += kHeadingHeight;
    const std::vector<ExpectationResult>& limits = search.reports.begin()->second.expectations;
    int panel_count = 0;
    for (std::size_t index = 0; index < limits.size(); ++index) {
      if (limits[index].value) {
        const LimitPanel panel(search, index);
        body += fmt::format("<g transform=\"translate({} {})\">{}{}</g>\n",
                            panel_count % kColumnCount * kPanelWidth,
                            height + panel_count / kColumnCount * kPanelHeight, panel.render_axes(),
                            panel.render_trials());
        ++panel_count;
      }
    }
    height += (panel_count + kColumnCount - 1) / kColumnCount * kPanelHeight;
  }
  return fmt::format(
      R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {0} {1}"><style>{2}</style>)"
      R"(<rect width="{0}" height="{1}" fill="white"/>{3}</svg>)"
      "\n",
      kColumnCount * kPanelWidth, height, kStyle, body);
}

}  // namespace fleetbrain::sim
