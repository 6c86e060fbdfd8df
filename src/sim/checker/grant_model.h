#pragma once

#include <set>

#include "sim/checker/availability.h"
#include "sim/checker/robot_history.h"

// Which grants a robot can use, from its own record of requests, replies and grants.
namespace fleetbrain::sim {

// Whether the robot can regain cloud control without the ledger.
bool has_usable_grant(const RobotHistory& robot, const Availability& availability, const Boot& boot,
                      Duration time);

// Adds the epoch of each grant that the robot holds at `time` and whose brain is not usable, or 0
// while it boots.
void collect_failed_epochs(const RobotHistory& robot, const Availability& availability,
                           const Boot& boot, Duration time, std::set<std::uint64_t>& epochs);

// The time from which another copy of the robot may have fenced `boot` for good, or kEndOfTime.
Duration find_fence_time(const RobotHistory& robot, const Boot& boot);

}  // namespace fleetbrain::sim
