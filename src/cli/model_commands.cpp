#include <fmt/format.h>

#include <set>
#include <thread>

#include "cli/api_client.h"
#include "cli/command.h"
#include "cli/model_output.h"
#include "config/pools.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr Duration kModelPollInterval = 250ms;

struct ModelArguments {
  std::string pool{kDefaultPoolName};
  std::string version;
  std::string candidate;
  std::vector<std::string> stages;
  std::vector<std::string> robots;
  std::optional<std::uint32_t> stage_duration_s;
  std::optional<std::uint32_t> min_attempt_count;
  std::optional<std::uint32_t> max_slowdown_percent;
  bool waits = false;
};

// One pool's model at every site. A site that fails does not keep the others from a request.
class ModelClient {
 public:
  static Result<ModelClient> create_client(const GlobalOptions& options, const std::string& pool) {
    RETURN_IF_ERROR(validate_name(pool));
    auto client = ApiClient::create_client(options);
    RETURN_IF_ERROR(client);
    const auto sites = client->get_json("/v1/sites");
    RETURN_IF_ERROR(sites);
    ModelClient result(*std::move(client), pool);
    for (const Json& site : sites->at("sites")) {
      result.models_.push_back({{"site", site.at("name")}});
    }
    RETURN_IF_ERROR(result.read_models());
    return result;
  }

  // These drop each site that fails, and fail if none is left.
  Result<> read_models() {
    return call_sites("", [](const Json&) { return Json(); });
  }
  // Posts make_body(model) to each site for which that is not null, and reads the others.
  Result<> call_sites(const std::string& action,
                      const std::function<Json(const Json&)>& make_body) {
    for (const Json& model : std::exchange(models_, Json::array())) {
      const auto site = model.at("site").get<std::string>();
      const std::string path = fmt::format("{}/pools/{}/model", get_site_path(site), pool_);
      const Json body = make_body(model);
      if (auto reply =
              body.is_null() ? client_.get_json(path) : client_.post_json(path + action, body)) {
        (*reply)["site"] = site;
        models_.push_back(*std::move(reply));
      } else {
        failed_sites_[reply.error().message].push_back(site);
      }
    }
    return models_.empty() ? check_sites() : Result<>();
  }

  // Fails if any site has.
  [[nodiscard]] Result<> check_sites() const {
    std::vector<std::string> errors;
    errors.reserve(failed_sites_.size());
    for (const auto& [message, sites] : failed_sites_) {
      errors.push_back(fmt::format("{}: {}", fmt::join(sites, ", "), message));
    }
    return errors.empty() ? Result<>() : Error{fmt::to_string(fmt::join(errors, "; "))};
  }

  [[nodiscard]] const Json& get_models() const { return models_; }
  // That with the highest id; null if no site has one.
  [[nodiscard]] Json get_newest_rollout() const {
    Json newest;
    for (const Json& model : models_) {
      if (const Json& rollout = model.at("rollout");
          !rollout.is_null() && (newest.is_null() || rollout.at("id") > newest.at("id"))) {
        newest = rollout;
      }
    }
    return newest;
  }

  // Polls until is_done(model) holds for every site.
  Result<> wait_for_sites(const std::function<bool(const Json&)>& is_done) {
    for (Progress progress;;) {
      const auto pending = std::find_if_not(models_.begin(), models_.end(), is_done);
      if (pending == models_.end()) {
        return {};
      }
      progress.update_text(describe_rollout(*pending));
      std::this_thread::sleep_for(kModelPollInterval);
      RETURN_IF_ERROR(read_models());
    }
  }

 private:
  ModelClient(ApiClient client, std::string pool)
      : client_(std::move(client)), pool_(std::move(pool)) {}

  ApiClient client_;
  std::string pool_;
  Json models_ = Json::array();
  std::map<std::string, std::vector<std::string>> failed_sites_;  // By error message.
};

// Whether the rollout has ended, or only a person can make it continue.
bool is_at_rest(const Json& model) {
  const Json& rollout = model.at("rollout");
  return rollout.is_null() || rollout.at("waits_for").is_null() ||
         rollout.at("waits_for") == "approval";
}

