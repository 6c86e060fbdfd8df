#include "cli/api_client.h"
#include "cli/command.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

struct CountsArguments {
  std::string site;
  std::string first_day;
  std::string last_day;
  std::string time_zone;
};

Result<> run_counts(const GlobalOptions& options, const CountsArguments& arguments) {
  const auto counts = get_json(options, make_target(get_site_path(arguments.site) + "/counts",
                                                    {{"from", arguments.first_day},
                                                     {"to", arguments.last_day},
                                                     {"time_zone", arguments.time_zone}}));
  RETURN_IF_ERROR(counts);
  print_rows(options, counts->at("days"),
             {"day", "submitted", "picked", "failed", "cancelled", "approximate"});
  return {};
}

}  // namespace

void add_counts_command(CLI::App& app, const GlobalOptions& options) {
  const auto arguments = std::make_shared<CountsArguments>();
  CLI::App& command = *app.add_subcommand("counts", "Count a site's tasks for each day");
  command.add_option("site", arguments->site, "The site's name")->required();
  command.add_option("--from", arguments->first_day, "The first day, such as 2027-01-31");
  command.add_option("--to", arguments->last_day, "The last day");
  command.add_option("--time-zone", arguments->time_zone, "Such as Europe/Berlin [UTC]");
  set_action(command, [&options, arguments] { return run_counts(options, *arguments); });
}

}  // namespace fleetbrain
