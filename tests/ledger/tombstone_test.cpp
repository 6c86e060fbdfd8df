// A purge leaves a tombstone, so that an id means one task for good.

#include <fmt/format.h>

#include <span>

#include "ledger/random_history.h"
#include "ledger/retention_fixture.h"
#include "ledger/state/state_records.h"

namespace fleetbrain {
namespace {

class TombstoneTest : public RetentionTest {
 protected:
  // Returns an attempt at task "a" that a restore has erased, and that its robot has not reported.
  proto::AttemptKey erase_attempt() {
    submit_task("a", {.payload = "1"});
    const MemoryStateStore backup = site.store;
    proto::AttemptKey key = other_robot.start_task();
    restore_backup(backup);
    resume_without_reports();
    other_robot.boot_with_journal();
    return key;
  }
  proto::SiteRecord read_site() { return read_site_record(site.store); }
  std::vector<std::string> read_feed_from_start() {
    return get_picked_ids(0, read_site().last_purged_sequence());
  }
};

TEST_F(TombstoneTest, PurgedIdIsADuplicateInItsFinalState) {
  pick_task("picked");
  submit_task("cancelled");
  cancel_task("cancelled");
  expire_and_purge_task("picked");
  ASSERT_EQ(purge_task("cancelled"), 1);
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    for (const auto& [id, state] :
         {std::pair("picked", TASK_STATE_PICKED), {"cancelled", TASK_STATE_CANCELLED}}) {
      const SubmitResult result = submit_task(id);
      EXPECT_EQ(result.kind(), SubmitResult::KIND_DUPLICATE);
      EXPECT_EQ(result.state(), state);
      EXPECT_FALSE(has_task(id));
    }
    EXPECT_EQ(read_site().submitted_count(), 2);
    restore_backup(site.store);
  }
  EXPECT_EQ(submit_task("other").kind(), SubmitResult::KIND_CREATED);
}

TEST_F(TombstoneTest, PurgeChangesNoComparisonOfContent) {
  const TaskOptions original{.robot_id = 1, .priority = 2, .payload = R"({"a":[2,0],"b":"2"})"};
  submit_task("a", original);
  cancel_task("a");
  const auto expect_results = [&] {
    const auto submit_payload = [&](const char* payload) {
      return submit_task("a", {original.robot_id, original.priority, payload}).kind();
    };
    EXPECT_EQ(submit_payload(R"({"a":[2.0,-0.0],"b":"2"})"), SubmitResult::KIND_DUPLICATE);
    EXPECT_EQ(submit_payload(R"({"a":[2,0],"b":2})"), SubmitResult::KIND_CONFLICT);
    EXPECT_EQ(submit_payload(R"({"a":[2.0000000000000004,0],"b":"2"})"),
              SubmitResult::KIND_CONFLICT);
    EXPECT_EQ(submit_task("a", {2, 2, original.payload}).kind(), SubmitResult::KIND_CONFLICT);
    EXPECT_EQ(submit_task("a", {1, 3, original.payload}).kind(), SubmitResult::KIND_CONFLICT);
  };
  expect_results();
  expire_and_purge_task("a");
  expect_results();
}

TEST_F(TombstoneTest, StoredFormIsFixedAndIndependentOfTheLengthOfTheId) {
  const std::string id(kMaxTaskIdBytes, 'a');
  pick_task(id);
  expire_and_purge_task(id);
  for (const auto& [key, value] : site.store.values) {
    EXPECT_THAT(key + value, testing::Not(testing::HasSubstr(id)));
  }
  const std::string key = make_tombstone_key(id);
  const std::string record = key + site.store.values.at(key);
  // Stored tombstones depend on both hashes.
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(std::as_bytes(std::span(record)), "")),
            "791f716d98228e42115facf320280430013801951284844ed6");
}

