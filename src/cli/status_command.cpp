#include <fmt/format.h>

#include <future>
#include <map>

#include "cli/api_client.h"
#include "cli/brain_query.h"
#include "cli/command.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// A leader with a shorter history has not heard from every running robot yet.
constexpr std::size_t kMinHistorySampleCount = 4;

Json list_policy_warnings(const Json& brains) {
  Json warnings = Json::array();
  for (const Json& brain : brains) {
    const std::string id = format_cell(brain.at("id"));
    if (const Json horizon_ms = brain.value("required_horizon_ms", Json()); !horizon_ms.is_null()) {
      warnings.push_back(fmt::format("brain {}: the policy is too slow, and needs horizon_ms = {}",
                                     id, format_cell(horizon_ms)));
    } else if (const Json rate_hz = brain.value("max_rate_hz", Json()); !rate_hz.is_null()) {
      warnings.push_back(
          fmt::format("brain {}: the policy's call time limits the rate to {:.1f} Hz", id,
                      rate_hz.get<double>()));
    }
  }
  return warnings;
}

Json summarize_brains(const Json& brains) {
  Json states = {{"ready", 0}, {"unready", 0}, {"draining", 0}, {"down", 0}};
  int active_count = 0;
  int idle_count = 0;
  int shed_count = 0;
  double demand_hz = 0;
  double capacity_hz = 0;
  for (const Json& brain : brains) {
    Json& count = states[brain.at("state").get<std::string>()];
    count = count.get<int>() + 1;
    active_count += brain.value("active_robots", 0);
    idle_count += brain.value("idle_robots", 0);
    shed_count += brain.value("shed_robots", 0);
    demand_hz += brain.value("load", 0.0) * brain.value("capacity_hz", 0.0);
    capacity_hz += brain.value("draining", true) ? 0 : brain.value("capacity_hz", 0.0);
  }
  return {{"brains", states},
          {"load", capacity_hz > 0 ? Json(demand_hz / capacity_hz) : Json()},
          {"robots", {{"active", active_count}, {"idle", idle_count}, {"shed", shed_count}}},
          {"warnings", list_policy_warnings(brains)}};
}

// Finds the leader of the highest term, and counts its healthy members. The row has a `detail` if
// the ledger cannot commit.
Json summarize_ledger(const SiteConfig& site, const Json& brains) {
  Json leader_id;
  using GenerationAndTerm = std::pair<std::uint32_t, std::uint64_t>;
  GenerationAndTerm leader_term;
  std::map<BrainId, bool> health_by_brain;
  std::vector<BrainId> member_ids = site.replicas;
  std::string problem = "no leader answers";
  for (const Json& brain : brains) {
    for (const Json& replica : brain.value("replicas", Json::array())) {
      if (replica.at("site") != site.name) {
        continue;
      }
      health_by_brain[BrainId{brain.at("id").get<std::uint32_t>()}] =
          replica.value("healthy", false);
      const GenerationAndTerm term{replica.value("generation", 0U), replica.at("term")};
      if (replica.at("role") == "leader" && term >= leader_term) {
        leader_id = brain.at("id");
        leader_term = term;
        member_ids.clear();
        for (const Json& member_id : replica.at("members")) {
          member_ids.push_back(BrainId{member_id.get<std::uint32_t>()});
        }
        problem = replica.value("healthy", false) ? "" : format_cell(replica.at("detail"));
      }
    }
  }
  std::size_t healthy_count = 0;
  std::size_t unhealthy_count = 0;  // A brain whose API does not answer may still vote.
  for (const BrainId member_id : member_ids) {
    if (const auto entry = health_by_brain.find(member_id); entry != health_by_brain.end()) {
      ++(entry->second ? healthy_count : unhealthy_count);
    }
  }
  if (problem.empty() && 2 * unhealthy_count >= member_ids.size()) {
    problem = "no majority of the replicas is healthy";
  }
  Json row = {{"site", site.name},
              {"leader", leader_id},
              {"replicas", fmt::format("{}/{}", healthy_count, member_ids.size())}};
  if (!problem.empty()) {
    row["detail"] = problem + "; see `fleetbrain ledger status`";
  }
  return row;
}

Json query_site(GlobalOptions options, const ConfigFile& config, Json row, const Json& brains) {
  if (row.at("leader").is_null()) {
    return row;
  }
  options.api_url = std::ranges::find_if(brains, [&](const Json& brain) {
                      return brain.at("id") == row.at("leader");
                    })->at("api");
  options.timeout_s = std::min(options.timeout_s, kLeaderTimeoutS);
  auto client = ApiClient::create_client(options, config);
  const auto status =
      client ? client->get_json(get_site_path(row.at("site").get<std::string>()) +
                                fmt::format("/status?history={}", kMinHistorySampleCount))
             : client.error();
  if (!status) {
    row["detail"] = status.error().message;
    return row;
  }
  const Json& robots = status->at("robots");
  row["cloud"] = robots.at("cloud");
  row["local"] = robots.at("starting").get<int>() + robots.at("no_reply").get<int>() +
                 robots.at("refused").get<int>();
  row["offline"] = robots.at("offline");
  row["never_booted"] =
      status->at("history").size() < kMinHistorySampleCount ? Json() : robots.at("unknown");
  row.update(status->at("tasks"));
  row["alarms"] = status->at("alarms");
  row["retrying"] = status->value("retrying_tasks", 0);
  row["suspended"] = status->value("suspended_robots", 0);
  row["unreported"] = status->value("unreported_robots", 0);
  row["unassignable"] = status->value("unassignable", Json::array());
  row["zones"] = status->value("zones", Json::array());
  row["pools"] = status->value("pools", Json::array());
  row["hold"] = status->value("hold", Json());
  row["congested_aps"] =
      std::ranges::count_if(status->at("access_points"), [](const Json& access_point) {
        const Json link = access_point.value("link", Json::object());
        const std::string degradation = link.value("degradation", "none");
        return degradation != "none" && degradation != "idle";
      });
  int backup_robot_count = 0;
  for (const Json& access_point : status->at("access_points")) {
    backup_robot_count += access_point.value("link", Json::object()).value("backup_robots", 0);
  }
  row["on_backup"] = backup_robot_count;
  for (const char* key : {"demand_hz", "rate_hz", "idle_rate_hz"}) {
    row[key] = status->value(key, Json());
  }
  return row;
}

