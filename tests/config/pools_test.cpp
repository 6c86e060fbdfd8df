#include "config/pools.h"

#include <gmock/gmock.h>

#include "config/config_file.h"
#include "protocol/conversion.h"

namespace fleetbrain {
namespace {

using testing::HasSubstr;

std::string make_brain_table(int id, const std::string& keys) {
  return fmt::format(R"(
[[brains]]
id = {0}
robot_address = "127.0.0.1:74{0}0"
peer_address = "127.0.0.1:74{0}1"
api_address = "127.0.0.1:74{0}2"
{1}
)",
                     id, keys);
}

Result<ConfigFile> parse_pools(const std::string& pool_tables, const std::string& brain_keys) {
  return parse_config_file(pool_tables + make_brain_table(0, "") + make_brain_table(1, brain_keys),
                           "fleetbrain.toml");
}

constexpr const char* kHeavyPool = R"(
[control]
horizon_ms = 600
[policy]
kind = "simulated"
[pools.heavy.control]
rate_hz = 5
[pools.heavy.policy]
kind = "openpi"
version = "pi0.5-7"
joints = [{name = "lift", type = "continuous", max_velocity = 1, max_acceleration = 2}]
openpi = {action_rate_hz = 10, inputs = [{key = "state", joints = ["lift"]}]}
)";
constexpr const char* kHeavyBrain =
    "pool = 'heavy'\nworkers = 1\nopenpi_servers = ['ws://127.0.0.1:1']";

TEST(PoolsTest, EachPoolHasItsOwnSettingsAndInheritsNone) {
  auto file = parse_pools(kHeavyPool, kHeavyBrain);
  ASSERT_TRUE(file) << file.error().message;
  EXPECT_EQ(file->adapter.kind, PolicyKind::kSimulated);
  EXPECT_EQ(file->cluster.control.horizon, 600ms);
  EXPECT_EQ(file->cluster.policy.max_batch, 8);
  file->select_pool("heavy");
  EXPECT_EQ(file->adapter.kind, PolicyKind::kOpenpi);
  EXPECT_EQ(file->adapter.openpi.deployment.servers.size(), 1);
  EXPECT_EQ(file->cluster.control.rate_hz, 5);
  EXPECT_EQ(file->cluster.control.horizon, 800ms);
  EXPECT_EQ(file->cluster.policy.max_batch, 1);
  EXPECT_EQ(file->cluster.policy.model_version, "pi0.5-7");
  EXPECT_EQ(file->cluster.get_pool("").control.horizon, 600ms);
}

TEST(PoolsTest, RenderedFileDoesNotDependOnTheSelectedPool) {
  auto file = parse_pools(kHeavyPool, kHeavyBrain);
  ASSERT_TRUE(file);
  const std::string text = render_config_file(*file);
  file->select_pool("heavy");
  EXPECT_EQ(render_config_file(*file), text);
  const auto parsed = parse_config_file(text, "copy.toml");
  ASSERT_TRUE(parsed) << parsed.error().message;
  EXPECT_EQ(parsed->cluster.get_pool("heavy").policy.joints, file->cluster.policy.joints);
  EXPECT_EQ(parsed->cluster.get_pool("heavy").policy.model_version, "pi0.5-7");
  EXPECT_EQ(parsed->cluster.brains.at(1).pool, "heavy");
}

TEST(PoolsTest, ErrorsNameTheirCause) {
  const std::string python = "[policy]\nkind = 'python'\npython.command = ['a']\n";
  for (const auto& [tables, brain_keys, expected] :
       std::vector<std::tuple<std::string, std::string, std::string>>{
           {"[pools.a]", "pool = 'A'", R"(unknown pool "A"; the configuration has: default, a)"},
           {"", "pool = ''", R"(unknown pool "")"},
           {"[pools.default]", "", "[control] and [policy] define this pool"},
           {"[pools.'a b']", "", "expected a name of 1 to 64"},
           {"[pools.a]\nrate_hz = 5", "", "pools.a.rate_hz"},
           {"[pools.a.control]\nrate_hz = 1", "", "pools.a.control.horizon_ms"},
           {"[policy]\nversion = '../v2'", "", "policy.version: expected 1 to 32"},
           {python + "[pools.a]", "", "pools.a.policy.kind: required key is missing"}}) {
    const auto file = parse_pools(tables, brain_keys);
    ASSERT_FALSE(file) << expected;
    EXPECT_THAT(file.error().message, HasSubstr(expected));
  }
}

TEST(PoolsTest, RestrictedClusterHasThePoolsBrainsAndItsFractionOfTheRobots) {
  auto file = parse_pools("[pools.a.control]\nrate_hz = 20", "pool = 'a'\nworkers = 3");
  ASSERT_TRUE(file);
  file->cluster.sites.push_back({.expected_robot_count = 100});
  const ClusterConfig pool = restrict_to_pool(file->cluster, "a");
  ASSERT_EQ(pool.brains.size(), 1);
  EXPECT_EQ(pool.brains[0].id, BrainId{1});
  EXPECT_EQ(pool.control.rate_hz, 20);
  EXPECT_EQ(pool.sites[0].expected_robot_count, 75);
  EXPECT_TRUE(restrict_to_pool(file->cluster, "unknown").brains.empty());
}

TEST(PoolsTest, PoolLabelKeepsTheLabelSetSorted) {
  EXPECT_EQ(replace_pool_label("", ""), "pool=default,");
  EXPECT_EQ(replace_pool_label("a,pool,pool=b,pool=z,q,", "m"), "a,pool,pool=m,q,");
  EXPECT_EQ(replace_pool_label("pool=m,", "m"), "pool=m,");
}

TEST(PoolsTest, PoolsWithEqualJointsHaveDifferentFingerprints) {
  const std::vector<JointSpecification> joints = {{"a", JointType::kRevolute, 0, 1, 1, 1}};
  EXPECT_NE(compute_joint_fingerprint(joints, "a"), compute_joint_fingerprint(joints));
  EXPECT_NE(compute_joint_fingerprint(joints, "a"), compute_joint_fingerprint(joints, "b"));
}

}  // namespace
}  // namespace fleetbrain
