#include "ledger/state/responses.h"

#include <fmt/core.h>

namespace fleetbrain {

proto::LedgerResponse make_error_response(proto::LedgerResponse::Status status,
                                          std::string message) {
  proto::LedgerResponse response;
  response.set_status(status);
  response.set_error_message(std::move(message));
  return response;
}

proto::LedgerResponse make_not_leader_response() {
  return make_error_response(proto::LedgerResponse::STATUS_UNAVAILABLE,
                             "this replica is not the site's leader");
}

proto::LedgerResponse make_task_response(proto::Task task) {
  proto::LedgerResponse response;
  *response.mutable_task() = std::move(task);
  return response;
}

proto::LedgerResponse make_robot_not_found_response(RobotId robot_id) {
  return make_error_response(
      proto::LedgerResponse::STATUS_NOT_FOUND,
      fmt::format("robot={} is not enrolled and has never booted", robot_id.value));
}

proto::LedgerResponse make_task_not_found_response(std::string_view task_id) {
  return make_error_response(proto::LedgerResponse::STATUS_NOT_FOUND,
                             fmt::format("task id={} does not exist", task_id));
}

}  // namespace fleetbrain
