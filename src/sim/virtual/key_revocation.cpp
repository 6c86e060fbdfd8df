#include "sim/virtual/key_revocation.h"

#include <fmt/core.h>

namespace fleetbrain::sim {

namespace {

// Reads the robot's key generation, and posts `action` with it until that is confirmed, as the CLI
// does. `handle_success` receives the resulting generation, and returns false to start again.
ProcedureStep request_access_change(OperatorContext& context, const RobotLocation& location,
                                    std::string_view action,
                                    std::function<bool(std::uint32_t)> handle_success) {
  const std::string path = fmt::format("/robots/{}", location.robot_id);
  const auto request = std::make_shared<OperatorRequest>(OperatorRequest{path, nullptr});
  return context.repeat_request(
      location.site, [request] { return *request; },
      [=, handle_success = std::move(handle_success)](const HttpResponse& response) {
        const bool is_read = request->body.is_null();
        std::uint32_t key_generation = 0;
        if (response.status == 200) {
          const auto robot = nlohmann::json::parse(response.body);
          key_generation = robot.at("key_generation");
          if (!is_read || (action == "disable" && robot.at("mode") == "disabled")) {
            *request = {path, nullptr};
            return handle_success(key_generation);
          }
        }
        if (is_read && (response.status == 200 || response.status == 404)) {
          *request = {fmt::format("{}/{}", path, action), {{"key_generation", key_generation}}};
        } else if (response.status == 409) {
          *request = {path, nullptr};
        }
        return false;
      });
}

// The CLI records a confirmed change with the secrets, which the operator copies to every brain.
void distribute_revocation(OperatorContext& context, SiteId site_id,
                           const KeyRevocation& revocation) {
  for (std::uint32_t brain = 0; brain < context.ledger.get_context().network.get_brain_limit();
       ++brain) {
    context.ledger.get_revocations(brain, site_id).insert(revocation);
  }
}

}  // namespace

Procedure plan_key_revocation(OperatorContext& context, std::uint32_t robot, Duration duration) {
  const RobotLocation location = context.fleet.get_location(robot);
  context.reenrolled_robots.erase(robot);
  // Repeats the request until it is confirmed, and then reboots the robot.
  const auto change_access = [&](std::string_view action, bool installs_key) {
    const auto recorded_generation = std::make_shared<std::uint32_t>();
    return request_access_change(
        context, location, action, [=, &context](std::uint32_t key_generation) {
          distribute_revocation(
              context, SiteId{location.site},
              {RobotId{location.robot_id}, key_generation, /*is_disabled=*/!installs_key});
          if (installs_key) {
            context.reenrolled_robots.insert(robot);
            context.fleet.install_key(robot, key_generation);
          } else if (std::exchange(*recorded_generation, key_generation) != key_generation) {
            return false;  // `robot disable` succeeds only by a confirmation after its record.
          }
          context.fleet.restart_robot(context.get_time(), robot);
          return true;
        });
  };
  auto check_lockout = [=, &context, has_elapsed = context.wait_for(duration)] {
    if (!context.fleet.get_arm(context.get_time(), robot).is_under_cloud_control()) {
      return has_elapsed();
    }
    context.report_violation(
        "P6", fmt::format("site={} robot={} booted with a revoked key and ran a chunk",
                          location.site, location.robot_id));
    return true;
  };
  return {change_access("disable", /*installs_key=*/false), std::move(check_lockout),
          change_access("enroll", /*installs_key=*/true)};
}

ProcedureStep repeat_enrollments(OperatorContext& context, std::uint32_t site) {
  return [&context, site, requests = std::optional<Procedure>()]() mutable {
    if (!requests) {
      requests.emplace();
      for (const std::uint32_t robot : context.reenrolled_robots) {
        if (const RobotLocation& location = context.fleet.get_location(robot);
            location.site == site) {
          requests->push_back(request_access_change(context, location, "enroll",
                                                    [](std::uint32_t) { return true; }));
        }
      }
    }
    return advance_procedure(*requests);
  };
}

}  // namespace fleetbrain::sim
