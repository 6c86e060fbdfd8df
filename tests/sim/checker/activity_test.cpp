#include "sim/checker/checker_fixture.h"

namespace fleetbrain::sim {
namespace {

class ActivityTest : public CheckerTest {
 protected:
  void add_activity(Duration start, Duration end, const std::string& task_id = "task-0") {
    add_event(ActivityEvent{start, robot, task_id});
    add_event(ActivityEvent{end, robot, ""});
  }
  void add_submit(Duration time, const std::string& task_id, SubmitResult result,
                  std::int64_t pinned_robot_id = -1) {
    add_event(SubmitEvent{time, 0, 1ms, task_id, pinned_robot_id, result});
  }
};

TEST_F(ActivityTest, CountsFallbackOverActiveTicksOnly) {
  add_run_with_fallback(1s, 2s);
  add_activity(1500ms, 4s);
  add_event(SceneChangeEvent{1750ms, 0, 1});
  const ReportMetrics metrics = make_report().metrics;
  EXPECT_EQ(metrics.active_fraction, 0.25);
  EXPECT_EQ(metrics.active_fallback_ppm, 200'000);
  EXPECT_EQ(metrics.active_avoidable_fallback_ppm, 100'000);
  EXPECT_EQ(metrics.scene_hold_p50_ms, 250);
}

TEST_F(ActivityTest, ChunkBelongsToTheActivityAtItsObservationTime) {
  add_boot_until(5s);
  for (Duration time = 5s; time < 10s; time += 500ms) {
    add_chunk(time, time + 500ms);
  }
  add_activity(-1s, 5s);
  const ReportMetrics metrics = make_report().metrics;
  EXPECT_DOUBLE_EQ(*metrics.active_chunk_rate_hz, 51 / 5.0);
  EXPECT_DOUBLE_EQ(*metrics.idle_chunk_rate_hz, 9 / 5.0);
}

TEST_F(ActivityTest, PlanAgeCountsFromTheActivationAtTheEarliest) {
  add_boot_until(1s);
  add_chunk(1s, 1700ms);
  add_cloud_control(1700ms, 10s);
  add_activity(1500ms, 1700ms);
  EXPECT_EQ(make_report().metrics.active_plan_age_p99_ms, 195);
}

TEST_F(ActivityTest, ObservationSizeCoversActiveRequestsWhoseChunksRan) {
  add_run_with_fallback(3s, 4s);
  add_request(3500ms);
  add_activity(2s, 3900ms);
  for (Event& event : events) {
    if (auto* request = std::get_if<RequestEvent>(&event);
        request != nullptr && request->time > 0s) {
      request->observation_bytes = static_cast<std::uint32_t>(request->time / 10ms);
    }
  }
  const ReportMetrics metrics = make_report().metrics;
  EXPECT_EQ(metrics.active_observation_bytes_p10, 204);
  EXPECT_EQ(metrics.active_observation_bytes_mean, (204 + 284) / 2);
}

TEST_F(ActivityTest, TaskWaitsFromItsFirstRefusalUntilTheActivationThatGrasps) {
  add_boot_until(10s);
  add_submit(500ms, "task-0", SubmitResult::kUnknown);
  add_submit(1s, "task-0", SubmitResult::kRefused);
  add_submit(2s, "task-0", SubmitResult::kCreated);
  add_activity(2100ms, 2500ms);
  add_activity(3s, 6s);
  add_event(PickEvent{5s, 0, 0, "task-0", 2, PickStep::kGrasp});
  add_submit(1s, "pinned", SubmitResult::kCreated, 0);
  add_submit(-1s, "warmup", SubmitResult::kCreated);
  EXPECT_EQ(make_report().metrics.task_wait_p99_ms, 2000);

  add_submit(4s, "never grasped", SubmitResult::kCreated);
  power_off(11s);
  EXPECT_EQ(make_report().metrics.task_wait_p99_ms, 7000);
}

TEST_F(ActivityTest, ReportsTheTimeInWhichP4IsSuspended) {
  add_boot_until(10s);
  EXPECT_EQ(make_report().metrics.p4_suspended_fraction, 0);
  add_fault({.kind = FaultKind::kBrainPause}, 2s, 5s, {0, 1, 2, 3, 4});
  EXPECT_DOUBLE_EQ(make_report().metrics.p4_suspended_fraction, 0.3);
}

TEST_F(ActivityTest, LimitOnAMissingKeyIsAnErrorInARealRun) {
  add_boot_until(10s);
  scenario.expectations = {{"brain_cpu_us_per_chunk", true, 1000}};
  add_event(RealTimeEvent{});
  EXPECT_THAT(make_report().errors,
              testing::ElementsAre(testing::HasSubstr("brain_cpu_us_per_chunk")));
  add_event(BrainUsageEvent{10s, 0, 1ms, 1});
  EXPECT_EQ(make_report().get_exit_status(), ExitStatus::kSuccess);
}

}  // namespace
}  // namespace fleetbrain::sim
