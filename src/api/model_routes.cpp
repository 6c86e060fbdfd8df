#include <fmt/format.h>

#include "api/model_json.h"
#include "api/request_input.h"
#include "api/routes.h"
#include "config/pools.h"
#include "ledger/state/model_records.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxStageCount = 20;
// Each load report repeats the list.
constexpr std::size_t kMaxCanaryRobotCount = 100;

HttpResponse render_model(const proto::LedgerResponse& response) {
  JsonWriter writer;
  write_model_status(writer, {}, response.model_status());
  return make_json_response(200, writer.finish_text());
}

Result<std::string> read_version(const nlohmann::json& value, std::string_view name) {
  if (!value.is_string() || !is_valid_model_version(value.get<std::string>())) {
    return Error{
        fmt::format("{} must be {}, got {}", name, kModelVersionSyntax, quote_value(value))};
  }
  return value.get<std::string>();
}

Result<std::uint32_t> read_count(const nlohmann::json& object, std::string_view path,
                                 const char* name, std::int64_t max,
                                 std::optional<std::int64_t> default_value) {
  const auto value = read_integer_field(object, path, name, 0, max);
  RETURN_IF_ERROR(value);
  if (!*value && !default_value) {
    return Error{get_field_path(path, name) + " is required"};
  }
  return static_cast<std::uint32_t>(*value ? **value : *default_value);
}

// Calls parse_element(path, element) for the optional array `name`.
Result<> read_elements(const nlohmann::json& body, const char* name, std::size_t max_count,
                       const auto& parse_element) {
  const nlohmann::json values = body.value(name, nlohmann::json());
  if (!(values.is_array() || values.is_null()) || values.size() > max_count) {
    return Error{fmt::format("{} must be an array of at most {} objects, got {}", name, max_count,
                             quote_value(values))};
  }
  for (std::size_t index = 0; index < values.size(); ++index) {
    RETURN_IF_ERROR(parse_element(fmt::format("{}[{}]", name, index), values[index]));
  }
  return {};
}

Result<> read_canary_robots(const ClusterConfig& config, const nlohmann::json& body,
                            proto::Rollout& rollout) {
  return read_elements(
      body, "robots", kMaxCanaryRobotCount,
      [&](const std::string& path, const nlohmann::json& value) -> Result<> {
        RETURN_IF_ERROR(check_fields(value, path, {"site", "robot"}));
        const nlohmann::json name = value.value("site", nlohmann::json());
        const SiteConfig* site =
            name.is_string() ? config.find_site(name.get<std::string>()) : nullptr;
        if (site == nullptr) {
          return Error{fmt::format("{}.site must name a site, got {}", path, quote_value(name))};
        }
        const auto robot_id = read_count(value, path, "robot", UINT32_MAX, std::nullopt);
        RETURN_IF_ERROR(robot_id);
        proto::Rollout::Robot& robot = *rollout.add_robots();
        robot.set_site_id(site->id.value);
        robot.set_robot_id(*robot_id);
        return {};
      });
}

Result<> read_stages(const nlohmann::json& body, proto::Rollout& rollout) {
  // Only a person can judge a few robots, and the other sites have nothing to measure.
  if (!rollout.robots().empty()) {
    rollout.add_stages()->set_needs_approval(true);
  }
  std::uint32_t last_percent = 0;
  const Result<> parsed =
      read_elements(body, "stages", kMaxStageCount,
                    [&](const std::string& path, const nlohmann::json& value) -> Result<> {
                      RETURN_IF_ERROR(check_fields(value, path, {"percent", "hold"}));
                      const auto percent = read_count(value, path, "percent", 100, std::nullopt);
                      RETURN_IF_ERROR(percent);
                      const nlohmann::json hold = value.value("hold", nlohmann::json(false));
                      if (!hold.is_boolean()) {
                        return Error{fmt::format("{}.hold must be true or false, got {}", path,
                                                 quote_value(hold))};
                      }
                      if (*percent <= last_percent) {
                        return Error{fmt::format("{}.percent must exceed {}, got {}", path,
                                                 last_percent, *percent)};
                      }
                      proto::Rollout::Stage& stage = *rollout.add_stages();
                      stage.set_percent(last_percent = *percent);
                      stage.set_needs_approval(hold.get<bool>());
                      return {};
                    });
  RETURN_IF_ERROR(parsed);
  if (last_percent == 0) {
    for (const std::uint32_t percent : {1, 10, 50, 100}) {
      rollout.add_stages()->set_percent(percent);
    }
  } else if (last_percent != 100) {
    return Error{
        fmt::format("the last of the stages must have percent=100, got {}; a stage with hold waits "
                    "for a person",
                    last_percent)};
  }
  return {};
}

