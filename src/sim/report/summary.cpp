#include <fmt/format.h>

#include <cmath>

#include "sim/report/report_output.h"

namespace fleetbrain::sim {
namespace {

constexpr std::size_t kPrintedViolationCount = 10;
constexpr double kOverloadedLateTickFraction = 0.001;

std::string format_figures(const ReportMetrics& metrics) {
  std::string text = fmt::format(
      "  fallback   {:.1f} ppm avoidable, {:.1f} total; excused: link {:.1f}, scene {:.1f}, "
      "power-on {:.1f}\n",
      metrics.avoidable_fallback_ppm, metrics.fallback_ppm, metrics.link_fallback_ppm,
      metrics.scene_fallback_ppm, metrics.power_on_fallback_ppm);
  text += fmt::format("  chunks     {:.2f} Hz per robot, {:.3f}% late, {} go_local, {} fenced\n",
                      metrics.chunk_rate_hz, metrics.late_chunk_fraction * 100,
                      metrics.go_local_count, metrics.fenced_chunk_count);
  if (metrics.active_fraction > 0.0) {
    text += fmt::format(
        "  active     {:.0f}% of the time: {:.2f} Hz, {:.1f} ppm avoidable, {:.1f} total; idle "
        "{:.2f} Hz\n",
        *metrics.active_fraction * 100, *metrics.active_chunk_rate_hz,
        *metrics.active_avoidable_fallback_ppm, *metrics.active_fallback_ppm,
        *metrics.idle_chunk_rate_hz);
  }
  text += fmt::format("  latency    p50 {:.1f} ms, p99 {:.1f} ms; plan age p99 {:.1f} ms\n",
                      metrics.latency_p50_ms, metrics.latency_p99_ms, metrics.plan_age_p99_ms);
  text += fmt::format(
      "  failover   p50 {:.0f} ms, p99 {:.0f} ms; {:.3f} owner changes per robot; longest recovery "
      "{:.0f} ms\n",
      metrics.failover_p50_ms, metrics.failover_p99_ms, metrics.owner_changes_per_robot,
      metrics.recovery_max_ms);
  text += fmt::format("  tasks      {} accepted, {} refused, {} lost; {:.2f}% completed\n",
                      metrics.tasks_accepted, metrics.tasks_refused, metrics.tasks_lost,
                      metrics.task_completion_fraction * 100);
  text += fmt::format("  picks      {} physical, {} saved, {} in doubt\n", metrics.picks_physical,
                      metrics.picks_saved, metrics.picks_in_doubt);
  return text;
}

}  // namespace

std::string format_metric(double value) {
  return std::abs(value) >= 1000 ? fmt::format("{:.0f}", value) : fmt::format("{:.4g}", value);
}

std::string format_violation(const Violation& violation) {
  return fmt::format("{} at {:.3f} s{}{}{}{}: {}", violation.promise, to_seconds(violation.time),
                     violation.robot.empty() ? "" : ", robot ", violation.robot,
                     violation.task.empty() ? "" : ", task ", violation.task, violation.message);
}

std::string format_expectation(const ExpectationResult& result) {
  const auto& [report_key, is_maximum, limit] = result.expectation;
  return fmt::format("{} = {} ({} {})", report_key,
                     result.value ? format_metric(*result.value) : "not measured in this mode",
                     is_maximum ? "at most" : "at least", limit);
}

std::string format_verdict(const Report& report) {
  const ExitStatus status = report.get_exit_status();
  if (status == ExitStatus::kPromiseViolated) {
    return fmt::format("FAIL: promise violations: {}", report.metrics.violation_count);
  }
  if (status == ExitStatus::kError) {
    return "ERROR: the run differs from the scenario; no promise violated";
  }
  const auto met_count = std::ranges::count_if(
      report.expectations, [](const auto& result) { return result.is_met && result.value; });
  return fmt::format("{}: no promise violated; {} of {} limits met",
                     status == ExitStatus::kSuccess ? "PASS" : "FAIL", met_count,
                     report.expectations.size());
}

std::string render_summary(const Scenario& scenario, const Report& report) {
  const ReportMetrics& metrics = report.metrics;
  std::string text =
      fmt::format("{}, seed {}: {} robots on {} brains, {:.0f}% load\n", scenario.name,
                  scenario.seed, metrics.robot_count, metrics.brain_count, metrics.load * 100);
  text += format_figures(metrics);
  if (!scenario.zones.empty()) {
    text += fmt::format(
        "  zones      {:.0f}% of active chunks from home; {:.1f} brains and {:.1f} workers on "
        "average\n"
        "  worst site {:.2f} Hz, {:.1f} ppm avoidable; {:.0f}% of its picks in 10 s\n",
        metrics.home_zone_fraction.value_or(0) * 100, metrics.mean_brain_count,
        metrics.mean_worker_count, metrics.worst_site_active_chunk_rate_hz.value_or(0),
        metrics.worst_site_active_avoidable_fallback_ppm.value_or(0),
        metrics.worst_site_pick_rate_fraction * 100);
  }
  text += fmt::format("  history    hash {:016x}\n", report.history_hash);
  for (const ExpectationResult& result : report.expectations) {
    if (!result.is_met || !result.value) {
      text +=
          fmt::format("{}: {}\n", result.is_met ? "skipped" : "missed", format_expectation(result));
    }
  }
  for (std::size_t index = 0; index < std::min(report.violations.size(), kPrintedViolationCount);
       ++index) {
    text += fmt::format("violation: {}\n", format_violation(report.violations[index]));
  }
  for (const std::string& error : report.errors) {
    text += fmt::format("error: {}\n", error);
  }
  if (metrics.late_tick_fraction > kOverloadedLateTickFraction) {
    text += fmt::format("warning: the host was overloaded: late_tick_fraction = {:.4f}\n",
                        metrics.late_tick_fraction);
  }
  return text + format_verdict(report) + '\n';
}

}  // namespace fleetbrain::sim
