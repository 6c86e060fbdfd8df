#include "cli/api_client.h"
#include "cli/command.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

struct AuditArguments {
  std::string site;
  std::uint32_t after_sequence = 0;
  std::size_t limit = SIZE_MAX;
};

Result<> run_audit(const GlobalOptions& options, const AuditArguments& arguments) {
  auto client = ApiClient::create_client(options);
  RETURN_IF_ERROR(client);
  Json rows = Json::array();
  for (Json after = arguments.after_sequence; !after.is_null() && rows.size() < arguments.limit;) {
    const auto page = client->get_json(make_target(
        get_site_path(arguments.site) + "/audit",
        {{"after", format_json(after)},
         {"limit", std::to_string(std::min<std::size_t>(1000, arguments.limit - rows.size()))}}));
    RETURN_IF_ERROR(page);
    rows.insert(rows.end(), page->at("entries").begin(), page->at("entries").end());
    after = page->at("next");
  }
  print_rows(options, rows, {"sequence", "time", "actor", "action", "target", "reason", "request"});
  return {};
}

}  // namespace

void add_audit_command(CLI::App& app, const GlobalOptions& options) {
  const auto arguments = std::make_shared<AuditArguments>();
  CLI::App& command = *app.add_subcommand("audit", "Print a site's administrative actions");
  command.add_option("site", arguments->site, "The site's name")->required();
  command.add_option("--after", arguments->after_sequence, "Only those after this sequence");
  command.add_option("--limit", arguments->limit, "At most this many")->check(CLI::PositiveNumber);
  set_action(command, [&options, arguments] { return run_audit(options, *arguments); });
}

}  // namespace fleetbrain
