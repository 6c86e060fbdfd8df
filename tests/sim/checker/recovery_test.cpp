#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

using enum FaultKind;

class RecoveryTest : public CheckerTest {
 protected:
  [[nodiscard]] double get_recovery_ms() const { return make_report().metrics.recovery_max_ms; }
};

TEST_F(RecoveryTest, AcceptsRecoveryInExactlyTwoSeconds) {
  add_fault({.kind = kApOutage}, 1s, 3s);
  add_run_with_fallback(1100ms, 5s);
  expect_no_violation();
  EXPECT_EQ(get_recovery_ms(), 2000);
}

TEST_F(RecoveryTest, DetectsRecoveryOneTickLater) {
  add_fault({.kind = kApOutage}, 1s, 3s);
  add_run_with_fallback(1100ms, 5005ms);
  expect_violation("P4: still in fallback 2005 ms");
}

TEST_F(RecoveryTest, AppliesInAWifiOutageIfTheCellularPathCanCarryTheSite) {
  scenario.cellular = {.site_mbit_s = 0.001};
  add_fault({.kind = kApOutage}, 1s, 5s);
  add_run_with_fallback(1100ms, 5s);
  expect_no_violation();
  scenario.cellular.emplace();
  expect_violation("P4: still in fallback");
}

TEST_F(RecoveryTest, CellularOutageRestartsItOnlyForARobotOnThatPath) {
  scenario.cellular.emplace();
  add_fault({.kind = kBrainPause}, 1s, 2s, {1});
  add_fault({.kind = kCellularOutage}, 3500ms, 4s);
  add_run_with_fallback(1100ms, 5s);
  expect_violation("P4: still in fallback 3000 ms");
  add_event(CellularTrafficEvent{3s, 0, 1s, 5000});
  expect_no_violation();
}

TEST_F(RecoveryTest, DetectsRobotThatNeverRecovers) {
  add_fault({.kind = kBrainPause}, 1s, 3s, {1});
  add_boot_until(1s);
  add_fallback(1s, 10s);
  expect_violation("P4: still in fallback 7000 ms");
}

TEST_F(RecoveryTest, CountsFromAKillThatPrecedesTheFallback) {
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {1});
  add_boot_until(1s);
  add_chunk(1s, 1700ms);
  add_fallback(1700ms, 2500ms);
  add_cloud_control(2500ms, 10s, 2);
  EXPECT_EQ(get_recovery_ms(), 1500);
}

TEST_F(RecoveryTest, IgnoresFaultThatTheRobotHasSurvived) {
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {3});
  add_run_with_fallback(1500ms, 4s);
  expect_no_violation();
  EXPECT_EQ(get_recovery_ms(), 0);
  EXPECT_EQ(make_report().metrics.unexcused_fallback_max_ms, 2500);
}

TEST_F(RecoveryTest, RestartsAtARoamingGap) {
  add_fault({.kind = kApOutage}, 1s, 3s);
  add_event(RoamingGapEvent{4s, 0, 500ms});
  add_run_with_fallback(1100ms, 6s);
  expect_no_violation();
  EXPECT_EQ(get_recovery_ms(), 1500);
}

TEST_F(RecoveryTest, IsSuspendedWhileCapacityIsBelowDemand) {
  scenario.control.min_idle_rate_hz = 7.6;
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {0, 1});
  add_fault({.kind = kBrainSlow, .factor = 40}, 1s, 6s, {2, 3, 4});  // 7.5 Hz in all.
  add_run_with_fallback(1s, 8s);
  expect_no_violation();
  EXPECT_EQ(get_recovery_ms(), 7000);
  EXPECT_EQ(make_report().metrics.promised_recovery_max_ms, 2000);
}

