#include "ledger/ledger_fixture.h"
#include "ledger/placement/task_leveler.h"
#include "protocol/sync_delays.h"

namespace fleetbrain {
namespace {

// Both robots are idle, and each has its own owner with a capacity of 333 Hz.
class TaskLevelingTest : public LedgerFixture {
 protected:
  void SetUp() override {
    LedgerFixture::SetUp();
    robot.state.set_activity(proto::ACTIVITY_IDLE);
    other_robot.state.set_activity(proto::ACTIVITY_IDLE);
    ASSERT_NE(get_robot(1).owner().brain_id(), get_robot(2).owner().brain_id());
  }

  void report_owner_load(std::uint32_t robot_id, double load, std::uint32_t task_robot_count = 0) {
    proto::LedgerRequest request;
    proto::LoadReport& report = *request.mutable_load_report();
    report.set_brain_id(get_robot(robot_id).owner().brain_id());
    report.set_can_serve(true);
    report.set_capacity_hz(333);
    report.set_demand_hz(static_cast<float>(333 * load));
    report.set_min_rate_hz(5);
    report.set_min_idle_rate_hz(2);
    report.set_robot_count(100);
    report.set_task_robot_count(task_robot_count);
    site.call_ledger(request);
  }

  // Reports that the owner of robot 1 excludes it.
  void report_excluded_layout(std::uint32_t task_robot_count = 1) {
    proto::LedgerRequest request;
    proto::LoadReport& report = *request.mutable_load_report();
    report.set_brain_id(get_robot(1).owner().brain_id());
    report.set_can_serve(true);
    report.set_site_robot_count(4);
    report.set_task_robot_count(task_robot_count);
    report.add_excluded_robot_ids(1);
    site.call_ledger(request);
  }

