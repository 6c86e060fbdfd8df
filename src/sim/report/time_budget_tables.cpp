#include "sim/report/time_budget_tables.h"

#include <fmt/format.h>

#include "sim/report/report_output.h"

namespace fleetbrain::sim {
namespace {

std::string format_milliseconds(double value) {
  return fmt::format("{:.{}f}", value, value < 10 ? 1 : 0);
}

TextTable make_subject_table(const std::string& title, const std::vector<SlowSubject>& subjects) {
  TextTable table{{title, "Chunks", "Latency p50, ms", "p99"}};
  for (const SlowSubject& subject : subjects) {
    table.push_back({subject.name, std::to_string(subject.chunk_count),
                     format_milliseconds(subject.latency_p50_ms),
                     format_milliseconds(subject.latency_p99_ms)});
  }
  return table;
}

}  // namespace

std::vector<TextTable> make_time_budget_tables(const TimeBudget& budget) {
  TextTable parts{{"Part", "Count", "p50, ms", "p90", "p99", "Last", "The last one"}};
  for (const TimeBudgetPart& part : budget.parts) {
    parts.push_back({part.name, std::to_string(part.count), format_milliseconds(part.p50_ms),
                     format_milliseconds(part.p90_ms), format_milliseconds(part.p99_ms),
                     format_milliseconds(part.last_ms), part.last_subject});
  }
  return {parts, make_subject_table("Slowest brains", budget.slowest_brains),
          make_subject_table("Slowest robots", budget.slowest_robots)};
}

std::string render_time_budget(const TimeBudget& budget) {
  std::string text;
  for (TextTable& table : make_time_budget_tables(budget)) {
    table.insert(table.begin() + 1, std::vector<std::string>(table.front().size(), "---"));
    text += text.empty() ? "" : "\n";
    for (const std::vector<std::string>& row : table) {
      text += fmt::format("| {} |\n", fmt::join(row, " | "));
    }
  }
  return text;
}

}  // namespace fleetbrain::sim
