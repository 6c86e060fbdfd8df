#include <gmock/gmock.h>

#include <thread>

#include "fixtures/policy_input.h"
#include "policy/python/python_policy.h"

namespace fleetbrain {
namespace {

using testing::HasSubstr;

class WorkerCacheTest : public testing::Test {
 protected:
  WorkerCacheTest() {
    config.policy.joints.resize(2);
    config.policy.cache = {.robot_mib = 1, .worker_mib = 8, .refresh_rate_hz = 2};
    config.control.horizon = 1min;
  }

  Result<> start_policy() {
    policy.emplace(
        PythonSettings{{"env", std::string("PYTHONPATH=") + FLEETBRAIN_SOURCE_DIRECTORY + "/python",
                        "/usr/bin/python3", "-B", "cache_policy.py"},
                       /*batch_timeout=*/60s},
        config, FLEETBRAIN_SOURCE_DIRECTORY "/tests/policy/python", BrainId{0}, /*worker_index=*/0,
        [](std::string_view /*text*/) {});
    return policy->warm_up();
  }

  PolicyInput make_input(std::uint32_t robot_id, const CacheUse& cache,
                         const std::string& task_id = "") {
    PolicyInput input = make_policy_input(robot_id, task_id);
    input.cache = cache;
    input.observation_time = observation_time;
    return input;
  }

  // Returns the state of the first chunk.
  std::string run_batch(const std::vector<PolicyInput>& inputs) {
    std::vector<PolicyChunk> chunks(inputs.size());
    EXPECT_TRUE(policy->compute_chunks(inputs, chunks));
    observation_time += 250ms;
    refresh_time = chunks[0].refresh_time;
    return chunks[0].state;
  }

  ClusterConfig config;
  std::optional<PythonPolicy> policy;
  RobotTime observation_time;
  Duration refresh_time{};
};

TEST_F(WorkerCacheTest, CacheLastsUntilItsSlotHasAnotherId) {
  ASSERT_TRUE(start_policy());
  EXPECT_EQ(run_batch({make_input(1, {.id = 7})}),
            "new=True frames=1 age=0.0 refreshes=1 freed=[]");
  EXPECT_GT(refresh_time, 0ns);
  EXPECT_EQ(run_batch({make_input(1, {.id = 7})}),
            "new=False frames=2 age=0.25 refreshes=1 freed=[]");
  EXPECT_EQ(refresh_time, 0ns);
  EXPECT_EQ(run_batch({make_input(1, {.id = 7, .needs_refresh = true})}),
            "new=False frames=3 age=0.0 refreshes=2 freed=[]");
  EXPECT_EQ(run_batch({make_input(2, {.id = 8})}),
            "new=True frames=1 age=0.0 refreshes=1 freed=[1]");
}

TEST_F(WorkerCacheTest, CalibrationLeavesTheRobotsCacheAlone) {
  ASSERT_TRUE(start_policy());
  PolicyInput input = make_input(1, {.id = 7});
  run_batch({input});
  input.is_calibration = true;
  EXPECT_THAT(run_batch({input}), HasSubstr("new=True frames=1"));
  EXPECT_THAT(run_batch({make_input(1, {.id = 7})}), HasSubstr("new=False frames=2"));
}

TEST_F(WorkerCacheTest, RerunNeverSeesWhatTheFailedCallWrote) {
  ASSERT_TRUE(start_policy());
  run_batch({make_input(1, {.id = 7})});
  EXPECT_THAT(run_batch({make_input(1, {.id = 7}), make_input(2, {8, 1}, "raise")}),
              HasSubstr("new=True frames=1"));
}

TEST_F(WorkerCacheTest, OversizedCacheRefusesOnlyItsRobot) {
  ASSERT_TRUE(start_policy());
  EXPECT_THAT(run_batch({make_input(1, {.id = 7}), make_input(2, {8, 1}, "grow")}),
              HasSubstr("frames=1"));
  EXPECT_THAT(policy->get_input_faults(),
              testing::ElementsAre(testing::FieldsAre(1, false, HasSubstr("2097152 bytes"))));
  EXPECT_THAT(run_batch({make_input(1, {.id = 7})}), HasSubstr("freed=[2]"));
}

TEST_F(WorkerCacheTest, UnusedCacheIsFreed) {
  config.control.horizon = 5ms;
  ASSERT_TRUE(start_policy());
  run_batch({make_input(1, {.id = 7})});
  std::this_thread::sleep_for(30ms);
  EXPECT_THAT(run_batch({make_input(2, {8, 1})}), HasSubstr("freed=[1]"));
}

TEST_F(WorkerCacheTest, ProgramAndConfigurationMustAgree) {
  config.policy.cache = {.robot_mib = 1, .worker_mib = 8};
  EXPECT_THAT(start_policy().error().message, HasSubstr("must be given together"));
  config.policy.cache.reset();
  EXPECT_THAT(start_policy().error().message, HasSubstr("need the table [policy.cache]"));
}

}  // namespace
}  // namespace fleetbrain
