#include "ledger/ledger_fixture.h"
#include "ledger/state/recovery.h"
#include "ledger/state/site_state.h"

namespace fleetbrain {
namespace {

TEST(NumberSeriesTest, RangesAscendWithTheGeneration) {
  for (const NumberSeries& series : {kTermSeries, kEpochSeries, kAttemptSeries}) {
    std::uint64_t number = 0;
    for (const std::uint32_t generation : {0U, 1U, kMaxCountedGeneration, kMaxCountedGeneration + 1,
                                           1'800'000'000U, kMaxGeneration}) {
      EXPECT_LE(number, series.get_base(generation));
      number = series.get_next_number(number, generation) + 1'000'000;
      EXPECT_EQ(series.get_generation(number), generation);
    }
  }
}

class GenerationTest : public LedgerFixture {
 protected:
  void SetUp() override {
    LedgerFixture::SetUp();
    checks_replay = false;
    backup = site.store;
  }

  // Returns the new generation.
  std::uint32_t restore_backup(Duration clock_error = {},
                               const std::vector<KeyRevocation>& revocations = {}) {
    const std::uint32_t generation = get_next_generation(0, site.get_wall_time() + clock_error);
    site.advance_time(1s);
    site.restore_backup(backup, generation, revocations);
    return generation;
  }

  void expect_boot_after(const proto::BootReply& earlier_boot) {
    EXPECT_EQ(robot.send_sync().boot_status(), proto::SyncReply::BOOT_STATUS_UNKNOWN);
    const proto::BootReply boot = robot.boot_robot();
    EXPECT_GT(boot.boot_count(), earlier_boot.boot_count());
    EXPECT_GT(boot.active_grant().epoch(), earlier_boot.standby_grant().epoch());
    EXPECT_EQ(robot.send_sync().boot_status(), proto::SyncReply::BOOT_STATUS_CURRENT);
  }

  MemoryStateStore backup;
};

TEST_F(GenerationTest, SecondRestoreRepeatsNoAttemptAndRefusesACursorWithoutHistory) {
  std::vector<std::uint32_t> generations;
  std::uint64_t previous_attempt = 0;
  for (int round = 0; round < 2; ++round) {
    generations.push_back(restore_backup());
    resume_without_reports();
    robot.boot_robot();
    submit_task("task");
    const proto::AttemptKey key = robot.start_task();
    EXPECT_GT(key.attempt(), std::exchange(previous_attempt, key.attempt()));
    robot.report_outcome(key, Outcome::KIND_PICKED);
  }
  EXPECT_EQ(read_picks(generations[0], 1).status(), LedgerResponse::STATUS_INVALID);
  EXPECT_THAT(get_picked_ids(0, 0), ElementsAre("task"));
}

TEST_F(GenerationTest, CursorOfADiscardedGenerationResumesWhereTheHistoriesDiverged) {
  const auto pick_new_task = [&](const char* task_id) {
    resume_without_reports();
    robot.boot_robot();
    submit_task(task_id);
    robot.pick_task();
  };
  pick_new_task("common");
  backup = site.store;
  pick_new_task("unread");
  const MemoryStateStore newer_backup = site.store;
  restore_backup();
  pick_new_task("discarded");
  proto::LedgerRequest request;
  *request.mutable_read_picks()->mutable_after() = read_picks(0, 0).pick_page().next();
  request.mutable_read_picks()->set_limit(10);
  backup = newer_backup;
  restore_backup();
  pick_new_task("new");
  const proto::PickPage page = site.call_ledger(request).pick_page();
  ASSERT_EQ(page.picks_size(), 2);
  EXPECT_EQ(page.picks(0).task_id(), "unread");
  EXPECT_EQ(page.picks(1).task_id(), "new");
}

TEST_F(GenerationTest, DelayedBootRequestDoesNotFenceItsRobotAfterARestore) {
  const std::uint32_t saved_boot_count = get_robot(1).boot_count();
  const proto::BootReply boot = robot.boot_robot();
  restore_backup();
  ASSERT_TRUE(
      site.call_ledger(robot.make_boot_request('a', saved_boot_count)).boot_reply().accepted());
  site.advance_time(1s);
  expect_boot_after(boot);
}

TEST_F(GenerationTest, BootCountDoesNotOvertakeTheClock) {
  restore_backup();
  const proto::BootReply boot = robot.boot_robot();
  const proto::LedgerRequest request = robot.make_boot_request('b', boot.boot_count());
  EXPECT_FALSE(site.call_ledger(request).boot_reply().accepted());
  site.advance_time(1s);
  EXPECT_TRUE(site.call_ledger(request).boot_reply().accepted());
}

TEST_F(GenerationTest, RunningRobotMovesForwardAfterARestoreWithASlowClock) {
  restore_backup();
  const proto::BootReply boot = robot.boot_robot();
  restore_backup(-3600s);
  resume_without_reports();
  expect_boot_after(boot);
}

TEST_F(GenerationTest, RobotOfALaterGenerationMakesAHeldSiteStartAnother) {
  const std::uint32_t generation = restore_backup();
  const proto::BootReply boot = robot.boot_robot();
  proto::LedgerRequest restart = robot.make_boot_request('b', 1);
  restart.mutable_robot_call()->mutable_boot_request()->set_journal_boot_count(boot.boot_count());
  for (const proto::LedgerRequest& request : {robot.make_sync_request(), restart}) {
    const std::uint32_t slow_generation = restore_backup(-3600s);
    EXPECT_EQ(site.call_ledger(request).status(), LedgerResponse::STATUS_OVERLOADED);
    EXPECT_GT(choose_generation(slow_generation, std::exchange(site.used_generation, 0)),
              generation);
  }
}

TEST_F(GenerationTest, RunningRobotMovesForwardWhenItsGenerationYields) {
  restore_backup();
  const proto::BootReply boot = robot.boot_robot();
  site.store = backup;
  site.crash_leader();
  expect_boot_after(boot);
}

TEST_F(GenerationTest, RecordedRevocationsApplyInAnyOrder) {
  std::vector<KeyRevocation> revocations = {{RobotId{1}, 1, false},
                                            {RobotId{1}, 1, true},
                                            {RobotId{1}, 2, true},
                                            {RobotId{9}, 1, false},
                                            {RobotId{9}, 1, true}};
  do {
    restore_backup({}, revocations);
    EXPECT_EQ(site.call_ledger(robot.make_sync_request()).status(), LedgerResponse::STATUS_DENIED);
    EXPECT_THAT(
        SiteState(site.store).get_robots().list_key_revocations(),
        ElementsAre(KeyRevocation{RobotId{1}, 2, true}, KeyRevocation{RobotId{9}, 1, false}));
  } while (std::ranges::next_permutation(revocations).found);
}

}  // namespace
}  // namespace fleetbrain
