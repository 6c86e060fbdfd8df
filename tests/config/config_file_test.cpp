#include "config/config_file.h"

#include <gmock/gmock.h>

#include <set>

#include "config/new_site.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

using testing::HasSubstr;

// Six lines.
constexpr std::string_view kOneBrain = R"(
[[brains]]
id = 4
robot_address = "127.0.0.1:7400"
peer_address = "127.0.0.1:7401"
api_address = "127.0.0.1:7402"
)";

ClusterConfig make_cluster(std::uint32_t brain_count, std::uint32_t rack_count) {
  ClusterConfig cluster;
  for (std::uint32_t id = 0; id < brain_count; ++id) {
    const std::uint32_t address = 0x0a000001 + id;
    cluster.brains.push_back({BrainId{id}, id * rack_count / brain_count, 2,
                              make_ipv4_endpoint(address, 1), make_ipv4_endpoint(address, 2),
                              make_ipv4_endpoint(address, 3)});
  }
  return cluster;
}

TEST(ConfigFileTest, RenderedFileReadsBack) {
  ConfigFile config{.cluster = make_cluster(3, 3)};
  config.cluster.sites.push_back({SiteId{2}, "north", 0xfedcba9876543210, {BrainId{1}}, 80});
  config.cluster.control = {.rate_hz = 12.5, .min_rate_hz = 4, .horizon = 500ms, .idle_rate_hz = 6};
  config.cluster.policy.joints = {{"grip \"a\"", JointType::kGripper, 0, 0.08, 0.1, 1e-3}};
  config.cluster.policy.simulated.per_robot = 125us;
  config.cluster.policy.simulated.batch_times = {{1, 1500us}, {8, 9ms}};
  config.cluster.policy.idle_mode = IdleMode::kHold;
  config.server.secrets_directory = "other secrets";

  const auto parsed = parse_config_file(render_config_file(config), "/etc/a/fleetbrain.toml");
  ASSERT_TRUE(parsed) << parsed.error().message;
  EXPECT_EQ(render_config_file(*parsed), render_config_file(config));
  EXPECT_EQ(parsed->cluster.sites.at(0).group_id, 0xfedcba9876543210);
  EXPECT_EQ(parsed->cluster.policy.joints, config.cluster.policy.joints);
  EXPECT_EQ(parsed->cluster.policy.simulated.per_robot, 125us);
  EXPECT_EQ(parsed->cluster.policy.simulated.get_mean_batch_time(2), 9ms);
  EXPECT_EQ(parsed->cluster.policy.idle_mode, IdleMode::kHold);
  EXPECT_EQ(parsed->cluster.control.get_idle_rate_hz(), 6);
  EXPECT_FALSE(parsed->cluster.control.min_idle_rate_hz);
  EXPECT_EQ(parsed->get_secrets_directory(), "/etc/a/other secrets");
}

TEST(ConfigFileTest, SiteUsesItsHomeZoneAndThoseOfNoOtherSite) {
  ConfigFile config{.cluster = make_cluster(2, 2)};
  config.cluster.brains[0].zone = "north_edge";
  config.cluster.brains[1].zone = "south_edge";
  config.cluster.sites = {{SiteId{0}, "north", 1, {BrainId{0}}, 0, "north_edge"},
                          {SiteId{1}, "south", 2, {BrainId{1}}, 0, "south_edge", {{"region_b"}}}};
  config.cluster.scaling.start_delay = 90s;

  const auto parsed = parse_config_file(render_config_file(config), "a.toml");
  ASSERT_TRUE(parsed) << parsed.error().message;
  const ClusterConfig& cluster = parsed->cluster;
  EXPECT_EQ(cluster.scaling.start_delay, 90s);
  EXPECT_TRUE(cluster.is_zone_allowed(cluster.sites[0], "north_edge"));
  EXPECT_FALSE(cluster.is_zone_allowed(cluster.sites[0], "south_edge"));
  EXPECT_TRUE(cluster.is_zone_allowed(cluster.sites[0], "region_a"));
  EXPECT_FALSE(cluster.is_zone_allowed(cluster.sites[1], "region_a"));
  EXPECT_TRUE(cluster.is_zone_allowed(cluster.sites[1], "region_b"));
}

