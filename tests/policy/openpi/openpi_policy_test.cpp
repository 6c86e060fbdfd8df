#include "policy/openpi/openpi_policy.h"

#include <gmock/gmock.h>

#include <future>

#include "config/secrets.h"
#include "fixtures/policy_input.h"
#include "fixtures/temporary_directory.h"
#include "policy/openpi/stand_in_server.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class OpenpiPolicyTest : public testing::Test {
 protected:
  void start_policy() {
    policy.emplace(settings, server.address, /*joint_count=*/2);
    ASSERT_EQ(get_error(policy->warm_up()), "");
  }

  static std::string get_error(const Result<>& result) {
    return result ? "" : result.error().message;
  }

  // The stand-in's actions grow by pixel / 100 a row.
  static PolicyInput make_input(const std::string& prompt, char pixel = 25) {
    PolicyInput input = make_policy_input(0, "t1", R"({"prompt": ")" + prompt + R"("})");
    input.tensors = {
        {"camera", ElementType::kUint8, {224, 224, 3}, std::string(224 * 224 * 3, pixel)}};
    return input;
  }

  std::string run_input(const PolicyInput& input) {
    const Result<> result = policy->compute_chunks({&input, 1}, {&chunk, 1});
    refusal = policy->get_input_faults().empty() ? "" : policy->get_input_faults()[0].message;
    return get_error(result);
  }

  void expect_last_velocities(double first, double second) {
    EXPECT_NEAR(chunk.velocities.end()[-2], first, 1e-5);
    EXPECT_NEAR(chunk.velocities.end()[-1], second, 1e-5);
  }

  StandInServer server;
  OpenpiSettings settings = make_stand_in_settings({224, 224, 3});
  std::optional<OpenpiPolicy> policy;
  PolicyChunk chunk;
  std::string refusal;
};

TEST_F(OpenpiPolicyTest, SkipsElapsedActionsAndStartsAtTheCommittedMotion) {
  start_policy();
  for (const char* prompt : {"pick", "float32"}) {
    ASSERT_EQ(run_input(make_input(prompt)), "");
    EXPECT_THAT(std::vector(chunk.positions.begin(), chunk.positions.begin() + 2),
                ElementsAre(1.0625, 0.0625));
    expect_last_velocities(2, 2);
    // 2 rad/s for the 375 ms after the delay, less what the first step of 25 ms takes to
    // accelerate.
    EXPECT_NEAR(chunk.positions.end()[-2], 1.0625 + 0.75 - (2 - 0.25) * 0.025 / 2, 1e-5);
    EXPECT_NEAR(chunk.positions.back(), 0.0625 + 0.75 - 2 * 0.025 / 2, 1e-5);
  }
  PolicyInput idle_input = make_input("");
  idle_input.task.reset();
  ASSERT_EQ(run_input(idle_input), "");
  EXPECT_EQ(chunk.velocities.at(0), 0.25);
  EXPECT_THAT(std::vector(chunk.velocities.begin() + 1, chunk.velocities.end()), testing::Each(0));
}

TEST_F(OpenpiPolicyTest, RefusesAServerThatKeepsHistory) {
  const StandInServer history_server({"--sessions", "omni"});
  policy.emplace(settings, history_server.address, /*joint_count=*/2);
  EXPECT_THAT(get_error(policy->warm_up()), HasSubstr("needs_session_id"));
  // Served, the second robot's actions would come from the mean of both robots' images.
  for (const char pixel : {char{75}, char{25}}) {
    EXPECT_THAT(run_input(make_input("pick", pixel)), HasSubstr("needs_session_id"));
    EXPECT_THAT(chunk.velocities, testing::IsEmpty());
  }
}

TEST_F(OpenpiPolicyTest, RefusesAServerThatKeepsHistoryAfterAReconnection) {
  start_policy();
  ASSERT_EQ(run_input(make_input("keep history")), "");
  EXPECT_THAT(run_input(make_input("raise")), HasSubstr("needs_session_id"));
}

class OpenpiSessionTest : public OpenpiPolicyTest, public testing::WithParamInterface<const char*> {
 protected:
  OpenpiSessionTest() {
    server = StandInServer({"--sessions", GetParam()});
    settings.max_session_count = 2;
  }
  // Returns the pixel that the model has seen: the mean of the session's last two.
  long run_session(CacheUse cache, char pixel, bool is_calibration = false) {
    PolicyInput input = make_input("pick", pixel);
    input.cache = cache;
    input.is_calibration = is_calibration;
    EXPECT_EQ(run_input(input) + refusal, "");
    return chunk.velocities.empty() ? -1 : std::lround(chunk.velocities.back() * 12.5);
  }
};

TEST_P(OpenpiSessionTest, HistoryLastsAsLongAsItsCache) {
  start_policy();
  EXPECT_EQ(run_session({.id = 1}, 40), 40);
  EXPECT_EQ(run_session({.id = 1}, 20), 30);
  EXPECT_EQ(run_session({.id = 2}, 60), 60);
  start_policy();  // Another brain, or this one after a restart, numbers its caches alike.
  EXPECT_EQ(run_session({.id = 2}, 10), 10);
}

