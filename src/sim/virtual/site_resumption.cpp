#include "sim/virtual/site_resumption.h"

namespace fleetbrain::sim {
namespace {

OperatorRequest make_resume_request(OperatorContext& context, std::uint32_t site,
                                    const nlohmann::json& status) {
  std::vector<std::uint32_t> accepted_ids = context.fleet.list_rolled_back_robot_ids(site);
  for (const nlohmann::json& robot : status.at("hold").at("robots")) {
    accepted_ids.push_back(robot.at("id"));
  }
  std::vector<std::uint32_t> enrolled_ids;
  for (const RobotLocation& location : list_robots(context.scenario)) {
    if (location.site == site) {
      enrolled_ids.push_back(location.robot_id);
    }
  }
  return {"/ledger/resume",
          {{"generation", status.at("generation")},
           {"accept_unreported", accepted_ids},
           {"enrolled_robots", enrolled_ids}}};
}

}  // namespace

Procedure plan_resumption(OperatorContext& context, std::uint32_t site) {
  const Duration report_deadline = context.get_time() + context.random.draw_duration(0s, 4s);
  const OperatorRequest status_request{"/status", nullptr};
  const auto request = std::make_shared<OperatorRequest>(status_request);
  return {context.repeat_request(
      site, [request] { return *request; },
      [=, &context](const HttpResponse& response) {
        const nlohmann::json body = std::exchange(*request, status_request).body;
        if (!body.is_null()) {
          if (response.status / 100 != 4) {
            context.history.record_event(ResumeEvent{
                context.get_time(), site, body.at("generation"), body.at("accept_unreported")});
          }
          return false;
        }
        if (response.status != 200) {
          return false;
        }
        const nlohmann::json status = nlohmann::json::parse(response.body);
        const nlohmann::json& hold = status.at("hold");
        if (!hold.is_null() &&
            (hold.at("robots").empty() || context.get_time() >= report_deadline)) {
          *request = make_resume_request(context, site, status);
        }
        return hold.is_null();
      })};
}

}  // namespace fleetbrain::sim
