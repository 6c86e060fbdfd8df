#include <gmock/gmock.h>

#include "sim/scenario/scenario_file.h"
#include "sim/scenario/scenario_pools.h"

namespace fleetbrain::sim {
namespace {

constexpr const char* kPoolScenario = R"(
[[zones]]
name = "edge"
brains = 4
[[zones]]
name = "cloud"
brains = 1
is_ephemeral = true
pool = "heavy"
[[pools]]
name = "heavy"
brains = [1, 3]
control.rate_hz = 5
[[sites]]
name = "north"
robots = 10
home_zone = "edge"
pool_robots.heavy = 2
)";

TEST(PoolKeysTest, RenderedScenarioReadsBack) {
  const auto original = parse_scenario(kPoolScenario, "a.toml");
  ASSERT_TRUE(original) << original.error().message;
  const auto scenario = parse_scenario(render_scenario(*original), "b.toml");
  ASSERT_TRUE(scenario) << scenario.error().message;
  EXPECT_EQ(get_pool_control(*scenario, "heavy").rate_hz, 5);
  EXPECT_EQ(get_brain_pool(*scenario, 2, 0), "");
  EXPECT_EQ(get_brain_pool(*scenario, 3, 0), "heavy");
  EXPECT_EQ(get_brain_pool(*scenario, 9, 1), "heavy");
  EXPECT_EQ(list_robots(*scenario).at(1).pool, "heavy");
  EXPECT_EQ(list_robots(*scenario).at(2).pool, "");
}

TEST(PoolKeysTest, ErrorsNameTheirCause) {
  for (const auto& [old_text, new_text, expected] :
       std::vector<std::tuple<std::string, std::string, std::string>>{
           {"pool = \"heavy\"", "pool = \"x\"", "zones[1].pool: no [[pools]] table"},
           {"pool_robots.heavy", "pool_robots.x", "pool_robots.x: no [[pools]] table"},
           {"heavy = 2", "heavy = 11", "the sum exceeds robots = 10"},
           {"[1, 3]", "[1, 1]", "brain 1 is listed twice"},
           {"[1, 3]", "[5]", "pools[0].brains"}}) {
    std::string text = kPoolScenario;
    const auto scenario =
        parse_scenario(text.replace(text.find(old_text), old_text.size(), new_text), "a.toml");
    ASSERT_FALSE(scenario) << expected;
    EXPECT_THAT(scenario.error().message, testing::HasSubstr(expected));
  }
}

}  // namespace
}  // namespace fleetbrain::sim
