#pragma once

#include <boost/describe.hpp>
#include <cstdint>

#include "fleetbrain/time.h"

// The events of one robot's cellular path; see events.h.
namespace fleetbrain::sim {

// The part of the TrafficEvent of the same time that took the cellular path, if any.
struct CellularTrafficEvent {
  Duration time{};
  std::uint32_t robot = 0;
  Duration duration{};
  std::uint64_t bytes = 0;  // In both directions.
};
BOOST_DESCRIBE_STRUCT(CellularTrafficEvent, (), (time, robot, duration, bytes))

}  // namespace fleetbrain::sim
