// The rules that keep purges and recoveries from losing a pick, or from counting it twice.

#include "ledger/released_ids/released_tasks.h"
#include "ledger/state/recovery.h"
#include "ledger/state/task_retention.h"
#include "task_transition_fixture.h"

namespace fleetbrain {
namespace {

constexpr std::int64_t kClosedBeforeMs = 10'000'000;

proto::LedgerPosition make_position(std::uint32_t generation, std::uint64_t pick_count) {
  proto::LedgerPosition position;
  position.set_generation(generation);
  position.set_pick_count(pick_count);
  return position;
}

class PurgeRuleTest : public TaskTransitionTest {
 protected:
  std::uint32_t purge_task() {
    proto::PurgeRequest request;
    request.add_ids("a");
    request.set_closed_before_ms(kClosedBeforeMs);
    return purge_tasks(transaction, request).purged_task_count();
  }

  void pick_task() { report_outcome(start_task().attempt(), Outcome::KIND_PICKED); }
  void end_hold() { history.modify_record().clear_hold(); }
  std::uint64_t get_pick_count() { return history.get_record().pick_count(); }

  // The erased history has purged its first pick.
  void restore_with_erased_purge() {
    proto::RecoveryRecord record;
    record.set_purged_before_ms(kClosedBeforeMs);
    *record.add_purged_positions() = make_position(/*generation=*/0, /*pick_count=*/1);
    restore_ledger(record);
  }

  static Outcome make_outcome(std::uint64_t attempt, Outcome::Kind kind,
                              const proto::LedgerPosition& position) {
    Outcome outcome;
    outcome.mutable_key()->set_task_id("a");
    outcome.mutable_key()->set_attempt(attempt);
    outcome.set_kind(kind);
    *outcome.add_feed_positions() = position;
    return outcome;
  }
};

TEST_F(PurgeRuleTest, KeepsATaskWithAnAlarmOrAnUnreportedAttemptAndEveryTaskDuringAHold) {
  pick_task();
  const proto::Task picked_task = read_task();
  proto::Task task = picked_task;
  task.set_alarm(proto::ALARM_PICKED_TWICE);
  transaction.update_task(task);
  EXPECT_EQ(purge_task(), 0);
  task = picked_task;
  task.add_unreported_attempts()->set_attempt(1);
  transaction.update_task(task);
  EXPECT_EQ(purge_task(), 0);
  transaction.update_task(picked_task);
  restore_ledger();
  EXPECT_EQ(purge_task(), 0);
  end_hold();
  EXPECT_EQ(purge_task(), 1);
}

TEST_F(PurgeRuleTest, KeepsAPickThatAnOperatorResolvedUnderVersion2) {
  command.set_format_version(kLedgerVersion2);
  report_outcome(start_task().attempt(), Outcome::KIND_UNKNOWN);
  resolve_attempt(TASK_STATE_PICKED);
  report_outcome(/*attempt=*/1, Outcome::KIND_PICKED);
  command.set_format_version(kMaxLedgerVersion);
  EXPECT_EQ(purge_task(), 0);
}

TEST_F(PurgeRuleTest, KeepsATaskThatWasResolvedAsFailedAfterItsReport) {
  report_outcome(start_task().attempt(), Outcome::KIND_UNKNOWN);
  resolve_attempt(TASK_STATE_FAILED);
  EXPECT_TRUE(read_task().has_recovery_record());
  report_outcome(/*attempt=*/1, Outcome::KIND_FAILED);
  EXPECT_EQ(purge_task(), 0);
}

TEST_F(PurgeRuleTest, ARepeatedDoubtDoesNotRecreateAPurgedTask) {
  report_outcome(start_task().attempt(), Outcome::KIND_UNKNOWN);
  report_outcome(/*attempt=*/1, Outcome::KIND_PICKED);
  robots.count_permit(kRobotId, /*acknowledged_pick_count=*/1);
  ASSERT_EQ(purge_task(), 1);
  restore_ledger();
  report_outcome(/*attempt=*/1, Outcome::KIND_UNKNOWN);
  EXPECT_FALSE(tasks.find_task("a"));
}

TEST_F(PurgeRuleTest, RecordsTheHighestPurgedPositionOfEachGeneration) {
  command.set_format_version(kLedgerVersion4);
  restore_ledger();
  end_hold();
  for (int count = 0; count < 2; ++count) {
    submit_content("a");
    pick_task();
    ASSERT_EQ(purge_task(), 1);
  }
  EXPECT_EQ(history.get_record().purged_positions_size(), 1);
  const auto is_purged = [&](std::uint32_t generation, std::uint64_t pick_count) {
    return precedes_recorded_purge(
        history, make_outcome(1, Outcome::KIND_PICKED, make_position(generation, pick_count)));
  };
  EXPECT_TRUE(is_purged(kGeneration, 2));
  EXPECT_FALSE(is_purged(kGeneration, 3));
  EXPECT_FALSE(is_purged(kGeneration, 0));
  EXPECT_FALSE(is_purged(0, 2));
}

TEST_F(PurgeRuleTest, OnlyAnErasedAttemptAfterAFinalStateShowsAReusedId) {
  fail_task();
  restore_with_erased_purge();
  proto::Task task = read_task();
  EXPECT_FALSE(is_reused_id(history, task, /*attempt=*/2));  // It can be a retry.
  task.set_state(TASK_STATE_CANCELLED);
  EXPECT_TRUE(is_reused_id(history, task, /*attempt=*/2));
  EXPECT_FALSE(is_reused_id(history, task, kAttemptSeries.get_next_number(1, kGeneration)));
}

TEST_F(PurgeRuleTest, DiscardsAResolutionOnlyIfAnotherHistoryMadeItForAPurgedTask) {
  history.modify_record().set_purged_before_ms(kClosedBeforeMs);
  const auto is_discarded = [&](std::uint32_t submit_time_s, std::uint32_t generation) {
    proto::RecoveryRecord::Resolution resolution;
    resolution.set_task_id("absent");
    resolution.set_attempt(kAttemptSeries.get_next_number(0, generation));
    resolution.set_submit_time_s(submit_time_s);
    return is_resolution_of_purged_task(transaction, resolution);
  };
  EXPECT_TRUE(is_discarded(1, kGeneration));
  EXPECT_FALSE(is_discarded(0, kGeneration));
  EXPECT_FALSE(is_discarded(kClosedBeforeMs / 1000, kGeneration));
  EXPECT_FALSE(is_discarded(1, 0));
}

// Task "a" has reused the id of a purged task. Its record holds only attempt 3.
class ReusedIdTest : public PurgeRuleTest {
 protected:
  ReusedIdTest() {
    history.modify_record().set_max_purged_attempt(2);
    report_outcome(start_task().attempt(), Outcome::KIND_UNKNOWN);
    restore_with_erased_purge();
  }

