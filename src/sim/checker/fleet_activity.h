#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "sim/checker/interval_set.h"
#include "sim/history/history.h"

namespace fleetbrain::sim {

struct ActivePeriod {
  Interval interval;
  std::string task_id;
};

// An interval whose end the history lacks lasts until kEndOfTime.
struct RobotActivity {
  PowerOnEvent identity;
  std::vector<Interval> powered_times;
  std::vector<ActivePeriod> active_periods;  // Sorted and disjoint.
  std::vector<Interval> interruptions;       // Roaming gaps, and scene changes with a length of 0.
  std::map<std::uint32_t, Interval> request_times;  // By brain, from the first request to the last.
  std::map<std::uint64_t, RequestEvent> first_requests;  // By boot count.
  Duration last_quarantine_time = -kEndOfTime;           // Of a refusal with that reason.

  // nullptr if the robot is idle at `time`.
  [[nodiscard]] const ActivePeriod* find_active_period(Duration time) const;
};

// When each robot was powered on and active. Checks of one robot or site need it for all robots, so
// it takes a pass of its own over the history.
struct FleetActivity {
  std::map<std::uint32_t, RobotActivity> robots;  // By index in the history.
  // Indices by site and robot id, which a clone shares with its original.
  std::multimap<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> robot_indices;
  Duration last_power_off_time = -kEndOfTime;
};

Result<FleetActivity> load_fleet_activity(const HistorySource& history, unsigned thread_count);

}  // namespace fleetbrain::sim