TEST_F(TombstoneTest, SiteWithoutTombstonesReadsNone) {
  pick_task("a");
  const auto count_submission_reads = [&](const std::string& id) {
    const std::size_t read_count = site.store.read_count;
    submit_task(id);
    return site.store.read_count - read_count;
  };
  const std::size_t read_count = count_submission_reads("b");
  expire_and_purge_task("a");
  submit_task("first_of_the_day");
  EXPECT_EQ(count_submission_reads("c"), read_count + 1);
}

TEST_F(TombstoneTest, NoTaskIsPurgedBeforeVersion5) {
  TestSite old_site(*site.config, kLedgerVersion4);
  proto::LedgerRequest request;
  request.mutable_purge_tasks()->add_ids("a");
  EXPECT_THAT(old_site.call_ledger(request).error_message(),
              testing::HasSubstr("needs ledger_version=5"));
}

TEST_F(TombstoneTest, SlowClockFreesNoIdAndTakesNoEarlierPickFromTheFeed) {
  pick_task("earlier");
  site.wall_start -= days(100);
  pick_task("a");
  site.wall_start += days(100);
  ASSERT_EQ(purge_task("earlier") + purge_task("a"), 1);
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_DUPLICATE);
  EXPECT_THAT(get_picked_ids(), ElementsAre("earlier", "a"));
  expire_and_purge_task("earlier");
  EXPECT_THAT(read_feed_from_start(), IsEmpty());
  EXPECT_EQ(read_site().purged_pick_count(), 2);
  EXPECT_EQ(read_site().retained_pick_count(), 0);
}

TEST_F(TombstoneTest, FastClockHoldsBackNoLaterPick) {
  site.wall_start += days(3000);
  pick_task("misdated");
  site.wall_start -= days(3000);
  pick_task("a");
  pick_task("b");
  expire_and_purge_task("a");
  EXPECT_THAT(read_feed_from_start(), ElementsAre("b"));
  site.wall_start += days(3000);
  EXPECT_EQ(purge_task("misdated"), 1);
  EXPECT_EQ(read_site().purged_pick_count(), 2);
}

TEST_F(TombstoneTest, OldJournalChangesNothing) {
  const proto::AttemptKey key = pick_task("a").key();
  expire_and_purge_task("a");
  restore_backup(site.store);
  *robot.state.mutable_coverage()->mutable_open_attempt() = key;
  robot.send_sync();
  robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_FALSE(has_task("a"));
  EXPECT_EQ(get_pick_count(), 1);
}

TEST_F(TombstoneTest, ErasedPickOfACancelledTaskIsCountedOnce) {
  const proto::AttemptKey key = erase_attempt();
  cancel_task("a");
  expire_and_purge_task("a");
  for (int report_count = 0; report_count < 2; ++report_count) {
    other_robot.report_outcome(key, Outcome::KIND_PICKED);
    EXPECT_EQ(get_pick_count(), 1);
  }
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_PICKED_AFTER_CLOSE);
  EXPECT_EQ(submit_task("a", {.payload = "1"}).state(), TASK_STATE_PICKED);
  EXPECT_EQ(read_site().cancelled_count(), 0);
  EXPECT_EQ(read_site().submitted_count(), 1);
}

TEST_F(TombstoneTest, ErasedPickOfATaskThatRanAgainRaisesAnAlarm) {
  const proto::AttemptKey key = erase_attempt();
  ASSERT_EQ(robot.pick_task(), "a");
  expire_and_purge_task("a");
  other_robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_PICKED_TWICE);
  EXPECT_EQ(get_pick_count(), 1);
}

TEST_F(TombstoneTest, RequeueOfAnErasedDoubtRunsNoCancelledTask) {
  const proto::AttemptKey key = erase_attempt();
  cancel_task("a");
  expire_and_purge_task("a");
  other_robot.report_outcome(key, Outcome::KIND_UNKNOWN);
  ASSERT_EQ(get_task("a").state(), TASK_STATE_IN_DOUBT);
  site.advance_time(kMaxPermitLifetime);
  for (int request_count = 0; request_count < 2; ++request_count) {
    EXPECT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_QUEUED),
              LedgerResponse::STATUS_OK);
    other_robot.report_outcome(key, Outcome::KIND_UNKNOWN);
    EXPECT_EQ(get_task("a").state(), TASK_STATE_CANCELLED);
  }
  other_robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_pick_count(), 1);
}

