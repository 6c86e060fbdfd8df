#include <gmock/gmock.h>

#include "brain/brain_harness.h"

namespace fleetbrain {
namespace {

// Two workers, whose slow stage takes 12 + 9 ms for each robot.
class CacheTableTest : public testing::Test, protected BrainHarness {
 protected:
  struct Use {
    std::size_t worker_index;
    CacheUse cache;
  };

  int calibration_count = 0;

  CacheTableTest() : BrainHarness(2) {
    per_robot = 1ms;
    set_cache({.robot_mib = 1, .worker_mib = 64, .refresh_rate_hz = 2});
  }

  void set_cache(const CacheConfig& cache) {
    cache_config = cache;
    update_config({}, /*max_batch=*/static_cast<std::uint32_t>(std::min(cache.worker_mib, 32.0)));
  }

  void start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) override {
    const auto refresh_count = std::ranges::count_if(inputs, &PolicyInput::needs_refresh);
    const Duration refresh_time = refresh_count > 0 ? 12ms + 9ms * refresh_count : 0ms;
    batch_base = 6ms + refresh_time;
    modify_chunk = [=](const PolicyInput& /*input*/, PolicyChunk& chunk) {
      chunk.refresh_time = refresh_time;
    };
    for (const PolicyInput& input : inputs) {
      calibration_count += input.is_calibration ? 1 : 0;
      if (!input.is_calibration) {
        uses[input.robot_id.value].push_back({worker_index, input.cache.value_or(CacheUse{})});
      }
    }
    BrainHarness::start_batch(worker_index, std::move(inputs));
  }

  [[nodiscard]] std::size_t count_caches(std::uint32_t robot_id) const {
    std::set<std::uint64_t> ids;
    for (const Use& use : uses.at(robot_id)) {
      ids.insert(use.cache.id);
    }
    return ids.size();
  }

  std::map<std::uint32_t, std::vector<Use>> uses;
};

TEST_F(CacheTableTest, RobotsStayOnTheirWorkersAndRefreshAtTheStagesRate) {
  start_robots(40);
  run_for(20s);
  std::array<int, 2> robot_counts{};
  for (const auto& [robot_id, robot_uses] : uses) {
    ++robot_counts.at(robot_uses[0].worker_index);
    EXPECT_EQ(count_caches(robot_id), 1);
    EXPECT_TRUE(robot_uses[0].cache.needs_refresh);
    int refresh_count = 0;
    for (const Use& use : robot_uses) {
      ASSERT_EQ(use.worker_index, robot_uses[0].worker_index);
      ASSERT_TRUE(use.cache.needs_refresh || use.cache.age <= 1s);
      refresh_count += use.cache.needs_refresh ? 1 : 0;
    }
    EXPECT_NEAR(refresh_count, 38, 5);
    EXPECT_GT(robot_uses.size(), 185);
  }
  EXPECT_THAT(robot_counts, testing::Each(20));
  // At best a worker computes 29 robots in 100 ms: 6 + 29 + 12 + 9 * 29 / 5.
  EXPECT_NEAR(core->get_status(now).load, 40.0 / 58, 0.08);
}

TEST_F(CacheTableTest, NoCalibrationInterruptsTheOnlyCacheOfAWorker) {
  cache_config = {.robot_mib = 1, .worker_mib = 1};
  update_config({.rate_hz = 1, .min_rate_hz = 1, .horizon = 4s}, /*max_batch=*/1);
  start_robots(1);
  run_for(3s);
  calibration_count = 0;
  run_for(10s);
  EXPECT_EQ(calibration_count, 0);
  robots[0].is_running = false;
  run_for(15s);
  EXPECT_GT(calibration_count, 0);
}

TEST_F(CacheTableTest, MaximumAgeOverridesTheRate) {
  set_cache({.robot_mib = 1, .worker_mib = 64, .refresh_rate_hz = 1, .max_age = 250ms});
  start_robots(6);
  run_for(3s);
  for (const Use& use : uses.at(5)) {
    ASSERT_TRUE(use.cache.needs_refresh || use.cache.age <= 250ms);
  }
}

TEST_F(CacheTableTest, NewTaskSceneGapOrWorkerProcessMakesANewCache) {
  start_robots(1);
  Robot& robot = robots[0];
  const auto expect_cache_count = [&](std::size_t count) {
    run_for(3s);
    EXPECT_EQ(count_caches(0), count);
  };
  expect_cache_count(1);
  robot.has_task = true;
  expect_cache_count(2);
  robot.task_id = "another";
  expect_cache_count(3);
  robot.is_running = false;
  run_for(3s);
  robot.is_running = true;
  robot.next_request_time = now;
  expect_cache_count(4);
  crashes_next_batch = true;
  expect_cache_count(5);
  robot.is_running = false;
  proto::UplinkMessage message = make_request(robot);
  message.mutable_chunk_request()->set_scene_version(9);
  send_message(robot, message);
  expect_cache_count(6);
  EXPECT_TRUE(uses[0].back().cache.needs_refresh);
}

TEST_F(CacheTableTest, RobotsBeyondTheMemoryAreShedAndThoseWithATaskLast) {
  set_cache({.robot_mib = 1, .worker_mib = 3, .refresh_rate_hz = 2});
  start_robots(9);
  robots[8].has_task = true;
  run_for(3s);
  uses.clear();
  run_for(3s);
  EXPECT_EQ(uses.size(), 6);
  EXPECT_TRUE(uses.contains(8));
  for (const auto& [robot_id, robot_uses] : uses) {
    EXPECT_EQ(count_caches(robot_id), 1);
    EXPECT_LT(robot_uses.back().cache.slot_index, 3);
  }
  const BrainStatus status = core->get_status(now);
  EXPECT_EQ(status.shed_robot_count, 3);
  EXPECT_NEAR(status.load, 1.5, 0.01);
}

}  // namespace
}  // namespace fleetbrain
