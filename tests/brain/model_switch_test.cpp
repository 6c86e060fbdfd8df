#include "brain/model_switch.h"

#include <gmock/gmock.h>

namespace fleetbrain {
namespace {

using testing::HasSubstr;

// A serving brain with v1, whose site 0 runs the canary stage of v2.
class ModelSwitchTest : public testing::Test {
 protected:
  ModelSwitchTest() {
    models.update_config({.model_version = "v1", .versions = {{"v1", {}}, {"v2", {}}}});
    proto::Rollout& rollout = *directive.mutable_rollout();
    rollout.set_id(1);
    rollout.set_old_version("v1");
    rollout.set_new_version("v2");
    rollout.add_stages()->set_percent(100);
    directive.set_is_canary(true);
    directive.set_target_version("v2");
  }
  // Returns whether the workers had to load a model.
  bool run_reports(Duration duration, bool has_leader = true) {
    bool has_loaded = false;
    for (; duration > 0s; duration -= 250ms) {
      now += 250ms;
      if (has_leader) {
        models.handle_directive(now, SiteId{0}, directive);
      }
      has_loaded |= models.advance_phase(now, usage);
    }
    return has_loaded;
  }
  proto::ModelReport get_report(SiteId site_id = SiteId{0}) {
    proto::LoadReport report;
    models.annotate_report(now, site_id, report);
    return report.model();
  }

  ModelSwitch models{BrainId{7}};
  proto::ModelDirective directive;
  ModelUsage usage{.has_served = true, .is_loaded = true};
  BrainTime now;
};

TEST_F(ModelSwitchTest, LoadsOnlyAfterTheAttemptsTheRobotsAndTheBatchesHaveEnded) {
  usage.robot_count = 1;
  usage.has_task = usage.has_running_batch = true;
  EXPECT_FALSE(run_reports(30s));
  EXPECT_FALSE(models.is_draining());
  usage.has_task = false;
  EXPECT_FALSE(run_reports(5s));
  EXPECT_TRUE(models.is_draining());
  usage.robot_count = 0;
  EXPECT_FALSE(run_reports(5s));
  usage.has_running_batch = false;
  EXPECT_TRUE(run_reports(1s));
  EXPECT_EQ(models.get_version(), "v2");
  EXPECT_FALSE(models.is_draining());
}

TEST_F(ModelSwitchTest, ServesAgainOnceNoLeaderRepeatsTheOrder) {
  usage.robot_count = 1;
  run_reports(1s);
  EXPECT_TRUE(models.is_draining());
  EXPECT_FALSE(run_reports(1s, /*has_leader=*/false));
  EXPECT_FALSE(models.is_draining());
}

TEST_F(ModelSwitchTest, FailedCanaryRevertsWithoutALeaderAndTellsEverySite) {
  run_reports(5s);
  models.record_fault(now, "crashed");
  EXPECT_TRUE(run_reports(5s, /*has_leader=*/false));
  EXPECT_EQ(models.get_version(), "v1");
  EXPECT_EQ(get_report(SiteId{1}).rollout().stop_reason(), "on brain 7, version v2 crashed");
  EXPECT_FALSE(run_reports(5s)) << "it has followed the order of a leader that is behind";
}

TEST_F(ModelSwitchTest, FailureOfAVersionWithMostRobotsAwaitsAnOrder) {
  directive.set_is_canary(false);
  run_reports(5s);
  models.record_fault(now, "crashed");
  EXPECT_FALSE(run_reports(5s));
  EXPECT_THAT(get_report().rollout().stop_reason(), HasSubstr("crashed"));
}

TEST_F(ModelSwitchTest, UndeclaredVersionIsAnObstacle) {
  directive.set_target_version("v3");
  EXPECT_FALSE(run_reports(5s));
  EXPECT_THAT(get_report().obstacle(), HasSubstr("does not declare version v3"));
}

}  // namespace
}  // namespace fleetbrain
