#include "sim/virtual/commit_auditor.h"

#include <gtest/gtest.h>

#include "ledger/replica/offline.h"
#include "ledger/replica/store_layout.h"

namespace fleetbrain::sim {
namespace {

TEST(CommitAuditorTest, RequiresAMajorityOfDisksOrLostImages) {
  const SiteConfig site{SiteId{0}, "a", 1, {BrainId{0}, BrainId{1}, BrainId{2}}};
  const CommitEvent bootstrap_commit{site.id, 1, 1, site.replicas};
  MemoryDisk first_disk(0, {});
  MemoryDisk second_disk(0, {});
  CommitAuditor auditor;
  auditor.add_disk(0, first_disk);
  auditor.add_disk(1, second_disk);
  ASSERT_TRUE(bootstrap_replica(first_disk, site));
  EXPECT_FALSE(auditor.check_commit(bootstrap_commit));
  ASSERT_TRUE(bootstrap_replica(second_disk, site));
  EXPECT_TRUE(auditor.check_commit(bootstrap_commit));
  EXPECT_FALSE(auditor.check_commit({site.id, 2, 1, site.replicas}));

  auditor.add_lost_image(1, second_disk.copy_durable_image());
  second_disk.restore_image({});
  EXPECT_TRUE(auditor.check_commit(bootstrap_commit));
  auditor.forget_lost_images(1);
  EXPECT_FALSE(auditor.check_commit(bootstrap_commit));
}

TEST(CommitAuditorTest, ALaterGenerationMayReuseAnIndexAndEndsTheEarlierOne) {
  const SiteConfig site{SiteId{0}, "a", 1, {BrainId{0}}};
  MemoryDisk disk(0, {});
  ASSERT_TRUE(bootstrap_replica(disk, site));
  CommitAuditor auditor;
  auditor.add_disk(0, disk);
  // The disk's snapshot includes index 0 with any term.
  EXPECT_TRUE(auditor.check_commit({site.id, 0, 1, site.replicas}));
  EXPECT_FALSE(auditor.check_commit({site.id, 0, 2, site.replicas}));
  EXPECT_TRUE(auditor.check_commit({site.id, 0, raft::get_first_term(1), site.replicas}));
  EXPECT_FALSE(auditor.check_commit({site.id, 0, 3, site.replicas}));
}

TEST(CommitAuditorTest, AnEarlierGenerationMayOnlyRepeatAnInheritedCommit) {
  const SiteConfig site{SiteId{0}, "a", 1, {BrainId{0}}};
  const CommitEvent old_commit{site.id, 1, 1, site.replicas};
  for (const bool was_committed : {false, true}) {
    for (const bool is_inherited : {false, true}) {
      MemoryDisk old_disk(0, {});
      MemoryDisk new_disk(0, {});
      ASSERT_TRUE(bootstrap_replica(old_disk, site));
      raft::Entry new_entry;
      new_entry.set_term(raft::get_first_term(1));
      DiskImage image = is_inherited ? old_disk.copy_durable_image() : DiskImage{};
      image.tables[site.id][store_layout::make_log_key(2)] = new_entry.SerializeAsString();
      new_disk.restore_image(image);
      CommitAuditor auditor;
      auditor.add_disk(0, old_disk);
      auditor.add_disk(1, new_disk);
      ASSERT_TRUE(auditor.check_commit({site.id, was_committed ? 1U : 0U, 1, site.replicas}));
      ASSERT_TRUE(auditor.check_commit({site.id, 2, new_entry.term(), {BrainId{1}}}));
      EXPECT_EQ(static_cast<bool>(auditor.check_commit(old_commit)), was_committed && is_inherited)
          << "was_committed=" << was_committed << " is_inherited=" << is_inherited;
    }
  }
}

}  // namespace
}  // namespace fleetbrain::sim
