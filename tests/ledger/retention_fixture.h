#pragma once

#include "ledger/ledger_fixture.h"
#include "ledger/state/site_state.h"

namespace fleetbrain {

using std::chrono::days;

class RetentionTest : public LedgerFixture {
 protected:
  using LedgerFixture::LedgerFixture;

  void SetUp() override {
    LedgerFixture::SetUp();
    set_task_config({.retention = days(30)});
  }
  // Returns the outcome as the robot retains it.
  Outcome pick_task(const std::string& id) {
    EXPECT_EQ(submit_task(id).kind(), SubmitResult::KIND_CREATED);
    Outcome outcome;
    *outcome.mutable_key() = robot.start_task();
    outcome.set_kind(Outcome::KIND_PICKED);
    *outcome.add_feed_positions() =
        robot.report_outcome(outcome.key(), outcome.kind()).feed_positions(0);
    return outcome;
  }
  void repeat_report(const Outcome& outcome) {
    *robot.state.add_outcomes() = outcome;
    robot.send_sync();
  }
  virtual std::uint32_t purge_task(const std::string& id) {
    proto::LedgerRequest request;
    request.mutable_purge_tasks()->add_ids(id);
    const LedgerResponse response = site.call_ledger(request);
    EXPECT_EQ(response.status(), LedgerResponse::STATUS_OK);
    return response.purged_task_count();
  }
  // Returns a backup from just before the purge.
  MemoryStateStore expire_and_purge_task(const std::string& id) {
    site.wall_start += days(31);
    MemoryStateStore backup = site.store;
    EXPECT_EQ(purge_task(id), 1);
    return backup;
  }
  virtual void restore_backup(const MemoryStateStore& backup) {
    checks_replay = false;
    site.restore_backup(backup);
    robot.boot_with_journal();
  }
  void resolve_new_task(const std::string& id, proto::TaskState resolution) {
    submit_task(id);
    const proto::AttemptKey key = robot.start_task();
    robot.report_outcome(key, Outcome::KIND_UNKNOWN);
    ASSERT_EQ(resolve_task(id, key.attempt(), resolution), LedgerResponse::STATUS_OK);
  }
  std::uint64_t get_pick_count() {
    return SiteState(site.store).get_history().get_record().pick_count();
  }
  bool has_task(const std::string& id) {
    return SiteState(site.store).get_tasks().find_task(id).has_value();
  }
  LedgerResponse read_picks_after(const proto::FeedCursor& cursor) {
    proto::LedgerRequest request;
    *request.mutable_read_picks()->mutable_after() = cursor;
    request.mutable_read_picks()->set_limit(100);
    return site.call_ledger(request);
  }
};

}  // namespace fleetbrain
