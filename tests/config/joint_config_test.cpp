#include <gmock/gmock.h>

#include "config/config_file.h"
#include "motion/joint_limits.h"

namespace fleetbrain {
namespace {

Result<ConfigFile> parse_joint(const std::string& keys) {
  return parse_config_file(
      "brains = [{id = 0, robot_address = '[::1]:1', peer_address = '[::1]:2', "
      "api_address = '[::1]:3'}]\n"
      "[[policy.joints]]\nname = 'wrist'\nmax_velocity = 1\nmax_acceleration = 2\n" +
          keys,
      "a.toml");
}

TEST(JointConfigTest, OnlyAContinuousJointMayOmitItsWholeRange) {
  const auto config = parse_joint("type = 'continuous'");
  ASSERT_TRUE(config) << config.error().message;
  EXPECT_EQ(get_position_range(config->cluster.policy.joints.at(0)), PositionRange{});
  EXPECT_EQ(parse_config_file(render_config_file(*config), "a.toml")->cluster.policy.joints,
            config->cluster.policy.joints);
  for (const char* keys : {"type = 'revolute'", "type = 'continuous'\nmax_position = 9"}) {
    EXPECT_THAT(parse_joint(keys).error().message, testing::HasSubstr("min_position"));
  }
}

}  // namespace
}  // namespace fleetbrain
