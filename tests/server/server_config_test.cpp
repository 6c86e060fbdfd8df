#include "server/server_config.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

ServerConfig make_config(PolicyKind kind, std::uint32_t max_batch) {
  ServerConfig config;
  config.file.cluster.brains.emplace_back();
  config.file.cluster.policy.max_batch = max_batch;
  config.file.adapter.kind = kind;
  return config;
}

TEST(ServerConfigTest, AReloadCannotRaiseMaxBatchAboveTheWarmUpOfAPythonPolicy) {
  const auto can_reload = [](PolicyKind kind, std::uint32_t new_max_batch) {
    return static_cast<bool>(
        check_reloadable(make_config(kind, 8), make_config(kind, new_max_batch), BrainId{}));
  };
  EXPECT_FALSE(can_reload(PolicyKind::kPython, 9));
  EXPECT_TRUE(can_reload(PolicyKind::kPython, 8));
  EXPECT_TRUE(can_reload(PolicyKind::kPython, 7));
  EXPECT_TRUE(can_reload(PolicyKind::kSimulated, 9));
}

TEST(ServerConfigTest, AReloadCannotChangeTheJointCountOfASimulatedPolicy) {
  ServerConfig old_config = make_config(PolicyKind::kSimulated, 8);
  old_config.file.cluster.policy.joints = {{"first", JointType::kRevolute, -1, 1, 1, 1}};
  ServerConfig new_config = old_config;
  std::vector<JointSpecification>& joints = new_config.file.cluster.policy.joints;
  joints.front().max_velocity = 2;
  EXPECT_TRUE(check_reloadable(old_config, new_config, BrainId{}));
  joints.push_back({"second", JointType::kRevolute, -1, 1, 1, 1});
  EXPECT_FALSE(check_reloadable(old_config, new_config, BrainId{}));
}

TEST(ServerConfigTest, AReloadCannotMoveTheSecretsDirectory) {
  const ServerConfig old_config = make_config(PolicyKind::kSimulated, 8);
  ServerConfig new_config = old_config;
  new_config.file.server.secrets_directory = "./secrets/";
  EXPECT_TRUE(check_reloadable(old_config, new_config, BrainId{}));
  new_config.file.server.secrets_directory = "volume/keys";
  EXPECT_FALSE(check_reloadable(old_config, new_config, BrainId{}));
}

TEST(ServerConfigTest, TokenNameChangesOnlyADigestThatEarlierReleasesLack) {
  std::vector<ApiToken> tokens = {{.name = "admin"}};
  const FileDigests old_digests = compute_file_digests({}, &tokens);
  tokens[0].name = "alice";
  const FileDigests new_digests = compute_file_digests({}, &tokens);
  EXPECT_NE(new_digests, old_digests);
  EXPECT_EQ(new_digests.at("tokens.toml"), old_digests.at("tokens.toml"));
}

}  // namespace
}  // namespace fleetbrain