// Prints the sites. Fails if one has failed, or if `expects_progress` and a rollout has stopped.
Result<> finish_command(const GlobalOptions& options, const ModelArguments& arguments,
                        ModelClient& client, bool expects_progress) {
  RETURN_IF_ERROR(arguments.waits ? client.wait_for_sites(is_at_rest) : Result<>());
  print_models(options, client.get_models());
  RETURN_IF_ERROR(client.check_sites());
  for (const Json& model : client.get_models()) {
    if (const Json& rollout = model.at("rollout");
        expects_progress && !rollout.is_null() && !rollout.at("stop_reason").is_null()) {
      return Error{"the rollout has stopped: " + format_cell(rollout.at("stop_reason"))};
    }
  }
  return {};
}

Result<Json> make_start_body(const ModelArguments& arguments) {
  Json body = {
      {"version", arguments.version}, {"stages", Json::array()}, {"robots", Json::array()}};
  for (std::string_view text : arguments.stages) {
    const std::string stage(text);
    const auto percent = parse_integer<std::uint32_t>(trim_text(take_token(text, ':'), " %"));
    if (!percent || (!text.empty() && text != "hold")) {
      return Error{fmt::format(R"(--stages: expected PERCENT or PERCENT:hold, found "{}")", stage)};
    }
    body["stages"].push_back({{"percent", *percent}, {"hold", !text.empty()}});
  }
  for (std::string_view text : arguments.robots) {
    const std::string site(take_token(text, ':'));
    const auto range =
        text.empty()
            ? Error{fmt::format(R"(--robots: expected SITE:NUMBER or SITE:FIRST-LAST, found "{}")",
                                site)}
            : parse_robot_range(text);
    RETURN_IF_ERROR(range);
    for (std::uint64_t robot_id = range->first; robot_id <= range->second; ++robot_id) {
      body["robots"].push_back({{"site", site}, {"robot", robot_id}});
    }
  }
  for (const auto& [key, value] :
       {std::pair("stage_duration_s", arguments.stage_duration_s),
        std::pair("min_attempts", arguments.min_attempt_count),
        std::pair("max_slowdown_percent", arguments.max_slowdown_percent)}) {
    if (value) {
      body[key] = *value;
    }
  }
  return body;
}

Result<> run_model_rollout(const GlobalOptions& options, const ModelArguments& arguments,
                           ModelClient& client) {
  auto body = make_start_body(arguments);
  RETURN_IF_ERROR(body);
  // A repeated command adds the sites that have missed the rollout.
  const Json newest = client.get_newest_rollout();
  const bool is_repeated = !newest.is_null() && newest.at("state") == "running" &&
                           newest.at("new_version") == arguments.version;
  (*body)["id"] =
      newest.is_null() ? 1 : newest.at("id").get<std::uint32_t>() + (is_repeated ? 0 : 1);
  RETURN_IF_ERROR(client.call_sites("/rollout", [&](const Json&) { return *body; }));
  // So that a model that does not load is this command's error.
  RETURN_IF_ERROR(client.wait_for_sites([&](const Json& model) {
    const Json& rollout = model.at("rollout");
    const Json& versions = model.at("versions");
    return rollout.at("state") != "running" || rollout.at("waits_for") != "brains" ||
           std::any_of(versions.begin(), versions.end(), [&](const Json& version) {
             return version.at("version") == arguments.version && version.at("brains") > 0;
           });
  }));
  return finish_command(options, arguments, client, /*expects_progress=*/true);
}

Result<> run_model_approve(const GlobalOptions& options, const ModelArguments& arguments,
                           ModelClient& client) {
  // The earliest stage, so that no site passes one that the person has not seen.
  Json body;
  const Json newest = client.get_newest_rollout();
  for (const Json& model : client.get_models()) {
    if (const Json& rollout = model.at("rollout");
        !rollout.is_null() && rollout.at("id") == newest.at("id") &&
        rollout.at("state") == "running" &&
        (body.is_null() || rollout.at("stage") < body.at("stage"))) {
      body = {{"id", rollout.at("id")}, {"stage", rollout.at("stage")}};
    }
  }
  if (body.is_null()) {
    return Error{"no rollout is running; see `fleetbrain model status`"};
  }
  RETURN_IF_ERROR(client.call_sites("/approve", [&](const Json&) { return body; }));
  return finish_command(options, arguments, client, /*expects_progress=*/true);
}

