#pragma once

#include <cstdint>

namespace fleetbrain::sim {

// The value is the index in a simulated robot's RobotOptions::interfaces.
enum class Radio : std::uint8_t { kWifi, kCellular };

}  // namespace fleetbrain::sim
