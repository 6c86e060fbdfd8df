#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

class SafetyTest : public CheckerTest {
 protected:
  SafetyTest() { add_boot_until(1s); }
};

TEST_F(SafetyTest, AcceptsHandoverAndReboot) {
  add_cloud_control(1s, 2s, 2);
  power_off(2s);
  power_on(3s);
  add_fallback(3s, 3500ms);
  add_cloud_control(3500ms, 10s, 3);
  expect_no_violation();
  EXPECT_EQ(make_report().get_exit_status(), ExitStatus::kSuccess);
}

TEST_F(SafetyTest, AcceptsTickAtExpiry) {
  add_chunk(1s, 1745ms);
  expect_no_violation();
}

TEST_F(SafetyTest, DetectsTickAfterExpiry) {
  add_chunk(1s, 1750ms);
  expect_violation("P1: .* 5.000 ms after its expiry");
  const Report report = make_report();
  EXPECT_EQ(report.get_exit_status(), ExitStatus::kPromiseViolated);
  EXPECT_EQ(report.violations[0].robot, "north/0");
  EXPECT_EQ(report.violations[0].time, 1740ms);
}

TEST_F(SafetyTest, ChecksExpiryAtTheActualTimeOfALateTick) {
  add_event(TickRunEvent{1s, 0, 1, 1, add_exchange(1s - kDelay), 2s, 2s, 1});
  expect_violation("P1: .* after its expiry");
}

TEST_F(SafetyTest, DetectsFencedEpochAndInterleavedOwners) {
  add_cloud_control(1s, 1100ms, 2);
  add_cloud_control(1100ms, 1200ms, 1);
  expect_violation_among_others("P1: a chunk of epoch=1 ran after epoch=2");
  expect_violation_among_others("P6: brain=1 steered the robot again after brain=2");
}

TEST_F(SafetyTest, CountsRejectedZombieChunkOnce) {
  add_cloud_control(1s, 1200ms, 2);
  add_event(ReplyEvent{1050ms, 0, last_sequence, 1, 1});
  add_event(ReplyEvent{1051ms, 0, last_sequence, 1, 1});
  expect_no_violation();
  EXPECT_EQ(make_report().metrics.fenced_chunk_count, 1);
}

TEST_F(SafetyTest, DetectsChunkOfAnotherEpochThanItsRequest) {
  const std::uint64_t sequence = add_request(940ms, 2);
  add_event(ReplyEvent{950ms, 0, sequence, 1, 1});
  add_ticks(1s, 1100ms, 1, sequence);
  expect_violation("P1: .* requested under epoch=2");
}

TEST_F(SafetyTest, DetectsChunkThatNeverArrived) {
  add_ticks(1s, 1100ms, 1, add_request(940ms));
  expect_violation("P1: .* before a chunk of epoch=1 had arrived");
}

TEST_F(SafetyTest, DetectsChunkThatWasNeverRequested) {
  add_ticks(1s, 1100ms, 1, 999);
  expect_violation("P1: sequence=999 ran, but this boot never requested it");
}

TEST_F(SafetyTest, DetectsChunkThatMissesTheFirstTickAtItsStartTime) {
  add_fallback(1s, 1005ms);
  add_ticks(1005ms, 1100ms, 1, add_exchange(1s - kDelay));
  expect_violation("P2: .* first ran 5.000 ms after its start time");
}

TEST_F(SafetyTest, AcceptsLateStartAfterSkippedTicks) {
  add_ticks(1020ms, 1100ms, 1, add_exchange(1s - kDelay));
  expect_no_violation();
}

TEST_F(SafetyTest, UsesTheStampedStartTime) {
  add_fallback(1s, 1100ms);
  add_ticks(1100ms, 1200ms, 1, add_request(900ms));
  add_event(ReplyEvent{1050ms, 0, last_sequence, 1, 1});
  std::optional<Duration>& delay = std::get<ReplyEvent>(events.back()).delay;
  delay = 200ms;
  expect_no_violation();
  delay = 201ms;
  expect_violation("P2: .* 1.000 ms before its start time");
  delay = 149ms;
  expect_violation_among_others("P7: .* arrived 1.000 ms after its start time");
}

TEST_F(SafetyTest, AcceptsSecondCopyWithALaterStampAfterALateOne) {
  add_fallback(1s, 1100ms);
  add_ticks(1100ms, 1200ms, 1, add_exchange(900ms, 1, /*latency=*/100ms));
  add_event(ReplyEvent{1050ms, 0, last_sequence, 1, 1, true, 0, 200ms});
  expect_no_violation();
  EXPECT_GT(make_report().metrics.late_chunk_fraction, 0);
}

TEST_F(SafetyTest, ChunkThatStartsAtItsExpiryIsLate) {
  add_event(ReplyEvent{1050ms, 0, add_request(1s), 1, 1, true, 0, 799ms});
  EXPECT_EQ(make_report().metrics.late_chunk_fraction, 0);
  std::get<ReplyEvent>(events.back()).delay = 800ms;
  EXPECT_GT(make_report().metrics.late_chunk_fraction, 0);
}

TEST_F(SafetyTest, HeldChunkIsNoGoodputAndIsFallbackForAnActiveArm) {
  add_chunk(1s, 1100ms);
  const ReportMetrics computed = make_report().metrics;
  std::get<ReplyEvent>(events[events.size() - 2]).is_hold = true;
  const ReportMetrics held = make_report().metrics;
  EXPECT_DOUBLE_EQ(held.goodput_fraction, computed.goodput_fraction * 10 / 11);
  EXPECT_DOUBLE_EQ(held.held_chunk_fraction, 1.0 / 11);
  EXPECT_EQ(held.avoidable_fallback_ppm, computed.avoidable_fallback_ppm);
  add_event(ActivityEvent{900ms, 0, "task-0"});
  EXPECT_GT(make_report().metrics.avoidable_fallback_ppm, computed.avoidable_fallback_ppm);
  add_ticks(1100ms, 1750ms, 1, last_sequence);
  expect_violation("P1: .* after its expiry");
}

