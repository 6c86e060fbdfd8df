#pragma once

#include <array>
#include <cmath>
#include <cstdint>

#include "sim/scenario/scenario.h"

// The physical layer of WifiModel::kContention: 802.11ax at 80 MHz, with an 800 ns guard interval.
namespace fleetbrain::sim {

inline constexpr Duration kSymbolTime = 13'600ns;
inline constexpr std::uint32_t kSlowStationMcs = 1;
inline constexpr std::uint32_t kRtsThresholdBytes = 2000;
// Data bits per subcarrier and symbol, by MCS.
inline constexpr std::array<double, 12> kSubcarrierBits = {0.5, 1, 1.5, 2,        3,   4,
                                                           4.5, 5, 6,   20.0 / 3, 7.5, 25.0 / 3};

// Selects `fraction` of the indices, evenly spaced.
inline bool is_in_even_sample(std::uint32_t index, double fraction) {
  return std::round((index + 1.0) * fraction) > std::round(index * fraction);
}

// For both directions.
inline std::uint32_t get_station_mcs(const WifiSettings& wifi, std::uint32_t robot_id) {
  return is_in_even_sample(robot_id, wifi.slow_station_fraction) ? kSlowStationMcs : wifi.mcs;
}

// In bit/s.
inline double get_phy_bit_rate(const WifiSettings& wifi, std::uint32_t mcs) {
  constexpr double kDataSubcarrierCount = 980;
  return kDataSubcarrierCount * kSubcarrierBits[mcs] * wifi.spatial_streams /
         to_seconds(kSymbolTime);
}

}  // namespace fleetbrain::sim
