#include "sim/virtual/key_revocation.h"

#include <fmt/core.h>

#include "api/api_handler.h"
#include "sim/world/api_caller.h"

namespace fleetbrain::sim {

namespace {

std::function<OperatorRequest()> bind_access_request(const RobotLocation& location,
                                                     std::string_view action) {
  return [path = fmt::format("/robots/{}/{}", location.robot_id, action)] {
    return OperatorRequest{path, nlohmann::json::object()};
  };
}

// The CLI records a confirmed change with the secrets, which the operator copies to every brain.
void distribute_revocation(OperatorContext& context, SiteId site_id,
                           const KeyRevocation& revocation) {
  for (std::uint32_t brain = 0; brain < context.scenario.brains.count; ++brain) {
    context.ledger.get_revocations(brain, site_id).insert(revocation);
  }
}

}  // namespace

Procedure plan_key_revocation(OperatorContext& context, std::uint32_t robot, Duration duration) {
  const RobotLocation location = context.fleet.get_location(robot);
  context.reenrolled_robots.erase(robot);
  // Repeats the request until it is confirmed, and then reboots the robot.
  const auto change_access = [&](std::string_view action, bool installs_key) {
    return context.repeat_request(
        location.site, bind_access_request(location, action),
        [=, &context](const HttpResponse& response) {
          if (response.status != 200) {
            return false;
          }
          const std::uint32_t key_generation =
              nlohmann::json::parse(response.body).at("key_generation");
          distribute_revocation(
              context, SiteId{location.site},
              {RobotId{location.robot_id}, key_generation, /*is_disabled=*/!installs_key});
          if (installs_key) {
            context.reenrolled_robots.insert(robot);
            context.fleet.install_key(robot, key_generation);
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
  // A request that has timed out can still take effect, and would undo the enrollment.
  const auto enrollment_time = std::make_shared<Duration>();
  const auto schedule_enrollment = [=, &context, start_time = context.get_time()] {
    if (context.get_time() - start_time >= kHttpTimeout) {
      *enrollment_time = context.get_time() + kLedgerTimeout;
    }
    return true;
  };
  return {change_access("disable", /*installs_key=*/false), schedule_enrollment,
          std::move(check_lockout),
          [=, &context] { return context.get_time() >= *enrollment_time; },
          change_access("enroll", /*installs_key=*/true)};
}

ProcedureStep repeat_enrollments(OperatorContext& context, std::uint32_t site) {
  return [&context, site, requests = std::optional<Procedure>()]() mutable {
    if (!requests) {
      requests.emplace();
      for (const std::uint32_t robot : context.reenrolled_robots) {
        if (const RobotLocation& location = context.fleet.get_location(robot);
            location.site == site) {
          requests->push_back(context.repeat_request(
              site, bind_access_request(location, "enroll"),
              [](const HttpResponse& response) { return response.status == 200; }));
        }
      }
    }
    return advance_procedure(*requests);
  };
}

}  // namespace fleetbrain::sim
