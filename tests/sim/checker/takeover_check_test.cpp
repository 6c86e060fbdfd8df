#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

using testing::HasSubstr;

// The operator's epoch is 5, and its one observation is at 3 s.
class TakeoverCheckTest : public CheckerTest {
 protected:
  void SetUp() override {
    add_boot_until(2s);
    add_event(TakeoverEvent{3s, 0, TakeoverStep::kObservation, 5, 1000});
  }

  std::string run_chunk(Duration start, Duration end, std::uint64_t epoch) {
    add_fallback(2s, start);
    add_event(TickRunEvent{start, 0, static_cast<std::uint32_t>((end - start) / kTickPeriod), epoch,
                           1000});
    add_fallback(end, 10s);
    std::string messages;
    for (const Violation& violation : make_report().violations) {
      messages += violation.promise == "P4" ? "" : violation.message;
    }
    return messages;
  }
  void add_command() { add_event(TakeoverEvent{3050ms, 0, TakeoverStep::kCommand, 5, 1000}); }
};

TEST_F(TakeoverCheckTest, AcceptsACommandWithinItsHorizon) {
  add_command();
  EXPECT_EQ(run_chunk(3100ms, 3s + scenario.control.horizon, 5), "");
}

TEST_F(TakeoverCheckTest, FindsMotionWithoutACommand) {
  EXPECT_THAT(run_chunk(3100ms, 3200ms, 5), HasSubstr("without a command"));
}

TEST_F(TakeoverCheckTest, FindsAnExpiredCommand) {
  add_command();
  EXPECT_THAT(run_chunk(3100ms, 3020ms + scenario.control.horizon, 5),
              HasSubstr("after its expiry"));
}

TEST_F(TakeoverCheckTest, FindsAChunkOfALowerEpoch) {
  EXPECT_THAT(run_chunk(3100ms, 3200ms, 2), HasSubstr("while an operator held the robot"));
}

// An operator holds the robot from 2 s to 9 s, and the ledger is restored from 4 s to 5 s.
class LostTakeoverTest : public TakeoverCheckTest {
 protected:
  // The robot restarts at 6 s, and then runs the policy's chunks.
  bool has_ownership_violation(DiskState disk = DiskState::kKeep) {
    scenario.virtual_time.journal_failure_fraction = 0.3;
    add_fault({.kind = FaultKind::kRobotTakeover}, 2s, 9s, {}, {0});
    add_fault({.kind = FaultKind::kLedgerRestore}, 4s, 5s);
    add_fault({.kind = FaultKind::kRobotRestart, .disk = disk}, 5500ms, 6s, {}, {0});
    add_fallback(2s, 5500ms);
    power_off(5500ms);
    power_on(6s);
    add_fallback(6s, 7s);
    add_cloud_control(7s, 10s, /*epoch=*/6);
    return std::ranges::any_of(list_violations(), [](const std::string& violation) {
      return violation.find("while an operator held the robot") != std::string::npos;
    });
  }
};

TEST_F(LostTakeoverTest, FindsALossWithoutAFailedWrite) { EXPECT_TRUE(has_ownership_violation()); }

TEST_F(LostTakeoverTest, FindsALossIfOnlyLaterWritesFailed) {
  add_event(JournalLossEvent{6s, 0, /*first_failure_time=*/3100ms});
  EXPECT_TRUE(has_ownership_violation());
}

TEST_F(LostTakeoverTest, AcceptsALossIfNoWriteOfTheTakeoverSucceeded) {
  add_event(JournalLossEvent{6s, 0, /*first_failure_time=*/2990ms});
  EXPECT_FALSE(has_ownership_violation());
}

TEST_F(LostTakeoverTest, AcceptsALossAfterABootFromAnEmptyDisk) {
  EXPECT_FALSE(has_ownership_violation(DiskState::kEmpty));
}

TEST_F(CheckerTest, LateReleaseExcusesFallbackOnlyAfterAResetThatCanHaveRestoredTheTakeover) {
  add_run_with_fallback(2s, 8s);
  add_fault({.kind = FaultKind::kRobotTakeover}, 2s, 3s, {}, {0});
  add_event(TakeoverEvent{7900ms, 0, TakeoverStep::kLateRelease});
  add_fault({.kind = FaultKind::kLedgerRestore}, 500ms, 1s);
  expect_violation("P4: still in fallback");
  add_fault({.kind = FaultKind::kLedgerRestore}, 3500ms, 4s);
  expect_no_violation();
}

}  // namespace
}  // namespace fleetbrain::sim
