#include "robot/picks/outcome_journal.h"

#include <gtest/gtest-spi.h>

#include "support/common/file.h"

namespace fleetbrain {
namespace {

using proto::Outcome;

Outcome make_outcome(const std::string& task_id, Outcome::Kind kind = Outcome::KIND_PICKED) {
  Outcome outcome;
  outcome.mutable_key()->set_task_id(task_id);
  outcome.mutable_key()->set_attempt(1);
  outcome.set_kind(kind);
  return outcome;
}

proto::LedgerPosition make_position(std::uint32_t generation, std::uint64_t pick_count) {
  proto::LedgerPosition position;
  position.set_generation(generation);
  position.set_pick_count(pick_count);
  return position;
}

class OutcomeJournalTest : public testing::Test, private RobotEnvironment {
 protected:
  void restart_robot() {
    journal.emplace(file, identity, static_cast<RobotEnvironment&>(*this));
    flush_journal();
  }
  void flush_journal() {
    journal->flush_records({});
    journal->handle_completion({}, true);
  }
  void save_outcome(const Outcome& outcome, const std::optional<proto::LedgerPosition>& position) {
    journal->add_outcome(outcome);
    flush_journal();
    proto::SyncReply reply;
    *reply.add_saved_outcomes() = outcome.key();
    if (position) {
      *reply.mutable_position() = *position;
    }
    ASSERT_EQ(journal->handle_sync_reply(reply), 1);
    flush_journal();
  }
  void restore_ledger(std::uint32_t generation, const proto::LedgerPosition& restored_position) {
    proto::SyncReply reply;
    *reply.mutable_position() = make_position(generation, restored_position.pick_count());
    *reply.mutable_restored_position() = restored_position;
    journal->handle_sync_reply(reply);
    flush_journal();
  }
  void boot_robot(std::uint32_t boot_count, std::optional<std::uint64_t> last_permit_number) {
    restart_robot();
    proto::BootReply reply;
    reply.set_boot_count(boot_count);
    if (last_permit_number) {
      reply.set_last_permit_number(*last_permit_number);
    }
    journal->get_coverage().handle_accepted_boot(reply);
    journal->handle_sync_reply({});
    flush_journal();
  }
  void request_permit(const std::string& task_id, std::uint64_t permit_number) {
    journal->add_permit_request(make_outcome(task_id).key(), permit_number, make_position(0, 0));
    flush_journal();
  }
  proto::JournalCoverage get_reported_coverage() {
    proto::SyncRequest request;
    journal->get_coverage().fill_sync_request(request);
    return request.coverage();
  }
  std::string list_unsaved_ids() const {
    std::string task_ids;
    for (const Outcome& outcome : journal->get_unsaved_outcomes()) {
      task_ids += outcome.key().task_id();
    }
    return task_ids;
  }
  void SetUp() override { restart_robot(); }

  RobotIdentity identity;
  std::string file;
  std::size_t written_bytes = 0;
  std::optional<OutcomeJournal> journal;

