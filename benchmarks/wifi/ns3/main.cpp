// Compares fleetsim's contention model with ns-3. See docs/reference/wifi.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "ns3_cell.h"
#include "sim/checker/checker.h"
#include "sim/report/report_output.h"
#include "sim/scenario/scenario_file.h"
#include "sim/virtual/virtual_run.h"
#include "sim/world/ns3_reference_points.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

void compare_reference_point(const ReferencePoint& point, std::uint64_t seed) {
  ContentionCell model_cell(Random(seed, 1), make_lossless_mac_options(point.downlink_category));
  Ns3Cell ns3_cell(seed, make_lossless_mac_options(point.downlink_category));
  const OpenLoopResult model = run_open_loop_load(point.load, model_cell, seed);
  const OpenLoopResult ns3 = run_open_loop_load(point.load, ns3_cell, seed);
  fmt::print("{}: delivered {:.1f}% (model {:.1f}%), timely {:.1f}% (model {:.1f}%)\n", point.name,
             100 * ns3.delivered_fraction, 100 * model.delivered_fraction,
             100 * ns3.timely_fraction, 100 * model.timely_fraction);
  std::fflush(stdout);
}

Result<> check_single_cell(const Scenario& scenario) {
  if (std::ranges::any_of(list_robots(scenario), [](const RobotLocation& robot) {
        return robot.site > 0 || robot.access_point > 0;
      })) {
    return Error{"all robots must be on access_point=0 of the first site"};
  }
  if (std::ranges::any_of(list_wifi_settings(scenario), [&](const WifiSettings* wifi) {
        return wifi->model != WifiModel::kContention ||
               wifi->spatial_streams != scenario.wifi.spatial_streams;
      })) {
    return Error{"model must be \"contention\", and no fault may change it or spatial_streams"};
  }
  return {};
}

Result<ExitStatus> run_and_report(const Scenario& scenario, const WifiCellFactory& cell_factory) {
  MemoryHistory history;
  RETURN_IF_ERROR(run_virtual(scenario, history, /*thread_count=*/1, nullptr, cell_factory));
  const Result<Report> report = check_history(scenario, history, /*thread_count=*/1);
  RETURN_IF_ERROR(report);
  fmt::print("== {}\n{}", cell_factory ? "ns-3" : "model", render_summary(scenario, *report));
  std::fflush(stdout);
  return report->get_exit_status();
}

Result<ExitStatus> compare_scenario(const std::string& path, std::optional<std::uint64_t> seed,
                                    const MacOptions& options) {
  Result<Scenario> scenario = load_scenario(path);
  RETURN_IF_ERROR(scenario);
  RETURN_IF_ERROR(check_single_cell(*scenario));
  scenario->seed = seed.value_or(scenario->seed);
  RETURN_IF_ERROR(run_and_report(*scenario, {}));
  return run_and_report(*scenario, [&](Random /*random*/) {
    return std::make_unique<Ns3Cell>(scenario->seed, options);
  });
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Compares fleetsim's contention model with ns-3.");
  app.require_subcommand(1)->fallthrough();
  std::optional<std::uint64_t> seed;
  app.add_option("--seed", seed, "Default: the scenario's, or 1");

  std::string path;
  bool drops_packets = false;
  CLI::App* run = app.add_subcommand(
      "run", "Run a scenario with the production cores on both; exits as fleetsim does for ns-3");
  run->add_option("FILE", path, "A scenario with one access point")->required();
  // Off by default: after a drop, ns-3 3.37 repeats a block ack request without backing off, which
  // overstates a collapse. Use it as a pessimistic bound; see
  // journal/decisions/link/contention_model.md.
  run->add_flag("--drop-packets", drops_packets,
                "Apply the model's attempt limit and packet lifetime in ns-3 too");

  const std::vector<ReferencePoint> points = list_reference_points();
  std::vector<std::string> names(points.size());
  std::ranges::transform(points, names.begin(), &ReferencePoint::name);
  app.add_subcommand("reference", "Measure the open-loop reference points on both")
      ->add_option("NAME", names, "Default: all")
      ->check(CLI::IsMember(names));
  CLI11_PARSE(app, argument_count, arguments);

  if (!run->parsed()) {
    for (const std::string& name : names) {
      compare_reference_point(*std::ranges::find(points, name, &ReferencePoint::name),
                              seed.value_or(1));
    }
    return 0;
  }
  const Result<ExitStatus> status =
      compare_scenario(path, seed, drops_packets ? MacOptions{} : make_lossless_mac_options());
  if (!status) {
    fmt::print(stderr, "error: {}\n", status.error().message);
  }
  return static_cast<int>(status ? *status : ExitStatus::kError);
}

}  // namespace
}  // namespace fleetbrain::sim

int main(int argument_count, char** arguments) {
  return fleetbrain::sim::run_program(argument_count, arguments);
}
