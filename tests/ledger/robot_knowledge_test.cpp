#include "ledger/ledger_fixture.h"

namespace fleetbrain {
namespace {

using RobotKnowledgeTest = LedgerFixture;

TEST_F(RobotKnowledgeTest, ReplyCarriesOnlyAMembershipThatTheRobotLacks) {
  EXPECT_FALSE(robot.send_sync().has_membership());
  site.voter_change_count = 2;
  *robot.state.mutable_known_membership() = robot.send_sync().membership();
  EXPECT_EQ(robot.state.known_membership().voter_change_count(), 2);
  EXPECT_FALSE(robot.send_sync().has_membership());
}

TEST_F(RobotKnowledgeTest, MembershipNamesItsGroupAndGeneration) {
  checks_replay = false;
  ClusterConfig config = *site.config;
  config.sites.front().group_id = 5;
  site.update_config(config);
  site.restore_backup(MemoryStateStore(site.store));
  robot.boot_robot();
  EXPECT_GT(robot.send_sync().membership().generation(), 0);
  site.voter_change_count = 1;
  const proto::SyncReply reply = robot.send_sync();
  EXPECT_EQ(reply.membership().group_id(), 5);
  EXPECT_EQ(reply.membership().generation(), reply.position().generation());
}

TEST_F(RobotKnowledgeTest, ReplyReplacesTheMembershipOfADiscardedGeneration) {
  robot.state.mutable_known_membership()->set_generation(5000);
  const proto::SyncReply reply = robot.send_sync();
  EXPECT_TRUE(reply.has_membership());
  EXPECT_EQ(reply.membership().generation(), 0);
}

TEST_F(RobotKnowledgeTest, LeaderOfAnOlderMembershipAssignsNothing) {
  submit_task("task");
  robot.state.mutable_known_membership()->set_voter_change_count(1);
  EXPECT_EQ(robot.wait_for_task().task_id(), "");
  site.voter_change_count = 1;
  EXPECT_EQ(robot.wait_for_task().task_id(), "task");
}

TEST_F(RobotKnowledgeTest, OnlyAMembershipOfTheSameGroupAndGenerationBlocksABoot) {
  const auto request_boot = [this](std::uint64_t group_id, std::uint32_t generation) {
    proto::LedgerRequest request;
    proto::BootRequest& boot = *request.mutable_robot_call()->mutable_boot_request();
    boot.set_nonce(std::string(16, 'n'));
    boot.mutable_known_membership()->set_group_id(group_id);
    boot.mutable_known_membership()->set_generation(generation);
    boot.mutable_known_membership()->set_voter_change_count(1);
    return site.call_ledger(request).status();
  };
  EXPECT_EQ(request_boot(0, 0), proto::LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(request_boot(1, 0), proto::LedgerResponse::STATUS_OK);
  EXPECT_EQ(request_boot(0, 1), proto::LedgerResponse::STATUS_OK);
}

}  // namespace
}  // namespace fleetbrain