 private:
  void send_datagram(const Endpoint&, std::string_view) override {}
  Result<> capture_observation(RobotTime, std::size_t,
                               google::protobuf::RepeatedPtrField<proto::Tensor>&) override {
    return {};
  }
  void write_journal(JournalWriteMode mode, std::string_view bytes) override {
    file.resize(mode == JournalWriteMode::kReplace ? 0 : file.size());
    file += bytes;
    written_bytes += bytes.size();
  }
};

TEST_F(OutcomeJournalTest, OutcomeCarriesItsAssignmentPositionOnlyAfterARestart) {
  const auto get_position = [&] {
    return journal->get_unsaved_outcomes().front().assignment_position().pick_count();
  };
  journal->add_permit_request(make_outcome("a").key(), 1, make_position(0, 7));
  flush_journal();
  const std::string file_with_open_attempt = file;
  journal->add_outcome(make_outcome("a"));
  flush_journal();
  const std::string damaged_file = file + "x";
  EXPECT_EQ(get_position(), 0);
  restart_robot();
  EXPECT_EQ(get_position(), 7);
  file = damaged_file;
  restart_robot();
  EXPECT_EQ(get_position(), 0);

  file = file_with_open_attempt;
  restart_robot();
  EXPECT_EQ(get_reported_coverage().request_position().pick_count(), 7);
  journal->add_outcome(make_outcome("a"));
  EXPECT_EQ(get_position(), 7);

  file = file_with_open_attempt;
  restart_robot();
  journal->add_permit_request(make_outcome("b").key(), 2, make_position(0, 9));
  restore_ledger(5, make_position(0, 0));
  EXPECT_EQ(get_position(), 7);
}

TEST_F(OutcomeJournalTest, SavedDoubtTakesThePositionOfItsAcknowledgement) {
  proto::Outcome outcome = make_outcome("a");
  outcome.set_kind(proto::Outcome::KIND_UNKNOWN);
  save_outcome(outcome, make_position(0, 9));
  restore_ledger(5, make_position(0, 0));
  EXPECT_EQ(journal->get_unsaved_outcomes().front().assignment_position().pick_count(), 9);
}

TEST_F(OutcomeJournalTest, KnowsThePositionOfItsOwnLedgerAfterARestart) {
  journal->add_permit_request(make_outcome("a").key(), 1, make_position(0, 7));
  save_outcome(make_outcome("a"), make_position(0, 9));
  EXPECT_EQ(journal->get_known_position().pick_count(), 0);
  journal->set_ledger_id(1);
  flush_journal();
  restart_robot();
  EXPECT_EQ(journal->get_known_position().pick_count(), 9);
  journal->set_ledger_id(2);
  EXPECT_EQ(journal->get_known_position().pick_count(), 0);
}

TEST_F(OutcomeJournalTest, ReportsWhatMayHaveMovedAnItemSinceTheBackup) {
  save_outcome(make_outcome("a"), make_position(0, 1));
  save_outcome(make_outcome("b", Outcome::KIND_UNKNOWN), make_position(0, 2));
  save_outcome(make_outcome("c"), make_position(0, 3));
  save_outcome(make_outcome("d", Outcome::KIND_FAILED), make_position(0, 3));
  EXPECT_EQ(journal->get_saved_generation(), 0);
  restore_ledger(7, make_position(0, 2));
  EXPECT_EQ(list_unsaved_ids(), "bc");
  restart_robot();
  EXPECT_EQ(list_unsaved_ids(), "bc");
  EXPECT_EQ(journal->get_saved_generation(), 7);
  restore_ledger(9, make_position(7, 0));
  EXPECT_EQ(list_unsaved_ids(), "bca");
}

TEST_F(OutcomeJournalTest, SavedPicksOutliveARestartWithoutBeingReported) {
  save_outcome(make_outcome("a"), make_position(0, 1));
  journal->add_outcome(make_outcome("b"));
  flush_journal();
  restart_robot();
  EXPECT_EQ(list_unsaved_ids(), "b");
  restore_ledger(1, make_position(0, 0));
  EXPECT_EQ(list_unsaved_ids(), "ba");
}

TEST_F(OutcomeJournalTest, PickSavedByAVersion1LeaderIsReportedAfterAnyRestore) {
  save_outcome(make_outcome("a"), std::nullopt);
  restore_ledger(1, make_position(0, 100));
  EXPECT_EQ(list_unsaved_ids(), "a");
}

TEST_F(OutcomeJournalTest, ReportsEveryPermitThatARestartLeftWithoutAnOutcome) {
  boot_robot(1, 0);
  request_permit("a", 1);
  boot_robot(2, 1);
  EXPECT_EQ(get_reported_coverage().open_attempt().task_id(), "a");
  request_permit("b", 2);
  save_outcome(make_outcome("b"), make_position(0, 1));
  boot_robot(3, 2);
  EXPECT_FALSE(get_reported_coverage().has_open_attempt());
  EXPECT_EQ(list_unsaved_ids(), "");
  restore_ledger(1, make_position(0, 0));
  EXPECT_EQ(list_unsaved_ids(), "ab");
  EXPECT_EQ(get_reported_coverage().first_boot_count(), 1);
}

TEST_F(OutcomeJournalTest, CoverageRestartsWithAnOldCorruptOrEmptyFile) {
  boot_robot(1, 0);
  const std::string old_file = file;
  request_permit("a", 1);
  save_outcome(make_outcome("a"), make_position(0, 1));
  std::string corrupt_file = file;
  ++corrupt_file[old_file.size() + 10];
  for (const std::string& content : {old_file, corrupt_file, std::string()}) {
    file = content;
    boot_robot(2, 1);
    boot_robot(3, 1);
    EXPECT_EQ(get_reported_coverage().first_boot_count(), 2);
  }
}

TEST_F(OutcomeJournalTest, PermitOfADiscardedGenerationDoesNotHideAnOldFile) {
  boot_robot(1, 0);
  request_permit("a", 1);
  boot_robot(100, 1);
  journal->add_permit_request(make_outcome("b").key(), 1000, make_position(100, 0));
  flush_journal();
  const std::string old_file = file;
  boot_robot(2, 1);
  request_permit("c", 2);
  boot_robot(101, 1000);
  boot_robot(3, 2);
  EXPECT_EQ(get_reported_coverage().first_boot_count(), 1);
  file = old_file;
  boot_robot(4, 2);
  boot_robot(5, 2);
  EXPECT_EQ(get_reported_coverage().first_boot_count(), 4);
}

TEST_F(OutcomeJournalTest, StaysUnder10MiBWithTheLongestTaskIds) {
  constexpr std::uint32_t kGeneration = 1'800'000'000;
  journal->set_ledger_id(5);
  std::size_t max_file_bytes = 0;
  for (std::size_t index = 1; index < 3 * OutcomeJournal::kMaxSavedOutcomeCount / 2; ++index) {
    Outcome outcome = make_outcome(std::to_string(index));
    outcome.mutable_key()->mutable_task_id()->resize(128, 'x');
    outcome.mutable_key()->set_attempt(std::uint64_t{kGeneration} << 20);
    const proto::LedgerPosition position = make_position(kGeneration, index);
    journal->add_permit_request(outcome.key(), (std::uint64_t{kGeneration} << 32) + index,
                                position);
    journal->add_outcome(outcome);
    flush_journal();
    proto::SyncReply reply;
    *reply.add_saved_outcomes() = outcome.key();
    *reply.mutable_position() = *reply.add_feed_positions() = position;
    journal->handle_sync_reply(reply);
    flush_journal();
    max_file_bytes = std::max(max_file_bytes, file.size());
  }
  EXPECT_LT(max_file_bytes, 10 << 20);
}

TEST_F(OutcomeJournalTest, CoverageRestartsAfterABootWithoutPermitNumbers) {
  boot_robot(1, std::nullopt);
  EXPECT_EQ(get_reported_coverage().first_boot_count(), 1);
  boot_robot(3, 0);
  boot_robot(4, 0);
  EXPECT_EQ(get_reported_coverage().first_boot_count(), 3);
}

TEST_F(OutcomeJournalTest, CoverageRestartsIfTheBackupLacksADroppedPick) {
  boot_robot(1, 0);
  for (std::size_t index = 0; index <= OutcomeJournal::kMaxSavedOutcomeCount; ++index) {
    save_outcome(make_outcome(std::to_string(index)), make_position(0, index + 1));
  }
  boot_robot(2, 0);
  restore_ledger(1, make_position(0, 10));
  EXPECT_EQ(get_reported_coverage().first_boot_count(), 1);
  restore_ledger(2, make_position(1, 0));
  EXPECT_EQ(get_reported_coverage().first_boot_count(), 2);
}

TEST_F(OutcomeJournalTest, CoverageContinuesIfAnEarlierGenerationHoldsTheDroppedPicks) {
  boot_robot(1, 0);
  for (std::size_t index = 0; index < OutcomeJournal::kMaxSavedOutcomeCount + 3; ++index) {
    save_outcome(make_outcome(std::to_string(index)), make_position(0, index + 1));
  }
  restore_ledger(1, make_position(0, 10));
  boot_robot(2, 0);
  proto::SyncRequest request;
  journal->get_coverage().fill_sync_request(request);
  EXPECT_EQ(request.dropped_position().pick_count(), 3);
  proto::SyncReply reply;
  *reply.mutable_position() = make_position(2, 10);
  *reply.mutable_restored_position() = make_position(1, 0);
  *reply.mutable_held_dropped_position() = request.dropped_position();
  journal->handle_sync_reply(reply);
  EXPECT_EQ(get_reported_coverage().first_boot_count(), 1);
}

TEST_F(OutcomeJournalTest, SetsAsideRecordsUntilTheirOwnerReturns) {
  const auto start_as = [&](std::uint16_t site_id, std::uint32_t robot_id,
                            std::uint64_t ledger_id) {
    identity = {SiteId{site_id}, RobotId{robot_id}};
    restart_robot();
    journal->set_ledger_id(ledger_id);
    flush_journal();
  };
  start_as(0, 0, 5);
  boot_robot(1, 0);
  save_outcome(make_outcome("a"), make_position(0, 1));
  journal->add_outcome(make_outcome("b"));
  flush_journal();
  for (const auto& [site_id, robot_id, ledger_id] :
       {std::array<std::uint16_t, 3>{1, 0, 5}, {0, 1, 5}, {0, 0, 6}}) {
    start_as(site_id, robot_id, ledger_id);
    EXPECT_EQ(get_reported_coverage().first_boot_count(), 0);
    restore_ledger(1, make_position(0, 0));
    EXPECT_EQ(list_unsaved_ids(), "");
    save_outcome(make_outcome("c"), make_position(1, 1));
  }
  start_as(0, 0, 5);
  EXPECT_EQ(get_reported_coverage().first_boot_count(), 0);
  EXPECT_EQ(list_unsaved_ids(), "b");
  restore_ledger(1, make_position(0, 0));
  EXPECT_EQ(list_unsaved_ids(), "ba");
}

using JournalKnownIssueTest = OutcomeJournalTest;

// Expected to fail: see journal/bugs/0.4.0/bug_journal_of_another_site.md.
TEST_F(JournalKnownIssueTest, JournalOfAnEarlierSdkBelongsToItsFirstUser) {
  // Robot 7 of site 0 wrote this file.
  const auto content =
      read_file(FLEETBRAIN_SOURCE_DIRECTORY "/tests/system/fixtures/files_3/journal");
  ASSERT_TRUE(content);
  file = *content;
  identity = {SiteId{1}, RobotId{8}};
  restart_robot();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_unsaved_ids(), "") << "foreign outcome",
                          "foreign outcome");
}

