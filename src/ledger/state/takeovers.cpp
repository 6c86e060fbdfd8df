#include "ledger/state/takeovers.h"

#include <fmt/core.h>

#include <algorithm>

#include "ledger/state/attempt_traces.h"
#include "ledger/state/responses.h"

namespace fleetbrain {
namespace {

// An SDK states its version from release 0.3.0 on.
bool supports_takeover(std::string_view sdk_version) {
  return !sdk_version.empty() && !sdk_version.starts_with("0.3.") &&
         !sdk_version.starts_with("0.4.");
}

}  // namespace

proto::LedgerResponse make_takeover_conflict(RobotId robot_id, const proto::RobotRecord& robot) {
  return make_error_response(
      proto::LedgerResponse::STATUS_CONFLICT,
      robot.has_takeover() ? fmt::format("another session holds robot={}, of operator=\"{}\"",
                                         robot_id.value, robot.takeover().operator_name())
                           : fmt::format("the takeover of robot={} has ended", robot_id.value));
}

proto::LedgerResponse change_takeover(const TaskTransaction& transaction,
                                      const proto::TakeoverRequest& request) {
  const RobotId robot_id{request.robot_id()};
  RobotRegistry& robots = transaction.robots;
  if (!robots.get_robots().contains(robot_id)) {
    return make_robot_not_found_response(robot_id);
  }
  if (request.action() == proto::TakeoverRequest::ACTION_END) {
    robots.record_ended_session(robot_id, request.session());  // Its start can still be in transit.
  }
  const proto::RobotRecord& robot = robots.get_robot(robot_id);
  const bool is_held_by_other = robot.has_takeover() && !request.session().empty() &&
                                robot.takeover().session() != request.session();
  if (is_held_by_other && request.action() != proto::TakeoverRequest::ACTION_REPLACE) {
    return make_takeover_conflict(robot_id, robot);
  }
  if (request.action() == proto::TakeoverRequest::ACTION_END) {
    robots.end_takeover(robot_id);
    return {};
  }
  if (std::ranges::count(robot.ended_takeover_sessions(), request.session()) > 0) {
    return make_takeover_conflict(robot_id, robot);
  }
  if (!supports_takeover(robot.sdk_version())) {
    return make_error_response(
        proto::LedgerResponse::STATUS_CONFLICT,
        fmt::format("a takeover needs SDK 0.5.0, and robot={} has sdk_version=\"{}\"",
                    robot_id.value, robot.sdk_version()));
  }
  if (!robot.has_takeover() || is_held_by_other) {
    robots.start_takeover(request, transaction.history.get_generation(),
                          transaction.command.time_ms());
    trace_takeover(transaction, robot_id);
  }
  return {};
}

}  // namespace fleetbrain
