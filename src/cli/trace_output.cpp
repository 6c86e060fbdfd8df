#include "cli/trace_output.h"

#include <fmt/format.h>

#include "cli/output.h"

namespace fleetbrain {
namespace {

void print_attempt_trace(const Json& attempt) {
  Json fields = Json::object();
  for (const char* key : {"attempt", "robot", "outcome", "failure_reason", "doubt_reason",
                          "resolution", "reason", "result", "owners", "omitted_owners",
                          "model_versions", "assigned_at", "started_at", "ended_at"}) {
    if (!attempt.at(key).empty()) {
      fields[key] = attempt.at(key);
    }
  }
  if (attempt.at("taken_over") == true) {
    fields["taken_over"] = true;
  }
  if (attempt.at("omitted_owners") == 0) {
    fields.erase("omitted_owners");
  }
  if (attempt.at("timings").is_null()) {
    print_fields(fields);
    fmt::print("{}\n", attempt.at("outcome").is_null()
                           ? "The robot reports its timings when the attempt ends."
                           : "No timings: the robot has restarted, has not reported yet or has an "
                             "SDK before 0.5.0, or the ledger had a version below 5.");
    return;
  }
  fields.update(attempt.at("steps"));
  print_fields(fields);
  fmt::print("\n");
  print_timings(attempt.at("timings"));
}

}  // namespace

void print_timings(const Json& timings) {
  fmt::print("{} chunks in {} ms, {} ms in fallback, at most {} chunks missed in a row\n",
             format_cell(timings.at("chunks")), format_cell(timings.at("duration_ms")),
             format_cell(timings.at("fallback_ms")), format_cell(timings.at("max_missed_chunks")));
  Json rows = Json::array();
  for (const auto& [name, quantiles] : timings.at("parts").items()) {
    if (!quantiles.is_null()) {
      rows.emplace_back(quantiles)["part"] = name;
    }
  }
  if (!rows.empty()) {
    print_table(rows, {"part", "p50_ms", "p90_ms", "p99_ms", "max_ms"});
  }
}

void print_trace(const Json& trace) {
  Json fields = trace;
  fields.erase("attempts");
  print_fields(fields);
  if (trace.at("attempts").empty()) {
    fmt::print("\nThe ledger has no record of an attempt.\n");
  }
  for (const Json& attempt : trace.at("attempts")) {
    fmt::print("\n");
    print_attempt_trace(attempt);
  }
}

}  // namespace fleetbrain