TEST_F(OutcomeJournalTest, NewKeyAndLedgerWithoutAnIdKeepTheOwner) {
  boot_robot(1, 0);
  journal->add_outcome(make_outcome("a"));
  EXPECT_FALSE(journal->set_ledger_id(5));
  flush_journal();
  ++identity.key_generation;
  boot_robot(2, 0);
  EXPECT_FALSE(journal->set_ledger_id(0));
  EXPECT_TRUE(journal->is_foreign_ledger(6));
  EXPECT_EQ(list_unsaved_ids(), "a");
  EXPECT_EQ(get_reported_coverage().first_boot_count(), 1);
}

TEST_F(OutcomeJournalTest, BlockedWriteCountsAsFailedAndBlocksTheNext) {
  journal->add_outcome(make_outcome("a"));
  journal->flush_records({});
  journal->add_outcome(make_outcome("b"));
  journal->flush_records(RobotTime{999ms});
  EXPECT_FALSE(journal->has_failed());
  journal->flush_records(RobotTime{1s});
  EXPECT_TRUE(journal->has_failed());
  EXPECT_EQ(parse_journal(file).outcomes.size(), 1);
  journal->handle_completion(RobotTime{2s}, true);
  EXPECT_FALSE(journal->has_failed());
  EXPECT_EQ(journal->list_unwritten_task_ids(), "\"b\"");
}

TEST_F(OutcomeJournalTest, RetainsTheNewestPicksInABoundedFile) {
  constexpr std::size_t kLimit = OutcomeJournal::kMaxSavedOutcomeCount;
  constexpr std::size_t kMaxRecordBytes = 40;
  std::size_t max_file_bytes = 0;
  for (std::size_t index = 0; index < 3 * kLimit; ++index) {
    save_outcome(make_outcome(std::to_string(index)), make_position(0, index + 1));
    max_file_bytes = std::max(max_file_bytes, file.size());
  }
  EXPECT_LE(max_file_bytes, 2 * kLimit * kMaxRecordBytes);
  EXPECT_LE(written_bytes / (3 * kLimit), 5 * kMaxRecordBytes);
  restore_ledger(1, make_position(0, 0));
  EXPECT_EQ(journal->get_unsaved_outcomes().size(), kLimit);
  EXPECT_EQ(journal->get_unsaved_outcomes().front().key().task_id(), std::to_string(2 * kLimit));
}

}  // namespace
}  // namespace fleetbrain
