#include "config/brain_directory.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

BrainConfig make_joined_brain(std::uint32_t id, std::uint16_t port) {
  return {.id = BrainId{id}, .robot_endpoint = make_ipv4_endpoint(0x7f000001, port), .zone = "far"};
}

class BrainDirectoryTest : public testing::Test {
 protected:
  BrainDirectoryTest() { list_brain(BrainId{0}); }

  void list_brain(BrainId id) {
    config_.brains.push_back({.id = id});
    directory_.update_config(std::make_shared<const ClusterConfig>(config_));
  }

  ClusterConfig config_;
  BrainDirectory directory_;
  BrainTime now_;
};

TEST_F(BrainDirectoryTest, JoinedBrainExpiresAfterItsLastAnnouncement) {
  EXPECT_TRUE(directory_.record_announcement(now_, make_joined_brain(7, 1)));
  now_ += 5s;
  EXPECT_TRUE(directory_.record_announcement(now_, make_joined_brain(7, 1)));
  now_ += BrainDirectory::kEntryLifetime;
  EXPECT_TRUE(directory_.erase_expired_brains(now_ - 1ms).empty());
  EXPECT_EQ(directory_.find_brain(BrainId{7})->zone, "far");
  EXPECT_EQ(directory_.erase_expired_brains(now_), std::vector{BrainId{7}});
  EXPECT_EQ(directory_.find_brain(BrainId{7}), nullptr);
  EXPECT_NE(directory_.find_brain(BrainId{0}), nullptr);
}

TEST_F(BrainDirectoryTest, IdInUseKeepsItsAddress) {
  EXPECT_FALSE(directory_.record_announcement(now_, make_joined_brain(0, 1)));
  EXPECT_TRUE(directory_.record_announcement(now_, make_joined_brain(7, 1)));
  EXPECT_FALSE(directory_.record_announcement(now_ + 250ms, make_joined_brain(7, 2)));
  EXPECT_EQ(directory_.find_brain(BrainId{7})->robot_endpoint.port, 1);
  EXPECT_TRUE(directory_.record_announcement(now_ + BrainDirectory::kIdReservation,
                                             make_joined_brain(7, 2)));
  EXPECT_EQ(directory_.find_brain(BrainId{7})->robot_endpoint.port, 2);
}

TEST_F(BrainDirectoryTest, ListedBrainReplacesJoinedOne) {
  EXPECT_TRUE(directory_.record_announcement(now_, make_joined_brain(7, 1)));
  list_brain(BrainId{7});
  EXPECT_FALSE(directory_.is_joined(BrainId{7}));
  EXPECT_EQ(directory_.find_brain(BrainId{7})->zone, "");
}

}  // namespace
}  // namespace fleetbrain
