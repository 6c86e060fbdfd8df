#include <fmt/format.h>

#include <future>
#include <set>
#include <thread>

#include "cli/api_client.h"
#include "cli/command.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr Duration kRolloutPollInterval = 500ms;

struct ModelArguments {
  std::vector<std::string> sites;
  std::string pool{kDefaultName};
  std::string version;
  std::vector<std::int64_t> stages;
  std::optional<std::int64_t> stage_duration_s;
  std::optional<std::int64_t> min_attempts;
  std::optional<std::int64_t> max_slowdown_percent;
  bool should_wait = false;
};

struct SiteReplies {
  Json statuses = Json::array();    // The pool's status at each site, with the key "site".
  std::vector<std::string> errors;  // Of the other sites.

  [[nodiscard]] Result<> check_errors() const {
    return errors.empty() ? Result<>() : Error{fmt::format("{}", fmt::join(errors, "; "))};
  }
};

// Calls the model routes of all sites in parallel, so a site without a leader delays no other.
class ModelClient {
 public:
  static Result<ModelClient> create_client(const GlobalOptions& options,
                                           const ModelArguments& arguments) {
    auto api_client = ApiClient::create_client(options);
    RETURN_IF_ERROR(api_client);
    std::vector<std::string> names = arguments.sites;
    if (names.empty()) {
      const Result<Json> sites = api_client->get_json("/v1/sites");
      RETURN_IF_ERROR(sites);
      for (const Json& site : sites->at("sites")) {
        names.push_back(site.at("name"));
      }
    }
    ModelClient client;
    client.model_path_ = "/pools/" + encode_url_component(arguments.pool) + "/model";
    for (const std::string& name : names) {
      client.sites_.push_back({name, api_client->clone_client()});
    }
    return client;
  }

  // Posts `body` to `route`, or reads the statuses if `route` is empty.
  SiteReplies call_sites(const std::string& route = "", const Json& body = {}) {
    std::vector<std::future<Result<Json>>> calls;
    calls.reserve(sites_.size());
    for (Site& site : sites_) {
      calls.push_back(std::async(std::launch::async, [&] {
        const std::string path = get_site_path(site.name) + model_path_ + route;
        return route.empty() ? site.client.get_json(path) : site.client.post_json(path, body);
      }));
    }
    SiteReplies replies;
    for (std::size_t index = 0; index < calls.size(); ++index) {
      const std::string& name = sites_[index].name;
      if (const Result<Json> status = calls[index].get()) {
        replies.statuses.emplace_back(Json{{"site", name}}).update(*status);
      } else {
        replies.errors.push_back(fmt::format("site {}: {}", name, status.error().message));
      }
    }
    return replies;
  }

 private:
  struct Site {
    std::string name;
    ApiClient client;
  };

  std::string model_path_;  // Relative to a site's path.
  std::vector<Site> sites_;
};

std::string get_rollout_state(const Json& status) {
  return status.at("rollout").is_null() ? "" : status.at("rollout").at("state");
}

Json describe_model_status(const Json& status) {
  std::vector<std::string> robot_counts;
  for (const Json& version : status.at("versions")) {
    robot_counts.push_back(format_cell(version.at("version")) + "=" +
                           format_cell(version.at("robots")));
  }
  Json row = {{"site", status.at("site")},
              {"stable", status.at("stable_version")},
              {"robots", fmt::format("{}", fmt::join(robot_counts, " "))},
              {"rollout", nullptr},
              {"detail", nullptr}};
  if (const Json& rollout = status.at("rollout"); !rollout.is_null()) {
    const Json& percent = rollout.at("stage_percent");
    row["rollout"] = fmt::format("{} {}{}", format_cell(rollout.at("new").at("version")),
                                 get_rollout_state(status),
                                 percent.is_null() ? "" : " " + format_cell(percent) + "%");
    const Json& condition = rollout.at("waiting_for");
    row["detail"] = condition.is_null() ? rollout.at("stop_reason")
                                        : Json("waiting for " + format_cell(condition));
  }
  return row;
}

void print_model_statuses(const GlobalOptions& options, const Json& statuses) {
  Json rows = statuses;
  if (!options.is_json) {
    std::ranges::transform(statuses, rows.begin(), describe_model_status);
  }
  print_rows(options, rows, {"site", "stable", "robots", "rollout", "detail"});
}

// With --wait, polls until every rollout has ended. Prints and returns the last statuses.
Result<Json> report_replies(const GlobalOptions& options, const ModelArguments& arguments,
                            ModelClient& client, SiteReplies replies) {
  for (Progress progress; arguments.should_wait && replies.errors.empty();
       replies = client.call_sites()) {
    const auto pending = std::ranges::find_if(replies.statuses, [](const Json& status) {
      const std::string state = get_rollout_state(status);
      return state == "loading" || state == "canary" || state == "rolling_back";
    });
    if (pending == replies.statuses.end()) {
      break;
    }
    const Json row = describe_model_status(*pending);
    progress.update_text(fmt::format("{}: {}, {}", format_cell(row.at("site")),
                                     format_cell(row.at("rollout")),
                                     format_cell(row.at("detail"))));
    std::this_thread::sleep_for(kRolloutPollInterval);
  }
  if (!replies.statuses.empty()) {
    print_model_statuses(options, replies.statuses);
  }
  RETURN_IF_ERROR(replies.check_errors());
  return Result<Json>(std::move(replies.statuses));
}

