#include <absl/strings/escaping.h>

#include "api/json_writer.h"
#include "api/request_input.h"
#include "api/routes.h"
#include "api/task_json.h"
#include "ledger/state/responses.h"
#include "protocol/attachments.h"
#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

using NamedValues = google::protobuf::RepeatedPtrField<proto::OperatorCommand::Value>;

// A shorter session could be guessed.
constexpr std::size_t kMinSessionBytes = 16;
constexpr double kDefaultSpeedFraction = 0.25;
constexpr std::size_t kMaxCommandBytes = 8 << 10;
// Indexed by ElementType and by PickState.
constexpr auto kElementTypeNames = std::to_array<std::string_view>(
    {"bytes", "uint8", "int32", "int64", "float32", "float64", "bool", "uint16", "jpeg"});
constexpr auto kPickStateNames =
    std::to_array<std::string_view>({"idle", "assigned", "permit_requested", "permitted",
                                     "grasping", "permit_spent", "interrupted"});

struct TakeoverCall {
  std::uint32_t robot_id = 0;
  std::string session;
  nlohmann::json body;
};

Result<TakeoverCall> parse_takeover_call(const RouteRequest& request,
                                         std::initializer_list<std::string_view> field_names,
                                         bool requires_session) {
  const auto robot_id = read_integer_parameter(request, "robot", 0, UINT32_MAX);
  RETURN_IF_ERROR(robot_id);
  Result<nlohmann::json> body =
      parse_json_body(request.http.body.empty() ? "{}" : request.http.body);
  RETURN_IF_ERROR(body);
  RETURN_IF_ERROR(check_fields(*body, {}, field_names));
  const nlohmann::json session = body->value("session", nlohmann::json());
  if (session.is_null() && !requires_session) {
    return TakeoverCall{**robot_id, "", *std::move(body)};
  }
  if (!validate_identifier("session", session) ||
      session.get_ref<const std::string&>().size() < kMinSessionBytes) {
    return Error{"session must be a random string of 16 to 128 bytes, such as a UUID"};
  }
  return TakeoverCall{**robot_id, session.get<std::string>(), *std::move(body)};
}

Result<> send_takeover_change(ApiHandler& api, const RouteRequest& request,
                              const TakeoverCall& input, proto::TakeoverRequest::Action action,
                              HttpCallback callback) {
  proto::LedgerRequest call = make_site_request(request);
  proto::TakeoverRequest& change = *call.mutable_change_takeover();
  change.set_robot_id(input.robot_id);
  change.set_action(action);
  change.set_session(input.session);
  change.set_operator_name(request.token->name);
  // Whoever knows the session can steer.
  nlohmann::json recorded_body = input.body;
  recorded_body.erase("session");
  call.mutable_audit_entry()->set_request(recorded_body.dump());
  api.call_ledger(request.now, std::move(call), std::move(callback), render_robot);
  return {};
}

Result<> start_takeover(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const auto input = parse_takeover_call(request, {"session", "force"}, /*requires_session=*/true);
  RETURN_IF_ERROR(input);
  const nlohmann::json force = input->body.value("force", nlohmann::json());
  if (!force.is_null() && !force.is_boolean()) {
    return Error{"force must be true or false, got " + quote_value(force)};
  }
  return send_takeover_change(
      api, request, *input,
      force == true ? proto::TakeoverRequest::ACTION_REPLACE : proto::TakeoverRequest::ACTION_START,
      std::move(callback));
}

Result<> end_takeover(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const auto input = parse_takeover_call(request, {"session"}, /*requires_session=*/false);
  RETURN_IF_ERROR(input);
  return send_takeover_change(api, request, *input, proto::TakeoverRequest::ACTION_END,
                              std::move(callback));
}

Result<> parse_named_values(const nlohmann::json& body, const char* key, NamedValues& values) {
  const nlohmann::json object = body.value(key, nlohmann::json());
  const auto is_number = [](const nlohmann::json& value) {
    return value.is_boolean() || (value.is_number() && std::isfinite(value.get<float>()));
  };
  if (!object.is_null() &&
      !(object.is_object() && std::all_of(object.begin(), object.end(), is_number))) {
    return Error{fmt::format("{} must be an object of numbers, got {}", key, quote_value(object))};
  }
  for (const auto& [name, value] : object.items()) {
    proto::OperatorCommand::Value& entry = *values.Add();
    entry.set_name(name);
    entry.set_value(value.is_boolean() ? static_cast<double>(value.get<bool>())
                                       : value.get<double>());
  }
  return {};
}