Result<> read_start(const ClusterConfig& config, const nlohmann::json& body,
                    proto::Rollout& rollout) {
  RETURN_IF_ERROR(check_fields(body, {},
                               {"version", "id", "stages", "robots", "stage_duration_s",
                                "min_attempts", "max_slowdown_percent"}));
  const auto id = read_count(body, {}, "id", INT32_MAX, 0);
  const auto duration_s = read_count(body, {}, "stage_duration_s", 30 * 86'400, 60);
  const auto attempt_count = read_count(body, {}, "min_attempts", 1'000'000'000, 20);
  const auto slowdown_percent = read_count(body, {}, "max_slowdown_percent", 1'000'000, 20);
  for (const Result<std::uint32_t>& value : {id, duration_s, attempt_count, slowdown_percent}) {
    RETURN_IF_ERROR(value);
  }
  rollout.set_id(*id);
  rollout.set_stage_duration_ms(*duration_s * 1000);
  rollout.set_min_attempt_count(*attempt_count);
  rollout.set_max_slowdown_percent(*slowdown_percent);
  RETURN_IF_ERROR(read_canary_robots(config, body, rollout));
  return read_stages(body, rollout);
}

Result<> read_change(const ClusterConfig& config, const nlohmann::json& body,
                     proto::ModelRequest& change) {
  proto::Rollout& rollout = *change.mutable_rollout();
  if (change.action() == proto::ModelRequest::ACTION_APPROVE) {
    RETURN_IF_ERROR(check_fields(body, {}, {"id", "stage"}));
    const auto id = read_count(body, {}, "id", UINT32_MAX, std::nullopt);
    RETURN_IF_ERROR(id);
    const auto stage = read_count(body, {}, "stage", kMaxStageCount, std::nullopt);
    RETURN_IF_ERROR(stage);
    rollout.set_id(*id);
    rollout.set_stage_index(*stage);
    return {};
  }
  RETURN_IF_ERROR(change.action() == proto::ModelRequest::ACTION_START
                      ? read_start(config, body, rollout)
                      : check_fields(body, {}, {"version"}));
  const auto version = read_version(body.value("version", nlohmann::json()), "version");
  RETURN_IF_ERROR(version);
  rollout.set_new_version(*version);
  return {};
}

template <proto::ModelRequest::Action Action>
Result<> change_model(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  if (!request.token->sites.empty()) {
    callback(request.now, make_problem_response(
                              403, "sites share brains, so a rollout needs a token for all sites"));
    return {};
  }
  const auto pool = resolve_pool_name(api.get_config(), request.parameters.at("pool"));
  RETURN_IF_ERROR(pool);
  const Result<nlohmann::json> body = parse_json_body(request.http.body);
  RETURN_IF_ERROR(body);
  proto::LedgerRequest call = make_site_request(request);
  proto::ModelRequest& change = *call.mutable_change_model();
  change.set_pool(*pool);
  change.set_action(Action);
  RETURN_IF_ERROR(read_change(api.get_config(), *body, change));
  api.call_ledger(request.now, std::move(call), std::move(callback), render_model);
  return {};
}

Result<> call_for_model(ApiHandler& api, const RouteRequest& request, HttpCallback callback,
                        ResponseRenderer renderer) {
  const auto pool = resolve_pool_name(api.get_config(), request.parameters.at("pool"));
  RETURN_IF_ERROR(pool);
  proto::LedgerRequest call = make_site_request(request);
  call.set_get_model(*pool);
  api.call_ledger(request.now, std::move(call), std::move(callback), std::move(renderer));
  return {};
}

Result<> get_model(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  return call_for_model(api, request, std::move(callback), render_model);
}

// An empty name stands for that of the newest rollout.
HttpResponse render_comparison(std::array<std::string, 2> names,
                               const proto::LedgerResponse& response) {
  const proto::PoolModel& model = response.model_status().model();
  names[0] = names[0].empty() ? model.rollout().old_version() : names[0];
  names[1] = names[1].empty() ? model.rollout().new_version() : names[1];
  if (names[0].empty() || names[1].empty()) {
    return make_problem_response(
        409, "the pool has had no rollout, so name the baseline and the candidate");
  }
  std::array<proto::VersionCounts, 2> counts;
  for (std::size_t index = 0; index < names.size(); ++index) {
    (counts[index] = get_version_counts(model, names[index])).set_version(names[index]);
  }
  JsonWriter writer;
  write_comparison(writer, {}, counts[0], counts[1]);
  return make_json_response(200, writer.finish_text());
}

Result<> compare_versions(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  std::array<std::string, 2> names;
  for (const auto& [key, name] :
       {std::pair("baseline", names.data()), std::pair("candidate", &names[1])}) {
    if (const std::optional<std::string_view> text = find_parameter(request, key)) {
      const auto version = read_version(*text, key);
      RETURN_IF_ERROR(version);
      *name = *version;
    }
  }
  return call_for_model(api, request, std::move(callback),
                        std::bind_front(render_comparison, names));
}

}  // namespace

void add_model_routes(ApiHandler& api) {
  const std::string path = "/v1/sites/{site}/pools/{pool}/model";
  api.add_route({"GET", path, ApiRole::kRead, /*query_names=*/{}, bind_api(api, get_model)});
  api.add_route({"GET",
                 path + "/compare",
                 ApiRole::kRead,
                 {"baseline", "candidate"},
                 bind_api(api, compare_versions)});
  api.add_route({"POST", path + "/rollout", ApiRole::kAdmin, /*query_names=*/{},
                 bind_api(api, change_model<proto::ModelRequest::ACTION_START>), "model.rollout"});
  api.add_route({"POST", path + "/approve", ApiRole::kAdmin, /*query_names=*/{},
                 bind_api(api, change_model<proto::ModelRequest::ACTION_APPROVE>),
                 "model.approve"});
  api.add_route({"POST", path + "/rollback", ApiRole::kAdmin, /*query_names=*/{},
                 bind_api(api, change_model<proto::ModelRequest::ACTION_ROLL_BACK>),
                 "model.rollback"});
}

}  // namespace fleetbrain
