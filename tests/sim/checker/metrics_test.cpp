#include "checker_fixture.h"
#include "sim/checker/histogram.h"

namespace fleetbrain::sim {
namespace {

using MetricsTest = CheckerTest;
using testing::ElementsAre;
using testing::HasSubstr;

// One tick of one robot's 10 s.
constexpr double kTickPpm = 500;

TEST_F(MetricsTest, MeasuresSteadyCloudControl) {
  add_boot_until(11s);
  add_event(TrafficEvent{-500ms, 0, 1s, 2000, 4000});
  add_event(TrafficEvent{500ms, 0, 1s, 3000, 0});
  add_event(BrainUsageEvent{10s, 0, 3ms, 5 << 20});
  add_event(BrainUsageEvent{10s, 1, 7ms, 30 << 20});
  const ReportMetrics metrics = make_report().metrics;
  EXPECT_EQ(metrics.tick_count, 2000);
  EXPECT_EQ(metrics.fallback_ppm, 0);
  EXPECT_DOUBLE_EQ(metrics.chunk_rate_hz, 10);
  EXPECT_DOUBLE_EQ(metrics.load, 10 / (5 * 8 / 0.024));
  EXPECT_DOUBLE_EQ(metrics.goodput_fraction, metrics.load);
  EXPECT_EQ(metrics.latency_p50_ms, 40);
  EXPECT_EQ(metrics.plan_age_p99_ms, 155);
  EXPECT_DOUBLE_EQ(metrics.uplink_bytes_per_robot_s, 400);
  EXPECT_DOUBLE_EQ(metrics.downlink_bytes_per_robot_s, 200);
  EXPECT_EQ(metrics.brain_cpu_us_per_chunk, 100);
  EXPECT_EQ(metrics.brain_rss_max_mib, 30);
}

TEST_F(MetricsTest, ExcusesLinkFallbackFromHorizonLessGraceUntilGraceAfterTheGap) {
  add_fault({.kind = FaultKind::kApOutage}, 1s, 3s);
  add_run_with_fallback(1540ms, 3270ms);  // Excused: 1550 ms to 3250 ms, both included.
  const ReportMetrics metrics = make_report().metrics;
  EXPECT_EQ(metrics.link_fallback_ppm, 341 * kTickPpm);
  EXPECT_EQ(metrics.avoidable_fallback_ppm, 5 * kTickPpm);
  EXPECT_EQ(metrics.fallback_ppm, 346 * kTickPpm);
  EXPECT_EQ(metrics.worst_robot_avoidable_ms, 25);
  EXPECT_DOUBLE_EQ(metrics.mode_switches_per_robot_minute, 6);
  EXPECT_DOUBLE_EQ(metrics.chunk_rate_hz, (10 + 68) / 8.0);
}

TEST_F(MetricsTest, CellularPathLeavesOnlyTheOutageOfBothAsAnExcuse) {
  scenario.cellular.emplace();
  add_fault({.kind = FaultKind::kApOutage}, 1s, 3s);
  add_event(RoamingGapEvent{1s, 0, 2s});
  add_run_with_fallback(1540ms, 3270ms);
  EXPECT_EQ(make_report().metrics.avoidable_fallback_ppm, 346 * kTickPpm);
  EXPECT_DOUBLE_EQ(make_report().metrics.chunk_rate_hz, (16 + 68) / 10.0);
  add_fault({.kind = FaultKind::kCellularOutage}, 2s, 8s);  // Excused: 2550 ms to 3250 ms.
  EXPECT_EQ(make_report().metrics.link_fallback_ppm, 141 * kTickPpm);
}

TEST_F(MetricsTest, MeasuresTheCellularFractionOfTheBytes) {
  add_boot_until(11s);
  add_event(TrafficEvent{1s, 0, 1s, 3000, 1000});
  add_event(CellularTrafficEvent{1s, 0, 1s, 1000});
  EXPECT_DOUBLE_EQ(make_report().metrics.cellular_bytes_fraction, 0.25);
}

TEST_F(MetricsTest, ShortRoamingGapExcusesNothing) {
  add_event(RoamingGapEvent{1s, 0, 290ms});
  add_run_with_fallback(1500ms, 1600ms);
  EXPECT_EQ(make_report().metrics.avoidable_fallback_ppm, 20 * kTickPpm);
}

TEST_F(MetricsTest, ExcusesByTheFirstRuleThatFits) {
  power_on(0s);
  add_event(RoamingGapEvent{0s, 0, 2s});
  add_event(SceneChangeEvent{2100ms, 0, 1});
  add_fallback(0s, 10s);
  const ReportMetrics metrics = make_report().metrics;
  EXPECT_EQ(metrics.power_on_fallback_ppm, 401 * kTickPpm);
  EXPECT_EQ(metrics.link_fallback_ppm, 50 * kTickPpm);
  EXPECT_EQ(metrics.scene_fallback_ppm, 20 * kTickPpm);
  EXPECT_EQ(metrics.mode_switches_per_robot_minute, 0);
}

TEST_F(MetricsTest, SkippedTicksAreFallbackOnlyAfterTheHeldChunksExpire) {
  add_boot_until(1s);
  add_exchange(950ms);  // Held, never run, and expires at 1750 ms.
  add_cloud_control(2s, 10s);
  const ReportMetrics metrics = make_report().metrics;
  EXPECT_EQ(metrics.tick_count, 2000);
  EXPECT_EQ(metrics.avoidable_fallback_ppm, 50 * kTickPpm);
  EXPECT_DOUBLE_EQ(metrics.late_tick_fraction, 0.1);
}

TEST_F(MetricsTest, SecondCopyOfALateChunkCoversNoSkippedTick) {
  add_boot_until(1s);
  const std::uint64_t sequence = add_exchange(950ms, 1, /*latency=*/100ms);
  add_cloud_control(2s, 10s);
  const double expected_ppm = make_report().metrics.avoidable_fallback_ppm;
  add_event(ReplyEvent{1100ms, 0, sequence, 1, 1, true, 0, 200ms});
  EXPECT_EQ(make_report().metrics.avoidable_fallback_ppm, expected_ppm);
}

TEST_F(MetricsTest, PoweredOffTimeHasNoTicks) {
  add_boot_until(1s);
  power_off(1s);
  power_on(9s);
  add_fallback(9s, 10s);
  EXPECT_EQ(make_report().metrics.tick_count, 400);
}

TEST_F(MetricsTest, ClassifiesEachRequestOnce) {
  add_run_with_fallback(0s, 10s);  // Its last request precedes the measured time.
  add_event(ReplyEvent{1500ms, 0, add_exchange(1s), 1, 1});
  add_exchange(2s, 1, 70ms);
  add_event(ReplyEvent{3010ms, 0, add_request(3s), 1, 1, false, 2});
  add_request(4s);
  const ReportMetrics metrics = make_report().metrics;
  EXPECT_EQ(metrics.late_chunk_fraction, 0.5);
  EXPECT_EQ(metrics.unanswered_fraction, 0.25);
  EXPECT_EQ(metrics.go_local_count, 1);
  EXPECT_EQ(metrics.latency_p99_ms, 70);
}

TEST_F(MetricsTest, ComparesBystanderLatencyAfterAndBeforeAnOutage) {
  scenario.sites[0].robot_count = 2;
  add_fault({.kind = FaultKind::kApOutage}, 5s, 6s);
  add_boot_until(5s);
  add_cloud_control(5s, 10s, 1, 59ms);
  robot = 1;
  add_boot_until(5100ms);
  add_cloud_control(5100ms, 10s, 2, 50ms);
  const ReportMetrics metrics = make_report().metrics;
  EXPECT_DOUBLE_EQ(metrics.bystander_p99_ratio, 1.25);
  EXPECT_EQ(metrics.owner_changes_per_robot, 0.5);
}

TEST_F(MetricsTest, GoodputExcludesStoppedBrains) {
  add_fault({.kind = FaultKind::kBrainKill}, 0s, 5s, {2, 3});
  add_boot_until(10s);
  const ReportMetrics metrics = make_report().metrics;
  EXPECT_DOUBLE_EQ(metrics.goodput_fraction, metrics.load * 5 / 4);
}

TEST_F(MetricsTest, ReportsMotionPeaksByTransition) {
  add_boot_until(10s);
  add_event(MotionEvent{1s, 0, Transition::kHandover, 0.5, 0.25});
  add_event(MotionEvent{2s, 0, Transition::kFallbackEntry, 0.125, 1});
  const ReportMetrics metrics = make_report().metrics;
  EXPECT_EQ(metrics.handover_acceleration_ratio, 0.25);
  EXPECT_EQ(metrics.fallback_entry_position_jump_ratio, 0.125);
  EXPECT_EQ(metrics.position_jump_ratio, 0.5);
  EXPECT_EQ(metrics.acceleration_ratio, 1);
}

TEST_F(MetricsTest, EvaluatesLimitsInclusively) {
  add_boot_until(10s);
  scenario.expectations = {
      {"tick_count", true, 2000}, {"tick_count", false, 2000}, {"brain_rss_max_mib", true, 1}};
  EXPECT_EQ(make_report().get_exit_status(), ExitStatus::kSuccess);
  scenario.expectations.push_back({"tick_count", false, 2001});
  EXPECT_EQ(make_report().get_exit_status(), ExitStatus::kLimitMissed);
}

TEST_F(MetricsTest, ReportsUnappliedFaultAndMissingRobot) {
  add_boot_until(10s);
  scenario.faults.push_back({.kind = FaultKind::kBrainKill});
  scenario.sites[0].robot_count = 2;
  const Report report = make_report();
  EXPECT_THAT(report.errors, ElementsAre("fault 0 (brain_kill brain:0) was not applied",
                                         HasSubstr("1 of the scenario's 2 robots")));
  EXPECT_EQ(report.get_exit_status(), ExitStatus::kError);
}

TEST_F(MetricsTest, ResultDependsOnNeitherThreadCountNorEventOrder) {
  scenario.sites[0].robot_count = 40;
  for (robot = 0; robot < 40; ++robot) {
    add_run_with_fallback(1s, 1s + (robot + 1) * 10ms);
  }
  const Report expected = make_report();
  std::ranges::reverse(events);
  const Report actual = make_report(4);
  EXPECT_EQ(actual.history_hash, expected.history_hash);
  EXPECT_EQ(actual.metrics.avoidable_fallback_ppm, expected.metrics.avoidable_fallback_ppm);
  EXPECT_EQ(actual.worst_robots, expected.worst_robots);
  add_event(RoamingGapEvent{});
  EXPECT_NE(make_report().history_hash, expected.history_hash);
}

TEST(HistogramTest, QuantileIsAtMostOnePartInAThousandHigh) {
  Histogram histogram;
  for (int value = 1; value <= 10'000; ++value) {
    histogram.add_sample(value * 1ms);
  }
  for (const double quantile : {0.0001, 0.001, 0.5, 0.99, 1.0}) {
    EXPECT_GE(histogram.get_quantile_ms(quantile), quantile * 10'000);
    EXPECT_LE(histogram.get_quantile_ms(quantile), quantile * 10'010);
  }
}

}  // namespace
}  // namespace fleetbrain::sim
