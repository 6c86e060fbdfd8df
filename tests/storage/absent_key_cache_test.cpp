#include "storage/absent_key_cache.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

void write_key(AbsentKeyCache& cache, std::string key) {
  WriteBatch batch;
  batch.put_value(std::move(key), "value");
  cache.invalidate_keys(batch);
}

TEST(AbsentKeyCacheTest, RemembersOnlyAbsentKeysUntilTheyAreWritten) {
  AbsentKeyCache cache;
  cache.add_absent_keys({"a", "b", "present"},
                        [](std::string_view key) { return key != "present"; });
  write_key(cache, "b");
  EXPECT_TRUE(cache.is_known_absent("a"));
  EXPECT_FALSE(cache.is_known_absent("b"));
  EXPECT_FALSE(cache.is_known_absent("present"));
  EXPECT_FALSE(cache.is_known_absent("unknown"));
}

TEST(AbsentKeyCacheTest, ForgetsAKeyThatIsWrittenAfterItsLookup) {
  AbsentKeyCache cache;
  cache.add_absent_keys({"a", "b"}, [&](std::string_view key) {
    if (key == "b") {
      write_key(cache, "a");
    }
    return true;
  });
  EXPECT_FALSE(cache.is_known_absent("a"));
  EXPECT_TRUE(cache.is_known_absent("b"));
}

TEST(AbsentKeyCacheTest, DropsOldKeysAndInvalidatesThoseThatRemain) {
  constexpr int kKeyCount = 5000;
  AbsentKeyCache cache;
  for (int index = 0; index < kKeyCount; ++index) {
    cache.add_absent_keys({std::to_string(index)}, [](std::string_view /*key*/) { return true; });
  }
  EXPECT_FALSE(cache.is_known_absent("0"));
  EXPECT_TRUE(cache.is_known_absent(std::to_string(kKeyCount - 500)));
  for (int index = 0; index < kKeyCount; ++index) {
    write_key(cache, std::to_string(index));
    ASSERT_FALSE(cache.is_known_absent(std::to_string(index))) << "index=" << index;
  }
}

}  // namespace
}  // namespace fleetbrain
