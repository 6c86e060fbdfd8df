#include "sim/cli/run_directory.h"

#include <fmt/format.h>
#include <iostream>

#include "sim/checker/checker.h"
#include "sim/report/report_output.h"
#include "sim/scenario/scenario_file.h"
#include "support/common/check.h"
#include "support/common/file.h"

namespace fleetbrain::sim {

namespace fs = std::filesystem;

Result<> create_output_directory(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (error) {
    return Error{fmt::format("cannot create {}: {}", directory.string(), error.message())};
  }
  return {};
}

Result<> prepare_run_directory(const fs::path& directory, const Scenario& scenario) {
  RETURN_IF_ERROR(create_output_directory(directory / "history"));
  for (const fs::directory_entry& entry : fs::directory_iterator(directory / "history")) {
    if (entry.path().extension() == ".events") {
      fs::remove(entry.path());
    }
  }
  fs::remove(directory / "report.json");
  fs::remove(directory / "report.html");
  fs::remove(directory / "time_budget.md");
  return replace_file(get_scenario_path(directory), render_scenario(scenario));
}

Result<Scenario> load_recorded_scenario(const std::vector<fs::path>& directories) {
  Result<Scenario> first = load_scenario(get_scenario_path(directories.front()));
  RETURN_IF_ERROR(first);
  for (const fs::path& directory : directories) {
    const Result<Scenario> other = load_scenario(get_scenario_path(directory));
    RETURN_IF_ERROR(other);
    if (render_scenario(*other) != render_scenario(*first)) {
      return Error{fmt::format("{} and {} hold different scenarios or seeds",
                               directories.front().string(), directory.string())};
    }
  }
  return first;
}

Result<ExitStatus> check_run_directories(const std::vector<fs::path>& directories,
                                         const fs::path& output_directory, unsigned thread_count) {
  const Result<Scenario> scenario = load_recorded_scenario(directories);
  RETURN_IF_ERROR(scenario);
  const Result<std::unique_ptr<HistorySource>> history = open_file_source(directories);
  RETURN_IF_ERROR(history);
  const Result<Report> report = check_history(*scenario, **history, thread_count);
  RETURN_IF_ERROR(report);
  RETURN_IF_ERROR(create_output_directory(output_directory));
  const fs::path html_path = output_directory / "report.html";
  RETURN_IF_ERROR(
      replace_file(output_directory / "report.json", render_report_json(*scenario, *report)));
  RETURN_IF_ERROR(replace_file(html_path, render_report_html(*scenario, *report)));
  RETURN_IF_ERROR(
      replace_file(output_directory / "time_budget.md", render_time_budget(report->time_budget)));
  std::cout << "Report: " << html_path.string() << '\n'
            << render_summary(*scenario, *report) << std::flush;
  return report->get_exit_status();
}

}  // namespace fleetbrain::sim
