#include <gmock/gmock.h>

#include "config/config_file.h"
#include "fixtures/policy_input.h"
#include "policy/openpi/openpi_codec.h"
#include "support/common/check.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;

// What openpi's msgpack_numpy writes for float32 [1, 2], up to the shape.
const std::string kArrayPrefix =
    "\x84\xc4\x0b__ndarray__\xc3\xc4\x04"
    "data\xc4\x08\0\0\x80\x3f\0\0\0\x40"
    "\xc4\x05"
    "dtype\xa3<f4\xc4\x05shape"s;
const std::string kReply =
    "\x81\xa7"
    "actions" +
    kArrayPrefix + "\x92\x01\x02";

TEST(OpenpiCodecTest, EncodesAnArrayWithBinaryKeys) {
  PolicyInput input = make_policy_input(0, "t1", "[1]");
  input.joint_positions = {2, 1};
  std::string message;
  ASSERT_TRUE(encode_openpi_observation(
      {.inputs = {{.key = "a/b", .joints = {{1}, {0}}}}, .default_prompt = "go"}, input, message));
  EXPECT_EQ(message,
            "\x82\xa6prompt\xa2go\xa3"
            "a/b" +
                kArrayPrefix + "\x91\x02");
}

TEST(OpenpiCodecTest, RefusesTruncatedAndOversizedContainers) {
  EXPECT_THAT(decode_openpi_actions(kReply)->values, ElementsAre(1, 2));
  for (std::size_t size = 0; size < kReply.size(); ++size) {
    EXPECT_FALSE(decode_openpi_actions(kReply.substr(0, size))) << size;
  }
  EXPECT_FALSE(decode_openpi_actions("\xdf\x80\0\0\0"s));
  EXPECT_FALSE(decode_openpi_actions(kReply.substr(0, kReply.size() - 1) + "\x03"));
}

TEST(OpenpiCodecTest, CorruptReplyIsRefusedOrConsistent) {
  Random random(1);
  for (int index = 0; index < 50'000; ++index) {
    std::string reply = kReply;
    for (int count = 0; count <= index % 3; ++count) {
      reply[random.draw_index(reply.size())] = static_cast<char>(random());
    }
    if (const auto actions = decode_openpi_actions(reply)) {
      ASSERT_EQ(actions->values.size(), actions->row_count * actions->column_count);
    }
  }
}

TEST(OpenpiCodecTest, RefusesAPromptOfAnotherTypeAndReplacesAnEmptyOne) {
  const OpenpiSettings settings{.default_prompt = "go"};
  std::string message;
  for (const char* payload : {R"({"prompt": 4711})", R"({"prompt": ["a"]})"}) {
    const Result<> result =
        encode_openpi_observation(settings, make_policy_input(0, "t1", payload), message);
    ASSERT_FALSE(result) << payload;
    EXPECT_THAT(result.error().message, testing::HasSubstr("\"prompt\" of type"));
  }
  for (const char* payload : {R"({"prompt": ""})", R"({"prompt": null})"}) {
    ASSERT_TRUE(encode_openpi_observation(settings, make_policy_input(0, "t1", payload), message));
    EXPECT_EQ(message, "\x81\xa6prompt\xa2go");
  }
}

TEST(OpenpiCodecTest, OmitsAnUnsetPrompt) {
  PolicyInput input = make_policy_input(0, "t1", "{}");
  input.joint_positions = {1, 2};
  std::string message;
  ASSERT_TRUE(
      encode_openpi_observation({.inputs = {{.key = "q", .joints = {{0}, {1}}}}}, input, message));
  EXPECT_EQ(message, "\x81\xa1q" + kArrayPrefix + "\x91\x02");
}

constexpr std::string_view kConfig = R"([policy]
kind = "OpenPI"
[policy.openpi]
action_rate_hz = 50
actions = [{joint = "grip", kind = "delta", scale = -10, offset = 1}]
inputs = [{key = "state", joints = ["grip"]},
          {parent = "images", key = "top", tensor = "camera", shape = [3, 224, 224]}]
api_key_file = "secrets/openpi.key"
[[brains]]
id = 4
workers = 2
robot_address = "127.0.0.1:1"
peer_address = "127.0.0.1:2"
api_address = "127.0.0.1:3"
openpi_servers = ["ws://127.0.0.1", "WSS://[::1]/v1/x"]
[[policy.joints]]
name = "grip"
type = "gripper"
min_position = 0
max_position = 1
max_velocity = 1
max_acceleration = 1
)";

TEST(AdapterSettingsTest, ReadsTheOpenpiMapping) {
  const auto config = parse_config_file(kConfig, "/etc/c.toml");
  ASSERT_TRUE(config) << config.error().message;
  const OpenpiSettings& settings = config->adapter.openpi;
  EXPECT_EQ(config->cluster.policy.max_batch, 1);
  EXPECT_EQ(config->cluster.policy.idle_mode, IdleMode::kHold);
  EXPECT_EQ(settings.action_step, 20ms);
  EXPECT_THAT(settings.inputs[0].joints, ElementsAre(OpenpiJoint{0, ActionKind::kDelta, -10, 1}));
  EXPECT_EQ(settings.inputs[1].tensor, (Tensor{"camera", ElementType::kUint8, {3, 224, 224}}));
  EXPECT_EQ(settings.deployment.servers.at(BrainId{4})[0].host, "127.0.0.1:8000");
  EXPECT_EQ(settings.deployment.servers.at(BrainId{4})[1].target, "/v1/x");
  EXPECT_EQ(settings.deployment.servers.at(BrainId{4})[1].host, "[::1]:443");
  EXPECT_TRUE(settings.deployment.servers.at(BrainId{4})[1].uses_tls);
  EXPECT_EQ(settings.api_key_path, "/etc/secrets/openpi.key");
  EXPECT_EQ(settings.ca_path, "");
}

