#include "config/cache_settings.h"

#include <gmock/gmock.h>

#include "config/config_file.h"

namespace fleetbrain {
namespace {

Result<ConfigFile> parse_cache(const std::string& keys) {
  return parse_config_file("[policy.cache]\n" + keys + R"(
[[brains]]
id = 0
robot_address = "127.0.0.1:7400"
peer_address = "127.0.0.1:7401"
api_address = "127.0.0.1:7402")",
                           "fleetbrain.toml");
}

TEST(CacheSettingsTest, RenderedFileHasTheSameCache) {
  const auto file =
      parse_cache("robot_mib = 1.5\nworker_mib = 16\nrefresh_rate_hz = 2\nmax_age_ms = 700");
  ASSERT_TRUE(file) << file.error().message;
  EXPECT_EQ(file->cluster.policy.cache, (CacheConfig{1.5, 16, 2, 700ms}));
  EXPECT_EQ(parse_config_file(render_config_file(*file), "copy.toml")->cluster.policy.cache,
            file->cluster.policy.cache);
}

TEST(CacheSettingsTest, IncompleteOrTooSmallCacheIsRefused) {
  for (const auto& [keys, expected_error] :
       {std::pair{"robot_mib = 1", "worker_mib"},
        std::pair{"robot_mib = 20\nworker_mib = 100", "holds 5 caches"},
        std::pair{"robot_mib = 1\nworker_mib = 8\nmax_age_ms = 5", "refresh_rate_hz"}}) {
    EXPECT_THAT(parse_cache(keys).error().message, testing::HasSubstr(expected_error));
  }
}

}  // namespace
}  // namespace fleetbrain
