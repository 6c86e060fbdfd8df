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

}  // namespace
}  // namespace fleetbrain
