#include <ranges>

#include "ledger/ledger_fixture.h"
#include "ledger/state/model_records.h"
#include "protocol/chunk_timing.h"
#include "protocol/rollout_order.h"

namespace fleetbrain {
namespace {

using proto::ModelRequest;
using proto::ModelStatus;
using testing::HasSubstr;

// The four brains run v1. Robot 1 is the canary of each rollout.
class RolloutTest : public LedgerFixture {
 protected:
  using LedgerFixture::LedgerFixture;

  void SetUp() override {
    ClusterConfig config = *site.config;
    config.policy.model_version = "v1";
    config.policy.versions = {{"v1", {}}, {"v2", {}}, {"v3", {}}};
    site.update_config(config);
    for (const BrainId brain_id : site.reporting_brains) {
      site.model_versions[brain_id] = "v1";
    }
    LedgerFixture::SetUp();
    run_robots(2s);
  }
  void run_robots(Duration duration) {
    for (; duration > 0s; duration -= 500ms) {
      site.advance_time(500ms);
      for (ScriptedRobot* arm : {&robot, &other_robot}) {
        if (arm->send_sync().move_to_standby()) {
          arm->state.set_active_epoch(arm->state.standby_epoch());
          arm->state.clear_standby_epoch();
          arm->send_sync();
        }
      }
    }
  }
  LedgerResponse change_model(ModelRequest::Action action, const std::string& version,
                              std::uint32_t id = 0) {
    proto::LedgerRequest request;
    request.mutable_change_model()->set_action(action);
    proto::Rollout& rollout = *request.mutable_change_model()->mutable_rollout();
    rollout.set_id(id);
    rollout.set_new_version(version);
    rollout.set_max_slowdown_percent(20);
    rollout.add_robots()->set_robot_id(1);
    rollout.add_stages()->set_needs_approval(true);
    rollout.add_stages()->set_percent(100);
    return site.call_ledger(request);
  }
  void start_rollout() {
    ASSERT_EQ(change_model(ModelRequest::ACTION_START, "v2").status(), LedgerResponse::STATUS_OK);
    run_robots(8s);
  }
  ModelStatus get_model() {
    proto::LedgerRequest request;
    request.set_get_model("");
    return site.call_ledger(request).model_status();
  }
  std::ptrdiff_t count_brains(const std::string& version) {
    return std::ranges::count(std::views::values(site.model_versions), version);
  }
  std::string get_owner_version(std::uint32_t robot_id) {
    return site.model_versions[BrainId{get_robot(robot_id).owner().brain_id()}];
  }
  void run_attempt(ScriptedRobot& arm, std::uint32_t robot_id, Outcome::Kind kind) {
    const std::string id = "t" + std::to_string(task_count_++);
    submit_task(id, {.robot_id = robot_id});
    arm.report_outcome(arm.start_task(), kind);
    cancel_task(id);
  }

