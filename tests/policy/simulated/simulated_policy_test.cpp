#include "policy/simulated/simulated_policy.h"

#include <gtest/gtest.h>

#include <future>

#include "policy/simulated/batch_delay.h"
#include "policy/simulated/toy_arm.h"

namespace fleetbrain {
namespace {

Result<> compute_one_chunk(SimulatedPolicy& policy, PolicyChunk& chunk) {
  const PolicyInput input{.joint_positions = std::vector<float>(toy_arm::kJointCount, 0),
                          .horizon = 800ms};
  return policy.compute_chunks({&input, 1}, {&chunk, 1});
}

TEST(BatchDelayTest, MeanIncludesJitterOfMeanOneAndStalls) {
  const SimulatedPolicyConfig config{.jitter_sigma = 0.5, .stall_probability = 0.1};
  Random random(1);
  constexpr int kSampleCount = 100'000;
  Duration total{};
  for (int index = 0; index < kSampleCount; ++index) {
    total += draw_batch_delay(config, 8, random);
  }
  EXPECT_NEAR(to_milliseconds(total) / kSampleCount, 8 + 2 * 8 + 0.1 * 50, 0.3);
}

TEST(BatchDelayTest, ScalingMultipliesTheBatchTime) {
  Random random(1);
  const SimulatedPolicyConfig config{.jitter_sigma = 0, .stall_probability = 1};
  EXPECT_EQ(draw_batch_delay(scale_batch_delay(config, 3), 4, random), 3 * (16ms + 50ms));
}

TEST(SimulatedPolicyTest, WaitsForAtLeastTheUpdatedDelay) {
  SimulatedPolicy policy({.batch_base = 0ms}, 1);
  policy.update_config({.batch_base = 30ms, .jitter_sigma = 0});
  const Duration start_time = read_boot_clock();
  PolicyChunk chunk;
  ASSERT_TRUE(compute_one_chunk(policy, chunk));
  EXPECT_GE(read_boot_clock() - start_time, 30ms);
  EXPECT_FALSE(chunk.positions.empty());
}

TEST(SimulatedPolicyTest, CancelEndsTheWait) {
  SimulatedPolicy policy({.batch_base = 1h}, 1);
  PolicyChunk chunk;
  auto result = std::async(std::launch::async, [&] { return compute_one_chunk(policy, chunk); });
  policy.cancel_calls();
  EXPECT_FALSE(result.get());
}

}  // namespace
}  // namespace fleetbrain