Result<> run_model_status(const GlobalOptions& options, const ModelArguments& arguments,
                          ModelClient& client) {
  RETURN_IF_ERROR(report_replies(options, arguments, client, client.call_sites()));
  return {};
}

Result<> run_model_rollout(const GlobalOptions& options, const ModelArguments& arguments,
                           ModelClient& client) {
  // The sites share the id, so that a canary that fails at one of them stops at all.
  Json body = {{"version", arguments.version},
               {"id", std::chrono::system_clock::now().time_since_epoch() / 1ms}};
  if (!arguments.stages.empty()) {
    body["stages"] = arguments.stages;
  }
  for (const auto& [key, value] :
       {std::pair("stage_duration_s", arguments.stage_duration_s),
        std::pair("min_attempts", arguments.min_attempts),
        std::pair("max_slowdown_percent", arguments.max_slowdown_percent)}) {
    if (value) {
      body[key] = *value;
    }
  }
  const Result<Json> statuses =
      report_replies(options, arguments, client, client.call_sites("/rollout", body));
  RETURN_IF_ERROR(statuses);
  if (arguments.should_wait && std::ranges::any_of(*statuses, [&](const Json& status) {
        return status.at("stable_version") != arguments.version;
      })) {
    return Error{fmt::format("version {} was rolled back", arguments.version)};
  }
  return {};
}

// Fails unless the sites agree. A site that the newest rollout omitted must keep its own version.
Result<std::string> find_newest_version(const SiteReplies& replies) {
  if (const Result<> result = replies.check_errors(); !result) {
    return Error{result.error().message +
                 ". Nothing was rolled back; `model rollback VERSION` skips a site that fails"};
  }
  std::set<std::string> versions;
  for (const Json& status : replies.statuses) {
    if (const Json& rollout = status.at("rollout"); !rollout.is_null()) {
      versions.insert(rollout.at("new").at("version").get<std::string>());
    }
  }
  if (versions.empty()) {
    return Error{"the pool has had no rollout"};
  }
  if (versions.size() > 1) {
    return Error{fmt::format(
        "the sites' newest rollouts have different versions: {}; pass the version to leave",
        fmt::join(versions, ", "))};
  }
  return *versions.begin();
}

Result<> run_model_rollback(const GlobalOptions& options, const ModelArguments& arguments,
                            ModelClient& client) {
  const Result<std::string> version =
      arguments.version.empty() ? find_newest_version(client.call_sites()) : arguments.version;
  RETURN_IF_ERROR(version);
  RETURN_IF_ERROR(report_replies(options, arguments, client,
                                 client.call_sites("/rollback", {{"version", *version}})));
  return {};
}

}  // namespace

void add_model_commands(CLI::App& app, const GlobalOptions& options) {
  CLI::App& group = add_command_group(app, "model", "Move a pool between model versions");
  const auto arguments = std::make_shared<ModelArguments>();
  const auto add_command = [&](const char* name, const char* description, auto run) {
    CLI::App* command = group.add_subcommand(name, description);
    command->add_option("--pool", arguments->pool, "The pool's name")->capture_default_str();
    command->add_option("--site", arguments->sites, "Only this site; repeatable [all sites]")
        ->allow_extra_args(false);
    command->add_flag("--wait", arguments->should_wait, "Wait until the rollout has ended");
    set_action(*command, [&options, arguments, run]() -> Result<> {
      auto client = ModelClient::create_client(options, *arguments);
      RETURN_IF_ERROR(client);
      return run(options, *arguments, *client);
    });
    return command;
  };
  CLI::App* rollout =
      add_command("rollout", "Move the robots to a version, by stages", run_model_rollout);
  rollout->add_option("version", arguments->version, "A version of the configuration")->required();
  rollout->add_option("--stages", arguments->stages, "Percentages of the robots [1,10,50,100]")
      ->delimiter(',')
      ->allow_extra_args(false);
  rollout->add_option("--stage-duration", arguments->stage_duration_s,
                      "Minimum seconds in each stage [60]");
  rollout->add_option("--min-attempts", arguments->min_attempts,
                      "Minimum attempts of the new version in each stage, at each site [20]");
  rollout->add_option("--max-slowdown", arguments->max_slowdown_percent,
                      "Roll back if batches take this many percent longer [25]");
  add_command("status", "Show the versions and the newest rollout", run_model_status);
  add_command("rollback", "Return to the version before the newest rollout", run_model_rollback)
      ->add_option("version", arguments->version,
                   "The version to leave [that of the newest rollout]");
}

}  // namespace fleetbrain