 private:
  int task_count_ = 0;
};

TEST_F(RolloutTest, PickAndAttemptNameTheVersionWithoutARollout) {
  run_attempt(robot, 1, Outcome::KIND_PICKED);
  EXPECT_THAT(read_picks(0, 0).pick_page().picks(0).model_versions(), ElementsAre("v1"));
  EXPECT_EQ(get_version_counts(get_model().model(), "v1").picked_count(), 1);
}

TEST_F(RolloutTest, CycleTimeIsTheRobotsOwnAndAPickWithoutOneIsUntimed) {
  run_attempt(robot, 1, Outcome::KIND_PICKED);
  submit_task("timed", {.robot_id = 1});
  robot.add_outcome(robot.start_task(), Outcome::KIND_PICKED);
  robot.state.mutable_outcomes(0)->mutable_trace()->mutable_timings()->set_duration_ms(1234);
  robot.send_sync();
  const proto::VersionCounts counts = get_version_counts(get_model().model(), "v1");
  EXPECT_EQ(counts.picked_count(), 2);
  EXPECT_EQ(counts.untimed_pick_count(), 1);
  EXPECT_EQ(counts.cycle_ms_sum(), 1234);
}

TEST_F(RolloutTest, HeldStageOutlastsALeaderAndEndsByAnApproval) {
  start_rollout();
  site.crash_leader();
  run_robots(8s);
  EXPECT_EQ(get_model().wait(), ModelStatus::WAIT_APPROVAL);
  EXPECT_EQ(count_brains("v2"), 2);
  EXPECT_EQ(get_owner_version(1), "v2");
  EXPECT_EQ(get_owner_version(2), "v1");
  change_model(ModelRequest::ACTION_APPROVE, "", /*id=*/1);
  run_robots(8s);
  EXPECT_TRUE(is_rollout_complete(get_model().model().rollout()));
  EXPECT_EQ(count_brains("v2"), 4);
  change_model(ModelRequest::ACTION_ROLL_BACK, "v2");
  run_robots(8s);
  EXPECT_EQ(count_brains("v1"), 4);
}

TEST_F(RolloutTest, CanaryHasItsStandbyOnTheOldVersion) {
  start_rollout();
  EXPECT_EQ(get_owner_version(1), "v2");
  EXPECT_EQ(site.model_versions[BrainId{get_robot(1).standby().brain_id()}], "v1");
}

TEST_F(RolloutTest, RepeatedStartChangesNothingAndAnotherVersionIsRefused) {
  start_rollout();
  EXPECT_EQ(change_model(ModelRequest::ACTION_START, "v2").model_status().model().rollout().id(),
            1);
  EXPECT_EQ(change_model(ModelRequest::ACTION_START, "v3").status(),
            LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(change_model(ModelRequest::ACTION_ROLL_BACK, "v3").status(),
            LedgerResponse::STATUS_CONFLICT);
  EXPECT_TRUE(is_rollout_running(get_model().model().rollout()));
}

TEST_F(RolloutTest, AttemptLeavesAStoppedVersionOnlyIfItsRobotIsRefused) {
  start_rollout();
  submit_task("task", {.robot_id = 1});
  robot.start_task();
  site.busy_brains.insert(BrainId{get_robot(1).owner().brain_id()});
  change_model(ModelRequest::ACTION_ROLL_BACK, "v2");
  run_robots(4s);
  EXPECT_EQ(get_owner_version(1), "v2");
  robot.state.set_control_state(proto::SyncRequest::CONTROL_STATE_REFUSED);
  robot.state.set_go_local_reason(proto::GoLocal::REASON_INPUT_REFUSED);
  run_robots(2s);
  EXPECT_EQ(get_owner_version(1), "v1");
}

TEST_F(RolloutTest, VersionThatFailsItsGraspsIsRolledBack) {
  start_rollout();
  for (int index = 0; index < 300; ++index) {
    run_attempt(other_robot, 2, Outcome::KIND_PICKED);
  }
  run_attempt(robot, 1, Outcome::KIND_FAILED);
  run_robots(1s);
  EXPECT_TRUE(is_rollout_running(get_model().model().rollout()));
  run_attempt(robot, 1, Outcome::KIND_FAILED);
  run_robots(8s);
  EXPECT_THAT(get_model().model().rollout().stop_reason(), HasSubstr("version v2 failed"));
  EXPECT_EQ(count_brains("v1"), 4);
}

TEST_F(RolloutTest, VersionWithoutAPickEndsNoStageAndIsRolledBackWithoutABaseline) {
  start_rollout();
  run_attempt(robot, 1, Outcome::KIND_FAILED);
  run_robots(1s);
  EXPECT_THAT(get_model().wait_description(), HasSubstr("a first pick of version v2"));
  for (int index = 1; index < 15; ++index) {
    run_robots(10min);  // Ends the robot's suspension.
    run_attempt(robot, 1, Outcome::KIND_FAILED);
  }
  run_robots(1s);
  EXPECT_THAT(get_model().model().rollout().stop_reason(), HasSubstr("failed 15 of 15"));
}

TEST_F(RolloutTest, VersionGetsHalfOfTheBrainsUntilItsFirstPick) {
  proto::LedgerRequest request;
  proto::Rollout& rollout = *request.mutable_change_model()->mutable_rollout();
  rollout.set_new_version("v2");
  rollout.set_max_slowdown_percent(20);
  rollout.set_min_attempt_count(2);
  rollout.add_stages()->set_percent(100);
  ASSERT_EQ(site.call_ledger(request).status(), LedgerResponse::STATUS_OK);
  run_robots(20s);
  EXPECT_EQ(count_brains("v2"), 2);
  run_attempt(robot, 1, Outcome::KIND_PICKED);
  run_robots(20s);
  EXPECT_EQ(count_brains("v2"), 4);
}

class RefusingCanaryTest : public RolloutTest {
 protected:
  // The canary refuses robot 1's task, and the old version does if `is_task_bad`.
  void run_refused_attempt(const std::string& task_id, bool is_task_bad) {
    ASSERT_EQ(get_owner_version(1), "v2");
    submit_task(task_id, {.robot_id = 1});
    const auto assignment = robot.start_task();
    robot.state.set_control_state(proto::SyncRequest::CONTROL_STATE_REFUSED);
    robot.state.set_go_local_reason(proto::GoLocal::REASON_INPUT_REFUSED);
    ASSERT_TRUE(robot.send_sync().move_to_standby());
    robot.state.set_active_epoch(robot.state.standby_epoch());
    robot.state.clear_standby_epoch();
    if (is_task_bad) {
      run_robots(1s);
      robot.report_outcome(assignment, Outcome::KIND_FAILED);
    }
    robot.state.set_control_state(proto::SyncRequest::CONTROL_STATE_CLOUD);
    robot.state.clear_go_local_reason();
    if (!is_task_bad) {
      run_robots(1s);
      EXPECT_EQ(get_owner_version(1), "v1");
      robot.report_outcome(assignment, Outcome::KIND_PICKED);
    }
    cancel_task(task_id);
    run_robots(8s);
  }
};

TEST_F(RefusingCanaryTest, ThirdTaskThatOnlyTheOldVersionServesStopsTheRollout) {
  start_rollout();
  for (const char* task_id : {"a", "b", "c"}) {
    EXPECT_TRUE(is_rollout_running(get_model().model().rollout()));
    run_refused_attempt(task_id, /*is_task_bad=*/false);
  }
  EXPECT_THAT(get_model().model().rollout().stop_reason(), HasSubstr("no usable chunk in 3"));
}

TEST_F(RefusingCanaryTest, TasksThatBothVersionsRefuseStopNoRollout) {
  start_rollout();
  for (const char* task_id : {"a", "b", "c"}) {
    run_refused_attempt(task_id, /*is_task_bad=*/true);
  }
  EXPECT_TRUE(is_rollout_running(get_model().model().rollout()));
}

class VersionQuarantineTest : public RolloutTest {
 protected:
  // Returns the number of quarantines in force that the reply relays.
  std::ptrdiff_t report_quarantines(const std::map<std::uint32_t, std::string>& versions) {
    proto::LedgerRequest request;
    proto::LoadReport& report = *request.mutable_load_report();
    report.set_model_version(site.model_versions[BrainId{0}]);
    report.set_can_serve(true);
    for (const auto& [robot_id, version] : versions) {
      proto::Quarantine& quarantine = *report.add_quarantines();
      quarantine.set_robot_id(robot_id);
      quarantine.set_sequence(1);
      quarantine.set_remaining_ms(60'000);
      quarantine.set_model_version_hash(hash_model_version(version));
    }
    return std::ranges::count_if(
        site.call_ledger(request).load_report_reply().quarantines(),
        [](const proto::Quarantine& quarantine) { return quarantine.remaining_ms() > 0; });
  }
  std::ptrdiff_t count_after_rollback(const std::map<std::uint32_t, std::string>& versions) {
    start_rollout();
    report_quarantines(versions);
    run_robots(1s);
    EXPECT_EQ(report_quarantines({}), versions.size());
    change_model(ModelRequest::ACTION_ROLL_BACK, "v2");
    run_robots(8s);
    return report_quarantines({});
  }
};

TEST_F(VersionQuarantineTest, RollbackEndsTheQuarantinesOfItsVersionOnly) {
  EXPECT_EQ(count_after_rollback({{1, "v2"}, {2, "v2"}, {3, "v1"}}), 1);
}

TEST_F(VersionQuarantineTest, OnlyQuarantineOfAVersionOutlastsItsRollback) {
  EXPECT_EQ(count_after_rollback({{1, "v2"}, {2, "v1"}}), 2);
}

class OldLedgerRolloutTest : public RolloutTest {
 protected:
  OldLedgerRolloutTest() : RolloutTest(kLedgerVersion5 - 1) {}
};

TEST_F(OldLedgerRolloutTest, RefusesARolloutAndStoresNoVersion) {
  EXPECT_EQ(change_model(ModelRequest::ACTION_START, "v2").status(),
            LedgerResponse::STATUS_CONFLICT);
  run_attempt(robot, 1, Outcome::KIND_PICKED);
  EXPECT_THAT(read_picks(0, 0).pick_page().picks(0).model_versions(), IsEmpty());
}

}  // namespace
}  // namespace fleetbrain