void print_hold(const Json& site) {
  const Json hold = site.value("hold", Json());
  if (hold.is_null()) {
    return;
  }
  fmt::print("\n{}: {}\n", format_cell(site.at("site")), format_cell(hold.at("detail")));
  if (!hold.at("robots").empty()) {
    print_table(hold.at("robots"), {"id", "reason", "sdk_version"});
  }
}

void print_unassignable_tasks(const Json& site) {
  if (const Json entries = site.value("unassignable", Json()); !entries.empty()) {
    fmt::print("\n{}: no robot can take these queued tasks\n", format_cell(site.at("site")));
    print_table(entries, {"tasks", "robot", "labels", "reason"});
  }
}

// A cluster with only the default pool has no row.
void print_pools(const Json& sites) {
  Json rows = Json::array();
  for (const Json& site : sites) {
    const Json pools = site.value("pools", Json::array());
    for (Json pool : pools.size() > 1 ? pools : Json::array()) {
      pool.update(Json(pool.at("robots")));
      pool["site"] = site.at("site");
      pool["pool"] = pool.at("name");
      rows.push_back(std::move(pool));
    }
  }
  if (!rows.empty()) {
    fmt::print("\n");
    print_table(rows, {"site", "pool", "brains", "cloud", "starting", "no_reply", "refused",
                       "offline", "queued_tasks", "demand_hz", "capacity_hz"});
  }
}

// A site with only the default zone has no row.
void print_zones(const Json& sites) {
  Json rows = Json::array();
  for (const Json& site : sites) {
    const Json zones = site.value("zones", Json::array());
    for (Json zone : zones) {
      if (zones.size() > std::max<std::size_t>(site.at("pools").size(), 1) ||
          !zone.at("name").get<std::string>().empty()) {
        zone["site"] = site.at("site");
        zone["zone"] = zone.at("name");
        rows.push_back(std::move(zone));
      }
    }
  }
  if (!rows.empty()) {
    fmt::print("\n");
    print_table(rows, {"site", "zone", "pool", "home", "brains", "desired_brains", "site_robots",
                       "demand_hz", "capacity_hz", "round_trip_ms"});
  }
}

Result<> run_status(const GlobalOptions& options) {
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  const auto brains = query_all_brains(options, *config);
  RETURN_IF_ERROR(brains);
  std::vector<std::future<Json>> queries;
  for (const SiteConfig& site : config->cluster.sites) {
    queries.push_back(std::async(std::launch::async, [&] {
      return query_site(options, *config, summarize_ledger(site, *brains), *brains);
    }));
  }
  Json status = summarize_brains(*brains);
  Json& sites = status["sites"] = Json::array();
  for (std::future<Json>& query : queries) {
    sites.push_back(query.get());
    if (const Json count = sites.back().value("never_booted", Json());
        count.is_number() && count > 0) {
      status["warnings"].push_back(
          fmt::format("site {}: {} of its enrolled robots have never booted",
                      format_cell(sites.back().at("site")), format_cell(count)));
    }
  }
  std::vector<std::string> counts;
  for (const auto& [state, count] : status["brains"].items()) {
    counts.push_back(fmt::format("{} {}", format_cell(count), state));
  }
  print_outcome(
      options, status,
      fmt::format("Brains: {}. Load: {}. Robots: {} active, {} idle, {} shed.\n",
                  fmt::join(counts, ", "), format_cell(status["load"]),
                  format_cell(status["robots"]["active"]), format_cell(status["robots"]["idle"]),
                  format_cell(status["robots"]["shed"])));
  if (!options.is_json) {
    print_table(sites,
                {"site",          "leader",     "replicas", "cloud",     "local",   "offline",
                 "suspended",     "unreported", "queued",   "retrying",  "started", "in_doubt",
                 "picked",        "failed",     "alarms",   "demand_hz", "rate_hz", "idle_rate_hz",
                 "congested_aps", "on_backup",  "detail"});
    print_pools(sites);
    print_zones(sites);
    std::ranges::for_each(sites, print_hold);
    for (const Json& warning : status["warnings"]) {
      fmt::print("warning: {}\n", format_cell(warning));
    }
    std::ranges::for_each(sites, print_unassignable_tasks);
  }
  if (status["brains"]["down"] == brains->size()) {
    return Error{"no brain answers: " + format_cell(brains->front().at("detail"))};
  }
  if (std::ranges::any_of(sites, [](const Json& site) { return site.contains("detail"); })) {
    return Error{"a site's ledger is unavailable"};
  }
  return {};
}

}  // namespace

void add_status_command(CLI::App& app, const GlobalOptions& options) {
  set_action(*app.add_subcommand("status", "Summarize the brains and each site"),
             [&options] { return run_status(options); });
}

}  // namespace fleetbrain