TEST_F(RecoveryTest, IsSuspendedOnlyUnlessTheMinimumRatesFit) {
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {0, 1});
  add_fault({.kind = kBrainSlow, .factor = 40}, 1s, 6s, {2, 3, 4});  // 7.5 Hz in all.
  add_run_with_fallback(1s, 8s);
  scenario.control.min_rate_hz = 7.6;
  expect_violation("P4");  // The idle arm needs 2 / horizon, which is 2.5 Hz.
  add_event(ActivityEvent{0s, 0, "task-0"});
  expect_no_violation();
  scenario.control.min_rate_hz = 7.4;
  expect_violation("P4");
}

TEST_F(RecoveryTest, IsSuspendedWhileTheAccessPointCannotCarryTheMinimumSize) {
  add_fault({.kind = kApOutage}, 1s, 3s);
  add_run_with_fallback(1100ms, 8s);
  // 1.1 * 2.5 Hz * (1.15 * 20,000 + 1,000) bytes is 0.528 Mbit/s.
  scenario.control.observation_bytes = 60'000;
  scenario.control.min_observation_bytes = 20'000;
  scenario.wifi.access_point_mbit_s = 0.52;
  expect_no_violation();
  scenario.wifi.access_point_mbit_s = 0.53;
  expect_violation("P4");
  scenario.wifi.background_mbit_s = 0.01;
  expect_no_violation();
}

TEST_F(RecoveryTest, IsSuspendedWhileTheMinimumRatesNeedMoreThanAllTheTimeOfACell) {
  add_fault({.kind = kApOutage}, 1s, 3s);
  add_run_with_fallback(1100ms, 8s);
  scenario.wifi.model = WifiModel::kContention;
  const auto expect_limit = [&](std::uint32_t observation_bytes, double exchange_us) {
    SCOPED_TRACE(exchange_us);
    scenario.control.observation_bytes = observation_bytes;
    scenario.control.min_idle_rate_hz = 0.999e6 / exchange_us;
    expect_violation("P4");
    scenario.control.min_idle_rate_hz = 1.001e6 / exchange_us;
    expect_no_violation();
  };
  expect_limit(50'000, 500 + 16 * 58'500 / 360.3);
  expect_limit(60'000, 500 + 24 * 70'000 / 360.3);
  scenario.wifi.slow_station_fraction = 1;
  expect_limit(0, 500 + 16 * 1000 / 72.06);
}

TEST_F(RecoveryTest, IdleArmThatHoldsNeedsNoCapacityAndSendsNoTensors) {
  scenario.control.min_idle_rate_hz = 7.6;
  scenario.control.observation_bytes = 20'000;
  scenario.wifi.access_point_mbit_s = 0.067;  // 1.1 * 7.6 Hz * 1,000 bytes is 0.0669 Mbit/s.
  scenario.policy.idle_mode = IdleMode::kHold;
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {0, 1});
  add_fault({.kind = kBrainSlow, .factor = 40}, 1s, 6s, {2, 3, 4});  // 7.5 Hz in all.
  add_run_with_fallback(1s, 8s);
  expect_violation("P4");
  scenario.wifi.access_point_mbit_s = 0.066;
  expect_no_violation();
}

TEST_F(RecoveryTest, IdleArmThatHoldsNeedsNoUsableWorker) {
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {0, 1});
  add_fault({.kind = kBrainSlow, .factor = 300}, 1s, 7s, {2, 3, 4});
  add_run_with_fallback(1s, 8s);
  expect_no_violation();
  scenario.policy.idle_mode = IdleMode::kHold;
  expect_violation("P4");
}

TEST_F(RecoveryTest, IsNotSuspendedWhileCapacityCoversDemand) {
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {1});
  add_fault({.kind = kBrainSlow, .factor = 40}, 1s, 6s, {0, 2, 3, 4});  // 10 Hz in all.
  add_run_with_fallback(1s, 8s);
  expect_violation("P4");
  scenario.faults[1].factor = 41;  // A batch of one now takes more than half a horizon.
  expect_no_violation();
}

TEST_F(RecoveryTest, IsSuspendedWhileTheRobotNeedsAGrantAndTheLedgerHasNoQuorum) {
  add_event(GrantEvent{-4500ms, 0, 2, 2});
  add_fault({.kind = kBrainKill}, 1s, 6s, {1, 2, 3});
  add_run_with_fallback(1s, 8s);
  expect_no_violation();
}

