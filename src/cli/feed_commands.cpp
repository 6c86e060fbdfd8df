#include <fmt/format.h>

#include <deque>

#include "cli/api_client.h"
#include "cli/command.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kPickPageSize = 1000;
constexpr std::size_t kRememberedPickCount = 1'000'000;
constexpr std::chrono::seconds kFollowWaitTime = 30s;

struct FeedArguments {
  std::string feed;  // "picks" or "events".
  std::string site;
  std::string cursor = "0";
  std::size_t limit = SIZE_MAX;
  bool is_following = false;
};

const char* get_repeat_note(const Json& entry) {
  return entry.value("possible_repeat", false) ? "  possible_repeat" : "";
}

// The feed is printed as it is read, so the columns have fixed widths.
void print_pick(const Json& pick) {
  fmt::print("{:<32}  {:<24}  {:<6}  {:<7}  {}{}\n", format_cell(pick.at("cursor")),
             format_cell(pick.at("saved_at")), format_cell(pick.at("robot")),
             format_cell(pick.at("attempt")), format_cell(pick.at("task_id")),
             get_repeat_note(pick));
}

void print_event(const Json& event) {
  std::string causes = get_repeat_note(event);
  for (const char* key : {"failure_reason", "doubt_reason", "alarm", "reason", "result"}) {
    if (const Json cause = event.value(key, Json()); !cause.is_null()) {
      causes += "  " + format_cell(cause);
    }
  }
  fmt::print("{:<40}  {:<24}  {:<15}  {:<6}  {:<7}  {}{}\n", format_cell(event.at("cursor")),
             format_cell(event.at("time")), format_cell(event.at("type")),
             format_cell(event.at("robot")), format_cell(event.at("attempt")),
             format_cell(event.at("task_id")), causes);
}

// Returns false for a possible repeat of a pick whose task is in `task_hashes`.
bool try_remember_entry(const Json& entry, std::deque<std::size_t>& task_hashes) {
  if (entry.value("type", "picked") != "picked") {
    return true;
  }
  const std::size_t hash = std::hash<std::string>{}(entry.value("task_id", ""));
  if (entry.value("possible_repeat", false) && std::ranges::count(task_hashes, hash) > 0) {
    return false;
  }
  if (task_hashes.size() == kRememberedPickCount) {
    task_hashes.pop_front();
  }
  task_hashes.push_back(hash);
  return true;
}

Result<> print_feed(const GlobalOptions& options, FeedArguments arguments) {
  const auto print_entry = arguments.feed == "picks" ? print_pick : print_event;
  auto client = ApiClient::create_client(options);
  RETURN_IF_ERROR(client);
  // The first request turns `end` into a cursor at once. Retrying a long poll for `end` would skip
  // the entries saved in between.
  std::chrono::seconds wait_time = 0s;
  std::deque<std::size_t> task_hashes;
  for (bool needs_heading = !options.is_json; arguments.limit > 0;) {
    const auto page = client->get_json(
        make_target(get_site_path(arguments.site) + "/" + arguments.feed,
                    {{"after", arguments.cursor},
                     {"limit", std::to_string(std::min(kPickPageSize, arguments.limit))},
                     {"wait", std::to_string(wait_time.count())}}),
        wait_time);
    RETURN_IF_ERROR(page);
    if (std::exchange(needs_heading, false)) {
      print_entry({{"cursor", "CURSOR"},
                   {"saved_at", "SAVED_AT"},
                   {"time", "TIME"},
                   {"type", "TYPE"},
                   {"robot", "ROBOT"},
                   {"attempt", "ATTEMPT"},
                   {"task_id", "TASK_ID"}});
    }
    const Json& entries = page->at(arguments.feed);
    for (const Json& entry : entries) {
      if (try_remember_entry(entry, task_hashes)) {
        options.is_json ? fmt::print("{}\n", format_json(entry)) : print_entry(entry);
        --arguments.limit;
      }
    }
    flush_output();
    if (entries.empty() && !arguments.is_following) {
      break;
    }
    arguments.cursor = page->at("next");
    wait_time = arguments.is_following ? kFollowWaitTime : 0s;
  }
  return {};
}

void add_feed_options(CLI::App& command, const GlobalOptions& options) {
  const auto arguments = std::make_shared<FeedArguments>();
  arguments->feed = command.get_name();
  command.add_option("site", arguments->site, "The site's name")->required();
  command.add_option("--after", arguments->cursor, "A cursor, or `end` [the start]");
  command.add_option("--limit", arguments->limit, "At most this many")->check(CLI::PositiveNumber);
  command.add_flag("--follow", arguments->is_following, "Keep waiting for new entries");
  set_action(command, [&options, arguments] { return print_feed(options, *arguments); });
}

}  // namespace

void add_feed_commands(CLI::App& app, const GlobalOptions& options) {
  add_feed_options(*app.add_subcommand("picks", "Print a site's saved picks, one a line"), options);
  add_feed_options(
      *app.add_subcommand("events",
                          "Print a site's picks, failures, cancellations, doubts and resolutions"),
      options);
}

}  // namespace fleetbrain
