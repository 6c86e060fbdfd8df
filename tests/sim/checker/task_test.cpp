#include "checker_fixture.h"
#include "ledger/numbering/generation.h"

namespace fleetbrain::sim {
namespace {

using enum PickStep;

// Task "t" has been accepted at 1 s. The final read is at 20 s.
class TaskTest : public CheckerTest {
 protected:
  TaskTest() {
    scenario.tasks.pick_duration = 30s;  // A pick without a place is still in progress.
    add_boot_until(10s);
    add_submit(1s, "t", SubmitResult::kCreated);
  }

  void add_submit(Duration time, const std::string& task_id, SubmitResult result,
                  std::int64_t pinned_robot_id = -1) {
    add_event(SubmitEvent{time, 0, 10ms, task_id, pinned_robot_id, result});
  }
  // The steps follow each other at 100 ms.
  void add_steps(Duration time, std::initializer_list<PickStep> steps, std::uint64_t attempt = 1) {
    for (const PickStep step : steps) {
      add_event(PickEvent{time, 0, 0, "t", attempt, step});
      time += 100ms;
    }
  }
  void add_pick() { add_steps(2s, {kPermit, kGrasp, kPlace, kSaved}); }
  void add_read(Duration time, TaskState state) {
    add_event(TaskReadEvent{time, 0, 10ms, "t", state});
  }
  void add_final_read(TaskState state, const std::vector<FeedEntry>& feed = {}) {
    if (state != TaskState::kMissing) {
      add_event(TaskReadEvent{20s, 0, 10ms, "t", state, true});
    }
    add_event(FeedPageEvent{21s, 0, 10ms, 0, feed, true});
    if (!feed.empty()) {
      add_event(FeedPageEvent{22s, 0, 10ms, feed.back().position, {}, true});
    }
  }

