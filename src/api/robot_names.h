#pragma once

#include <array>
#include <string_view>

#include "proto/site_status.pb.h"

namespace fleetbrain {

// Indexed by proto::RobotMode.
inline constexpr std::array<std::string_view, proto::RobotMode_ARRAYSIZE> kRobotModeNames = {
    "unknown", "cloud", "starting", "no_reply", "refused", "offline", "disabled", "taken_over"};

// Indexed by proto::LinkDegradation.
inline constexpr std::array<std::string_view, proto::LinkDegradation_ARRAYSIZE>
    kLinkDegradationNames = {"none", "idle", "active_size", "active_rate", "shedding"};

inline std::string_view get_reason_name(const proto::UnreportedRobot& robot) {
  constexpr std::array<std::string_view, proto::UnreportedRobot::Reason_ARRAYSIZE> kNames = {
      "no_report", "old_sdk", "incomplete_journal", "disabled"};
  return proto::UnreportedRobot::Reason_IsValid(robot.reason()) ? kNames.at(robot.reason())
                                                                : kNames[0];
}

}  // namespace fleetbrain
