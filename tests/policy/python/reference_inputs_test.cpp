#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "fixtures/policy_input.h"
#include "policy/python/python_policy.h"

namespace fleetbrain {
namespace {

// Longer than it takes to detect a broken process.
constexpr Duration kDetectionTime = 3500ms;

class ReferenceInputsTest : public testing::Test {
 protected:
  void SetUp() override {
    ClusterConfig config;
    config.policy.joints = {{"shoulder", JointType::kRevolute, -3, 3, 2, 10},
                            {"gripper", JointType::kGripper, 0, 0.125, 1, 10}};
    const std::vector<std::string> command{
        "env", std::string("PYTHONPATH=") + FLEETBRAIN_SOURCE_DIRECTORY + "/python",
        "/usr/bin/python3", "-B", "task_model_policy.py"};
    policy.emplace(PythonSettings{command, 60s, 60s}, config,
                   FLEETBRAIN_SOURCE_DIRECTORY "/tests/policy/python", BrainId{0},
                   /*worker_index=*/0, [](std::string_view) {});
    ASSERT_TRUE(policy->warm_up());
  }

  // Returns the error of the worker, or an empty string.
  std::string run_task(std::uint32_t robot_id, const std::string& task_id,
                       const std::string& effect = "") {
    const PolicyInput input = make_policy_input(robot_id, task_id, '"' + effect + '"');
    const Result<> result = policy->compute_chunks({&input, 1}, chunks);
    return result ? "" : result.error().message;
  }

  // Repeats the task until the worker fails, and returns its error, or until `timeout`.
  std::string repeat_task(std::uint32_t robot_id, const std::string& task_id,
                          const std::string& effect, Duration timeout = 20s) {
    const BrainTime deadline = read_brain_clock() + timeout;
    std::string error;
    while (error.empty() && read_brain_clock() < deadline) {
      error = run_task(robot_id, task_id, effect);
      std::this_thread::sleep_for(20ms);
    }
    return error;
  }

  std::optional<PythonPolicy> policy;
  std::vector<PolicyChunk> chunks{1};
};

TEST_F(ReferenceInputsTest, ProcessThatRaisesOnEveryTaskFailsAfterEachRestart) {
  ASSERT_EQ(run_task(0, "good"), "");
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    EXPECT_THAT(repeat_task(1, "bad", "break_process"),
                testing::HasSubstr("illegal memory access"));
    ASSERT_TRUE(policy->warm_up());
  }
  EXPECT_EQ(run_task(0, "good"), "");
  EXPECT_TRUE(policy->get_input_faults().empty());
}

TEST_F(ReferenceInputsTest, BrokenProcessOfASingleRobotFails) {
  ASSERT_EQ(run_task(0, "first"), "");
  ASSERT_EQ(run_task(0, "second"), "");
  EXPECT_NE(repeat_task(0, "second", "break_process"), "");
}

TEST_F(ReferenceInputsTest, BadTaskKeepsTheWorkerAndIsCheckedOnce) {
  constexpr int kAttemptCount = 20;
  ASSERT_EQ(run_task(0, "good"), "");
  const float first_call_count = chunks[0].positions.at(0);
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    ASSERT_EQ(run_task(1, "bad", "raise"), "");
    ASSERT_EQ(policy->get_input_faults().size(), 1);
    EXPECT_EQ(policy->get_input_faults()[0].message, "ValueError: unknown item");
    EXPECT_TRUE(chunks[0].positions.empty());
  }
  ASSERT_EQ(run_task(0, "good"), "");
  // The worker repeats its example every 2 s, so the number of those calls is not fixed.
  EXPECT_LT(chunks[0].positions.at(0) - first_call_count, 2 * kAttemptCount);
  EXPECT_NE(repeat_task(1, "bad", "break_process"), "");
}

TEST_F(ReferenceInputsTest, TaskIsNoReferenceForItself) {
  ASSERT_EQ(run_task(0, "only"), "");
  EXPECT_EQ(repeat_task(0, "only", "break_robot", kDetectionTime), "");
}

TEST_F(ReferenceInputsTest, BadRobotIsComparedWithAnotherRobot) {
  for (const std::uint32_t bad_robot_id : {0U, 1U}) {
    ASSERT_NO_FATAL_FAILURE(SetUp());
    ASSERT_EQ(run_task(0, "first"), "");
    ASSERT_EQ(run_task(1, "second"), "");
    EXPECT_EQ(repeat_task(bad_robot_id, "third", "break_robot", kDetectionTime), "");
  }
}

TEST_F(ReferenceInputsTest, ReferenceThatANewProcessRefusesCausesOneRestart) {
  const std::string path = testing::TempDir() + "expired_task_" + std::to_string(getpid());
  ASSERT_EQ(run_task(0, path), "");
  std::ofstream(path).close();
  EXPECT_NE(repeat_task(1, "first", "raise"), "");
  EXPECT_TRUE(policy->warm_up());
  EXPECT_EQ(repeat_task(1, "second", "raise", kDetectionTime), "");
  std::filesystem::remove(path);
  // Further references that expire cause none.
  ASSERT_EQ(run_task(0, path), "");
  std::ofstream(path).close();
  EXPECT_EQ(repeat_task(1, "third", "raise", kDetectionTime), "");
  std::filesystem::remove(path);
}

TEST(ReferenceCheckTest, AnotherMessageCountsOnlyIfItRecursWhileNoTaskSucceeds) {
  ReferenceInputs references;
  BrainTime now{};
  const auto run_good_task = [&] {
    const PolicyInput input = make_policy_input(0, "good", "null");
    references.handle_batch(now, {&input, 1}, {});
  };
  const auto check_bad_task = [&](const std::string& task_id) {
    const PolicyInput input = make_policy_input(1, task_id, "null");
    InputFault fault;
    fault.has_raised = true;
    fault.message = "no data for " + task_id;
    now += 2s;
    EXPECT_NE(references.handle_batch(now, {&input, 1}, {&fault, 1}), nullptr);
    fault.message = "no data for good";
    return references.record_check(now, fault);
  };
  run_good_task();
  EXPECT_TRUE(check_bad_task("a"));
  EXPECT_TRUE(check_bad_task("b"));
  run_good_task();
  EXPECT_TRUE(check_bad_task("c"));
  EXPECT_TRUE(check_bad_task("d"));
  EXPECT_FALSE(check_bad_task("e"));
}

}  // namespace
}  // namespace fleetbrain