TEST_F(RecoveryTest, IsNotSuspendedWhileTheStandbyIsUsable) {
  add_event(GrantEvent{-4500ms, 0, 4, 4});
  add_fault({.kind = kBrainKill}, 1s, 6s, {1, 2, 3});
  add_run_with_fallback(1s, 8s);
  expect_violation("P4");
}

TEST_F(RecoveryTest, GrantOfABrainThatShedsTheRobotIsNotUsable) {
  add_fault({.kind = kBrainKill}, 1s, 6s, {2, 3, 4});
  add_boot_until(1s);
  const std::uint64_t sequence = add_request(1s);
  add_fallback(1s, 8s);
  add_cloud_control(8s, 10s);
  expect_violation("P4");
  add_event(ReplyEvent{1040ms, 0, sequence, 1, 1, false, kShedReason});
  expect_no_violation();
}

TEST_F(RecoveryTest, RobotThatBootsAgainAfterARestoreHoldsNoGrant) {
  add_fault({.kind = kBrainKill}, 1s, 6s, {2, 3, 4});
  add_boot_until(1s);
  add_fallback(1s, 8s);
  last_sequence = std::uint64_t{1} << 32;
  add_cloud_control(8s, 10s, 6);
  expect_violation("P4");
  add_fault({.kind = kLedgerRestore}, -3s, -2s);
  expect_no_violation();
}

TEST_F(RecoveryTest, OnlyAnOutdatedBrainLeavesTheQuorumForItsVersion) {
  add_fault({.kind = kBrainKill}, 1s, 6s, {1, 2});
  add_run_with_fallback(1s, 8s);
  add_event(ReplicaOutdatedEvent{0s, 0, 0});
  expect_violation("P4");
  scenario.virtual_time.outdated_brain_count = 1;
  expect_no_violation();
}

TEST_F(RecoveryTest, LimitGrowsWithFailoversAndLossesOnlyAboveATurnaroundOf200Ms) {
  scenario.policy = {.delay = {.batch_base = 89ms, .per_robot = 0ms, .jitter_sigma = 0}};
  add_event(GrantEvent{-4500ms, 0, 2, 2});
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {1, 2});
  for (const std::uint64_t version : {1, 2, 3, 4}) {
    add_event(SceneChangeEvent{1500ms, 0, version});
  }
  add_run_with_fallback(1s, 3300ms);
  expect_violation("P4: .* limit 2000 ms");
  scenario.policy.delay.batch_base = 90ms;
  expect_violation("P4: .* limit 2222 ms");  // (1 + 3 * 2 + 4) * 202 ms.
  scenario.policy.delay.batch_base = 94ms;
  expect_no_violation();
}

TEST_F(RecoveryTest, OnlyTheCopyWithTheHigherBootCountMustRecover) {
  add_fault({.kind = kRobotClone, .count = 1}, 1s, std::nullopt, {}, {0});
  add_fault({.kind = kBrainKill}, 3s, std::nullopt, {4});
  add_boot_until(1s);
  add_fallback(1s, 10s);
  robot = 1;
  last_sequence = std::uint64_t{1} << 32;
  add_event(PowerOnEvent{1s, robot});
  add_fallback(1s, 2s);
  add_cloud_control(2s, 3s, 2);
  add_fallback(3s, 6s);
  add_cloud_control(6s, 10s, 2);
  expect_violation("P4: still in fallback 3000 ms");
}

TEST_F(RecoveryTest, TaskMustBeAssignedSoonAfterItsBackoff) {
  scenario.virtual_time.requires_full_recovery = true;
  add_boot_until(10s);
  add_event(PickEvent{24s, 0, 0, "task-0", /*attempt=*/4, PickStep::kAssigned});
  expect_no_violation();
  std::get<PickEvent>(events.back()).time = 25s;
  expect_violation("P5: .* waited 11000 ms beyond its backoff");
  add_event(ActivityEvent{15010ms, 0, "task-1"});
  add_event(ActivityEvent{15015ms, 0, ""});
  expect_no_violation();
}

