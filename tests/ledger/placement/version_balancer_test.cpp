#include "ledger/placement/version_balancer.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

// Brain 0 has v1 and is full; a quarter of its robots are this site's. Brain 1 has just loaded v2,
// and has room for 40 robots.
class VersionBalancerTest : public testing::Test {
 protected:
  VersionBalancerTest() {
    auto config = std::make_shared<ClusterConfig>();
    config->brains = {{.id = BrainId{0}}, {.id = BrainId{1}, .rack = 1}};
    config->sites = {{.id = SiteId{0}, .replicas = {BrainId{0}}}};
    pool.update_config(now, config, SiteId{0});
    pool.count_placed_robot(now, BrainId{0}, 10);
    joints.model_version = "v2";
  }
  // Of 100 robots that ask at once, a second after the previous call.
  int count_moves(float target_demand_hz) {
    now += 1s;
    for (const std::uint32_t id : {0, 1}) {
      proto::LoadReport report;
      report.set_brain_id(id);
      report.set_can_serve(true);
      report.set_capacity_hz(400);
      report.set_model_version(id == 0 ? "v1" : "v2");
      report.set_other_site_demand_hz(id == 0 ? 300 : target_demand_hz);
      pool.record_report(now, report);
    }
    pool.refresh_loads(now);
    int count = 0;
    for (int index = 0; index < 100; ++index) {
      const BrainView& source = pool.get_brain(now, BrainId{0});
      count += balancer.draw_target(now, pool, joints, source, random) != nullptr ? 1 : 0;
    }
    return count;
  }

  BrainTime now{100s};
  PoolView pool;
  JointCompatibility joints;
  VersionBalancer balancer;
  Random random{1};
};

TEST_F(VersionBalancerTest, SiteFillsOnlyItsShareOfAnEmptyBrain) {
  EXPECT_NEAR(count_moves(0), 10, 1);
  EXPECT_NEAR(count_moves(0), 10, 1);
}

TEST_F(VersionBalancerTest, OverloadedBrainGetsNoRobot) { EXPECT_EQ(count_moves(600), 0); }

}  // namespace
}  // namespace fleetbrain
