#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "sim/report/report_output.h"

namespace fleetbrain::sim {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kReportVersion = 1;

Json to_nullable(const std::string& text) { return text.empty() ? Json(nullptr) : Json(text); }

}  // namespace

std::string render_report_json(const Scenario& scenario, const Report& report) {
  Json json = {{"report_version", kReportVersion},
               {"name", scenario.name},
               {"seed", scenario.seed},
               {"exit_status", static_cast<int>(report.get_exit_status())},
               {"history_hash", fmt::format("{:016x}", report.history_hash)}};
  visit_metrics(report.metrics, [&]<typename T>(const char* key, const T& value) {
    if constexpr (std::is_arithmetic_v<T>) {
      json[key] = value;
    } else if (value) {
      json[key] = *value;
    }
  });
  json["violations"] = Json::array();
  for (const Violation& violation : report.violations) {
    json["violations"].push_back({{"promise", violation.promise},
                                  {"robot", to_nullable(violation.robot)},
                                  {"task", to_nullable(violation.task)},
                                  {"time_s", to_seconds(violation.time)},
                                  {"message", violation.message}});
  }
  json["missed_limits"] = Json::array();
  for (const ExpectationResult& result : report.expectations) {
    if (!result.is_met) {
      json["missed_limits"].push_back(format_expectation(result));
    }
  }
  json["errors"] = report.errors;
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace fleetbrain::sim
