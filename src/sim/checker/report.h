#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "fleetbrain/time.h"
#include "sim/scenario/report_metrics.h"
#include "sim/scenario/scenario.h"

// Times in a report count from the start of the measured time.
namespace fleetbrain::sim {

enum class ExitStatus : std::uint8_t { kSuccess, kLimitMissed, kError, kPromiseViolated };

struct Violation {
  Duration time{};
  std::string promise;  // "P1" to "P8".
  std::string robot;    // "<site>/<robot id>", or empty.
  std::string task;     // "<site>/<task id>", or empty.
  std::string message;
  friend auto operator<=>(const Violation&, const Violation&) = default;
};

struct ExpectationResult {
  Expectation expectation;
  std::optional<double> value;  // Absent, and so not checked, if this mode lacks the key.
  bool is_met = true;
};

// The figures of one interval of the measured time.
struct TimelinePoint {
  double time_s = 0;
  double avoidable_fallback_ppm = 0;
  double excused_fallback_ppm = 0;
  double latency_p50_ms = 0;
  double latency_p99_ms = 0;
  double chunks_per_s = 0;
  double capacity_per_s = 0;
  double late_chunks_per_s = 0;
  double go_local_per_s = 0;
  double owner_changes_per_s = 0;
  double picks_per_s = 0;
};

struct FaultSpan {
  std::string description;
  Duration start{};
  std::optional<Duration> end;
  std::vector<std::uint32_t> brains;  // Those that it hit.
  // The remaining figures are the whole fleet's from `start` until `cost_end`.
  Duration cost_end{};
  double avoidable_fallback_s = 0;  // Summed over the robots.
  double excused_fallback_s = 0;
  std::uint64_t owner_change_count = 0;
};

struct TimeBudgetPart {
  std::string name;
  std::uint64_t count = 0;
  double p50_ms = 0;
  double p90_ms = 0;
  double p99_ms = 0;
  double last_ms = 0;
  std::string last_subject;  // The robot or brain of the longest sample.
};

// A brain or a robot, with the chunks that a model computed and that ran.
struct SlowSubject {
  double latency_p99_ms = 0;
  double latency_p50_ms = 0;
  std::uint64_t chunk_count = 0;
  std::string name;
  friend auto operator<=>(const SlowSubject&, const SlowSubject&) = default;
};

inline std::string format_brain_name(std::uint32_t brain) {
  return "brain " + std::to_string(brain);
}

// Where the time goes.
struct TimeBudget {
  std::vector<TimeBudgetPart> parts;  // Those with samples.
  std::vector<SlowSubject> slowest_brains;
  std::vector<SlowSubject> slowest_robots;
};

struct Report {
  ReportMetrics metrics;
  // The earliest ones of each promise, in time order; metrics.violation_count counts all.
  std::vector<Violation> violations;
  // Reasons why the run was not the one that the scenario specifies.
  std::vector<std::string> errors;
  std::vector<ExpectationResult> expectations;
  std::uint64_t history_hash = 0;
  // The robots with the most avoidable fallback, as "<site>/<robot id>" and milliseconds.
  std::vector<std::pair<std::string, double>> worst_robots;
  TimeBudget time_budget;
  std::vector<TimelinePoint> timeline;
  std::vector<FaultSpan> faults;  // In order of their starts.

  [[nodiscard]] ExitStatus get_exit_status() const {
    if (metrics.violation_count > 0) {
      return ExitStatus::kPromiseViolated;
    }
    if (!errors.empty()) {
      return ExitStatus::kError;
    }
    return std::ranges::all_of(expectations, &ExpectationResult::is_met) ? ExitStatus::kSuccess
                                                                         : ExitStatus::kLimitMissed;
  }
};

}  // namespace fleetbrain::sim
