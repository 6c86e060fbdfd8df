#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

using enum FaultKind;

// Brain 0 is at home, brains 1 and 2 are in a common region, and 3 and 4 in another site's home.
// The robot starts on brain 1.
class ZoneTest : public CheckerTest {
 protected:
  ZoneTest() {
    scenario.zones = {{"home", 1, 1},
                      {.name = "region", .brain_count = 2, .worker_count = 4, .start_delay = 1s},
                      {"other", 2, 1}};
    scenario.sites.push_back({.name = "south", .home_zone = 2});
  }

  void extend_run_to(Duration end) { events[2] = PhaseEvent{end, Phase::kDrain}; }
  // Stops every brain that the robot's site may use at 1 s, and has fallback until `end`.
  void add_shortage_until(Duration end) {
    extend_run_to(end);
    add_fault({.kind = kBrainPreempt}, 1s, std::nullopt, {0, 1, 2});
    events[3] = ReplicasEvent{-5s, 0, {}};
    add_boot_until(1s);
    add_fallback(1s, end);
    power_off(end);
  }
  [[nodiscard]] ReportMetrics get_metrics() const { return make_report().metrics; }
};

TEST_F(ZoneTest, AnotherSitesHomeIsNoCapacity) {
  add_shortage_until(20s);
  expect_no_violation();
}

TEST_F(ZoneTest, ShortageThatAnAutoscalerCanEndSuspendsP4ForTheStartDelayAndTenSeconds) {
  scenario.zones[1].max_brain_count = 3;
  add_shortage_until(20s);
  expect_violation("P4: still in fallback 8000 ms");
}

TEST_F(ZoneTest, ShortageSuspendsP4WhileNoBrainCanStart) {
  scenario.zones[1].max_brain_count = 3;
  add_fault({.kind = kZoneStockout, .zone = 1}, 0s, 5s);
  add_fault({.kind = kWanOutage, .zone = 1}, 15s, 20s);
  add_shortage_until(30s);
  expect_no_violation();
}

TEST_F(ZoneTest, FurtherBrainCountsFromTheEndOfItsStartDelay) {
  add_event(BrainStartEvent{4s, 5, 1, 1});
  add_shortage_until(10s);
  expect_violation("P4: still in fallback 5000 ms");
}

TEST_F(ZoneTest, RegionBehindACutLinkIsNoCapacity) {
  events[3] = ReplicasEvent{-5s, 0, {}};
  add_fault({.kind = kBrainKill}, 1s, std::nullopt, {0});
  add_fault({.kind = kWanDegrade, .zone = 0, .wan = {.max_packet_bytes = 200}}, 1s, 6s);
  add_run_with_fallback(1s, 8s);
  expect_no_violation();
  scenario.faults[1].wan.max_packet_bytes = 1000;
  expect_violation("P4: still in fallback 7000 ms");
}

TEST_F(ZoneTest, WanOutageExcusesNoFallbackAndCountsAsAFailover) {
  events[3] = ReplicasEvent{-5s, 0, {0}};
  add_fault({.kind = kWanOutage, .zone = 0}, 1s, 3s);
  add_boot_until(1s);
  add_fallback(1s, 5500ms);
  add_cloud_control(5500ms, 10s, 5);
  expect_violation("P4: still in fallback 2500 ms");
  EXPECT_EQ(get_metrics().avoidable_fallback_ppm, 450'000);
  EXPECT_EQ(get_metrics().failover_p99_ms, 4500);
}

TEST_F(ZoneTest, OnlyAPreemptionWithoutNoticeCountsAsAFailover) {
  add_fault({.kind = kBrainPreempt}, 1s, std::nullopt, {1});
  add_boot_until(1300ms);
  add_cloud_control(1300ms, 10s, 2);
  EXPECT_EQ(get_metrics().failover_p99_ms, 300);
  scenario.faults[0].notice = 1s;
  EXPECT_EQ(get_metrics().failover_p99_ms, 0);
}

TEST_F(ZoneTest, BillCountsBrainsThatStartDrainOrAreCutOff) {
  add_boot_until(10s);
  add_event(BrainStartEvent{5s, 5, 1, 1});
  add_fault({.kind = kBrainPreempt, .notice = 5s}, 1s, std::nullopt, {2});
  add_event(BrainExitEvent{3s, 2});
  add_fault({.kind = kBrainKill, .restart_after = 2s}, 1s, 3s, {3});
  add_fault({.kind = kBrainDrain, .restart_after = 3s}, 1s, 4s, {4});
  add_event(BrainExitEvent{3s, 4});
  add_fault({.kind = kWanOutage, .zone = 2}, 5s, 9s);
  EXPECT_NEAR(get_metrics().mean_brain_count, 1 + 1 + 0.3 + 0.8 + 0.9 + 0.5, 1e-9);
  EXPECT_NEAR(get_metrics().mean_worker_count, 1 + 4 * (1 + 0.3 + 0.5) + 0.8 + 0.9, 1e-9);
}

TEST_F(ZoneTest, WorstSiteAndHomeFractionCoverActiveArms) {
  scenario.sites[1].robot_count = 1;
  add_event(ActivityEvent{-1s, 0, "a"});
  add_boot_until(2s);
  add_cloud_control(2s, 10s, 5);
  robot = 1;
  add_event(PowerOnEvent{-5s, 1, 1, 0, 0});
  add_event(ActivityEvent{-1s, 1, "b"});
  add_fallback(-5s, 5s);
  add_cloud_control(5s, 10s, 3);
  const ReportMetrics metrics = get_metrics();
  EXPECT_EQ(metrics.active_avoidable_fallback_ppm, 250'000);
  EXPECT_EQ(metrics.worst_site_active_avoidable_fallback_ppm, 500'000);
  EXPECT_EQ(metrics.worst_site_active_chunk_rate_hz, 5);
  EXPECT_DOUBLE_EQ(*metrics.home_zone_fraction, 130.0 / 150);
}

TEST_F(ZoneTest, PickRateIsTheWorstWindowAgainstTheMeanArrivals) {
  extend_run_to(25s);
  scenario.tasks.per_robot_hour = 720;
  add_fault({.kind = kLoadChange, .factor = 4, .ramp = 10s}, 10s, std::nullopt);
  for (const Duration time : {1s, 2s, 11s, 12s, 13s}) {
    for (const PickStep step : {PickStep::kPlace, PickStep::kSaved}) {
      add_event(PickEvent{time, 0, 0, std::to_string(time.count()), 1, step});
    }
  }
  EXPECT_NEAR(get_metrics().worst_site_pick_rate_fraction, 3.0 / 5, 1e-9);
}

TEST_F(CheckerTest, ManyViolationsOfOnePromiseHideNoOther) {
  add_boot_until(10s);
  for (int index = 0; index < 20'000; ++index) {
    add_event(ViolationEvent{1s, "P4", "early"});
  }
  add_event(ViolationEvent{2s, "P3", "late"});
  const std::vector<std::string> violations = list_violations();
  EXPECT_EQ(violations.size(), 1001);
  EXPECT_EQ(violations.back(), "P3: late");
}

}  // namespace
}  // namespace fleetbrain::sim
