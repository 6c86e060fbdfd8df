#include <gtest/gtest.h>

#include "brain/brain_harness.h"
#include "protocol/sync_delays.h"

namespace fleetbrain {
namespace {

class DeferredReplyTest : public testing::Test, public BrainHarness {
 protected:
  void exchange_sync(const proto::SyncReply& reply) {
    proto::UplinkMessage message;
    message.mutable_sync_request()->set_allows_deferred_reply(true);
    send_message(robot, message);
    proto::LedgerResponse response;
    *response.mutable_sync_reply() = reply;
    core->handle_ledger_response(now, ledger_requests.rbegin()->first, response);
  }

  Robot& robot = add_robot();
};

TEST_F(DeferredReplyTest, FollowsTheNextMessageOnce) {
  exchange_sync({});
  proto::UplinkMessage message;
  message.mutable_probe();
  send_message(robot, message);
  ASSERT_EQ(robot.replies.size(), 2);
  EXPECT_TRUE(robot.replies[1].has_sync_reply());
  run_for(2 * kMaxSyncDeferral);
  EXPECT_EQ(robot.replies.size(), 2);
}

TEST_F(DeferredReplyTest, IsSentAloneAtItsDeadline) {
  exchange_sync({});
  run_for(kMaxSyncDeferral - 1ms);
  EXPECT_EQ(robot.replies.size(), 0);
  run_for(2ms);
  EXPECT_EQ(robot.replies.size(), 1);
}

TEST_F(DeferredReplyTest, AnAssignmentIsNotDeferred) {
  proto::SyncReply reply;
  reply.mutable_assignment();
  exchange_sync(reply);
  EXPECT_EQ(robot.replies.size(), 1);
}

}  // namespace
}  // namespace fleetbrain
