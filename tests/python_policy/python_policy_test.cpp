#include "python_policy/python_policy.h"

#include <gmock/gmock.h>

#include <future>

#include "support/policy_input.h"

namespace fleetbrain {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class PythonPolicyTest : public testing::Test {
 protected:
  void create_policy(std::vector<std::string> command, Duration batch_timeout = 60s) {
    ClusterConfig config;
    config.policy.joints = {{"shoulder", JointType::kRevolute, -3, 3, 2, 10},
                            {"gripper", JointType::kGripper, 0, 0.125, 1, 10}};
    policy.emplace(PythonSettings{std::move(command), batch_timeout, 60s}, config,
                   FLEETBRAIN_SOURCE_DIRECTORY "/tests/python_policy", BrainId{0},
                   /*worker_index=*/5);
  }

  static std::vector<std::string> make_command(const std::string& argument = "") {
    return {"env",
            std::string("PYTHONPATH=") + FLEETBRAIN_SOURCE_DIRECTORY + "/python",
            "/usr/bin/python3",
            "-B",
            "scripted_policy.py",
            argument};
  }

  void start_policy(Duration batch_timeout = 60s) {
    create_policy(make_command(), batch_timeout);
    ASSERT_EQ(get_error(policy->warm_up()), "");
  }

  static std::string get_error(const Result<>& result) {
    return result ? "" : result.error().message;
  }

  // Runs one robot for each task id, with robot ids from 0, and returns the error message.
  std::string run_batch(std::initializer_list<const char*> task_ids) {
    std::vector<PolicyInput> inputs;
    for (const char* task_id : task_ids) {
      inputs.push_back(make_policy_input(static_cast<std::uint32_t>(inputs.size()), task_id));
    }
    chunks.resize(inputs.size());
    return get_error(policy->compute_chunks(inputs, chunks));
  }

  std::optional<PythonPolicy> policy;
  std::vector<Trajectory> chunks{1};
};

TEST_F(PythonPolicyTest, PassesTheWholeObservationAfterWarmingUpEveryBatchSize) {
  start_policy();
  PolicyInput input = make_policy_input(17, "describe", R"({"bin": 4})");
  input.tensors = {{"jpeg", ElementType::kOpaque, {}, "\x01\x02"},
                   {"\xff", ElementType::kUint8, {1 << 20}, std::string(1 << 20, 'x')},
                   {"empty", ElementType::kFloat64, {0}, ""},
                   {"depth", ElementType::kUint16, {2, 2}, std::string("\0\0\0\0\7\0\0\1", 8)}};
  ASSERT_EQ(get_error(policy->compute_chunks({&input, 1}, chunks)), "");
  EXPECT_EQ(chunks[0].step, 250ms);
  EXPECT_EQ(chunks[0].joint_count, 2);
  EXPECT_THAT(chunks[0].positions, ElementsAre(3, 17, 1, 0.0625, 0.5, 0, 1.0625, 0.0625, 0.25, 0,
                                               0.125, 0.5, 0.125, 1, 4, 0.125, 7, 256, 1, 2, 9, 5));
  EXPECT_TRUE(chunks[0].velocities.empty());
}

TEST_F(PythonPolicyTest, BadInputOrOutputRefusesOnlyThatRobot) {
  start_policy();
  ASSERT_EQ(run_batch({"", "raise", "\xff", "refuse", "nan", "", "shape", ""}), "");
  for (const int index : {0, 2, 5, 7}) {
    EXPECT_THAT(chunks[index].positions, ElementsAre(index, 0));
    EXPECT_THAT(chunks[index].velocities, ElementsAre(0.25, 0));
  }
  for (const int index : {1, 3, 4, 6}) {
    EXPECT_TRUE(chunks[index].positions.empty()) << index;
  }
}

TEST_F(PythonPolicyTest, FailedProcessIsReportedAndReplaced) {
  start_policy();
  for (const auto& [task_id, expected_error] :
       {std::pair{"crash", "signal 9"}, std::pair{"break", "out of accelerator memory"},
        std::pair{"garbage", "protocol version"}}) {
    EXPECT_THAT(run_batch({task_id}), HasSubstr(expected_error));
    EXPECT_THAT(run_batch({""}), HasSubstr("not running"));
    ASSERT_EQ(get_error(policy->warm_up()), "");
    EXPECT_EQ(run_batch({""}), "");
  }
}

TEST_F(PythonPolicyTest, HungProcessTimesOut) {
  start_policy(/*batch_timeout=*/100ms);
  EXPECT_THAT(run_batch({"hang"}), HasSubstr("timed out (timeout 100 ms;"));
  EXPECT_EQ(get_error(policy->warm_up()), "");
}

TEST_F(PythonPolicyTest, CancelEndsABlockedCall) {
  start_policy(/*batch_timeout=*/1h);
  auto call = std::async(std::launch::async, [&] { return run_batch({"hang"}); });
  policy->cancel_calls();
  EXPECT_THAT(call.get(), HasSubstr("cancelled"));
}

TEST_F(PythonPolicyTest, WarmUpNamesTheCauseOfItsFailure) {
  create_policy(make_command("broken"));
  EXPECT_THAT(get_error(policy->warm_up()), HasSubstr("RuntimeError: out of accelerator memory"));
  create_policy({"./absent"});
  EXPECT_THAT(get_error(policy->warm_up()), HasSubstr("cannot start ./absent: No such file"));
  create_policy({"sh", "-c", "exit 7"});
  EXPECT_THAT(get_error(policy->warm_up()), HasSubstr("(ended with exit status 7)"));
  create_policy(make_command("no_list"));
  EXPECT_THAT(get_error(policy->warm_up()), HasSubstr("returned NoneType, expected a list"));
}

}  // namespace
}  // namespace fleetbrain