Result<> parse_operator_command(const nlohmann::json& body, proto::OperatorCommand& command) {
  const nlohmann::json sequence = body.value("sequence", nlohmann::json());
  const auto number = parse_integer<std::uint64_t>(
      sequence.is_string() ? sequence.get<std::string>() : sequence.dump());
  if (!sequence.is_null() && !number) {
    return Error{"sequence must be that of an observation, got " + quote_value(sequence)};
  }
  command.set_sequence(number.value_or(0));
  const nlohmann::json speed = body.value("speed", nlohmann::json());
  if (!speed.is_null() && !(speed.is_number() && speed > 0 && speed <= 1)) {
    return Error{"speed must be above 0 and at most 1, got " + quote_value(speed)};
  }
  command.set_speed_fraction(speed.is_null() ? kDefaultSpeedFraction : speed.get<double>());
  RETURN_IF_ERROR(parse_named_values(body, "positions", *command.mutable_positions()));
  RETURN_IF_ERROR(parse_named_values(body, "outputs", *command.mutable_outputs()));
  if (command.ByteSizeLong() > kMaxCommandBytes) {
    return Error{fmt::format("positions and outputs must have at most {} bytes, got {}",
                             kMaxCommandBytes, command.ByteSizeLong())};
  }
  std::vector<OutputSeries> outputs;
  for (const proto::OperatorCommand::Value& output : command.outputs()) {
    outputs.push_back({output.name(), {{0ns, static_cast<float>(output.value())}}});
  }
  return validate_attachments(outputs, {});
}

void write_observation(JsonWriter& writer, const proto::OperatorObservation& observation) {
  const proto::ChunkRequest& state = observation.request();
  writer.begin_object("observation")
      .add_string("sequence", std::to_string(state.sequence()))
      .add_string_or_null("refusal", observation.refusal())
      .add_string_or_null("task_id", state.task().task_id())
      .add_string("pick_state", get_enum_name(kPickStateNames, state.task().pick_state()))
      .begin_array("joints");
  for (int index = 0;
       index < std::min({observation.joint_names_size(), state.joint_positions_size(),
                         state.joint_velocities_size()});
       ++index) {
    writer.begin_object()
        .add_string("name", observation.joint_names(index))
        .add_number("position", state.joint_positions(index))
        .add_number("velocity", state.joint_velocities(index))
        .end_object();
  }
  writer.end_array().begin_array("tensors");
  for (const proto::Tensor& tensor : state.tensors()) {
    writer.begin_object()
        .add_string("name", tensor.name())
        .add_string("type", get_enum_name(kElementTypeNames, tensor.element_type()))
        .begin_array("shape");
    for (const std::uint32_t size : tensor.shape()) {
      writer.add_number({}, size);
    }
    writer.end_array().add_string("data", absl::Base64Escape(tensor.data())).end_object();
  }
  writer.end_array().end_object();
}

HttpResponse render_observation(const proto::LedgerResponse& response) {
  JsonWriter writer;
  writer.begin_object();
  if (response.has_operator_observation()) {
    write_observation(writer, response.operator_observation());
  } else {
    writer.add_null("observation");
  }
  return make_json_response(200, writer.end_object().finish_text());
}

Result<> step_takeover(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const auto input = parse_takeover_call(
      request, {"session", "sequence", "positions", "speed", "outputs"}, /*requires_session=*/true);
  RETURN_IF_ERROR(input);
  proto::LedgerRequest call = make_site_request(request);
  proto::TakeoverStep& step = *call.mutable_step_takeover();
  step.set_robot_id(input->robot_id);
  step.set_session(input->session);
  RETURN_IF_ERROR(parse_operator_command(input->body, *step.mutable_command()));
  step.set_only_observes(input->body.value("positions", nlohmann::json()).is_null());
  if (!step.only_observes() && step.command().sequence() == 0) {
    return Error{"positions needs the sequence of the observation that it answers"};
  }
  if (step.only_observes() && !step.command().outputs().empty()) {
    return Error{"outputs needs positions, which may be empty"};
  }
  api.call_ledger(request.now, std::move(call), std::move(callback), render_observation);
  return {};
}

}  // namespace

void add_takeover_routes(ApiHandler& api) {
  const std::string takeover = "/v1/sites/{site}/robots/{robot}/takeover";
  api.add_route({"POST", takeover, ApiRole::kAdmin, /*query_names=*/{},
                 bind_api(api, start_takeover), "robot.take_over"});
  api.add_route({"POST", takeover + "/end", ApiRole::kAdmin, /*query_names=*/{},
                 bind_api(api, end_takeover), "robot.end_takeover"});
  api.add_route({"POST", takeover + "/step", ApiRole::kAdmin, /*query_names=*/{},
                 bind_api(api, step_takeover)});
}

}  // namespace fleetbrain