TEST_F(RecoveryTest, ZoneMayWaitForATrialAfterFiveReportedFailures) {
  scenario.virtual_time.requires_full_recovery = true;
  scenario.tasks.zone_count = 1;
  add_boot_until(10s);
  add_event(SubmitEvent{
      .time = 1s, .task_id = "task-1", .pinned_robot_id = -1, .result = SubmitResult::kUnknown});
  add_event(PickEvent{30s, 0, 0, "task-1", /*attempt=*/1, PickStep::kAssigned});
  for (std::uint64_t attempt = 1; attempt <= 5; ++attempt) {
    expect_violation("P5: .* waited 20000 ms beyond its backoff");
    add_event(PickEvent{5s, 0, 0, "task-0", attempt, PickStep::kSpent});
  }
  expect_no_violation();
}

TEST_F(RecoveryTest, IsNotSuspendedWhileTheLedgerHasAQuorum) {
  add_event(GrantEvent{-4500ms, 0, 2, 2});
  add_fault({.kind = kBrainKill}, 1s, 6s, {1, 2});
  add_run_with_fallback(1s, 8s);
  expect_violation("P4");
}

TEST_F(RecoveryTest, MemberChangeStartsFromOneThatEndsAtTheSameInstant) {
  add_event(ReplicasEvent{500ms, 0, {0, 1}});
  add_event(ReplicasEvent{500ms, 0, {0, 1, 2, 3}});
  add_fault({.kind = kMemberChange, .count = 3}, 500ms, 7s);
  add_fault({.kind = kBrainKill}, 1s, 6s, {1});
  add_run_with_fallback(1s, 8s);
  expect_no_violation();
}

TEST_F(RecoveryTest, RestartedReplicaCannotCompleteAQuorumAlone) {
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {1, 2});
  add_fault({.kind = kBrainKill}, 1s, 2s, {3});
  add_run_with_fallback(1s, 10s);
  expect_no_violation();
}

TEST_F(RecoveryTest, PartitionOfAMajorityIntoTwoGroupsRemovesTheQuorum) {
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {1});
  add_fault({.kind = kPartition, .peers = PartitionPeers::kBrains}, 1s, 6s, {2, 3});
  add_run_with_fallback(1s, 8005ms);
  expect_violation("P4: still in fallback 2005 ms");
}

TEST_F(RecoveryTest, LossBetweenBrainsDoesNotRemoveTheQuorum) {
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {1});
  add_run_with_fallback(1s, 8s);
  scenario.virtual_time.peer_loss = 0.2;
  expect_violation("P4");
}

TEST_F(RecoveryTest, QuorumReturnsWithStalledDisks) {
  add_fault({.kind = kDiskSlow, .factor = 1000}, 1s, 3s, {2, 3});
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {1});
  add_run_with_fallback(1s, 8s);
  expect_violation("P4");
}

TEST_F(RecoveryTest, OnlyStalledDisksRemoveTheQuorum) {
  add_fault({.kind = kDiskSlow, .factor = 999}, 1s, 7s, {2, 3});
  add_fault({.kind = kBrainKill}, 1s, 7s, {1});
  add_run_with_fallback(1s, 8s);
  expect_violation("P4");
  scenario.faults[0].factor = 1000;
  expect_no_violation();
}

TEST_F(RecoveryTest, ColdStartIsMeasuredAndIsNoRecovery) {
  add_event(RoamingGapEvent{-4900ms, 0, 100ms});
  power_on(-5s);
  add_fallback(-5s, -1s);
  add_cloud_control(-1s, 10s);
  expect_no_violation();
  EXPECT_EQ(make_report().metrics.cold_start_ms, 4000);
}

}  // namespace
}  // namespace fleetbrain::sim
