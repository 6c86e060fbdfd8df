#include "config/key_revocations.h"

#include <gmock/gmock.h>

#include "fixtures/temporary_directory.h"

namespace fleetbrain {
namespace {

TEST(KeyRevocationsTest, BrainReadsAllRecordsAndTheLedgerOnlyItsOwn) {
  const TemporaryDirectory directory;
  const KeyRevocation revocation{RobotId{1}, 2, /*is_disabled=*/true};
  ASSERT_TRUE(save_key_revocations(directory.get_path(), SiteId{7}, {revocation}));
  ASSERT_TRUE(save_min_key_generations(directory.get_path(), {{SiteId{7}, RobotId{3}, 4}}));
  EXPECT_EQ(*load_key_revocations(directory.get_path(), SiteId{7}), std::vector{revocation});
  EXPECT_TRUE(load_key_revocations(directory.get_path(), SiteId{8})->empty());
  EXPECT_THAT(*load_min_key_generations(directory.get_path()),
              testing::UnorderedElementsAre(testing::FieldsAre(SiteId{7}, RobotId{1}, 2),
                                            testing::FieldsAre(SiteId{7}, RobotId{3}, 4)));
}

}  // namespace
}  // namespace fleetbrain
