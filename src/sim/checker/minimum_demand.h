#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "sim/checker/run_context.h"

namespace fleetbrain::sim {

// Of a request and its chunk. It includes a margin: a tenth in a queue, and the collisions with
// contention.
double get_exchange_airtime_us(const WifiSettings& wifi, std::uint32_t mcs,
                               std::uint32_t observation_bytes);

// The capacity and the airtime that carry every arm at its minimum rate and size. It uses the
// recorded activity, and no figure that the product derives.
class MinimumDemand {
 public:
  // `context` must outlive the object.
  explicit MinimumDemand(const RunContext& context);

  // Of the context's pool, at the sites with that home zone.
  [[nodiscard]] double get_required_capacity_hz(std::uint32_t home_zone, Duration time) const;
  // Whether the access point of `robot` has too little airtime for the robots of all pools.
  [[nodiscard]] bool is_airtime_short(const PowerOnEvent& robot, Duration time) const;

 private:
  struct RobotCounts {
    Duration time{};
    std::int32_t powered_count = 0;
    std::int32_t active_count = 0;
  };
  struct RequestRates {
    double model_hz = 0;
    double hold_hz = 0;  // Of the requests that need no worker and carry no tensors.
  };
  using CountSeries = std::vector<RobotCounts>;  // Each element applies from its time on.

  void add_station(const RobotActivity& robot, const WifiSettings& wifi);
  static void append_changes(const RobotActivity& robot, CountSeries& changes);
  static void accumulate_changes(CountSeries& changes);
  [[nodiscard]] RequestRates get_required_rates(const std::string& pool, const CountSeries& series,
                                                Duration time) const;
  [[nodiscard]] const WifiSettings& get_wifi_settings(const PowerOnEvent& robot,
                                                      Duration time) const;

  const RunContext& context_;
  std::vector<CountSeries> home_zones_;
  // By site, access point and each of its settings that limits the airtime, and then by pool and
  // MCS.
  using CellKey = std::tuple<std::uint32_t, std::uint32_t, const WifiSettings*>;
  std::map<CellKey, std::map<std::pair<std::string, std::uint32_t>, CountSeries>> access_points_;
};

}  // namespace fleetbrain::sim
