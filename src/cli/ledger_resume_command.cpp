#include <fmt/format.h>

#include "cli/api_client.h"
#include "cli/command.h"
#include "cli/ledger_commands.h"
#include "ledger/recovery/site_records.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// Returns the robots that `robot enroll` has recorded on this machine, which the brains can lack.
Result<Json> list_enrolled_robots(const GlobalOptions& options, const std::string& site_name) {
  SiteRecords records;
  // With --api and a token, the command needs no configuration file.
  if (const auto config = load_config(options)) {
    const auto site = find_site(*config, site_name);
    RETURN_IF_ERROR(site);
    records.site_id = site->id;
    RETURN_IF_ERROR(load_site_records(config->get_secrets_directory(), records));
  }
  const auto& robot_ids = records.recovery.robot_ids();
  return Json(std::vector(robot_ids.begin(), robot_ids.end()));
}

Result<Json> expand_robot_ranges(const std::vector<std::string>& ranges) {
  Json robot_ids = Json::array();
  for (const std::string& text : ranges) {
    const auto range = parse_robot_range(text);
    RETURN_IF_ERROR(range);
    for (std::uint64_t robot_id = range->first; robot_id <= range->second; ++robot_id) {
      robot_ids.push_back(robot_id);
    }
  }
  return robot_ids;
}

}  // namespace

Result<> run_ledger_resume(const GlobalOptions& options, const LedgerArguments& arguments) {
  const Result<Json> accepted_ids = expand_robot_ranges(arguments.accepted_robot_ranges);
  RETURN_IF_ERROR(accepted_ids);
  const Result<Json> enrolled_ids = list_enrolled_robots(options, arguments.site);
  RETURN_IF_ERROR(enrolled_ids);
  auto client = ApiClient::create_client(options);
  RETURN_IF_ERROR(client);
  const std::string path = get_site_path(arguments.site);
  Result<Json> status = client->get_json(path + "/status");
  RETURN_IF_ERROR(status);
  const Result<Json> response =
      client->post_json(path + "/ledger/resume", {{"generation", status->at("generation")},
                                                  {"accept_unreported", *accepted_ids},
                                                  {"enrolled_robots", *enrolled_ids}});
  if (response) {
    print_outcome(options, *response, fmt::format("{} assigns its queued tasks.", arguments.site));
    return {};
  }
  status = response.error().code == 409 ? client->get_json(path + "/status") : response;
  if (!status || !status->value("hold", Json()).is_object()) {
    return response.error();
  }
  print_rows(options, status->at("hold").at("robots"), {"id", "reason", "sdk_version"});
  return Error{response.error().message +
               ". Start them, or check their work and name them in --accept-unreported"};
}

}  // namespace fleetbrain
