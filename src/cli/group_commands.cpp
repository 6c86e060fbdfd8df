#include "cli/api_client.h"
#include "cli/command.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

struct GroupArguments {
  std::string site;
  std::string group;

  [[nodiscard]] std::string get_path() const {
    return get_site_path(site) + "/groups/" + encode_url_component(group);
  }
};

Result<> print_group(const GlobalOptions& options, Result<Json> group) {
  RETURN_IF_ERROR(group);
  if (!options.is_json) {
    const Json task_counts = group->at("tasks");
    group->erase("tasks");
    group->update(task_counts);
  }
  print_object(options, *group);
  return {};
}

Result<> run_group_show(const GlobalOptions& options, const GroupArguments& arguments) {
  return print_group(options, get_json(options, arguments.get_path()));
}

Result<> run_group_cancel(const GlobalOptions& options, const GroupArguments& arguments) {
  return print_group(options, post_json(options, arguments.get_path() + "/cancel"));
}

}  // namespace

void add_group_commands(CLI::App& app, const GlobalOptions& options) {
  const SiteCommandGroup<GroupArguments> commands(app, options, "group",
                                                  "Follow and cancel an order or a wave");
  for (CLI::App* command :
       {&commands.add_command("show", "Count a group's tasks by state", run_group_show),
        &commands.add_command("cancel", "Cancel a group's unstarted tasks", run_group_cancel)}) {
    command->add_option("group", commands.get_arguments().group, "The group's name")->required();
  }
}

}  // namespace fleetbrain
