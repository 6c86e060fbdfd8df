#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

// Task "t" is picked at 2 s as the feed's first pick. The final read is at 20 s.
class PurgeTest : public CheckerTest {
 protected:
  PurgeTest() {
    scenario.virtual_time.retention_days = 1;
    add_boot_until(10s);
    add_submit(1s, "t", SubmitResult::kCreated);
    add_pick(2s, "t", 1);
  }

  void add_submit(Duration time, const std::string& task_id, SubmitResult result) {
    add_event(SubmitEvent{time, 0, 10ms, task_id, -1, result});
  }
  void add_pick(Duration time, const std::string& task_id, std::uint64_t attempt) {
    using enum PickStep;
    for (const PickStep step : {kPermit, kGrasp, kPlace, kSaved}) {
      add_event(PickEvent{time, 0, 0, task_id, attempt, step});
      time += 100ms;
    }
  }
  void add_purge(Duration expiry_time = 3s) {
    add_event(PurgeEvent{4s, 0, 10ms, "t", 1, TaskState::kPicked, expiry_time});
  }
  void add_reuse(SubmitResult result) {
    add_purge();
    add_event(IdReuseEvent{5s, 0, "t", 4s, 1});
    add_submit(5s, "t", result);
  }
  void add_final_state(const std::string& task_id, TaskState state) {
    add_event(TaskReadEvent{20s, 0, 10ms, task_id, state, true});
  }
  void add_final_feed(std::uint64_t start_position, const std::vector<FeedEntry>& feed = {}) {
    add_event(FeedPageEvent{21s, 0, 10ms, start_position, feed, true});
    add_event(FeedPageEvent{22s, 0, 10ms, start_position + feed.size(), {}, true});
  }
};

TEST_F(PurgeTest, PurgedPickIsCounted) {
  add_purge();
  add_final_state("t", TaskState::kMissing);
  add_final_feed(1);
  expect_no_violation();
  EXPECT_EQ(make_report().metrics.picks_saved, 1);
}

TEST_F(PurgeTest, PurgedPickIsCountedAgain) {
  add_purge();
  add_final_state("t", TaskState::kMissing);
  add_final_feed(1, {{2, "t", 1, 0}});
  expect_violation("P3: 1 picks precede the final feed, expected 0 to 0");
}

TEST_F(PurgeTest, PurgedPickIsNotCounted) {
  add_purge();
  add_final_state("t", TaskState::kMissing);
  add_final_feed(0);
  expect_violation("P3: 0 picks precede the final feed, expected 1 to 1");
}

TEST_F(PurgeTest, UnexpiredTaskIsPurged) {
  add_purge(/*expiry_time=*/1500ms);
  add_final_state("t", TaskState::kMissing);
  add_final_feed(1);
  EXPECT_THAT(list_violations(), testing::Contains(testing::HasSubstr("listed as expired")));
}

TEST_F(PurgeTest, ClockJumpsApplyInTheOrderOfTheirTimes) {
  add_fault({.kind = FaultKind::kClockJump, .offset = 1h}, 3s, 3s, {0});
  add_fault({.kind = FaultKind::kClockJump, .offset = -1h}, 1s, 1s, {0});
  add_purge(/*expiry_time=*/1500ms);
  add_final_state("t", TaskState::kMissing);
  add_final_feed(1);
  expect_no_violation();
}

TEST_F(PurgeTest, ClockThatWasOnlyFastExcusesNoPurge) {
  add_fault({.kind = FaultKind::kClockJump, .offset = -1h}, 3s, 3s, {0});
  add_fault({.kind = FaultKind::kClockJump, .offset = 1h}, 1s, 1s, {0});
  add_purge(/*expiry_time=*/1500ms);
  add_final_state("t", TaskState::kMissing);
  add_final_feed(1);
  expect_violation_among_others("listed as expired");
}

TEST_F(PurgeTest, UnexpiredPickLeavesTheFeed) {
  add_submit(3s, "recent", SubmitResult::kCreated);
  add_pick(3500ms, "recent", 1);
  add_purge();
  add_final_state("t", TaskState::kMissing);
  add_final_state("recent", TaskState::kPicked);
  add_final_feed(2);
  expect_violation("P3: the pick has not expired");
}

TEST_F(PurgeTest, PurgedIdIsADuplicate) {
  add_reuse(SubmitResult::kDuplicate);
  add_final_state("t", TaskState::kMissing);
  add_final_feed(1);
  expect_no_violation();
}

TEST_F(PurgeTest, PurgedIdIsCreatedAndPickedAgain) {
  add_reuse(SubmitResult::kCreated);
  add_pick(6s, "t", 2);
  add_final_state("t", TaskState::kPicked);
  add_final_feed(1, {{2, "t", 2, 0}});
  EXPECT_THAT(list_violations(),
              testing::IsSupersetOf({testing::HasSubstr("created twice"),
                                     testing::HasSubstr("had been moved already"),
                                     testing::HasSubstr("1 picks precede the final feed")}));
}

TEST_F(PurgeTest, HistoryInWhichAnIdBeganANewTaskIsRefused) {
  struct Version3History final : HistorySource {
    [[nodiscard]] std::uint32_t get_version() const override { return 3; }
    Result<> read_blocks(std::uint32_t shard, const BlockCallback& callback) const override {
      return memory.read_blocks(shard, callback);
    }
    MemoryHistory memory;
  } history;
  add_reuse(SubmitResult::kCreated);
  write_history(history.memory);
  const Result<Report> report = check_history(scenario, history, 1);
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, testing::HasSubstr("check it with that release"));
}

TEST_F(PurgeTest, ConsumerGetsAPickAgainAfterAReset) {
  const std::uint64_t restored_position = (std::uint64_t{1} << kFeedSequenceBits) + 1;
  add_event(FeedPageEvent{3s, 0, 10ms, 0, {{1, "t", 1, 0}}, false});
  add_event(LedgerResetEvent{4s, 0, /*retained_time=*/0s});
  add_final_state("t", TaskState::kPicked);
  add_event(FeedPageEvent{21s, 0, 10ms, 0, {{restored_position, "t", 1, 0}}, true});
  add_event(FeedPageEvent{22s, 0, 10ms, restored_position, {}, true});
  expect_no_violation();
  add_event(FeedPageEvent{6s, 0, 10ms, 1, {{restored_position, "t", 1, 0}}, false});
  expect_violation("P3: the pick is counted at feed positions");
}

TEST_F(PurgeTest, ReusedIdIsRejectedWithoutAReset) {
  add_reuse(SubmitResult::kRejected);
  add_final_state("t", TaskState::kMissing);
  add_final_feed(1);
  expect_violation("P5: a valid submission was rejected");
}

}  // namespace
}  // namespace fleetbrain::sim
