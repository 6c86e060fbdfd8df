#include <fmt/format.h>

#include "sim/report/report_output.h"
#include "sim/report/time_budget_tables.h"
#include "sim/report/time_plot.h"
#include "sim/scenario/scenario_file.h"

namespace fleetbrain::sim {
namespace {

constexpr std::string_view kStyle = R"(
:root { color-scheme: light dark; }
body { font: 15px/1.45 system-ui, sans-serif; max-width: 1180px; margin: 24px auto;
  padding: 0 16px; }
h1 { margin: 0; } h2 { font-size: 17px; margin: 28px 0 8px; }
.verdict { font-weight: 600; padding: 8px 12px; border-left: 4px solid; background: #8881; }
.pass { color: #1a8a4a; } .fail { color: #d33a2c; }
.plots { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(100%, 440px), 1fr));
  gap: 16px 28px; }
figure { margin: 0; } figcaption span { margin-left: 10px; }
svg text { font-size: 11px; fill: currentColor; } .grid { stroke: #8884; }
polyline { fill: none; stroke: currentColor; stroke-width: 1.5; stroke-linejoin: round; }
.series0 { color: #1f6fd0; } .series1 { color: #c77700; } .series2 { color: #1a8a4a; }
.fault { color: #d33a2c; } .fault rect { fill: #d33a2c14; }
.fault path { stroke: currentColor; stroke-dasharray: 3 3; }
ul { margin: 0; } pre, .table { overflow-x: auto; }
table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums; }
th, td { padding: 3px 14px 3px 0; border-bottom: 1px solid #8883; text-align: left; }
th { max-width: 150px; font-size: 13px; vertical-align: bottom; }
td:nth-child(-n+4) { white-space: nowrap; }
dl { columns: 340px; column-gap: 36px; margin: 0; font-variant-numeric: tabular-nums; }
dl div { display: flex; justify-content: space-between; border-bottom: 1px solid #8883;
  break-inside: avoid; }
)";

// Returns nothing for an empty list. `format_item` returns HTML.
template <typename Item, typename Formatter>
std::string render_list(std::string_view heading, std::string_view tag,
                        const std::vector<Item>& items, Formatter format_item) {
  std::string html;
  for (const Item& item : items) {
    html += fmt::format("<li>{}</li>\n", format_item(item));
  }
  return items.empty() ? "" : fmt::format("<h2>{0}</h2>\n<{1}>{2}</{1}>\n", heading, tag, html);
}

std::string render_plots(const Scenario& scenario, const Report& report) {
  using Point = TimelinePoint;
  const std::pair<std::string_view, std::vector<PlotSeries>> plots[] = {
      {"Avoidable fallback, ticks per million", {{"avoidable", &Point::avoidable_fallback_ppm}}},
      {"Excused fallback, ticks per million", {{"excused", &Point::excused_fallback_ppm}}},
      {"Latency, ms", {{"p99", &Point::latency_p99_ms}, {"p50", &Point::latency_p50_ms}}},
      {"Chunks per second", {{"run", &Point::chunks_per_s}, {"capacity", &Point::capacity_per_s}}},
      {"Missed chunks per second",
       {{"late", &Point::late_chunks_per_s}, {"sent local", &Point::go_local_per_s}}},
      {"Events per second",
       {{"owner changes", &Point::owner_changes_per_s}, {"picks", &Point::picks_per_s}}}};
  std::string html = "<h2>Over the measured time</h2>\n<div class=\"plots\">\n";
  for (const auto& [title, series] : plots) {
    html += render_time_plot(title, series, report, scenario.duration);
  }
  return html + "</div>\n";
}

std::string render_fault_row(const std::vector<FaultSpan>& faults, std::size_t index) {
  const FaultSpan& fault = faults[index];
  std::vector<std::size_t> overlapping_numbers;
  for (std::size_t other = 0; other < faults.size(); ++other) {
    if (other != index && faults[other].start < fault.cost_end &&
        fault.start < faults[other].cost_end) {
      overlapping_numbers.push_back(other + 1);
    }
  }
  return fmt::format(
      "<tr><td>{}<td>{:.1f} s<td>{}<td>{}<td>{}<td>{:.2f}<td>{:.2f}<td>{}<td>{:.1f} s<td>{}</tr>\n",
      index + 1, to_seconds(fault.start),
      fault.end ? fmt::format("{:.1f} s", to_seconds(*fault.end)) : "never",
      escape_html(fault.description), fmt::join(fault.brains, ", "), fault.avoidable_fallback_s,
      fault.excused_fallback_s, fault.owner_change_count, to_seconds(fault.cost_end),
      fmt::join(overlapping_numbers, ", "));
}

std::string render_fault_table(const std::vector<FaultSpan>& faults) {
  if (faults.empty()) {
    return "";
  }
  std::string html =
      "<h2>Faults</h2>\n<div class=\"table\"><table>\n<tr><th>No.<th>Start<th>End<th>Fault"
      "<th>Brains hit<th>Avoidable fallback, robot-seconds<th>Excused fallback, robot-seconds"
      "<th>Owner changes<th>Counted until<th>Overlaps no.</tr>\n";
  for (std::size_t index = 0; index < faults.size(); ++index) {
    html += render_fault_row(faults, index);
  }
  return html +
         "</table></div>\n<p>Each cost is the whole fleet's from the fault's start, so it includes "
         "that of overlapping faults. The plots mark the faults by number.</p>\n";
}

std::string render_time_tables(const TimeBudget& budget) {
  std::string html = "<h2>Where the time goes</h2>\n";
  for (const TextTable& table : make_time_budget_tables(budget)) {
    html += "<div class=\"table\"><table>\n";
    for (const std::vector<std::string>& row : table) {
      html += "<tr>";
      for (const std::string& cell : row) {
        html += (&row == &table.front() ? "<th>" : "<td>") + escape_html(cell);
      }
      html += "</tr>\n";
    }
    html += "</table></div><br>\n";
  }
  return html;
}

std::string format_limit(const ExpectationResult& result) {
  const char* const met_text = result.value ? "met" : "skipped";
  return fmt::format(R"(<b class="{}">{}</b> {})", result.is_met ? "pass" : "fail",
                     result.is_met ? met_text : "missed", format_expectation(result));
}

std::string render_metrics(const ReportMetrics& metrics) {
  std::string html = "<h2>All figures</h2>\n<dl>\n";
  visit_metrics(metrics, [&](const char* key, std::optional<double> value) {
    if (value) {
      html += fmt::format("<div><dt>{}</dt><dd>{}</dd></div>\n", key, format_metric(*value));
    }
  });
  return html + "</dl>\n";
}

}  // namespace

std::string render_report_html(const Scenario& scenario, const Report& report) {
  const ReportMetrics& metrics = report.metrics;
  std::string html = fmt::format(
      "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n"
      "<meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">\n"
      "<title>{0}: fleetsim report</title>\n<style>{1}</style>\n<h1>{0}</h1>\n"
      "<p>Seed {2}: {3} robots on {4} brains at {5:.0f}% load, with <b>{6} avoidable fallback "
      "ticks per million</b>.</p>\n<p class=\"verdict {7}\">{8}</p>\n",
      escape_html(scenario.name), kStyle, scenario.seed, metrics.robot_count, metrics.brain_count,
      metrics.load * 100, format_metric(metrics.avoidable_fallback_ppm),
      report.get_exit_status() == ExitStatus::kSuccess ? "pass" : "fail", format_verdict(report));
  html += render_list("Errors", "ul", report.errors, escape_html);
  html += render_fault_table(report.faults);
  html += render_plots(scenario, report);
  html += render_list("Limits", "ul", report.expectations, format_limit);
  html += render_list("Violations", "ul", report.violations, [](const Violation& violation) {
    return escape_html(format_violation(violation));
  });
  html += render_list("Robots with the most avoidable fallback", "ul", report.worst_robots,
                      [](const auto& robot) {
                        return fmt::format("{}: {} ms", escape_html(robot.first), robot.second);
                      });
  html += render_time_tables(report.time_budget);
  html += render_metrics(metrics);
  return html + fmt::format(
                    "<h2>Scenario</h2>\n<details><summary>All keys, as run</summary>"
                    "<pre>{}</pre></details>\n</html>\n",
                    escape_html(render_scenario(scenario)));
}

}  // namespace fleetbrain::sim
