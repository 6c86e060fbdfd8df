#pragma once

#include <cstdint>

#include "proto/robot_packet.pb.h"
#include "sim/arm/robot_clock.h"
#include "sim/arm/video_model.h"
#include "sim/history/history.h"
#include "sim/scenario/scenario.h"

// Turns the messages that one robot sends and receives into history events.
namespace fleetbrain::sim {

void record_uplink(const proto::UplinkMessage& message, const RobotClock& clock,
                   std::uint32_t robot, VideoModel& video, HistoryWriter& history);

void record_downlink(const proto::DownlinkMessage& message, RobotTime arrival_time,
                     const RobotClock& clock, std::uint32_t robot, const RobotLocation& location,
                     HistoryWriter& history);

}  // namespace fleetbrain::sim
