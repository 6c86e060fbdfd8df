#include "sim/sizing/size_output.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "sim/report/report_output.h"

namespace fleetbrain::sim {

std::string format_trial(const Report& report) {
  if (!report.violations.empty()) {
    return "violation: " + format_violation(report.violations.front());
  }
  if (!report.errors.empty()) {
    return "error: " + report.errors.front();
  }
  const auto missed = std::ranges::find(report.expectations, false, &ExpectationResult::is_met);
  return missed == report.expectations.end() ? "pass" : "missed: " + format_expectation(*missed);
}

std::string render_size_summary(const std::vector<SizeSearch>& searches) {
  std::string text;
  for (const SizeSearch& search : searches) {
    text += search.result ? fmt::format("{} = {}{}\n", search.quantity, *search.result,
                                        search.is_at_bound ? " (the end of the search range)" : "")
                          : fmt::format("{}: no value tried from {} to {} meets the limits\n",
                                        search.quantity, search.reports.begin()->first,
                                        search.reports.rbegin()->first);
  }
  return text;
}

std::string render_size_json(const std::vector<SizeSearch>& searches) {
  using Json = nlohmann::ordered_json;
  Json root{{"size_version", 1}};
  for (const SizeSearch& search : searches) {
    Json trials;
    for (const auto& [value, report] : search.reports) {
      Json trial{{"value", value}, {"exit_status", report.get_exit_status()}};
      for (const ExpectationResult& result : report.expectations) {
        if (result.value) {
          trial[result.expectation.report_key] = *result.value;
        }
      }
      trials.push_back(std::move(trial));
    }
    root[search.quantity] = {{"result", search.result ? Json(*search.result) : Json()},
                             {"is_at_bound", search.is_at_bound},
                             {"trials", std::move(trials)}};
  }
  return root.dump(2) + '\n';
}

}  // namespace fleetbrain::sim
