#include <gmock/gmock.h>

#include "sim/scenario/scenario_file.h"

namespace fleetbrain::sim {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

const std::string kSite = "[[sites]]\nname = 'north'\nrobots = 10\nrobots_per_access_point = 4\n";

// The fault's keys start on line 7.
std::string make_fault_text(const std::string& keys) {
  return kSite + "[[faults]]\nat_s = 1\n" + keys;
}

TEST(ScenarioTest, EveryShippedScenarioSurvivesRendering) {
  int file_count = 0;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(FLEETBRAIN_SOURCE_DIRECTORY "/scenarios")) {
    if (entry.path().extension() == ".toml") {
      const Result<Scenario> scenario = load_scenario(entry.path());
      ASSERT_TRUE(scenario) << scenario.error().message;
      const Result<Scenario> copy = parse_scenario(render_scenario(*scenario), "copy");
      ASSERT_TRUE(copy) << copy.error().message;
      EXPECT_EQ(render_scenario(*copy), render_scenario(*scenario));
      ++file_count;
    }
  }
  EXPECT_GE(file_count, 12);
}

TEST(ScenarioTest, RenderingKeepsNanosecondsAndLargeSeeds) {
  Scenario scenario = *parse_scenario(kSite, "s");
  scenario.seed = (std::uint64_t{1} << 63) - 1;
  scenario.duration = 123'456'789'012'345ns;
  scenario.wifi.jitter = 1ns;
  const Scenario copy = *parse_scenario(render_scenario(scenario), "s");
  EXPECT_EQ(copy.seed, scenario.seed);
  EXPECT_EQ(copy.duration, scenario.duration);
  EXPECT_EQ(copy.wifi.jitter, 1ns);
}

TEST(ScenarioTest, DemandKeysDefaultToTheNominalValues) {
  const ControlSettings defaults =
      parse_scenario(kSite + "[control]\nrate_hz = 7\nobservation_bytes = 900", "s")->control;
  EXPECT_EQ(defaults.get_idle_rate_hz(), 7);
  EXPECT_EQ(defaults.get_min_observation_bytes(), 900);
  EXPECT_FALSE(defaults.min_idle_rate_hz);
  const Scenario scenario = *parse_scenario(
      kSite + "[control]\nidle_rate_hz = 4\nmin_idle_rate_hz = 2\nmin_observation_bytes = 99", "s");
  const ControlSettings control = parse_scenario(render_scenario(scenario), "s")->control;
  EXPECT_EQ(control.get_idle_rate_hz(), 4);
  EXPECT_EQ(control.min_idle_rate_hz, 2);
  EXPECT_EQ(control.get_min_observation_bytes(), 99);
}