  void report_position(std::uint64_t attempt, Outcome::Kind kind, std::uint64_t pick_count) {
    record_outcome(transaction, kRobotId,
                   make_outcome(attempt, kind, make_position(0, pick_count)));
  }
};

TEST_F(ReusedIdTest, OnlyAPickOfTheEarlierTaskIsCountedApart) {
  report_position(/*attempt=*/1, Outcome::KIND_FAILED, /*pick_count=*/1);
  EXPECT_EQ(get_pick_count(), 0);
  report_position(/*attempt=*/2, Outcome::KIND_PICKED, /*pick_count=*/1);
  EXPECT_EQ(get_pick_count(), 1);
  EXPECT_EQ(read_task().state(), TASK_STATE_IN_DOUBT);
}

TEST_F(ReusedIdTest, APickAfterThePurgedPositionsClosesTheTask) {
  report_position(/*attempt=*/2, Outcome::KIND_PICKED, /*pick_count=*/2);
  EXPECT_EQ(read_task().state(), TASK_STATE_PICKED);
}

TEST_F(ReusedIdTest, APickOfALaterAttemptClosesTheTask) {
  report_position(/*attempt=*/4, Outcome::KIND_PICKED, /*pick_count=*/1);
  EXPECT_EQ(read_task().state(), TASK_STATE_PICKED);
}

TEST_F(PurgeRuleTest, AResolutionIsRepeatedOnlyWithTheSameOutcome) {
  for (const std::uint32_t version : {kLedgerVersion3, kLedgerVersion4}) {
    command.set_format_version(version);
    const std::uint64_t attempt = start_task().attempt();
    report_outcome(attempt, Outcome::KIND_UNKNOWN);
    ASSERT_EQ(resolve_attempt(TASK_STATE_QUEUED), LedgerResponse::STATUS_OK);
    report_outcome(attempt, Outcome::KIND_PERMIT_UNUSED);
    EXPECT_EQ(resolve_attempt(TASK_STATE_QUEUED), LedgerResponse::STATUS_OK);
    EXPECT_EQ(resolve_attempt(TASK_STATE_PICKED), LedgerResponse::STATUS_CONFLICT);
  }
}

TEST_F(PurgeRuleTest, AConsumerOfAnErasedGenerationWaitsForTheReports) {
  pick_task();
  history.modify_record().set_confirmed_pick_count(1);
  restore_ledger();
  proto::ReadPicksRequest request;
  request.set_limit(10);
  proto::FeedCursor& cursor = *request.mutable_after();
  cursor.set_generation(kGeneration - 1);
  cursor.set_sequence(1);
  cursor.add_generation_starts()->set_generation(kGeneration - 1);
  EXPECT_THAT(history.read_picks(request)->picks(), IsEmpty());
  end_hold();
  EXPECT_EQ(history.read_picks(request)->picks_size(), 1);
}

TEST(RecoveryRecordTest, MergeKeepsTheNewestGenerationAndTheLongestPermit) {
  proto::RecoveryRecord target;
  for (const std::uint32_t value : {7, 5}) {
    proto::RecoveryRecord source;
    source.set_generation(value);
    source.set_max_permit_duration_ns(value);
    merge_recovery_record(source, target);
  }
  EXPECT_EQ(target.generation(), 7);
  EXPECT_EQ(target.max_permit_duration_ns(), 7);
}

TEST_F(PurgeRuleTest, AGenerationRepeatsAPickThatARetriedTaskLacks) {
  fail_task();
  ASSERT_EQ(retry_attempt(1), LedgerResponse::STATUS_OK);
  const auto count_repeated_resolutions = [&](bool is_picked) {
    proto::GenerationStart start;
    proto::RecoveryRecord::Resolution& resolution = *start.mutable_record()->add_resolutions();
    resolution.set_task_id("a");
    resolution.set_attempt(1);
    if (is_picked) {
      *resolution.mutable_feed_position() = make_position(kGeneration, /*pick_count=*/1);
    }
    proto::Command generation_command;
    generation_command.ParseFromString(make_generation_command(SiteState(store), start, {}));
    return generation_command.operations(0).start_generation().record().resolutions_size();
  };
  EXPECT_EQ(count_repeated_resolutions(/*is_picked=*/false), 0);
  EXPECT_EQ(count_repeated_resolutions(/*is_picked=*/true), 1);
  proto::Task task = read_task();
  task.set_has_recovery_record(true);
  transaction.change_state(task, TASK_STATE_CANCELLED);
  EXPECT_EQ(count_repeated_resolutions(/*is_picked=*/true), 1);
}

}  // namespace
}  // namespace fleetbrain
