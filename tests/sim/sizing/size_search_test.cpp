#include <gmock/gmock.h>

#include "sim/scenario/scenario_file.h"
#include "sim/sizing/size_output.h"

namespace fleetbrain::sim {
namespace {

class SizeSearchTest : public testing::Test {
 protected:
  // A trial passes with at most these robots for each brain and each access point.
  [[nodiscard]] std::string search_size(std::uint32_t brain_capacity,
                                        std::uint32_t link_capacity = 300) const {
    const auto searches =
        size_scenario(scenario, [&](std::string_view, std::uint32_t, const Scenario& trial) {
          EXPECT_TRUE(parse_scenario(render_scenario(trial), "trial"));
          const SiteSettings& site = trial.sites[0];
          const bool is_met = site.robot_count <= brain_capacity * trial.brains.count &&
                              site.robots_per_access_point <= link_capacity;
          return Report{.expectations = {
                            {.expectation = trial.expectations[0], .value = 0, .is_met = is_met}}};
        });
    return searches ? render_size_summary(*searches) : searches.error().message;
  }

  Scenario scenario = *parse_scenario(R"(
brains = {count = 20, replicas = 3}
sites = [{name = "north", robots = 600}]
faults = [{at_s = 1, kind = "brain_kill", target = "brain:6"},
          {at_s = 1, kind = "ap_outage", site = "north", access_point = 1, duration_s = 1}]
expect = {max_fallback_ppm = 25, min_goodput_fraction = 0.9})",
                                      "s");
};

TEST_F(SizeSearchTest, FindsTheFewestBrainsFromEitherSide) {
  for (std::uint32_t capacity = 4; capacity < 80; ++capacity) {
    EXPECT_EQ(search_size(capacity),
              "brains = " + std::to_string((599 + capacity) / capacity) + "\n");
  }
}

TEST_F(SizeSearchTest, ReportsTheEndsOfTheRange) {
  EXPECT_EQ(search_size(600), "brains = 7 (the end of the search range)\n");
  EXPECT_EQ(search_size(1), "brains: no value tried from 20 to 160 meets the limits\n");
}

TEST_F(SizeSearchTest, SizesTheAccessPointsBeforeTheBrains) {
  scenario.wifi.access_point_mbit_s = 300;
  EXPECT_EQ(search_size(25, 49), "robots_per_access_point = 49\nbrains = 24\n");
  EXPECT_EQ(search_size(25, 777), "robots_per_access_point = 777\nbrains = 24\n");
}

TEST(ZoneSizeSearchTest, HomeZonesGetOnlyWhatTheCloudCannotDo) {
  const Result<Scenario> scenario = parse_scenario(R"(
brains = {replicas = 3}
zones = [{name = "region", brains = 2, is_ephemeral = true, max_brains = 4},
         {name = "north_edge", brains = 3}, {name = "south_edge", brains = 30}]
sites = [{name = "north", robots = 600, home_zone = "north_edge"},
         {name = "south", robots = 300, home_zone = "south_edge"}]
expect = {max_fallback_ppm = 25, max_mean_worker_count = 1})",
                                                   "s");
  ASSERT_TRUE(scenario);
  // A brain carries 30 robots, or 60 in an outage of the WAN.
  const auto searches =
      size_scenario(*scenario, [](std::string_view, std::uint32_t, const Scenario& trial) {
        EXPECT_TRUE(parse_scenario(render_scenario(trial), "trial"));
        EXPECT_EQ(trial.expectations.size(), 1);
        const std::uint32_t north_count = trial.zones[1].brain_count;
        const std::uint32_t south_count = trial.zones[2].brain_count;
        const bool is_met = north_count >= 10 && south_count >= 5 &&
                            north_count + south_count + trial.zones[0].max_brain_count >= 30;
        return Report{
            .expectations = {{.expectation = trial.expectations[0], .value = 0, .is_met = is_met}}};
      });
  ASSERT_TRUE(searches);
  EXPECT_EQ(render_size_summary(*searches),
            "zones.north_edge.brains = 10\nzones.south_edge.brains = 5\n"
            "zones.region.max_brains = 15\n");
}

TEST_F(SizeSearchTest, NeedsALimitThatCapacityHelpsToMeet) {
  scenario.expectations.erase(scenario.expectations.begin());
  EXPECT_THAT(search_size(25), testing::HasSubstr("no [expect] limit"));
}

}  // namespace
}  // namespace fleetbrain::sim
