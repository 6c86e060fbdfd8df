// During a rolling upgrade, this build and the previous release apply the same log.

#include <gtest/gtest.h>

#include "ledger/random_history.h"

namespace fleetbrain {
namespace {

// FNV-1a of every stored byte after every command.
std::uint64_t hash_random_histories(std::uint32_t ledger_version) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    RandomHistory history(seed, ledger_version);
    for (int command_count = 0; command_count < 200; ++command_count) {
      history.apply_random_command();
      for (const auto& [key, value] : history.get_store().values) {
        for (const char byte : key + value) {
          hash = (hash ^ static_cast<std::uint8_t>(byte)) * 0x100000001b3;
        }
      }
    }
  }
  return hash;
}

// The expected values are those of release 0.4.0. They must never change.
TEST(EarlierVersionTest, CommandsOfVersion3StoreTheSameBytes) {
  EXPECT_EQ(hash_random_histories(kLedgerVersion3), 15254838430021925203U);
}

TEST(EarlierVersionTest, CommandsOfVersion4StoreTheSameBytes) {
  EXPECT_EQ(hash_random_histories(kLedgerVersion4), 9834968104481286190U);
}

}  // namespace
}  // namespace fleetbrain