Result<> run_model_rollback(const GlobalOptions& options, const ModelArguments& arguments,
                            ModelClient& client) {
  const Json newest = client.get_newest_rollout();
  if (newest.is_null()) {
    return Error{"the pool has had no rollout"};
  }
  const Json version =
      arguments.version.empty() ? newest.at("new_version") : Json(arguments.version);
  RETURN_IF_ERROR(client.call_sites("/rollback", [&](const Json&) {
    return Json({{"version", version}});
  }));
  return finish_command(options, arguments, client, /*expects_progress=*/false);
}

Result<> run_model_status(const GlobalOptions& options, const ModelArguments& arguments,
                          ModelClient& client) {
  return finish_command(options, arguments, client, /*expects_progress=*/arguments.waits);
}

Result<> run_model_compare(const GlobalOptions& options, const ModelArguments& arguments,
                           ModelClient& client) {
  std::vector<std::string> names = {arguments.version, arguments.candidate};
  if (const Json newest = client.get_newest_rollout(); names[0].empty() && !newest.is_null()) {
    names = {newest.at("old_version").get<std::string>(),
             newest.at("new_version").get<std::string>()};
  }
  std::set<std::string> known_names;
  for (const Json& model : client.get_models()) {
    for (const Json& version : model.at("versions")) {
      known_names.insert(format_cell(version.at("version")));
    }
  }
  for (const std::string& name : names) {
    if (!known_names.contains(name)) {
      return Error{fmt::format("name a baseline and a candidate among the pool's versions: {}",
                               fmt::join(known_names, ", "))};
    }
  }
  print_comparison(options, client.get_models(), names[0], names[1]);
  return client.check_sites();
}

}  // namespace

void add_model_commands(CLI::App& app, const GlobalOptions& options) {
  CLI::App& group =
      add_command_group(app, "model", "Roll out, compare and roll back model versions");
  const auto arguments = std::make_shared<ModelArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               auto* action) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    command.add_option("--pool", arguments->pool, "The pool [default]");
    if (name != "compare") {
      command.add_flag("--wait", arguments->waits,
                       "Until the rollout has ended, or needs an approval");
    }
    set_action(command, [&options, arguments, action]() -> Result<> {
      auto client = ModelClient::create_client(options, arguments->pool);
      RETURN_IF_ERROR(client);
      return action(options, *arguments, *client);
    });
    return command;
  };
  CLI::App& rollout =
      add_command("rollout", "Move a pool to another version by stages", run_model_rollout);
  rollout
      .add_option("version", arguments->version, "A [policy.versions.NAME] of the configuration")
      ->required();
  rollout
      .add_option("--stages", arguments->stages,
                  "Percentages of the robots; PERCENT:hold waits for `model approve` [1,10,50,100]")
      ->delimiter(',')
      ->allow_extra_args(false);
  rollout
      .add_option("--robots", arguments->robots,
                  "SITE:NUMBER or SITE:FIRST-LAST: these get it first, until `model approve`")
      ->delimiter(',')
      ->allow_extra_args(false);
  rollout.add_option("--stage-duration", arguments->stage_duration_s,
                     "Least seconds in each stage [60]");
  rollout.add_option("--min-attempts", arguments->min_attempt_count,
                     "Of the new version, in each stage and site [20]");
  rollout.add_option("--max-slowdown", arguments->max_slowdown_percent,
                     "Percent by which a batch or a pick may take longer [20]");
  add_command("status", "Show each site's versions and rollout", run_model_status);
  add_command("approve", "Start the next stage now", run_model_approve);
  add_command("rollback", "Return to the version before the newest rollout", run_model_rollback)
      .add_option("version", arguments->version,
                  "The version to leave [that of the newest rollout]");
  CLI::App& compare = add_command(
      "compare", "Compare the success and the cycle time of two versions", run_model_compare);
  compare.add_option("baseline", arguments->version, "[the old version of the newest rollout]");
  compare.add_option("candidate", arguments->candidate, "[its new version]");
}

}  // namespace fleetbrain
