#include "policy/python/python_policy.h"

#include <gmock/gmock.h>

#include <csignal>
#include <future>

#include "fixtures/policy_input.h"

namespace fleetbrain {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

class PythonPolicyTest : public testing::Test {
 protected:
  void create_policy(std::vector<std::string> command, Duration batch_timeout = 60s) {
    config.policy.joints = {{"shoulder", JointType::kRevolute, -3, 3, 2, 10},
                            {"gripper", JointType::kGripper, 0, 0.125, 1, 10}};
    policy.emplace(PythonSettings{std::move(command), batch_timeout, warm_up_timeout}, config,
                   FLEETBRAIN_SOURCE_DIRECTORY "/tests/policy/python", BrainId{0},
                   /*worker_index=*/5, [this](std::string_view text) { output += text; });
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

  std::string output;  // Complete once the process has stopped.
  ClusterConfig config;
  Duration warm_up_timeout = 60s;
  std::optional<PythonPolicy> policy;
  std::vector<PolicyChunk> chunks{1};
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

TEST_F(PythonPolicyTest, WarmsUpEveryBatchSizeUnlessThePolicyNamesSome) {
  config.policy.max_batch = 40;
  for (const auto& [argument, expected_call_count] : {std::pair{"", 40}, std::pair{"padded", 3}}) {
    create_policy(make_command(argument));
    ASSERT_EQ(get_error(policy->warm_up()), "");
    ASSERT_EQ(run_batch({"count"}), "");
    EXPECT_EQ(chunks[0].positions.at(0), expected_call_count + 1);
  }
}

TEST_F(PythonPolicyTest, WarmUpTimeoutAppliesToEachBatchSize) {
  config.policy.max_batch = 110;  // Each call takes 0.1 s.
  warm_up_timeout = 10s;
  create_policy(make_command("slow"));
  EXPECT_EQ(get_error(policy->warm_up()), "");
  warm_up_timeout = 50ms;
  create_policy(make_command("slow"));
  EXPECT_THAT(get_error(policy->warm_up()), HasSubstr("timeout 50 ms"));
}

TEST_F(PythonPolicyTest, PassesEachRobotsPreviousPlan) {
  start_policy();
  std::vector<PolicyInput> inputs(3, make_policy_input(0, "continue"));
  inputs[0].previous_plan = {2, 125ms, {1, 2, 3, 4}, {5, 6, 7, 8}};
  inputs[2].previous_plan = {2, 250ms, {9, 10}};
  chunks.resize(inputs.size());
  ASSERT_EQ(get_error(policy->compute_chunks(inputs, chunks)), "");
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const Trajectory& plan = inputs[index].previous_plan;
    EXPECT_THAT(Trajectory(chunks[index]),
                FieldsAre(2, plan.step, plan.positions, plan.velocities));
  }
}

TEST_F(PythonPolicyTest, PassesContextOutputsAndState) {
  start_policy();
  std::vector inputs{
      make_policy_input(0, "attach", "{}"),
      make_policy_input(1, "attach",
                        "{'a': 5, 'b': [0, 0, True], 'c': {0.5: 2, 0.125: 1}, 'd': {}}"),
      make_policy_input(2, "attach", "{}")};
  inputs[0].state = "first";
  PolicyInput& input = inputs[2];
  input.state = "last";
  input.sequence = PlanSequence{UINT64_MAX};
  input.observation_time = RobotTime{1500ms};
  input.scene_version = 3;
  input.task = {"attach", "{}", /*has_permit=*/true, /*attempt=*/4, PickState::kInterrupted};
  input.is_calibration = true;
  chunks.resize(inputs.size());
  ASSERT_EQ(get_error(policy->compute_chunks(inputs, chunks)), "");
  EXPECT_EQ(chunks[0].state, "first 0 0.0 0 0 ASSIGNED CONTROL");
  EXPECT_EQ(chunks[1].state, "");
  EXPECT_THAT(chunks[1].outputs,
              ElementsAre(OutputSeries{"a", {{0ms, 5}}}, OutputSeries{"b", {{0ms, 0}, {500ms, 1}}},
                          OutputSeries{"c", {{125ms, 1}, {500ms, 2}}}));
  EXPECT_EQ(chunks[2].state, "last 18446744073709551615 1.5 3 4 INTERRUPTED CALIBRATION");
}

TEST_F(PythonPolicyTest, InvalidAttachmentRefusesOnlyThatRobot) {
  start_policy();
  for (const auto& [outputs, expected_error] :
       {std::pair{"{'grip force': 1}", "name 'grip force' is not"},
        std::pair{"{'a': 1e999}", "not finite"}, std::pair{"{'a': [[1, 2]]}", "shape (1, 2)"},
        std::pair{"{'a': {-1: 1}}", "time -1.0"}, std::pair{"{}", "expected at most 16384"}}) {
    std::vector inputs{make_policy_input(0, "attach", outputs),
                       make_policy_input(1, "attach", "{'a': 1}")};
    inputs[0].state.resize(kMaxPolicyStateBytes);
    chunks.resize(inputs.size());
    ASSERT_EQ(get_error(policy->compute_chunks(inputs, chunks)), "");
    ASSERT_EQ(policy->get_input_faults().size(), 1);
    EXPECT_THAT(policy->get_input_faults()[0], FieldsAre(0, false, HasSubstr(expected_error)));
    EXPECT_EQ(chunks[1].outputs.size(), 1);
  }
}

TEST_F(PythonPolicyTest, MarksTheExample) {
  start_policy();
  ASSERT_EQ(run_batch({}), "");
  ASSERT_EQ(run_batch({"purposes"}), "");
  EXPECT_EQ(chunks[0].state, "WARM_UP CALIBRATION CONTROL");
}

TEST_F(PythonPolicyTest, SplicesActionsOntoTheCommittedMotion) {
  start_policy();
  std::vector inputs{
      make_policy_input(0, "actions",
                        "[[1], 10, {'shoulder': 'velocity'}, {'a': [2, 2, 3]}, b's']"),
      make_policy_input(1, "actions", "[[1e4, 0], 10]"),
      make_policy_input(2, "actions", "[[1], 10, {'elbow': 'velocity'}]"),
      make_policy_input(3, "actions", "[[1], 10]"), make_policy_input(4, "hold")};
  chunks.resize(inputs.size());
  ASSERT_EQ(get_error(policy->compute_chunks(inputs, chunks)), "");
  for (const auto& [index, final_velocity] : {std::pair{0, 1.0}, std::pair{4, 0.0}}) {
    const PolicyChunk& chunk = chunks[index];
    ASSERT_GT(chunk.positions.size(), 2);
    EXPECT_THAT(std::vector(chunk.positions.begin(), chunk.positions.begin() + 2),
                ElementsAre(1.0625, 0.0625));
    EXPECT_EQ(chunk.velocities[0], 0.25);
    EXPECT_NEAR(chunk.velocities.end()[-2], final_velocity, 0.05);
    EXPECT_EQ(chunk.positions.back(), 0.0625);
  }
  ASSERT_THAT(
      chunks[0].outputs,
      ElementsAre(FieldsAre("a", ElementsAre(FieldsAre(0ms, 2), FieldsAre(testing::_, 3)))));
  // The third row is 0.3 beyond the observed position.
  EXPECT_NEAR(chunks[0].positions.at(2 * (chunks[0].outputs[0].samples[1].offset / chunks[0].step)),
              1.31, 0.03);
  EXPECT_EQ(chunks[0].state, "s");
  EXPECT_THAT(chunks[1].positions, testing::IsEmpty());
  EXPECT_THAT(policy->get_input_faults(),
              ElementsAre(FieldsAre(1, false, HasSubstr("joint \"shoulder\"")),
                          FieldsAre(2, false, HasSubstr("columns['elbow']")),
                          FieldsAre(3, false, HasSubstr("actions has shape (10, 1)"))));
}

TEST_F(PythonPolicyTest, RefusesInfinitiesAndAcceptsTheLargestValues) {
  start_policy();
  ASSERT_EQ(run_batch({"value=inf", "value=-inf", "value=3e38", "value=-3e38"}), "");
  const std::span<const InputFault> faults = policy->get_input_faults();
  EXPECT_THAT(std::vector(faults.begin(), faults.end()),
              ElementsAre(FieldsAre(0, false, HasSubstr("not finite")),
                          FieldsAre(1, false, HasSubstr("not finite"))));
  EXPECT_THAT(chunks[2].positions, ElementsAre(0, 3e38F));
  EXPECT_THAT(chunks[3].positions, ElementsAre(0, -3e38F));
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
  const std::span<const InputFault> faults = policy->get_input_faults();
  EXPECT_THAT(std::vector(faults.begin(), faults.end()),
              ElementsAre(FieldsAre(1, true, "RuntimeError: out of accelerator memory"),
                          FieldsAre(3, false, "the policy returned None"),
                          FieldsAre(4, false, HasSubstr("not finite")),
                          FieldsAre(6, false, HasSubstr("shape (1, 1)"))));
}

TEST_F(PythonPolicyTest, TellsATerminationFromACrash) {
  for (const auto& [script, expected] :
       {std::pair{"kill -TERM $$", true}, std::pair{"exit 143", true},
        std::pair{"kill -KILL $$", false}, std::pair{"exit 1", false}}) {
    create_policy({"sh", "-c", script});
    ASSERT_FALSE(policy->warm_up());
    EXPECT_EQ(policy->was_terminated(), expected) << script;
  }
}

TEST_F(PythonPolicyTest, CommandThatCannotStartIsNoTermination) {
  create_policy({"./absent.py"});
  EXPECT_THAT(get_error(policy->warm_up()), HasSubstr("cannot start"));
  EXPECT_FALSE(policy->was_terminated());
}

TEST_F(PythonPolicyTest, ExitBySigtermHandlerIsATermination) {
  for (const auto& [action, expected] : {std::pair{"terminate", true}, std::pair{"exit", false}}) {
    create_policy(make_command("sigterm_handler"));
    ASSERT_EQ(get_error(policy->warm_up()), "");
    const std::string error = run_batch({action});
    ASSERT_NE(error, "");
    EXPECT_EQ(policy->was_terminated(), expected) << error;
  }
}

TEST_F(PythonPolicyTest, RerunsEndBeforeTheBatchTimeout) {
  create_policy(make_command("slow"), /*batch_timeout=*/6s);
  ASSERT_EQ(get_error(policy->warm_up()), "");
  // A complete bisection takes 127 calls of 0.1 s.
  const std::vector<PolicyInput> inputs(64, make_policy_input(0, "raise"));
  chunks.resize(inputs.size());
  ASSERT_EQ(get_error(policy->compute_chunks(inputs, chunks)), "");
  EXPECT_EQ(std::ranges::count_if(policy->get_input_faults(), &InputFault::has_raised), 64);
}

TEST_F(PythonPolicyTest, BrokenPolicyFailsAlthoughItsExceptionTakesHalfOfTheTimeout) {
  create_policy(make_command("slow_raise"), /*batch_timeout=*/4500ms);
  ASSERT_EQ(get_error(policy->warm_up()), "");
  EXPECT_NE(run_batch({"break"}), "");
}

TEST_F(PythonPolicyTest, RepeatedCallGetsTheOriginalInput) {
  create_policy(make_command("in_place"));
  ASSERT_EQ(get_error(policy->warm_up()), "");
  ASSERT_EQ(run_batch({"count", "raise", "", "count"}), "");
  EXPECT_EQ(chunks[0].positions.at(1), 11);
  EXPECT_EQ(chunks[3].positions.at(1), 11);
}

TEST_F(PythonPolicyTest, InvalidChunkDoesNotRepeatTheCall) {
  start_policy();
  ASSERT_EQ(run_batch({"count", "nan", "shape", ""}), "");
  const float call_count = chunks[0].positions.at(0);
  ASSERT_EQ(run_batch({"count"}), "");
  EXPECT_EQ(chunks[0].positions.at(0), call_count + 1);
}

TEST_F(PythonPolicyTest, PolicyWithOnlyInvalidChunksFailsTheWorker) {
  start_policy();
  const BrainTime deadline = read_brain_clock() + 60s;
  std::string error;
  while (error.empty() && read_brain_clock() < deadline) {
    error = run_batch({"diverge"});
  }
  EXPECT_THAT(error, HasSubstr("not finite"));
}

TEST_F(PythonPolicyTest, IdleProcessIsFoundDeadAndLeavesNoDescendant) {
  start_policy();
  ASSERT_EQ(run_batch({"daemon"}), "");
  const auto daemon_id = static_cast<pid_t>(chunks[0].positions.at(1));
  ASSERT_EQ(kill(daemon_id, 0), 0);
  ASSERT_EQ(get_error(policy->check_health()), "");
  kill(static_cast<pid_t>(chunks[0].positions[0]), SIGKILL);
  const BrainTime deadline = read_brain_clock() + 60s;
  std::string error;
  while (error.empty() && read_brain_clock() < deadline) {
    error = get_error(policy->check_health());
  }
  EXPECT_THAT(error, HasSubstr("signal 9"));
  EXPECT_NE(kill(daemon_id, 0), 0);
}

TEST_F(PythonPolicyTest, StartsThroughALauncherThatClosesDescriptors) {
  const std::vector<std::string> launchers[] = {
      {"/usr/bin/python3", "-c", "import subprocess, sys; subprocess.run(sys.argv[1:])"},
      {"sh", "-c", R"(exec "$@" 3</dev/null)", "launcher"}};
  for (std::vector<std::string> command : launchers) {
    std::ranges::copy(make_command(), std::back_inserter(command));
    create_policy(command);
    ASSERT_EQ(get_error(policy->warm_up()), "") << command[0];
    ASSERT_EQ(run_batch({"", ""}), "");
    EXPECT_THAT(chunks[1].positions, ElementsAre(1, 0));
  }
}

TEST_F(PythonPolicyTest, CapturesBothOutputStreams) {
  create_policy({"sh", "-c", "echo first; echo second > /dev/stderr"});
  EXPECT_THAT(get_error(policy->warm_up()), HasSubstr("exit status 0"));
  EXPECT_EQ(output, "first\nsecond\n");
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

TEST_F(PythonPolicyTest, WarmUpFailsIfNoRobotCouldUseTheChunkForTheExample) {
  for (const char* argument : {"far_positions", "far_actions"}) {
    create_policy(make_command(argument));
    EXPECT_THAT(get_error(policy->warm_up()), HasSubstr("\"shoulder\" has position=10000"));
  }
  for (const char* argument : {"actions", "hold", "refusal"}) {
    create_policy(make_command(argument));
    EXPECT_EQ(get_error(policy->warm_up()), "") << argument;
  }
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
