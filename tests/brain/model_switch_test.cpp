#include "brain/model_switch.h"

#include <gmock/gmock.h>

namespace fleetbrain {
namespace {

using testing::HasSubstr;

// A serving brain with v1, whose site 0 runs the canary stage of v2.
class ModelSwitchTest : public testing::Test {
 protected:
  ModelSwitchTest() {
    models.update_config({.model_version = "v1", .versions = {{"v1", {}}, {"v2", {}}}}, 500ms);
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

  bool is_input_at_fault = false;
  ModelSwitch models{BrainId{7}, [this](const RequestContext&) { return is_input_at_fault; }};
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
  run_reports(1250ms);
  EXPECT_TRUE(models.is_draining());
  EXPECT_FALSE(run_reports(1s, /*has_leader=*/false));
  EXPECT_FALSE(models.is_draining());
}

TEST_F(ModelSwitchTest, FailedCanaryRevertsWithoutALeaderAndTellsEverySite) {
  run_reports(5s);
  models.record_fault(now, {"crashed"});
  EXPECT_TRUE(run_reports(5s, /*has_leader=*/false));
  EXPECT_EQ(models.get_version(), "v1");
  EXPECT_EQ(get_report(SiteId{1}).rollout().stop_reason(), "on brain 7, version v2 crashed");
  EXPECT_FALSE(run_reports(5s)) << "it has followed the order of a leader that is behind";
}

TEST_F(ModelSwitchTest, FailureOfAVersionWithMostRobotsAwaitsAnOrder) {
  directive.set_is_canary(false);
  run_reports(5s);
  models.record_fault(now, {"crashed"});
  EXPECT_FALSE(run_reports(5s));
  EXPECT_THAT(get_report().rollout().stop_reason(), HasSubstr("crashed"));
}

TEST_F(ModelSwitchTest, DrainsOnlyOnceNoAssignedTaskCanStillArrive) {
  run_reports(750ms);
  EXPECT_EQ(get_report().target_version(), "v2");
  EXPECT_FALSE(models.is_draining());
}

TEST_F(ModelSwitchTest, CrashOnAnInputStopsTheRolloutIfTheOldVersionRunsThatInput) {
  run_reports(5s);
  models.record_fault(now, {"crashed", {RequestContext{}}});
  EXPECT_TRUE(run_reports(5s));
  EXPECT_EQ(models.get_version(), "v1");
  EXPECT_EQ(get_report().suspicion(), "on brain 7, version v2 crashed");
  EXPECT_EQ(get_report().rollout().stop_reason(), "");
  EXPECT_FALSE(run_reports(10s));
  EXPECT_EQ(get_report().rollout().stop_reason(), "on brain 7, version v2 crashed");
  EXPECT_TRUE(get_report().rollout().aborts_attempts());
}

TEST_F(ModelSwitchTest, StopsSoonOnceTheOldVersionServesEverySuspect) {
  run_reports(5s);
  models.record_fault(now, {"crashed",
                            {{.robot_key = make_robot_key(SiteId{0}, RobotId{4})},
                             {.robot_key = make_robot_key(SiteId{0}, RobotId{5})}}});
  directive.add_served_suspect_ids(4);
  run_reports(3s);
  EXPECT_EQ(get_report().rollout().stop_reason(), "");
  directive.add_served_suspect_ids(5);
  run_reports(1250ms);
  EXPECT_THAT(get_report().rollout().stop_reason(), HasSubstr("crashed"));
}

TEST_F(ModelSwitchTest, InputThatAlsoFailsTheOldVersionStopsNoRollout) {
  run_reports(5s);
  models.record_fault(now, {"crashed", {RequestContext{}}});
  run_reports(5s);
  is_input_at_fault = true;
  run_reports(20s);
  EXPECT_EQ(models.get_version(), "v2");
  models.record_fault(now, {"crashed", {RequestContext{}}});
  EXPECT_FALSE(run_reports(20s));
  EXPECT_EQ(get_report().rollout().stop_reason() + get_report().suspicion(), "");
}

TEST_F(ModelSwitchTest, OnlyFrequentStallsStopTheRollout) {
  run_reports(5s);
  const auto stall = [&] {
    models.record_fault(now, {"stalled", {RequestContext{}}, /*is_stall=*/true});
    return run_reports(1min);
  };
  EXPECT_FALSE(stall());
  EXPECT_EQ(get_report().rollout().stop_reason(), "");
  usage.stalls_too_often = true;
  EXPECT_TRUE(stall());
  EXPECT_THAT(get_report().rollout().stop_reason(), HasSubstr("stalled"));
}

TEST_F(ModelSwitchTest, UndeclaredVersionIsAnObstacle) {
  directive.set_target_version("v3");
  EXPECT_FALSE(run_reports(5s));
  EXPECT_THAT(get_report().obstacle(), HasSubstr("does not declare version v3"));
}

}  // namespace
}  // namespace fleetbrain