TEST(ScenarioTest, BatchIsPaddedToTheNextListedSize) {
  const Scenario parsed = *parse_scenario(
      kSite + "[policy]\nmax_batch = 5\nbatch_times_ms = {1 = 20.5, 4 = 40, 8 = 100}", "s");
  const Scenario scenario = *parse_scenario(render_scenario(parsed), "s");
  EXPECT_EQ(scenario.policy.delay.get_mean_batch_time(1), 20'500us);
  EXPECT_EQ(scenario.policy.delay.get_mean_batch_time(2), 40ms);
  EXPECT_EQ(scenario.policy.delay.get_mean_batch_time(5), 100ms);
  EXPECT_DOUBLE_EQ(get_brain_capacity_hz(scenario), 100);  // With batches of 4.
}

TEST(ScenarioTest, ParsesEveryTarget) {
  for (const std::string target :
       {"brain:7", "brains:0-29", "rack:4", "leader:north", "followers:north:2", "replicas:north",
        "random:3", "robots:north"}) {
    const Result<Scenario> scenario = parse_scenario(
        make_fault_text("kind = 'clock_jump'\noffset_ms = -5\ntarget = '" + target + "'"), "s");
    ASSERT_TRUE(scenario) << scenario.error().message;
    EXPECT_EQ(describe_fault(*scenario, scenario->faults[0]), "clock_jump " + target);
    EXPECT_EQ(scenario->faults[0].offset, -5ms);
  }
}

TEST(ScenarioTest, AcceptsByteOrderMarkCrlfAndKeywordCase) {
  const Scenario scenario = *parse_scenario(
      "\xEF\xBB\xBF[[sites]]\r\nname = 'a'\r\nrobots = 5.0\r\n[[faults]]\r\nat_s = 1\r\n"
      "kind = 'Brain_Kill'\r\ntarget = 'LEADER:a'\r\ndisk = 'STALE'\r\n",
      "s");
  EXPECT_EQ(scenario.sites[0].robot_count, 5);
  EXPECT_EQ(scenario.faults[0].target.kind, TargetKind::kLeader);
  EXPECT_EQ(scenario.faults[0].disk, DiskState::kStale);
  EXPECT_FALSE(scenario.faults[0].restart_after);
}

TEST(ScenarioTest, WifiDegradeOverridesOnlyItsKeys) {
  const Scenario scenario = *parse_scenario(
      make_fault_text("kind = 'wifi_degrade'\nsite = 'north'\naccess_point = 2\nduration_s = 1\n"
                      "loss = 0.5\n[wifi]\njitter_ms = 9"),
      "s");
  EXPECT_EQ(scenario.faults[0].wifi.loss, 0.5);
  EXPECT_EQ(scenario.faults[0].wifi.jitter, 9ms);
  EXPECT_EQ(scenario.wifi.loss, 0.005);
}

TEST(ScenarioTest, JoiningRobotsGetNewAccessPoints) {
  const std::vector<RobotLocation> robots = list_robots(
      *parse_scenario(make_fault_text("kind = 'robot_join'\nsite = 'north'\ncount = 5"), "s"));
  ASSERT_EQ(robots.size(), 15);
  EXPECT_EQ(robots[9].access_point, 2);
  EXPECT_FALSE(robots[9].join_fault);
  EXPECT_EQ(robots[10].access_point, 3);
  EXPECT_EQ(robots[14].access_point, 4);
  EXPECT_EQ(robots[14].robot_id, 14);
  EXPECT_EQ(robots[14].join_fault, 0);
}

TEST(ScenarioTest, ErrorNamesLineAndCause) {
  const std::string kill = "kind = 'brain_kill'\ntarget = ";
  const struct {
    std::string text;
    const char* expected_prefix;
    const char* expected_cause;
  } cases[] = {
      {"speed = 1\n" + kSite, "s:1:", "speed"},
      {kSite + "[wifi]\nloss = 1.5", "s:6:", "loss"},
      {kSite + "[wifi]\nuse_rts = true", "s:6:", "use_rts: needs model = \"contention\""},
      {kSite + "[wifi]\nmodel = 'contention'\nqueue_ms = 5", "s:7:", "needs model = \"queue\""},
      {kSite + "[wifi]\nmodel = 'contention'\nmcs = 12", "s:7:", "11"},
      {kSite + "[brains]\ncount = 2\nreplicas = 3", "s:7:", "3 exceeds count = 2"},
      {kSite + "[control]\nmin_rate_hz = 11", "s:6:", "exceeds rate_hz"},
      {kSite + "[control]\nrate_hz = 1", "s:5:", "horizon_ms: 800 must exceed the period"},
      {kSite + "[control]\nidle_rate_hz = 11", "s:6:", "11 exceeds rate_hz = 10"},
      {kSite + "[control]\nidle_rate_hz = 1", "s:5:", "the period of idle_rate_hz=1"},
      {kSite + "[control]\nmin_idle_rate_hz = 11", "s:6:", "11 exceeds idle_rate_hz = 10"},
      {kSite + "[control]\nmin_observation_bytes = 257", "s:6:", "256"},
      {kSite + "[policy]\nbatch_times_ms = {4 = 9}", "s:6:", "4, is below max_batch = 8"},
      {kSite + "[policy]\nbatch_times_ms = {8x = 9}", "s:6:", "8x: expected a batch size"},
      {kSite + "[expect]\nmax_speed = 1", "s:6:", "max_speed"},
      {kSite + kSite, "s:6:", "a second site is named 'north'"},
      {"[[sites]]\nname = 'a/b'\nrobots = 1", "s:2:", "'a/b'"},
      {"seed = 1", "s:", "[[sites]]"},
      {make_fault_text("kind = 'fire'"), "s:7:", "fire"},
      {make_fault_text("kind = 'brain_pause'\ntarget = 'brain:1'"), "s:5:", "duration_s"},
      {make_fault_text(kill + "'brain:1'\nfactor = 2"), "s:9:", "factor"},
      {make_fault_text(kill + "'brain:150'"), "s:8:", "from 0 to 149"},
      {make_fault_text(kill + "'brains:5-4'"), "s:8:", "from 5 to 149"},
      {make_fault_text(kill + "'leader:North'"), "s:8:", "no site is named 'North'"},
      {make_fault_text(kill + "'followers:north:5'"), "s:8:", "from 1 to 4"},
      {make_fault_text(kill + "'robots:north'"), "s:8:", "clock_jump only"},
      {"duration_s = 0.5\n" + make_fault_text(kill + "'rack:0'"), "s:7:", "exceeds duration_s"},
      {make_fault_text("kind = 'ap_outage'\nsite = 'north'\naccess_point = 3\nduration_s = 1"),
       "s:9:", "access point count, 3"},
  };
  for (const auto& [text, expected_prefix, expected_cause] : cases) {
    const Result<Scenario> scenario = parse_scenario(text, "s");
    ASSERT_FALSE(scenario) << text;
    EXPECT_THAT(scenario.error().message,
                AllOf(StartsWith(expected_prefix), HasSubstr(expected_cause)));
  }
}

}  // namespace
}  // namespace fleetbrain::sim