TEST_P(OpenpiSessionTest, RobotsAndCalibrationsShareNoHistory) {
  const bool has_one_history = GetParam() == std::string("roboarena");
  start_policy();
  EXPECT_EQ(run_session({.id = 1, .slot_index = 0}, 40), 40);
  EXPECT_EQ(run_session({.id = 2, .slot_index = 1}, 10), 10);
  EXPECT_EQ(run_session({.id = 1, .slot_index = 0}, 70, /*is_calibration=*/true), 70);
  EXPECT_EQ(run_session({.id = 1, .slot_index = 0}, 20), has_one_history ? 20 : 30);
  EXPECT_EQ(run_session({.id = 2, .slot_index = 1}, 30), has_one_history ? 30 : 20);
}

TEST_P(OpenpiSessionTest, FailureEndsTheSession) {
  start_policy();
  for (const auto& [prompt, expected] :
       {std::pair("raise", "the server failed"), std::pair("nan", "finite")}) {
    PolicyInput input = make_input(prompt, 70);
    input.cache = {.id = 1};
    ASSERT_EQ(run_input(input), "");
    EXPECT_THAT(refusal, HasSubstr(expected));
    EXPECT_EQ(run_session({.id = 1}, 20), 20);
  }
}

INSTANTIATE_TEST_SUITE_P(Servers, OpenpiSessionTest,
                         testing::Values("omni", "omni-switch", "roboarena"));

TEST_F(OpenpiPolicyTest, CommandThatStartsNoServerFailsTheWarmUp) {
  const auto warm_up = [&](std::vector<std::string> command) {
    policy.emplace(settings, server.address, /*joint_count=*/2,
                   std::make_unique<ServerProcess>(WorkerCommand{std::move(command)},
                                                   server.address, [](std::string_view) {}));
    return get_error(policy->warm_up());
  };
  EXPECT_THAT(warm_up({"sleep", "60"}), HasSubstr("that this worker has not started"));
  server.process.reset();
  EXPECT_THAT(warm_up({"sh", "-c", "exit 3"}), HasSubstr("status 3"));
  settings.warm_up_timeout = 200ms;
  EXPECT_THAT(warm_up({"sleep", "60"}), HasSubstr("within warm_up_timeout_s"));
}

TEST_F(OpenpiPolicyTest, IdleArmStopsWithinItsAccelerationLimit) {
  settings.joints[0].max_acceleration = 1;
  start_policy();
  PolicyInput input = make_input("");
  input.task.reset();
  ASSERT_EQ(run_input(input), "");
  for (std::size_t index = 2; index < chunk.velocities.size(); index += 2) {
    EXPECT_NEAR(chunk.velocities[index], chunk.velocities[index - 2], to_seconds(chunk.step));
  }
  expect_last_velocities(0, 0);
}

TEST_F(OpenpiPolicyTest, MapsJointOrderAndUnits) {
  settings.action_joints = settings.inputs[0].joints = {
      {.joint_index = 1, .scale = -16, .offset = 2}, {.joint_index = 0, .scale = 2}};
  start_policy();
  ASSERT_EQ(run_input(make_input("pick")), "");
  expect_last_velocities(2.0 / 2, -2.0 / 16);
}

TEST_F(OpenpiPolicyTest, RefusesOneRobotAndKeepsServing) {
  start_policy();
  PolicyInput input = make_input("pick");
  input.tensors[0].shape = {3, 224, 224};
  EXPECT_EQ(run_input(input), "");
  EXPECT_TRUE(chunk.positions.empty());
  EXPECT_EQ(refusal,
            "tensor \"camera\" is uint8 of shape (3, 224, 224), and policy.openpi.inputs "
            "expects uint8 of shape (224, 224, 3)");
  input.tensors[0].name = "wrist";
  EXPECT_EQ(run_input(input), "");
  EXPECT_THAT(refusal, HasSubstr("no tensor \"camera\""));
  EXPECT_THAT(refusal, HasSubstr("its tensors are [\"wrist\"]"));
  EXPECT_EQ(run_input(make_input("short")), "");
  EXPECT_TRUE(chunk.positions.empty());
  EXPECT_THAT(refusal, HasSubstr("beyond the delay of 125 ms"));
}

TEST_F(OpenpiPolicyTest, ServerErrorRefusesTheInputUnlessEveryInputFails) {
  start_policy();
  for (const auto& [prompt, expected_error] :
       {std::pair{"raise", "RuntimeError: out of accelerator memory"},
        std::pair{"narrow", "has 1 columns, expected at least 2"},
        std::pair{"flat", "no two-dimensional array"}, std::pair{"integer", "dtype \"<i4\""}}) {
    EXPECT_EQ(run_input(make_input(prompt)), "");
    EXPECT_THAT(refusal, HasSubstr(expected_error));
    EXPECT_TRUE(chunk.positions.empty());
    EXPECT_EQ(run_input(make_input("pick")), "");
    EXPECT_FALSE(chunk.positions.empty());
  }
  EXPECT_THAT(run_input(make_input("break")), HasSubstr("out of accelerator memory"));
}

