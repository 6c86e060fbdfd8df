#include <fmt/format.h>

#include "cli/api_client.h"
#include "cli/command.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kPickPageSize = 10'000;
constexpr std::chrono::seconds kFollowWaitTime = 30s;

struct PicksArguments {
  std::string site;
  std::string cursor = "0";
  std::size_t limit = SIZE_MAX;
  bool is_following = false;
};

// The feed is printed as it is read, so the columns have fixed widths.
void print_pick(const Json& pick) {
  fmt::print("{:<12}  {:<24}  {:<6}  {:<7}  {}\n", format_cell(pick.at("cursor")),
             format_cell(pick.at("saved_at")), format_cell(pick.at("robot")),
             format_cell(pick.at("attempt")), format_cell(pick.at("task_id")));
}

Result<> run_picks(const GlobalOptions& options, PicksArguments arguments) {
  auto client = ApiClient::create_client(options);
  RETURN_IF_ERROR(client);
  const std::chrono::seconds wait_time = arguments.is_following ? kFollowWaitTime : 0s;
  for (bool needs_heading = !options.is_json; arguments.limit > 0;) {
    const auto page = client->get_json(
        make_target(get_site_path(arguments.site) + "/picks",
                    {{"after", arguments.cursor},
                     {"limit", std::to_string(std::min(kPickPageSize, arguments.limit))},
                     {"wait", std::to_string(wait_time.count())}}),
        wait_time);
    RETURN_IF_ERROR(page);
    if (std::exchange(needs_heading, false)) {
      print_pick({{"cursor", "CURSOR"},
                  {"saved_at", "SAVED_AT"},
                  {"robot", "ROBOT"},
                  {"attempt", "ATTEMPT"},
                  {"task_id", "TASK_ID"}});
    }
    const Json& picks = page->at("picks");
    for (const Json& pick : picks) {
      options.is_json ? fmt::print("{}\n", format_json(pick)) : print_pick(pick);
    }
    flush_output();
    if (picks.empty() && !arguments.is_following) {
      break;
    }
    arguments.cursor = page->at("next");
    arguments.limit -= picks.size();
  }
  return {};
}

}  // namespace

void add_picks_command(CLI::App& app, const GlobalOptions& options) {
  const auto arguments = std::make_shared<PicksArguments>();
  CLI::App& command = *app.add_subcommand("picks", "Print a site's saved picks, one a line");
  command.add_option("site", arguments->site, "The site's name")->required();
  command.add_option("--after", arguments->cursor, "A cursor, or `end` [the start]");
  command.add_option("--limit", arguments->limit, "At most this many")->check(CLI::PositiveNumber);
  command.add_flag("--follow", arguments->is_following, "Keep waiting for new picks");
  set_action(command, [&options, arguments] { return run_picks(options, *arguments); });
}

}  // namespace fleetbrain
