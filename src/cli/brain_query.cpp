#include "cli/brain_query.h"

#include <fmt/format.h>

#include <future>
#include <map>
#include <set>

#include "cli/api_client.h"
#include "config/brain_directory.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

const char* get_state_name(const Json& row) {
  return row.at("ready") ? "ready" : (row.at("draining") ? "draining" : "unready");
}

Json make_row(const BrainConfig& brain, const Result<Json>& status) {
  Json row = {
      {"id", brain.id.value},
      {"zone", brain.zone},
      {"joined", false},
      {"rack", brain.rack},
      {"api", brain.api_endpoint == Endpoint{} ? brain.api_name
                                               : format_origin(make_origin(brain.api_endpoint))},
      {"state", "down"},
      {"pool", format_pool_name(brain.pool)}};
  if (!status) {
    row["detail"] = status.error().message;
    return row;
  }
  row.update(*status);
  row["state"] = get_state_name(row);
  std::vector<std::string> ledgers;
  for (const Json& replica : row["replicas"]) {
    ledgers.push_back(format_cell(replica.at("site")) + ":" + format_cell(replica.at("role")));
  }
  row["ledgers"] = fmt::format("{}", fmt::join(ledgers, ","));
  return row;
}

// Returns the `ledgers` of a brain that is down, from the other replicas' lists of members.
std::string format_down_ledgers(const Json& rows, const Json& brain_id) {
  std::set<std::string> ledgers;
  for (const Json& row : rows) {
    for (const Json& replica : row.value("replicas", Json::array())) {
      const Json members = replica.value("members", Json::array());
      if (std::count(members.begin(), members.end(), brain_id) > 0) {
        ledgers.insert(format_cell(replica.at("site")) + ":down");
      }
    }
  }
  return fmt::format("{}", fmt::join(ledgers, ","));
}

// Returns no brain if the leader at `api_url` does not answer in time.
Json query_site_brains(GlobalOptions options, const ConfigFile& config, const std::string& api_url,
                       const std::string& site_name) {
  options.api_url = api_url;
  options.timeout_s = std::min(options.timeout_s, kLeaderTimeoutS);
  auto client = ApiClient::create_client(options, config);
  const auto status =
      client ? client->get_json(get_site_path(site_name) + "/status") : client.error();
  return status ? status->at("brains") : Json::array();
}

// `brain` is an element of a site status's "brains".
Json make_joined_row(Json brain) {
  brain["ready"] = brain.at("state") == "serving";
  brain["draining"] = brain.at("state") == "draining";
  brain["state"] = get_state_name(brain);
  brain["load"] = brain.at("load").is_null() ? Json(0.0) : brain.at("load");
  brain["detail"] = "joined";
  brain.update(Json(brain.at("announcement")));
  brain.erase("announcement");
  brain.erase("site_robots");
  return brain;
}

}  // namespace

Result<Json> query_brains(const GlobalOptions& options, const ConfigFile& config) {
  const auto client = ApiClient::create_client(options, config);
  RETURN_IF_ERROR(client);
  const auto statuses = client->probe_brains(config.cluster.brains);
  const auto refusal = std::ranges::find_if(statuses, [](const Result<Json>& status) {
    return !status && (status.error().code == 401 || status.error().code == 403);
  });
  if (refusal != statuses.end() &&
      std::ranges::all_of(statuses, [](const Result<Json>& status) { return !status; })) {
    return refusal->error();
  }
  Json rows = Json::array();
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    rows.push_back(make_row(config.cluster.brains[index], statuses[index]));
  }
  for (Json& row : rows) {
    if (row.at("state") == "down") {
      row["ledgers"] = format_down_ledgers(rows, row.at("id"));
    }
  }
  return Result<Json>(std::move(rows));
}

Result<Json> query_all_brains(const GlobalOptions& options, const ConfigFile& config) {
  Result<Json> rows = query_brains(options, config);
  RETURN_IF_ERROR(rows);
  std::vector<std::future<Json>> queries;
  for (const Json& row : *rows) {
    for (const Json& replica : row.value("replicas", Json::array())) {
      if (replica.at("role") == "leader") {
        queries.push_back(std::async(std::launch::async, query_site_brains, options,
                                     std::cref(config), row.at("api"), replica.at("site")));
      }
    }
  }
  std::map<std::uint32_t, Json> joined_rows;
  for (std::future<Json>& query : queries) {
    for (const Json& brain : query.get()) {
      if (brain.value("joined", false) && brain.at("state") != "lost") {
        joined_rows.emplace(brain.at("id"), make_joined_row(brain));
      }
    }
  }
  for (auto& [id, row] : joined_rows) {
    rows->push_back(std::move(row));
  }
  return rows;
}

Result<BrainAddress> locate_brain(const GlobalOptions& options, const ConfigFile& config,
                                  BrainId brain_id) {
  if (const BrainConfig* brain = config.cluster.find_brain(brain_id)) {
    return BrainAddress{*brain, "/v1/brain"};
  }
  const Result<Json> rows = query_brains(options, config);
  RETURN_IF_ERROR(rows);
  const auto client = ApiClient::create_client(options, config);
  RETURN_IF_ERROR(client);
  const std::string path = fmt::format("/v1/joined-brains/{}", brain_id.value);
  Error error{fmt::format(
      "brain id={} has not reported to a leader in the last {} s, and is not listed in {}",
      brain_id.value, BrainDirectory::kEntryLifetime / 1s, config.path.string())};
  for (std::size_t index = 0; index < rows->size(); ++index) {
    if (format_cell(rows->at(index).value("ledgers", Json())).find(":leader") ==
        std::string::npos) {
      continue;
    }
    const BrainConfig& leader = config.cluster.brains[index];
    const Result<Json> status = client->call_brains({leader}, "GET", path)[0];
    if (status) {
      return BrainAddress{leader, path};
    }
    error = status.error().code == 404 ? error : status.error();
  }
  return error;
}

Result<Json> query_joined_brains(const GlobalOptions& options, const ConfigFile& config) {
  Result<Json> rows = query_all_brains(options, config);
  RETURN_IF_ERROR(rows);
  rows->erase(rows->begin(), rows->begin() + std::ssize(config.cluster.brains));
  return rows;
}

}  // namespace fleetbrain