TEST_F(OpenpiPolicyTest, ServerWithoutFiniteActionsFailsTheWorker) {
  start_policy();
  ASSERT_EQ(run_input(make_input("nan")), "");
  EXPECT_THAT(refusal, HasSubstr("expected a finite value"));
  std::this_thread::sleep_for(1100ms);  // Beyond kFiniteReplyLifetime.
  EXPECT_THAT(run_input(make_input("diverge")), HasSubstr("not finite for a blank input"));
  EXPECT_THAT(get_error(policy->warm_up()), HasSubstr("not finite for a blank input"));
  start_policy();  // As after a restart of the brain.
  EXPECT_THAT(run_input(make_input("pick")), HasSubstr("not finite for any input"));
  EXPECT_THAT(get_error(policy->warm_up()), HasSubstr("not finite for any input"));
  EXPECT_EQ(get_error(policy->warm_up()), "");  // The next task tests the server again.
}

TEST_F(OpenpiPolicyTest, ModelNeedsNoFiniteActionsForTheBlankInput) {
  start_policy();
  ASSERT_EQ(run_input(make_input("need image")), "");
  start_policy();
  ASSERT_EQ(run_input(make_input("pick")), "");
  std::this_thread::sleep_for(1100ms);  // Beyond kFiniteReplyLifetime.
  EXPECT_EQ(run_input(make_input("nan")), "");
  EXPECT_THAT(refusal, HasSubstr("expected a finite value"));
  EXPECT_EQ(get_error(policy->warm_up()), "");
}

TEST_F(OpenpiPolicyTest, LateReplyIsNotTakenForTheNextRobots) {
  settings.request_timeout = 1s;  // Below the stand-in's SLOW_CALL_S.
  start_policy();
  EXPECT_THAT(run_input(make_input("slow", 100)), HasSubstr("timed out"));
  // The server accepts no connection until its slow call returns.
  const BrainTime deadline = read_brain_clock() + 60s;
  while (!run_input(make_input("pick", 25)).empty()) {
    ASSERT_LT(read_brain_clock(), deadline);
  }
  expect_last_velocities(2, 2);
}

TEST_F(OpenpiPolicyTest, DeadServerFailsTheWorker) {
  start_policy();
  server.process.reset();
  EXPECT_THAT(run_input(make_input("pick")), HasSubstr(server.address.url));
}

TEST_F(OpenpiPolicyTest, IdleWorkerFindsADeadServer) {
  start_policy();
  server.process.reset();
  const BrainTime deadline = read_brain_clock() + 60s;
  while (policy->check_health()) {
    ASSERT_LT(read_brain_clock(), deadline);
    std::this_thread::sleep_for(20ms);
  }
}

TEST_F(OpenpiPolicyTest, CancelEndsABlockedCall) {
  start_policy();
  auto call = std::async(std::launch::async, [&] { return run_input(make_input("slow")); });
  policy->cancel_calls();
  EXPECT_THAT(call.get(), HasSubstr("cancelled"));
}

TEST(OpenpiTlsTest, SendsTheApiKeyOnlyToAVerifiedServer) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  ASSERT_TRUE(create_secrets(path / "server") && create_secrets(path / "other"));
  const StandInServer server({"--secrets-directory", path / "server"});
  const struct {
    const char* host;
    const char* ca_file;
    const char* api_key;
    const char* expected_error;
  } cases[] = {
      {"localhost", "server/tls.crt", "\xEF\xBB\xBFstand-in-key\r\n", nullptr},
      {"localhost", "server/tls.crt", "other-key", "HTTP status 401"},
      {"localhost", "server/tls.crt", "stand-in-key\nX: y", "expected an API key on one line"},
      {"localhost", "other/tls.crt", "stand-in-key", "certificate verify failed"},
      // The resolver reads this as 127.0.0.1, and the certificate has no such name.
      {"0x7f000001", "server/tls.crt", "stand-in-key", "certificate verify failed"},
      {"localhost", "absent.crt", "stand-in-key", "cannot load ca_file"},
  };
  for (const auto& [host, ca_file, api_key, expected_error] : cases) {
    OpenpiSettings settings = make_stand_in_settings({224, 224, 3});
    settings.ca_path = path / ca_file;
    settings.api_key_path = path / "openpi.key";
    ASSERT_TRUE(replace_file(settings.api_key_path, api_key));
    const std::string port = server.address.host.substr(server.address.host.find(':'));
    OpenpiPolicy policy(settings, {"url", host + port, "/", /*uses_tls=*/true},
                        /*joint_count=*/2);
    // The second round replaces the connection.
    for (int round = 0; round < 2; ++round) {
      const Result<> result = policy.warm_up();
      if (expected_error == nullptr) {
        EXPECT_TRUE(result) << result.error().message;
      } else {
        ASSERT_FALSE(result) << expected_error;
        EXPECT_THAT(result.error().message, HasSubstr(expected_error));
      }
    }
  }
}

}  // namespace
}  // namespace fleetbrain
