#include <gmock/gmock.h>

#include "sim/scenario/scenario_file.h"
#include "sim/scenario/zones.h"

namespace fleetbrain::sim {
namespace {

using testing::FieldsAre;
using testing::HasSubstr;

constexpr const char* kZones =
    "zones = [{name = 'cloud', brains = 2, is_ephemeral = true},"
    " {name = 'edge', brains = 4, racks = 2, workers = 8}]\n";
constexpr const char* kHomeSite = "sites = [{name = 'north', robots = 1, home_zone = 'edge'}]\n";

std::string get_parse_error(const std::string& text) {
  const Result<Scenario> scenario = parse_scenario(text, "s");
  return scenario ? "" : scenario.error().message;
}

TEST(ZoneKeysTest, BrainsAndRacksAreNumberedZoneByZone) {
  const Scenario scenario = *parse_scenario(std::string(kZones) + kHomeSite, "s");
  EXPECT_THAT(list_initial_brains(scenario),
              testing::ElementsAre(FieldsAre(0, 0), FieldsAre(0, 1), FieldsAre(1, 3),
                                   FieldsAre(1, 3), FieldsAre(1, 4), FieldsAre(1, 4)));
  EXPECT_EQ(get_worker_count(scenario, 0), 1);
  EXPECT_EQ(get_worker_count(scenario, 1), 8);
  EXPECT_FALSE(is_listed_brain(scenario, 1));
  EXPECT_TRUE(is_listed_brain(scenario, 2));
  EXPECT_FALSE(is_listed_brain(scenario, 6));
}

TEST(ZoneKeysTest, TargetsSurviveRendering) {
  for (const std::string target : {"zone:edge", "zone:edge:7", "zone:cloud:12.5%"}) {
    const Result<Scenario> scenario =
        parse_scenario(std::string(kZones) + kHomeSite +
                           "faults = [{at_s = 1, kind = 'brain_preempt', notice_s = 0, target = '" +
                           target + "'}]",
                       "s");
    ASSERT_TRUE(scenario) << scenario.error().message;
    EXPECT_THAT(render_scenario(*scenario), HasSubstr("target = \"" + target + "\""));
  }
}

TEST(ZoneKeysTest, ErrorNamesTheCause) {
  const std::string zones = kZones;
  const auto make_fault = [&](const std::string& keys) {
    return zones + kHomeSite + "faults = [{at_s = 1, " + keys + "}]";
  };
  const std::pair<std::string, const char*> cases[] = {
      {zones + "sites = [{name = 'a', robots = 1}]", "home_zone"},
      {zones + "sites = [{name = 'a', robots = 1, home_zone = 'x'}]", "no zone is named 'x'"},
      {zones + "sites = [{name = 'a', robots = 1, home_zone = 'cloud'}]", "is ephemeral"},
      {kHomeSite, "needs [[zones]]"},
      {zones + kHomeSite + "brains = {count = 6}", "cannot be combined with [[zones]]"},
      {std::string("zones = [{name = 'edge', brains = 1, max_brains = 2}]\n") + kHomeSite,
       "needs is_ephemeral = true"},
      {std::string("zones = [{name = 'edge', brains = 1}, {name = 'edge', brains = 1}]\n") +
           kHomeSite,
       "a second zone is named 'edge'"},
      {make_fault("kind = 'wan_outage', zone = 'x', duration_s = 1"), "no zone is named 'x'"},
      {make_fault("kind = 'brain_preempt', target = 'zone:edge'"), "notice_s"},
      {make_fault("kind = 'brain_kill', target = 'zone:edge:101%'"), "not a percentage"},
      {make_fault("kind = 'brain_kill', target = 'zone:edge:%'"), "not a percentage"},
      {make_fault("kind = 'brain_kill', target = 'zone:edge:0'"), "not an integer from 1"},
      {make_fault("kind = 'load_change', factor = 2, site = 'x'"), "no site is named 'x'"},
  };
  for (const auto& [text, message] : cases) {
    EXPECT_THAT(get_parse_error(text), HasSubstr(message)) << text;
  }
}

TEST(ZoneKeysTest, CellularOutageNeedsACellularPath) {
  const std::string text =
      "sites = [{name = 'a', robots = 1}]\n"
      "faults = [{at_s = 1, kind = 'cellular_outage', site = 'a', duration_s = 1}]\n";
  EXPECT_THAT(get_parse_error(text), HasSubstr("needs the table [cellular]"));
  EXPECT_TRUE(parse_scenario(text + "cellular = {}", "s"));
}

}  // namespace
}  // namespace fleetbrain::sim
