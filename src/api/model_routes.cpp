#include "api/model_json.h"
#include "api/request_input.h"
#include "api/routes.h"
#include "config/config_file.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::int64_t kMaxRolloutId = (std::int64_t{1} << 53) - 1;  // Exact in JavaScript.

Result<std::string> read_version_field(const nlohmann::json& body) {
  const nlohmann::json value = body.value("version", nlohmann::json());
  if (!value.is_string()) {
    return Error{fmt::format("version must be a string, got {}", quote_value(value))};
  }
  const auto& name = value.get_ref<const std::string&>();
  if (const Result<> result = validate_name(name); !result) {
    return Error{"version: " + result.error().message};
  }
  return encode_default_name(name);
}

Result<> read_stages(const nlohmann::json& body, proto::RolloutPlan& plan) {
  nlohmann::json stages = body.value("stages", nlohmann::json());
  if (stages.is_null()) {
    stages = {1, 10, 50, 100};
  }
  const Error error{fmt::format("stages must be ascending percentages that end with 100, got {}",
                                quote_value(stages))};
  std::int64_t previous_percent = 0;
  for (const nlohmann::json& stage : stages) {
    const auto percent = read_integer_field({{"stages", stage}}, {}, "stages", 1, 100);
    RETURN_IF_ERROR(percent);
    if (std::exchange(previous_percent, percent->value_or(0)) >= percent->value_or(0)) {
      return error;
    }
    plan.add_stage_percents(static_cast<std::uint32_t>(previous_percent));
  }
  return stages.is_array() && previous_percent == 100 ? Result<>() : error;
}

Result<> read_rollout(const nlohmann::json& body, proto::ModelRequest& request) {
  RETURN_IF_ERROR(check_fields(
      body, {},
      {"version", "id", "stages", "stage_duration_s", "min_attempts", "max_slowdown_percent"}));
  const auto id = read_integer_field(body, {}, "id", 1, kMaxRolloutId);
  RETURN_IF_ERROR(id);
  const auto duration_s = read_integer_field(body, {}, "stage_duration_s", 0, 604'800);
  RETURN_IF_ERROR(duration_s);
  const auto attempt_count = read_integer_field(body, {}, "min_attempts", 0, 1'000'000);
  RETURN_IF_ERROR(attempt_count);
  const auto slowdown_percent = read_integer_field(body, {}, "max_slowdown_percent", 0, 1'000'000);
  RETURN_IF_ERROR(slowdown_percent);
  request.set_rollout_id(id->value_or(0));
  proto::RolloutPlan& plan = *request.mutable_plan();
  plan.set_stage_duration_ms(static_cast<std::uint32_t>(1000 * duration_s->value_or(60)));
  plan.set_min_attempt_count(static_cast<std::uint32_t>(attempt_count->value_or(20)));
  plan.set_max_slowdown_percent(static_cast<std::uint32_t>(slowdown_percent->value_or(25)));
  return read_stages(body, plan);
}

Result<> handle_model_request(ApiHandler& api, proto::ModelRequest::Action action,
                              const RouteRequest& request, HttpCallback callback) {
  proto::LedgerRequest call = make_site_request(request);
  proto::ModelRequest& model = *call.mutable_model_request();
  const std::string& pool = request.parameters.at("pool");
  if (const Result<> result = validate_name(pool); !result) {
    return Error{"pool: " + result.error().message};
  }
  model.set_pool(encode_default_name(pool));
  model.set_action(action);
  if (action != proto::ModelRequest::ACTION_GET_STATUS) {
    const Result<nlohmann::json> body = parse_json_body(request.http.body);
    RETURN_IF_ERROR(body);
    RETURN_IF_ERROR(action == proto::ModelRequest::ACTION_START_ROLLOUT
                        ? read_rollout(*body, model)
                        : check_fields(*body, {}, {"version"}));
    const Result<std::string> version = read_version_field(*body);
    RETURN_IF_ERROR(version);
    model.set_version(*version);
  }
  api.call_ledger(request.now, std::move(call), std::move(callback),
                  [](const proto::LedgerResponse& response) {
                    JsonWriter writer;
                    write_model_status(writer, response.model_status());
                    return make_json_response(200, writer.finish_text());
                  });
  return {};
}

}  // namespace

// A request only names a version. Its command comes from the brains' own configuration files.
void add_model_routes(ApiHandler& api) {
  using Request = proto::ModelRequest;
  const std::string path = "/v1/sites/{site}/pools/{pool}/model";
  api.add_route({"GET", path, ApiRole::kRead, /*query_names=*/{},
                 std::bind_front(handle_model_request, std::ref(api), Request::ACTION_GET_STATUS)});
  api.add_route(
      {"POST", path + "/rollout", ApiRole::kAdmin, /*query_names=*/{},
       std::bind_front(handle_model_request, std::ref(api), Request::ACTION_START_ROLLOUT),
       "model.rollout"});
  api.add_route({"POST", path + "/rollback", ApiRole::kAdmin, /*query_names=*/{},
                 std::bind_front(handle_model_request, std::ref(api), Request::ACTION_ROLL_BACK),
                 "model.rollback"});
}

}  // namespace fleetbrain