TEST(ConfigFileTest, DocumentedKeysHaveTheDefaultValues) {
  const auto page = read_file(FLEETBRAIN_SOURCE_DIRECTORY "/docs/reference/configuration.md");
  ASSERT_TRUE(page);
  const std::size_t begin = page->find("format_version");
  const std::string text = page->substr(begin, page->find("[[policy.joints]]") - begin);
  const auto documented = parse_config_file(text + std::string(kOneBrain), "a.toml");
  ASSERT_TRUE(documented) << documented.error().message;
  EXPECT_EQ(render_config_file(*documented),
            render_config_file(*parse_config_file(kOneBrain, "a.toml")));
}

TEST(ConfigFileTest, RefusesInconsistentFiles) {
  const std::string site = "[[sites]]\nid = 0\ngroup_id = '0123456789abcdef'\n";
  const std::string brain = "[[brains]]\nrobot_address = '127.0.0.2:1'\napi_address = '[::1]:3'\n";
  const std::pair<std::string, std::string> cases[] = {
      {"[control]\nrate_hz = 1.25", "control.horizon_ms: 800 must exceed the period"},
      {"[control]\nmin_rate_hz = 11", "a.toml:8: control.min_rate_hz: expected a number"},
      {"[policy]\nidle = 'sleep'", "a.toml:8: policy.idle: expected"},
      {brain + "id = 4\npeer_address = '127.0.0.2:2'", "a.toml:10: brains[1].id: the value is"},
      {brain + "id = 5\npeer_address = '127.0.0.1:7402'", ":11: brains[1].peer_address: the value"},
      {brain + "id = 5\npeer_address = '0.0.0.0:2'", "other machines cannot connect"},
      {brain + "id = 5\npeer_address = '127.0.0.2'", "is not HOST:PORT"},
      {site + "name = 'a'\nreplicas = [5]", "a.toml:11: sites[0].replicas: no [[brains]] table"},
      {site + "name = 'a'\nreplicas = [4, 4]", "brain 4 is listed twice"},
      {site + "name = 'a'\nreplicas = []", "expected 1 to 9 brain ids"},
      {site + "name = 'a/b'\nreplicas = [4]", "a.toml:10: sites[0].name: expected a name"},
      {"[[sites]]\nid = 0\ngroup_id = 'x'\nname = 'a'\nreplicas = [4]", "16 hexadecimal digits"},
      {"zone = 'a b'", "a.toml:7: brains[0].zone: expected a name"},
      {"zone = 'a'\n" + site + "name = 'a'\nreplicas = [4]", "home_zone: required key is missing"},
      {site + "name = 'a'\nreplicas = [4]\nhome_zone = 'b'", "no [[brains]] table has zone=\"b\""},
      {site + "name = 'a'\nreplicas = [4]\noverflow_zones = ['']", "overflow_zones: expected a"},
  };
  for (const auto& [text, expected_message] : cases) {
    const auto config = parse_config_file(std::string(kOneBrain) + text, "a.toml");
    ASSERT_FALSE(config) << text;
    EXPECT_THAT(config.error().message, HasSubstr(expected_message));
  }
  EXPECT_THAT(parse_config_file("", "a.toml").error().message, HasSubstr("brains: required key"));
}

TEST(NewSiteTest, SpreadsReplicasOverRacksAndBrains) {
  ClusterConfig cluster = make_cluster(10, 5);
  std::set<BrainId> hosts;
  for (const char* name : {"north", "south"}) {
    const auto site = make_new_site(cluster, name, 0, 5);
    ASSERT_TRUE(site);
    std::set<std::uint32_t> racks;
    for (const BrainId id : site->replicas) {
      hosts.insert(id);
      racks.insert(cluster.find_brain(id)->rack);
    }
    EXPECT_EQ(racks.size(), 5);
    EXPECT_EQ(site->id.value, cluster.sites.size());
    cluster.sites.push_back(*site);
  }
  EXPECT_EQ(hosts.size(), 10);
  EXPECT_FALSE(make_new_site(cluster, "north", 0, 5));
  EXPECT_FALSE(make_new_site(cluster, "east", 0, 11));
}

}  // namespace
}  // namespace fleetbrain
