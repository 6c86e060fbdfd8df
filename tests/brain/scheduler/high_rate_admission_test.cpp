#include <gtest/gtest.h>

#include <ranges>
#include <set>

#include "brain/brain_harness.h"
#include "brain/transport/read_pacer.h"

// The driver reports a high packet rate, and the policy is the limit: it computes 333 chunks a
// second, so 64 robots fit at the minimum rate of 5 Hz.
namespace fleetbrain {
namespace {

class HighRateAdmissionTest : public testing::Test, public BrainHarness {
 protected:
  HighRateAdmissionTest() {
    core->set_driver_limits(
        {.capacity_hz = 10'000, .read_delay = ReadPacer::kHighRateReadDelay, .spare_hz = 2500});
    start_robots(30);
    run_for(3s);
  }

  void measure_for(Duration duration) {
    reset_counts();
    run_for(duration);
  }
  // Of the robots from `first_index` to before `end_index`.
  [[nodiscard]] int sum_counts(int Robot::*count, std::size_t first_index,
                               std::size_t end_index) const {
    int sum = 0;
    for (std::size_t index = first_index; index < end_index; ++index) {
      sum += robots.at(index).*count;
    }
    return sum;
  }
  [[nodiscard]] int count_served_robots(SiteId site_id = SiteId{0}) const {
    return static_cast<int>(std::ranges::count_if(robots, [&](const Robot& robot) {
      return robot.identity.site_id == site_id && robot.chunk_count > 0;
    }));
  }
};

TEST_F(HighRateAdmissionTest, SurgeFillsTheFreeCapacityAndDisplacesNoRobotOfEqualRank) {
  start_robots(150);
  measure_for(3s);
  EXPECT_EQ(sum_counts(&Robot::go_local_count, 0, 30), 0);
  EXPECT_EQ(count_served_robots(), 64);
  EXPECT_EQ(core->get_status(now).shed_robot_count, 180 - 64);
  EXPECT_GE(sum_counts(&Robot::chunk_count, 0, 180), 0.9 * 3 * 333);
}

TEST_F(HighRateAdmissionTest, FirstRefusalsSpreadTheRetriesOverASecond) {
  start_robots(150);
  measure_for(1ms);
  std::set<std::int64_t> retry_deciseconds;
  for (const Robot& robot : robots | std::views::drop(64)) {
    ASSERT_EQ(robot.go_local_count, 1);
    const proto::GoLocal& refusal = robot.replies.back().go_local();
    EXPECT_EQ(refusal.reason(), proto::GoLocal::REASON_SHED);
    retry_deciseconds.insert(Duration{refusal.retry_after_ns()} / 100ms);
  }
  EXPECT_EQ(retry_deciseconds, (std::set<std::int64_t>{1, 2, 3, 4, 5, 6, 7, 8, 9}));
  // A robot that obeys a long retry time does not count as absent.
  run_for(900ms);
  EXPECT_EQ(core->get_status(now).robot_count, 180);
}

TEST_F(HighRateAdmissionTest, NominalRateReturnsWithinTwoSecondsAfterASurge) {
  start_robots(150);
  run_for(3s);
  for (Robot& robot : robots | std::views::drop(30)) {
    robot.is_running = false;
  }
  measure_for(2s);
  EXPECT_EQ(sum_counts(&Robot::go_local_count, 0, 30), 0);
  measure_for(1s);
  EXPECT_GE(sum_counts(&Robot::chunk_count, 0, 30), 0.9 * 30 * 10);
}

TEST_F(HighRateAdmissionTest, FreeCapacityGoesOnlyToRobotsThatStillSend) {
  start_robots(150);
  run_for(3s);
  // The robots that were served first leave, with those that were shed first.
  for (std::size_t index = 0; index < 120; ++index) {
    robots[index].is_running = index >= 30 && index < 64;
  }
  run_for(100ms);  // Their last chunks arrive.
  measure_for(900ms);
  EXPECT_EQ(count_served_robots(), 64);
}

TEST_F(HighRateAdmissionTest, RobotsWithTasksDisplaceOnlyAsManyRobotsWithout) {
  start_robots(150);
  run_for(3s);
  start_robots(10);
  for (Robot& robot : robots | std::views::drop(180)) {
    robot.has_task = true;
  }
  measure_for(2s);
  EXPECT_EQ(sum_counts(&Robot::go_local_count, 180, 190), 0);
  measure_for(1s);
  EXPECT_NEAR(sum_counts(&Robot::chunk_count, 180, 190), 50, 5);
  EXPECT_NEAR(count_served_robots(), 65, 1);
}

TEST_F(HighRateAdmissionTest, LateSiteGetsItsFraction) {
  start_robots(90);
  run_for(1s);
  start_robots(40, SiteId{1});
  run_for(3s);
  measure_for(1s);
  EXPECT_NEAR(count_served_robots(SiteId{0}), 48, 1);
  EXPECT_NEAR(count_served_robots(SiteId{1}), 16, 1);
}

TEST_F(HighRateAdmissionTest, SurgeFarBelowTheDriverLimitIsRefusedAtThatLimit) {
  for (Robot& robot : robots | std::views::drop(5)) {
    robot.is_running = false;
  }
  core->set_driver_limits(
      {.capacity_hz = 200, .read_delay = ReadPacer::kHighRateReadDelay, .spare_hz = 200});
  run_for(2s);
  start_robots(100);
  measure_for(2s);
  EXPECT_EQ(sum_counts(&Robot::go_local_count, 0, 5), 0);
  EXPECT_EQ(count_served_robots(), 38);
}

TEST_F(HighRateAdmissionTest, NewRobotsAreServedAtOnceAgainAtAnOrdinaryRate) {
  start_robots(150);
  run_for(3s);
  core->set_driver_limits({});
  run_for(1s);
  start_robots(1);
  measure_for(1ms);
  EXPECT_EQ(robots.back().go_local_count, 0);
  run_for(500ms);
  EXPECT_GT(robots.back().chunk_count, 0);
}

}  // namespace
}  // namespace fleetbrain