  const FeedEntry first_entry{1, "t", 1, 0};
};

TEST_F(TaskTest, CountsTasksAndPicks) {
  add_submit(2s, "t", SubmitResult::kDuplicate);
  add_submit(2s, "refused", SubmitResult::kRefused);
  add_submit(2s, "pinned", SubmitResult::kUnknown, 0);
  add_submit(3s, "pinned", SubmitResult::kDuplicate, 0);
  add_event(TaskReadEvent{20s, 0, 10ms, "pinned", TaskState::kQueued, true});
  add_steps(1500ms, {kPermit, kFailedGrasp, kSaved}, 7);
  add_pick();
  add_final_read(TaskState::kPicked, {first_entry});
  expect_no_violation();
  const ReportMetrics metrics = make_report().metrics;
  EXPECT_EQ(metrics.tasks_accepted, 2);
  EXPECT_EQ(metrics.tasks_refused, 1);
  EXPECT_EQ(metrics.tasks_unfinished, 1);
  EXPECT_EQ(metrics.task_completion_fraction, 0.5);
  EXPECT_EQ(metrics.picks_physical, 1);
  EXPECT_EQ(metrics.picks_saved, 1);
  EXPECT_EQ(metrics.pick_save_p99_ms, 100);
}

TEST_F(TaskTest, RefusedSubmissionCreatesATask) {
  add_submit(2s, "refused", SubmitResult::kRefused);
  add_submit(3s, "refused", SubmitResult::kCreated);
  add_event(TaskReadEvent{20s, 0, 10ms, "refused", TaskState::kQueued, true});
  add_final_read(TaskState::kQueued);
  expect_no_violation();
  add_event(TaskReadEvent{2500ms, 0, 10ms, "refused", TaskState::kQueued});
  expect_violation("P5: the task exists, although each submission had been refused");
}

TEST_F(TaskTest, RefusedCancellationTakesEffect) {
  add_event(ResolveEvent{2s, 0, 10ms, "t", 0, TaskState::kCancelled, 409});
  add_final_read(TaskState::kCancelled);
  expect_violation("P5: the task is Cancelled, although each cancellation had been refused");
  add_event(ResolveEvent{3s, 0, 10ms, "t", 0, TaskState::kCancelled, 503});
  expect_no_violation();
}

TEST_F(CheckerTest, ChecksOnlyTheRunsOwnTasksInASharedSite) {
  add_boot_until(10s);
  const std::vector<FeedEntry> feed = {{1, "task-0", 1, 5}, {2, "fleetsim-7-0", 1, 0}};
  add_event(FeedPageEvent{21s, 0, 10ms, 0, feed, true});
  add_event(FeedPageEvent{22s, 0, 10ms, 2, {}, true});
  EXPECT_EQ(make_report().violations.size(), 2);
  scenario.tasks.run_id = 7;
  expect_violation("P3: robot=0 did not physically pick");
  EXPECT_EQ(make_report().violations.size(), 1);
}

TEST_F(TaskTest, DetectsLostTask) {
  add_final_read(TaskState::kMissing);
  expect_violation("P5: the task was accepted and is not in the final read");
  EXPECT_EQ(make_report().metrics.tasks_lost, 1);
  EXPECT_EQ(make_report().violations[0].task, "north/t");
}

TEST_F(TaskTest, DetectsTaskThatWasLostAndResubmitted) {
  add_submit(5s, "t", SubmitResult::kCreated);
  expect_violation("P5: the task was created twice");
}

TEST_F(TaskTest, DetectsRejectedResubmission) {
  add_submit(5s, "t", SubmitResult::kRejected);
  expect_violation("P5: a valid submission was rejected");
}

TEST_F(TaskTest, DetectsStaleReadButNotAConcurrentOne) {
  add_read(1005ms, TaskState::kMissing);
  expect_no_violation();
  add_read(1011ms, TaskState::kMissing);
  expect_violation("P5: .* a later read missed it");
}

TEST_F(TaskTest, DetectsPickedTaskThatReverts) {
  add_read(5s, TaskState::kPicked);
  add_read(6s, TaskState::kStarted);
  expect_violation("P3: the state went from Picked to Started");
}

TEST_F(TaskTest, AResetMayLoseOnlyWhatWasConfirmedAfterItsRetainedTime) {
  add_event(LedgerResetEvent{5s, 0, /*retained_time=*/1011ms});
  add_event(LedgerResetEvent{999ms, 0, /*retained_time=*/0s});
  add_final_read(TaskState::kMissing);
  expect_violation("P5: the task was accepted and is not in the final read");
  add_event(LedgerResetEvent{6s, 0, /*retained_time=*/1010ms});
  expect_no_violation();
  add_read(5500ms, TaskState::kMissing);
  expect_violation("P5: .* a later read missed it");
}

TEST_F(TaskTest, AResetExplainsASecondPickOnlyIfTheOperatorAcceptedItsRobot) {
  add_pick();
  add_event(LedgerResetEvent{5s, 0, /*retained_time=*/1500ms});
  add_steps(6s, {kPermit, kGrasp}, kAttemptSeries.get_next_number(0, /*generation=*/1));
  expect_violation("P3: .* had been moved already");
  add_event(LedgerResetEvent{5500ms, 0, /*retained_time=*/0s});
  expect_violation("P3: .* had been moved already");
  scenario.virtual_time.journal_failure_fraction = 0.5;
  add_event(ResumeEvent{5800ms, 0, /*generation=*/1, {1}});
  add_event(ResumeEvent{9s, 0, /*generation=*/2, {0}});
  expect_violation("P3: .* had been moved already");
  add_event(ResumeEvent{5900ms, 0, /*generation=*/1, {0}});
  expect_no_violation();
}

TEST_F(TaskTest, InVersion2AResetExplainsASecondPickOnlyIfTheRobotCouldNotReportTheFirst) {
  struct Version2History final : HistorySource {
    [[nodiscard]] std::uint32_t get_version() const override { return 2; }
    Result<> read_blocks(std::uint32_t shard, const BlockCallback& callback) const override {
      return memory.read_blocks(shard, callback);
    }
    MemoryHistory memory;
  } history;
  // Replies have another encoding in that version.
  std::erase_if(events, [](const Event& event) {
    return std::holds_alternative<ReplyEvent>(event) || std::holds_alternative<TickRunEvent>(event);
  });
  add_pick();
  add_event(LedgerResetEvent{5s, 0, /*retained_time=*/0s});
  add_steps(6s, {kPermit, kGrasp}, kAttemptSeries.get_next_number(0, /*generation=*/1));
  write_history(history.memory);
  const auto count_p3_violations = [&] {
    return std::ranges::count(check_history(scenario, history, 1)->violations, "P3",
                              &Violation::promise);
  };
  EXPECT_EQ(count_p3_violations(), 1);
  scenario.virtual_time.journal_failure_fraction = 0.5;
  EXPECT_EQ(count_p3_violations(), 0);
}

TEST_F(TaskTest, AnAcceptedRobotDoesNotExplainRepeatingAPickThatTheBackupHolds) {
  add_pick();
  add_event(LedgerResetEvent{5s, 0, /*retained_time=*/4s});
  add_event(ResumeEvent{5900ms, 0, /*generation=*/1, {0}});
  add_steps(6s, {kPermit, kGrasp}, kAttemptSeries.get_next_number(0, /*generation=*/1));
  expect_violation("P3: .* had been moved already");
}

TEST_F(TaskTest, DetectsAPickThatTheConsumerSkippedAcrossGenerations) {
  constexpr std::uint64_t kPosition = (std::uint64_t{1} << kFeedSequenceBits) + 1;
  add_pick();
  add_event(FeedPageEvent{21s, 0, 10ms, kPosition - 1, {{kPosition, "t", 1, 0}}, true});
  expect_no_violation();
  add_event(LedgerResetEvent{5s, 0, /*retained_time=*/2s});
  add_event(FeedPageEvent{9s, 0, 10ms, kPosition, {}});
  expect_violation("P3: the consumer's cursor skipped");
  add_event(FeedPageEvent{3s, 0, 10ms, 0, {first_entry}});
  expect_no_violation();
}

TEST_F(TaskTest, ANewerBackupMayBringAPickBackButNotToItsConsumer) {
  constexpr std::uint64_t kPosition = (std::uint64_t{1} << kFeedSequenceBits) + 1;
  add_pick();
  add_event(FeedPageEvent{21s, 0, 10ms, 0, {first_entry}, true});
  add_event(LedgerResetEvent{5s, 0, /*retained_time=*/0s});
  add_event(FeedPageEvent{6s, 0, 10ms, 0, {{kPosition, "t", 1, 0}}});
  add_event(LedgerResetEvent{7s, 0, /*retained_time=*/4s});
  expect_no_violation();
  add_event(FeedPageEvent{8s, 0, 10ms, kPosition, {first_entry}});
  EXPECT_THAT(list_violations(),
              testing::Contains(testing::HasSubstr("counted at feed positions")));
}

TEST_F(TaskTest, DetectsOneAttemptOnTwoRobots) {
  add_steps(2s, {kPermit});
  add_event(PickEvent{3s, 0, /*robot_id=*/1, "t", 1, kPermit});
  expect_violation("P3: .* permit of another robot's attempt");
}

TEST_F(TaskTest, ARequeueExplainsASecondGraspOnlyIfTheFirstOverlappedIt) {
  add_steps(2s, {kPermit, kGrasp});
  add_steps(6s, {kPermit, kGrasp}, 2);
  add_event(ResolveEvent{1500ms, 0, 10ms, "t", 1, TaskState::kQueued, 503});
  add_event(ResolveEvent{2s, 0, 99ms, "t", 1, TaskState::kQueued, 200});
  add_event(ResolveEvent{2s, 0, 1s, "t", 1, TaskState::kQueued, 409});
  expect_violation("P3: .* had been moved already");
  add_event(ResolveEvent{2s, 0, 3s, "t", 1, TaskState::kQueued, 200});
  expect_no_violation();
}

TEST_F(TaskTest, DetectsAGraspAfterAConfirmedCancellation) {
  add_steps(2s, {kPermit, kGrasp});
  add_event(ResolveEvent{1500ms, 0, 10ms, "t", 0, TaskState::kCancelled, 409});
  expect_no_violation();
  add_event(ResolveEvent{1600ms, 0, 10ms, "t", 0, TaskState::kCancelled, 200});
  expect_violation("P3: .* grasped for a cancelled task");
}

TEST_F(TaskTest, AnErasedPermitDoesNotExcuseAGraspAfterACancellation) {
  add_steps(2s, {kPermit});
  add_event(LedgerResetEvent{3s, 0, /*retained_time=*/0s});
  add_event(ResolveEvent{4s, 0, 10ms, "t", 0, TaskState::kCancelled, 200});
  add_steps(5s, {kGrasp});
  expect_violation("P3: .* grasped for a cancelled task");
}

TEST_F(TaskTest, DetectsGraspWithoutPermit) {
  add_steps(2s, {kPermit}, 1);
  add_steps(3s, {kGrasp}, 2);
  expect_violation("P3: .* without a permit");
}

TEST_F(TaskTest, DetectsPermitUsedTwice) {
  add_steps(2s, {kPermit, kFailedGrasp, kGrasp});
  expect_violation("P3: .* used one permit twice");
}

TEST_F(TaskTest, DetectsDroppedItem) {
  add_steps(2s, {kPermit, kGrasp, kDrop});
  expect_violation_among_others("P3: .* dropped the item");
}

TEST_F(TaskTest, DetectsSecondPick) {
  add_pick();
  add_steps(5s, {kPermit, kGrasp, kPlace}, 2);
  expect_violation_among_others("P3: .* had been moved already");
  expect_violation_among_others("P3: .* second physical pick");
}

TEST_F(TaskTest, DetectsPlaceWithoutGrasp) {
  add_steps(2s, {kPermit, kFailedGrasp, kPlace});
  expect_violation("P3: .* without a grasp");
}

TEST_F(TaskTest, DetectsPickByAnotherRobotThanThePinnedOne) {
  std::get<SubmitEvent>(events.back()).pinned_robot_id = 5;
  add_pick();
  expect_violation("P3: .* names another robot");
}

TEST_F(TaskTest, DetectsSavedPickThatNeverHappened) {
  add_final_read(TaskState::kPicked, {first_entry});
  expect_violation("P3: robot=0 did not physically pick the saved attempt=1");
}

TEST_F(TaskTest, DetectsPickCountedTwice) {
  add_pick();
  add_final_read(TaskState::kPicked, {first_entry, {2, "t", 1, 0}});
  expect_violation("P3: the pick is counted at feed positions 1 and 2");
}

TEST_F(TaskTest, DetectsAcknowledgedPickThatEndsInDoubt) {
  add_pick();
  add_final_read(TaskState::kInDoubt);
  expect_violation("P3: .* was told that its pick is saved");
}

TEST_F(TaskTest, AcceptsAnAcknowledgementBeforeThePlaceOnlyAfterANewBoot) {
  add_steps(2s, {kPermit, kGrasp, kSaved, kPlace, kSaved});
  add_final_read(TaskState::kInDoubt);
  expect_violation("P3: .* was told that its pick is saved");
  add_fault({.kind = FaultKind::kRobotClone, .count = 1}, 2110ms, 2190ms, {}, {0});
  expect_no_violation();
}

TEST_F(TaskTest, ARefusedResolutionExplainsNoPick) {
  add_steps(2s, {kPermit, kGrasp});
  add_event(LedgerResetEvent{5s, 0, /*retained_time=*/5s});
  add_event(ResolveEvent{3s, 0, 1s, "t", 1, TaskState::kPicked, 409});
  add_final_read(TaskState::kPicked, {first_entry});
  expect_violation("P3: robot=0 did not physically pick");
  add_event(ResolveEvent{4s, 0, 2s, "t", 1, TaskState::kPicked, 409});
  expect_violation("P3: robot=0 did not physically pick");
  add_event(ResolveEvent{4s, 0, 2s, "t", 1, TaskState::kPicked, 503});
  expect_no_violation();
}

TEST_F(TaskTest, AcceptsAnUnreadPickOfAnEarlierGenerationOnlyAfterTwoResets) {
  constexpr std::uint64_t kPosition = (std::uint64_t{1} << kFeedSequenceBits) + 1;
  add_pick();
  add_event(LedgerResetEvent{5s, 0, /*retained_time=*/2s});
  add_event(FeedPageEvent{8s, 0, 10ms, kPosition, {first_entry}});
  expect_violation("P3: feed position 1 follows");
  add_event(LedgerResetEvent{9s, 0, /*retained_time=*/4s});
  expect_violation("P3: feed position 1 follows");
  add_event(LedgerResetEvent{7s, 0, /*retained_time=*/4s});
  expect_no_violation();
  add_event(FeedPageEvent{3s, 0, 10ms, 0, {first_entry}});
  expect_violation("P3: feed position 1 follows");
}

TEST_F(TaskTest, AcceptsPickInDoubtAfterARobotRestart) {
  add_steps(2s, {kPermit, kGrasp, kPlace});
  add_fault({.kind = FaultKind::kRobotRestart, .count = 1}, 2201ms, 3s, {}, {0});
  add_steps(4s, {kSaved});
  add_final_read(TaskState::kInDoubt);
  expect_no_violation();
  EXPECT_EQ(make_report().metrics.picks_in_doubt, 1);
}

TEST_F(TaskTest, DetectsMovedItemWhoseTaskIsQueuedAgain) {
  add_steps(2s, {kPermit, kGrasp});
  add_final_read(TaskState::kQueued);
  expect_violation("P3: .* moved the item, but the final state is Queued");
}

TEST_F(TaskTest, DetectsPhysicalPickThatIsNeitherSavedNorInDoubt) {
  add_steps(2s, {kPermit, kGrasp, kPlace});
  add_final_read(TaskState::kStarted);
  expect_violation("P3: .* the final state is Started");
}

TEST_F(TaskTest, AcceptsPickWhoseReportRacesTheFinalRead) {
  add_steps(19700ms, {kPermit, kGrasp, kPlace});
  add_final_read(TaskState::kStarted, {first_entry});
  expect_no_violation();
}

TEST_F(TaskTest, DetectsPickedTaskThatTheFeedLacks) {
  add_pick();
  add_final_read(TaskState::kPicked);
  expect_violation("P3: the task is Picked, and the final feed lacks it");
}

TEST_F(TaskTest, DetectsTaskThatIsInDoubtAfterTheFeedListedIt) {
  add_steps(2s, {kPermit, kGrasp, kPlace});
  add_event(FeedPageEvent{5s, 0, 10ms, 0, {first_entry}});
  add_final_read(TaskState::kInDoubt, {first_entry});
  expect_violation("P3: the state went from Picked to InDoubt");
}

TEST_F(TaskTest, DetectsGapInTheFeed) {
  add_pick();
  add_final_read(TaskState::kPicked, {{2, "t", 1, 0}});
  expect_violation("P3: feed position 2 follows 0");
}

TEST_F(TaskTest, DetectsRewrittenFeedPosition) {
  add_pick();
  add_event(FeedPageEvent{5s, 0, 10ms, 0, {{1, "other", 1, 0}}});
  add_final_read(TaskState::kPicked, {first_entry});
  expect_violation("P3: feed position 1 changed to task 't'");
}

TEST_F(TaskTest, DetectsTruncatedFeed) {
  add_pick();
  add_event(FeedPageEvent{5s, 0, 10ms, 0, {first_entry}});
  add_event(FeedPageEvent{6s, 0, 10ms, 0, {}});
  expect_violation("P3: feed position 1 was returned earlier and is now missing");
}

TEST_F(TaskTest, IgnoresPreloadedPicks) {
  scenario.tasks.preloaded_picks = 1;
  add_pick();
  add_event(TaskReadEvent{20s, 0, 10ms, "old", TaskState::kPicked, true});
  add_final_read(TaskState::kPicked, {{1, "old", 1, 0}, {2, "t", 1, 0}});
  expect_no_violation();
  EXPECT_EQ(make_report().metrics.picks_saved, 1);
}

TEST_F(TaskTest, IncompleteFinalReadIsAnErrorAndNotALoss) {
  EXPECT_EQ(make_report().get_exit_status(), ExitStatus::kError);
  EXPECT_EQ(make_report().metrics.tasks_lost, 0);
}

}  // namespace
}  // namespace fleetbrain::sim
