#include "cli/brain_query.h"

#include <fmt/format.h>

#include <set>

#include "cli/api_client.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

Json make_row(const BrainConfig& brain, const Result<Json>& status) {
  Json row = {
      {"id", brain.id.value},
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
  row["state"] = row["ready"] ? "ready" : (row["draining"] ? "draining" : "unready");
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

}  // namespace fleetbrain