  static void set_shed(ScriptedRobot& target, bool is_shed) {
    target.state.set_control_state(is_shed ? proto::SyncRequest::CONTROL_STATE_REFUSED
                                           : proto::SyncRequest::CONTROL_STATE_CLOUD);
    target.state.set_go_local_reason(is_shed ? proto::GoLocal::REASON_SHED
                                             : proto::GoLocal::REASON_UNSPECIFIED);
  }
};

TEST_F(TaskLevelingTest, AssignsToTheFirstRobotWhileCapacityIsAmple) {
  report_owner_load(1, 0.7);
  report_owner_load(2, 0.1);
  other_robot.take_task();
  submit_task("a");
  EXPECT_EQ(robot.take_task().task_id(), "a");
}

TEST_F(TaskLevelingTest, PrefersTheRobotWhoseOwnerHasTheLowerLoad) {
  report_owner_load(1, 0.95);
  report_owner_load(2, 0.85);
  other_robot.take_task();
  submit_task("a");
  EXPECT_EQ(robot.take_task().task_id(), "");
  EXPECT_EQ(other_robot.take_task().task_id(), "a");
}

TEST_F(TaskLevelingTest, WaitsOneSelectionWindowForARobotWithABetterLink) {
  robot.state.mutable_link()->set_degradation(proto::LINK_DEGRADATION_ACTIVE_SIZE);
  other_robot.take_task();
  submit_task("a");
  EXPECT_EQ(robot.take_task().task_id(), "");
  site.advance_time(TaskLeveler::kSelectionWindow);
  EXPECT_EQ(robot.take_task().task_id(), "a");
}

TEST_F(TaskLevelingTest, AssignsNoTaskThatTheOwnerCannotServeAtTheMinimumRate) {
  submit_task("shared");
  report_owner_load(1, 2, 59);  // 60 robots at 5 Hz exceed 90% of 333 Hz.
  EXPECT_EQ(robot.take_task().task_id(), "");
  report_owner_load(1, 2, 58);
  EXPECT_EQ(robot.take_task().task_id(), "shared");

  submit_task("pinned", {.robot_id = 2});
  report_owner_load(2, 2, 63);
  EXPECT_EQ(other_robot.take_task().task_id(), "");
  report_owner_load(2, 2, 59);
  EXPECT_EQ(other_robot.take_task().task_id(), "pinned");
}

TEST_F(TaskLevelingTest, WakesAShedRobotBeforeItGetsItsPinnedTask) {
  set_shed(robot, true);
  EXPECT_FALSE(robot.send_sync().has_waiting_task());
  submit_task("a", {.robot_id = 1});
  const proto::SyncReply reply = robot.send_sync();
  EXPECT_TRUE(reply.has_waiting_task());
  EXPECT_FALSE(reply.has_assignment());
  set_shed(robot, false);
  EXPECT_EQ(robot.take_task().task_id(), "a");
  EXPECT_FALSE(robot.send_sync().has_waiting_task());
}

TEST_F(TaskLevelingTest, WakesOneShedRobotPerSharedTaskOnceNoServedRobotIsIdle) {
  set_shed(robot, true);
  other_robot.take_task();
  submit_task("a");
  EXPECT_FALSE(robot.send_sync().has_waiting_task());
  site.advance_time(kSyncInterval);
  set_shed(other_robot, true);
  EXPECT_TRUE(robot.send_sync().has_waiting_task());
  EXPECT_FALSE(other_robot.send_sync().has_waiting_task());
}

TEST_F(TaskLevelingTest, PinnedTaskOfAnExcludedRobotWaitsUntilItsLayoutIsServed) {
  report_excluded_layout();
  submit_task("a", {.robot_id = 1});
  EXPECT_EQ(robot.take_task().task_id(), "");
  report_owner_load(1, 0.5);
  EXPECT_EQ(robot.take_task().task_id(), "a");
}

TEST_F(TaskLevelingTest, WakesAnExcludedRobotOnlyIfItsOwnerRunsNoTask) {
  set_shed(robot, true);
  submit_task("a", {.robot_id = 1});
  report_excluded_layout(/*task_robot_count=*/1);
  EXPECT_FALSE(robot.send_sync().has_waiting_task());
  report_excluded_layout(/*task_robot_count=*/0);
  EXPECT_TRUE(robot.send_sync().has_waiting_task());
}

TEST_F(TaskLevelingTest, RetryDoesNotWaitForAnExcludedRobot) {
  submit_task("a");
  report_excluded_layout();
  robot.take_task();
  other_robot.report_outcome(other_robot.start_task(), Outcome::KIND_FAILED);
  for (int index = 0; index < 20 && other_robot.take_task().task_id().empty(); ++index) {
    site.advance_time(kSyncInterval / 2);
    report_excluded_layout();
    EXPECT_EQ(robot.take_task().task_id(), "");
  }
  EXPECT_EQ(get_task("a").state(), proto::TASK_STATE_ASSIGNED);
}

TEST(TaskLevelerTest, TakesOnlyTheSitesFractionOfTheFreeCapacityPerReport) {
  const BrainTime now{1s};
  BrainView owner{.report = proto::LoadReport(), .report_time = now};
  owner.report->set_capacity_hz(500);
  owner.report->set_min_rate_hz(5);
  owner.report->set_task_robot_count(70);  // Of at most 90.
  owner.report->set_robot_count(199);
  owner.report->set_site_robot_count(49);
  TaskLeveler leveler;
  leveler.record_claim(now, owner, RobotId{100});
  int wake_up_count = 0;
  for (std::uint32_t index = 0; index < 40; ++index) {
    const TaskCandidate candidate{.robot_id = RobotId{index}, .shared_task_count = 100};
    wake_up_count += leveler.select_shed_candidate(now, owner, candidate) ? 1 : 0;
  }
  EXPECT_EQ(wake_up_count, 4);
}

TEST(TaskLevelerTest, GivesFreeCapacityToThePinnedTaskThatHasWaitedLongest) {
  BrainTime now{1s};
  BrainView owner{.report = proto::LoadReport(), .report_time = now};
  owner.report->set_capacity_hz(9);
  owner.report->set_min_rate_hz(5);
  owner.report->set_task_robot_count(1);  // Of at most 1.
  owner.report->set_robot_count(3);
  owner.report->set_site_robot_count(3);
  const TaskCandidate first{.robot_id = RobotId{2}, .has_pinned_task = true};
  const TaskCandidate second{.robot_id = RobotId{1}, .has_pinned_task = true};
  const TaskCandidate shared{.robot_id = RobotId{0}, .shared_task_count = 1};
  TaskLeveler leveler;
  for (const TaskCandidate& candidate : {shared, first, second, first}) {
    EXPECT_FALSE(leveler.has_task_capacity(now, owner, candidate));
  }
  owner.report->set_task_robot_count(0);
  EXPECT_FALSE(leveler.has_task_capacity(now, owner, shared));
  EXPECT_FALSE(leveler.has_task_capacity(now, owner, second));
  EXPECT_TRUE(leveler.has_task_capacity(now, owner, first));

  // The reservation of a robot that has stopped syncing expires.
  owner.report_time = now += 2 * kSyncInterval;
  EXPECT_TRUE(leveler.has_task_capacity(now, owner, shared));
}

TEST(TaskLevelerTest, GivesFreeCapacityToEachLabelSetInTurn) {
  const BrainTime now{1s};
  BrainView owner{.report = proto::LoadReport(), .report_time = now};
  owner.report->set_capacity_hz(9);
  owner.report->set_min_rate_hz(5);
  owner.report->set_task_robot_count(1);  // Of at most 1.
  owner.report->set_robot_count(4);
  owner.report->set_site_robot_count(4);
  const auto make_candidate = [](std::uint32_t robot_id, std::string_view task_labels) {
    return TaskCandidate{
        .robot_id = RobotId{robot_id}, .shared_task_count = 9, .task_labels = task_labels};
  };
  TaskLeveler leveler;
  EXPECT_FALSE(leveler.has_task_capacity(now, owner, make_candidate(0, "north")));
  EXPECT_FALSE(leveler.has_task_capacity(now, owner, make_candidate(1, "south")));
  owner.report->set_task_robot_count(0);
  EXPECT_FALSE(leveler.has_task_capacity(now, owner, make_candidate(1, "south")));
  EXPECT_FALSE(leveler.has_task_capacity(now, owner, make_candidate(2, "")));
  EXPECT_TRUE(leveler.has_task_capacity(now, owner, make_candidate(3, "north")));

  leveler.record_claim(now, owner, RobotId{3}, "north");
  owner.activation_times.clear();
  EXPECT_FALSE(leveler.has_task_capacity(now, owner, make_candidate(0, "north")));
  EXPECT_TRUE(leveler.has_task_capacity(now, owner, make_candidate(1, "south")));
}

TEST(TaskLevelerTest, LimitsAWaveOfHeldRobotsToTheCapacityThatIsKnown) {
  const BrainTime now{1s};
  const struct {
    float capacity_hz;
    float capacity_error;
    std::uint32_t claim_count;
    bool can_serve = true;
  } cases[] = {{0, 0, 0, false}, {0, 0, 1}, {500, 0.2F, 60}, {500, 0, 90}};
  for (const auto& test_case : cases) {
    BrainView owner{.report = proto::LoadReport(), .report_time = now};
    proto::LoadReport& report = *owner.report;
    report.set_capacity_hz(test_case.capacity_hz);
    report.set_capacity_error(test_case.capacity_error);
    report.set_min_rate_hz(5);
    report.set_robot_count(200);
    report.set_site_robot_count(200);
    report.set_held_robot_count(200);
    report.set_can_serve(test_case.can_serve);
    TaskLeveler leveler;
    std::uint32_t claim_count = 0;
    while (claim_count < 200 && leveler.has_task_capacity(now, owner, {})) {
      leveler.record_claim(now, owner, RobotId{claim_count++});
    }
    EXPECT_EQ(claim_count, test_case.claim_count);
  }
}

TEST(TaskLevelerTest, HeldRobotsExceedTheProvenCapacityByOneTaskForEachReport) {
  const BrainTime now{1s};
  const struct {
    float capacity_hz;
    std::uint32_t task_count;
    std::uint32_t claim_count;
    bool is_batch_size_growing = false;
  } cases[] = {{180, 0, 9}, {180, 9, 0, true}, {180, 9, 1}, {180, 14, 1}, {50, 9, 0}};
  for (const auto& test_case : cases) {
    BrainView owner{.report = proto::LoadReport(), .report_time = now};
    proto::LoadReport& report = *owner.report;
    report.set_capacity_hz(test_case.capacity_hz);
    report.set_proven_capacity_hz(50);
    report.set_is_batch_size_growing(test_case.is_batch_size_growing);
    report.set_min_rate_hz(5);
    report.set_robot_count(24);
    report.set_site_robot_count(24);
    report.set_task_robot_count(test_case.task_count);
    report.set_held_robot_count(24 - test_case.task_count);
    TaskLeveler leveler;
    std::uint32_t claim_count = 0;
    while (claim_count < 24 && leveler.has_task_capacity(now, owner, {})) {
      leveler.record_claim(now, owner, RobotId{claim_count++});
    }
    EXPECT_EQ(claim_count, test_case.claim_count) << test_case.task_count;
  }
}

TEST(PoolViewTest, HeldRobotsKeepASmallDemandThatSpreadsThem) {
  ClusterConfig config;
  config.brains.push_back({.id = BrainId{0}});
  config.sites.push_back({.id = SiteId{0}});
  config.policy.idle_mode = IdleMode::kHold;
  BrainTime now{1s};
  PoolView pool;
  pool.update_config(now, std::make_shared<ClusterConfig>(config), SiteId{0});
  proto::LoadReport report;
  report.set_min_rate_hz(5);
  report.set_site_robot_count(100);
  for (; now < BrainTime{60s}; now += 250ms) {
    pool.record_report(now, report);
    pool.refresh_loads(now);
  }
  EXPECT_DOUBLE_EQ(pool.get_robot_demand_hz(), 0.2);
}

}  // namespace
}  // namespace fleetbrain
