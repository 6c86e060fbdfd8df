#include "api/json_writer.h"
#include "api/request_input.h"
#include "api/routes.h"
#include "ledger/numbering/generation.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// Appends the optional array `name` of `body` to `robot_ids`.
Result<> read_robot_ids(const nlohmann::json& body, const char* name,
                        google::protobuf::RepeatedField<std::uint32_t>& robot_ids) {
  constexpr std::size_t kMaxRobotIdCount = 100'000;
  const nlohmann::json values = body.value(name, nlohmann::json());
  if (!(values.is_array() || values.is_null()) || values.size() > kMaxRobotIdCount) {
    return Error{fmt::format("{} must be an array of at most {} robot numbers, got {}", name,
                             kMaxRobotIdCount, quote_value(values))};
  }
  for (const nlohmann::json& value : values) {
    const auto robot_id = read_integer_field({{name, value}}, {}, name, 0, UINT32_MAX);
    RETURN_IF_ERROR(robot_id);
    if (!*robot_id) {
      return Error{fmt::format("{} must hold robot numbers, got null", name)};
    }
    robot_ids.Add(static_cast<std::uint32_t>(**robot_id));
  }
  return {};
}

Result<> resume_ledger(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  const Result<nlohmann::json> body = parse_json_body(request.http.body);
  RETURN_IF_ERROR(body);
  RETURN_IF_ERROR(check_fields(*body, {}, {"generation", "accept_unreported", "enrolled_robots"}));
  const auto generation = read_integer_field(*body, {}, "generation", 0, kMaxGeneration);
  RETURN_IF_ERROR(generation);
  if (!*generation) {
    return Error{"generation is missing; take it from the site's status"};
  }
  proto::LedgerRequest call = make_site_request(request);
  proto::ResumeRequest& resume = *call.mutable_resume_site();
  resume.set_generation(static_cast<std::uint32_t>(**generation));
  RETURN_IF_ERROR(read_robot_ids(*body, "accept_unreported", *resume.mutable_accepted_robot_ids()));
  RETURN_IF_ERROR(read_robot_ids(*body, "enrolled_robots", *resume.mutable_enrolled_robot_ids()));
  api.call_ledger(request.now, std::move(call), std::move(callback),
                  [generation = **generation](const proto::LedgerResponse&) {
                    JsonWriter writer;
                    writer.begin_object().add_number("generation", generation).end_object();
                    return make_json_response(200, writer.finish_text());
                  });
  return {};
}

}  // namespace

void add_resume_route(ApiHandler& api) {
  api.add_route({"POST", "/v1/sites/{site}/ledger/resume", ApiRole::kAdmin,
                 /*query_names=*/{}, bind_api(api, resume_ledger), "ledger.resume"});
}

}  // namespace fleetbrain
