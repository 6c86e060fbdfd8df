#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>

#include "fleetbrain/identifiers.h"
#include "proto/ledger.pb.h"

namespace fleetbrain {

// `names` is indexed by the enumeration's values. A newer brain can send further ones.
constexpr std::string_view get_enum_name(std::span<const std::string_view> names, int value) {
  return static_cast<std::size_t>(value) < names.size() ? names[value] : "unknown";
}

inline constexpr std::array<std::string_view, proto::TaskState_ARRAYSIZE> kTaskStateNames = {
    "queued", "assigned", "started", "in_doubt", "picked", "failed", "cancelled"};

constexpr std::string_view get_task_state_name(proto::TaskState state) {
  return get_enum_name(kTaskStateNames, state);
}

proto::LedgerResponse make_error_response(proto::LedgerResponse::Status status,
                                          std::string message);
proto::LedgerResponse make_not_leader_response();
proto::LedgerResponse make_task_response(proto::Task task);
proto::LedgerResponse make_task_not_found_response(std::string_view task_id);
proto::LedgerResponse make_robot_not_found_response(RobotId robot_id);

inline bool is_ok(const proto::LedgerResponse& response) {
  return response.status() == proto::LedgerResponse::STATUS_OK;
}

}  // namespace fleetbrain