TEST_F(TombstoneTest, ErasedDoubtOfAFailedTaskRunsOnlyWithItsOwnContent) {
  set_task_config({.max_attempts = 1, .retention = days(30)});
  const proto::AttemptKey key = erase_attempt();
  robot.report_outcome(robot.start_task(), Outcome::KIND_FAILED);
  expire_and_purge_task("a");
  other_robot.report_outcome(key, Outcome::KIND_UNKNOWN);
  site.advance_time(kMaxPermitLifetime);
  const std::uint64_t attempt = get_task("a").attempt();
  EXPECT_EQ(resolve_task("a", attempt, TASK_STATE_QUEUED), LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(submit_task("a", {.payload = "2"}).kind(), SubmitResult::KIND_CONFLICT);
  EXPECT_EQ(submit_task("a", {.payload = "1"}).state(), TASK_STATE_IN_DOUBT);
  EXPECT_EQ(resolve_task("a", attempt, TASK_STATE_QUEUED), LedgerResponse::STATUS_OK);
  EXPECT_EQ(robot.pick_task(), "a");
}

TEST_F(TombstoneTest, DiscardedResolutionCountsNoPurgedPickAgain) {
  submit_task("a");
  const proto::AttemptKey key = robot.start_task();
  const MemoryStateStore isolated_store = site.store;
  robot.report_outcome(key, Outcome::KIND_PICKED);
  expire_and_purge_task("a");
  const MemoryStateStore backup = site.store;
  restore_backup(isolated_store);
  ASSERT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_PICKED),
            LedgerResponse::STATUS_OK);
  restore_backup(backup);
  EXPECT_EQ(get_pick_count(), 1);
  EXPECT_FALSE(has_task("a"));
}

TEST(RandomTombstoneTest, EachPickedTaskIsCountedOnceAndAPurgeChangesNoEffectOfAReport) {
  int comparison_count = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    RandomHistory history(seed, kMaxLedgerVersion);
    for (int command_count = 0; command_count < 200; ++command_count) {
      history.apply_random_command();
      const SiteState& state = history.get_state();
      std::uint64_t picked_count = 0;
      for (std::uint32_t index = 0; index < RandomHistory::kTaskCount; ++index) {
        const auto task = state.get_tasks().find_known_task(fmt::format("t{}", index));
        picked_count += task && task->state() == TASK_STATE_PICKED ? 1 : 0;
      }
      ASSERT_EQ(state.get_history().get_record().pick_count(), picked_count) << "seed=" << seed;
    }
    if (!history.has_reports()) {
      continue;
    }
    for (int report_count = 0; report_count < 20; ++report_count) {
      proto::Command report;
      report.set_format_version(kMaxLedgerVersion);
      *report.add_operations() = history.make_repeated_report();
      const std::string& id = report.operations(0).update_robot().outcomes(0).key().task_id();
      proto::Command purge;
      purge.set_format_version(kMaxLedgerVersion);
      purge.add_operations()->mutable_purge_tasks()->add_ids(id);
      purge.mutable_operations(0)->mutable_purge_tasks()->set_closed_before_ms(INT64_MAX);
      const auto apply_report = [&](bool is_purged) {
        MemoryStateStore store = history.get_store();
        SiteState state(store);
        if (is_purged) {
          comparison_count += static_cast<int>(
              state.apply_command(purge.SerializeAsString()).front().purged_task_count());
        }
        state.apply_command(report.SerializeAsString());
        const proto::Task task = state.get_tasks().find_known_task(id).value_or(proto::Task{});
        return std::tuple(task.state(), task.alarm(), task.attempt(),
                          state.get_history().get_record().pick_count());
      };
      ASSERT_EQ(apply_report(true), apply_report(false)) << "seed=" << seed;
    }
  }
  EXPECT_GT(comparison_count, 1000);
}

}  // namespace
}  // namespace fleetbrain