TEST(AdapterSettingsTest, ErrorNamesLineAndKey) {
  const std::array<std::string_view, 3> cases[] = {
      {"workers = 2", "workers = 3", "c.toml:15: brains[0].openpi_servers: expected one URL"},
      {"ws://127", "http://127", "expected \"ws://HOST:PORT\""},
      {"joint = \"grip\"", "joint = \"hand\"", "no [[policy.joints]] table has name=\"hand\""},
      {"ws://127.0.0.1", "ws://localhost:70000", "with a port in 0-65535"},
      {"scale = -10", "scale = 0", "c.toml:5: policy.openpi.actions[0].scale"},
      {"key = \"state\"", "key = \"images\"", "the observation already has this key"},
      {"[3, 224", "[300, 224", "a request at most 1048576"},
      {"[3, 224", "[250, 3, 224", "a request at most 33554432"},
      {"scale = -10", "action_positions = [0, 1]", "action_min: required key is missing"},
      {"scale = -10", "action_positions = [0, nan]", "expected an array of finite numbers"},
      {"scale = -10", "action_min = 0, action_max = 1, action_positions = [0, 1]", "requires at"},
      {"action_rate_hz = 50", "", "action_rate_hz"},
      {"\"OpenPI\"", "\"python\"", "requires kind = \"openpi\""},
  };
  for (const auto& [old_text, new_text, expected_message] : cases) {
    std::string text(kConfig);
    text.replace(text.find(old_text), old_text.size(), new_text);
    const auto config = parse_config_file(text, "c.toml");
    ASSERT_FALSE(config) << expected_message;
    EXPECT_THAT(config.error().message, HasSubstr(std::string(expected_message)));
  }
}

TEST(AdapterSettingsTest, VersionHasItsOwnCommandOrServers) {
  const auto parse_version = [](const std::string& keys) {
    std::string text(kConfig);
    text.insert(text.find("action_rate_hz"), "command = [\"v1\"]\n");
    text.insert(text.find("kind"), "version = \"v1\"\n");
    return parse_config_file(text + "[policy.versions.v2.openpi]\n" + keys, "c.toml");
  };
  const auto get_deployment = [&](const std::string& keys) {
    Result<ConfigFile> config = parse_version(keys);
    CHECK(config && config->select_version("v2"));
    const OpenpiDeployment& deployment = config->adapter.openpi.deployment;
    return std::pair(deployment.command, deployment.servers.at(BrainId{4})[0].host);
  };
  EXPECT_THAT(get_deployment(R"(command = ["v2"])"),
              testing::Pair(testing::ElementsAre("v2"), "127.0.0.1:8000"));
  EXPECT_THAT(get_deployment(R"(servers.4 = ["ws://a:1", "ws://b:1"])"),
              testing::Pair(testing::IsEmpty(), "a:1"));
  EXPECT_THAT(parse_version("").error().message, HasSubstr("expected command, servers or"));
  EXPECT_THAT(parse_version(R"(servers.4 = ["ws://a:1"])").error().message,
              HasSubstr("expected one URL for each of workers=2, found 1"));
}

TEST(AdapterSettingsTest, VersionsShareNoServerThatNoWorkerStarts) {
  std::string text(kConfig);
  text.insert(text.find("kind"), "version = \"v1\"\n");
  text += R"([policy.versions.v2.openpi]
servers.4 = ["ws://a:1", "ws://127.0.0.1:8000"])";
  const auto config = parse_config_file(text, "c.toml");
  ASSERT_FALSE(config);
  EXPECT_THAT(config.error().message,
              HasSubstr("v1 and v2 both name the server ws://127.0.0.1:8000"));
}

TEST(AdapterSettingsTest, ThresholdNeedsAScaleForItsDirection) {
  const auto get_direction = [](std::string_view keys) -> std::string {
    constexpr std::string_view kOldKeys = R"(kind = "delta", scale = -10, offset = 1)";
    std::string text(kConfig);
    text.replace(text.find(kOldKeys), kOldKeys.size(), keys);
    const auto config = parse_config_file(text, "c.toml");
    if (!config) {
      return config.error().message;
    }
    const OpenpiJoint& joint = config->adapter.openpi.action_joints[0];
    return joint.action_scale.value_or(joint.scale) < 0 ? "closes" : "opens";
  };
  EXPECT_THAT(get_direction("threshold = 1.5"), HasSubstr("direction is ambiguous"));
  EXPECT_THAT(get_direction("threshold = 0.5"), HasSubstr("direction is ambiguous"));
  EXPECT_EQ(get_direction("threshold = 0.5, action_scale = -1"), "closes");
  EXPECT_EQ(get_direction("threshold = 0.5, scale = 1"), "opens");
}

TEST(AdapterSettingsTest, ServerNameIsNotResolved) {
  // DNS allows 63 bytes in a label, so a lookup would fail without a query.
  const std::string host = std::string(64, 'g') + ".invalid";
  std::string text(kConfig);
  text.replace(text.find("[::1]"), 5, host);
  const auto config = parse_config_file(text, "c.toml");
  ASSERT_TRUE(config) << config.error().message;
  EXPECT_EQ(config->adapter.openpi.deployment.servers.at(BrainId{4})[1].host, host + ":443");
}

}  // namespace
}  // namespace fleetbrain
