#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "ledger/placement/placement.h"
#include "support/common/random.h"

namespace fleetbrain {

// One site of 200 robots, whose home zone "edge" has 4 listed brains. Each brain has 250 Hz. The
// robots sync once a second, and apply each decision at once.
class ZoneHarness : public testing::Test {
 protected:
  static constexpr std::uint32_t kRobotCount = 200;
  static constexpr std::uint32_t kHomeBrainCount = 4;
  static constexpr float kBrainCapacityHz = 250;

  struct Brain {
    std::string zone;
    Duration round_trip{};
    float other_site_demand_hz = 0;
    float site_share = 1;
    Duration reply_age{};
    double report_loss = 0;
    float stall_fraction = 0;
  };

  ZoneHarness();

  // Returns the id of the first.
  BrainId join_brains(const Brain& brain, int count);
  // Their robots fail over.
  void stop_zone(const std::string& zone);
  void send_reports();
  void sync_robot(std::uint32_t index);
  void run_for(Duration duration);

  [[nodiscard]] int count_robots(const std::string& zone) const;
  [[nodiscard]] double get_desired_count(const std::string& zone) const;

  std::map<BrainId, Brain> brains;
  std::set<std::string> unreachable_zones;  // A robot that moves there fails over at its next sync.
  // A working robot there fails over at its next sync, with a path fault. Each fourth one works.
  std::set<std::string> black_hole_zones;
  bool has_site_wide_path_faults = false;
  std::set<BrainId> evacuating_ids;  // According to the newest replies.
  std::uint32_t next_brain_id = 1000;
  float robot_demand_hz = 2;
  BrainTime now{100s};
  Placement placement;
  std::vector<RobotBrains> robots{kRobotCount};
  int move_count = 0;
  Random random{1};
};

}  // namespace fleetbrain