TEST_F(SafetyTest, ReportsOffPlanTicksOverMovingTicks) {
  add_event(TrackingEvent{-2s, 0, 1s, 200, 200});
  add_event(TrackingEvent{0s, 0, 1s, 200, 3});
  EXPECT_EQ(make_report().metrics.off_plan_ppm, 15'000);
}

TEST_F(SafetyTest, DetectsChunksOutOfOrder) {
  const std::uint64_t older = add_exchange(930ms);
  add_chunk(1s, 1100ms);
  add_ticks(1100ms, 1200ms, 1, older);
  expect_violation("P2: sequence=51 ran after sequence=52");
}

TEST_F(SafetyTest, DetectsChunkBeforeItsStartTime) {
  add_ticks(1s, 1100ms, 1, add_exchange(945ms));
  expect_violation("P2: .* 5.000 ms before its start time");
}

TEST_F(SafetyTest, DetectsEpochGoingBackwardAcrossReboot) {
  add_cloud_control(1s, 2s, 2);
  power_off(2s);
  power_on(3s);
  add_chunk(4s, 4100ms, 1);
  expect_violation("P2: a chunk of epoch=1 ran after epoch=2");
}

TEST_F(SafetyTest, DetectsSequenceReuseAfterReboot) {
  power_off(1s);
  power_on(3s);
  last_sequence = 0;
  add_request(4s);
  expect_violation("P2: sequence=1 was used for two observations");
}

TEST_F(SafetyTest, DetectsSequenceIssuedOutOfOrder) {
  add_request(2s);
  add_request(1s);
  expect_violation("P2: sequence=51 was issued after sequence=52");
}

TEST_F(SafetyTest, DetectsEpochWithTwoBrains) {
  add_event(GrantEvent{-4500ms, 0, 7, 2});
  add_event(GrantEvent{1s, 0, 7, 3});
  expect_violation("P6: epoch=7 names brain=2 and brain=3");
}

TEST_F(SafetyTest, DetectsSequenceSentToTwoBrains) {
  add_event(RequestEvent{1s, 0, add_request(1s), 2, 2, kDelay});
  expect_violation("P6: sequence=51 was sent under epoch=1 and under epoch=2");
}

TEST_F(SafetyTest, AcceptsChunkThatArrivesAtItsStartTime) {
  add_chunk(1s, 1100ms, 1, kDelay);
  expect_no_violation();
}

TEST_F(SafetyTest, DetectsLateChunkThatRuns) {
  add_ticks(1s, 1100ms, 1, add_exchange(930ms, 1, kDelay + 1ns));
  expect_violation("P7: .* after its start time");
}

TEST_F(SafetyTest, DetectsChunkThatOutlivesItsScene) {
  add_chunk(1s, 1100ms);
  add_event(SceneChangeEvent{1094ms, 0, 1});
  expect_violation("P7: .* 1.000 ms after a scene change");
}

TEST_F(SafetyTest, DetectsChunkInFlightDuringSceneChange) {
  add_event(SceneChangeEvent{1s, 0, 1});
  add_fallback(1s, 1060ms);
  add_chunk(1060ms, 1100ms);  // Observed at the instant of the change, with the old version.
  expect_violation("P7: .* after a scene change");
}

TEST_F(SafetyTest, AcceptsChunkRequestedAtTheInstantOfTheSceneChange) {
  add_event(SceneChangeEvent{1s, 0, 1});
  add_event(RequestEvent{1s, 0, 99, 1, 1, kDelay, 1});
  add_event(ReplyEvent{1040ms, 0, 99, 1, 1});
  add_fallback(1s, 1060ms);
  add_ticks(1060ms, 1100ms, 1, 99);
  expect_no_violation();
}

class LatenessTest : public SafetyTest {
 protected:
  void add_exchanges(int late_count) {
    add_fallback(1s, 10s);
    for (int index = 0; index < 100; ++index) {
      add_exchange(5s + index * 10ms, 1, index < late_count ? 2 * kDelay : kLatency);
    }
  }
};

TEST_F(LatenessTest, AcceptsOccasionalLateChunks) {
  add_exchanges(15);
  expect_no_violation();
}

TEST_F(LatenessTest, DetectsBrainThatSendsLateChunksAsARule) {
  add_exchanges(16);
  expect_violation("P5: brain=1 sent 16 late chunks of 100");
}

TEST_F(LatenessTest, IgnoresAChunkOnlyIfItsFirstCopyIsAReplay) {
  add_exchanges(15);
  add_event(ChunkReplayEvent{7s + 2 * kDelay, 0, add_exchange(7s, 1, 2 * kDelay)});
  add_event(ChunkReplayEvent{8s + 3 * kDelay, 0, add_exchange(8s, 1, 2 * kDelay)});
  expect_violation("P5: brain=1 sent 16 late chunks of 101");
}

TEST_F(LatenessTest, AcceptsLateChunksOnADegradedLink) {
  add_exchanges(100);
  add_fault({.kind = FaultKind::kWifiDegrade}, 4s, 9s);
  expect_no_violation();
}

TEST_F(SafetyTest, ReportsViolationThatTheSimulatorRecorded) {
  add_event(ViolationEvent{1s, "P3", "acknowledged before the sync"});
  expect_violation("P3: acknowledged before the sync");
}

}  // namespace
}  // namespace fleetbrain::sim
