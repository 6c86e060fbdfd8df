// A write takes effect at most once, and never after a definite answer.

#include <gtest/gtest.h>

#include "ledger/replica/sliced_submission.h"
#include "ledger/replica/test_cluster.h"
#include "ledger/state/responses.h"

namespace fleetbrain {
namespace {

using Response = proto::LedgerResponse;

constexpr std::uint32_t kForwarder = 4;

proto::LedgerRequest make_cancellation(const std::string& task_id) {
  proto::LedgerRequest request;
  request.set_site_id(TestCluster::kSiteId.value);
  request.mutable_cancel_task()->set_id(task_id);
  return request;
}

class WriteCopyTest : public testing::Test {
 protected:
  void start_site() {
    cluster.get_config()->tasks.max_queued_tasks = 2;
    cluster.bootstrap_disks();
    for (std::uint32_t index = 0; index <= kForwarder; ++index) {
      cluster.start_brain(index);
    }
    submit_tasks(cluster, kForwarder, "a", 1);
    cluster.run_for(1s);
    leader = *cluster.find_leader();
    cluster.observe_message = [this](BrainId /*receiver_id*/, const proto::PeerMessage& message) {
      if (std::ranges::any_of(message.items(), &proto::PeerItem::has_forwarded_request)) {
        copies.push_back(message);
      }
    };
  }

  Response call_with_first_copy_held_back(const proto::LedgerRequest& request) {
    std::optional<Response> result;
    copies.clear();
    cluster.isolated_indices = {kForwarder};
    cluster.submit_request(kForwarder, request, 3s,
                           [&](Response response) { result = std::move(response); });
    cluster.run_for(10ms);
    cluster.isolated_indices.clear();
    EXPECT_TRUE(cluster.run_until([&] { return result.has_value(); }));
    return result.value_or(Response());
  }

  void deliver_first_copy() {
    cluster.get_node(leader).handle_peer_message(cluster.get_time(), BrainId{kForwarder},
                                                 copies.at(0));
    cluster.run_for(1s);
  }

  TestCluster cluster{{}};
  std::uint32_t leader = 0;
  std::vector<proto::PeerMessage> copies;
};

TEST_F(WriteCopyTest, LeaderIgnoresACopyOfARefusedCancellation) {
  start_site();
  EXPECT_EQ(cluster.call_ledger(kForwarder, make_cancellation("b0")).status(),
            Response::STATUS_NOT_FOUND);
  submit_tasks(cluster, leader, "b", 1);
  deliver_first_copy();
  EXPECT_EQ(cluster.call_ledger(leader, make_get_request("b0")).task().state(),
            proto::TASK_STATE_QUEUED);
}

TEST_F(WriteCopyTest, LeaderIgnoresACopyOfARefusedSubmission) {
  start_site();
  submit_tasks(cluster, leader, "b", 1);
  EXPECT_EQ(
      cluster.call_ledger(kForwarder, make_submit_request("c")).submit_reply().results(0).kind(),
      proto::SubmitResult::KIND_QUEUE_FULL);
  EXPECT_TRUE(is_ok(cluster.call_ledger(leader, make_cancellation("b0"))));
  deliver_first_copy();
  EXPECT_EQ(cluster.call_ledger(leader, make_get_request("c")).status(),
            Response::STATUS_NOT_FOUND);
}

TEST_F(WriteCopyTest, CopyOfAnAuditRecordAddsNoEntry) {
  start_site();
  proto::LedgerRequest request;
  request.mutable_record_action();
  for (const char* action : {"ledger.backup", "brain.drain"}) {
    request.mutable_audit_entry()->set_action(action);
    EXPECT_TRUE(is_ok(cluster.call_ledger(kForwarder, request)));
  }
  deliver_first_copy();
  request.mutable_read_audit()->set_limit(10);
  EXPECT_EQ(cluster.call_ledger(leader, request).audit_page().entries_size(), 2);
}

TEST_F(WriteCopyTest, OnlyASubmissionIsSentTwice) {
  start_site();
  std::vector<proto::LedgerRequest> requests(11, make_cancellation("a0"));
  requests[1].mutable_cancel_group();
  requests[2].mutable_set_task_priority();
  requests[3].mutable_retry_task();
  requests[4].mutable_resolve_task();
  requests[5].mutable_set_robot_access();
  requests[6].mutable_resume_site();
  requests[7].mutable_purge_tasks();
  requests[8].mutable_release_robot();
  requests[9].mutable_admin_request()->mutable_change_members();
  requests[10].mutable_admin_request()->mutable_force_recovery();
  for (const proto::LedgerRequest& request : requests) {
    EXPECT_EQ(call_with_first_copy_held_back(request).status(), Response::STATUS_UNAVAILABLE)
        << "body_case=" << request.body_case();
  }
  EXPECT_TRUE(is_ok(call_with_first_copy_held_back(make_submit_request("b"))));
  EXPECT_TRUE(is_ok(cluster.call_ledger(kForwarder, make_cancellation("a0"))));
}

TEST_F(WriteCopyTest, RefusalOfASecondCopyIsDefiniteIfTheLeaderIgnoresTheFirst) {
  start_site();
  submit_tasks(cluster, leader, "b", 1);
  const Response response = call_with_first_copy_held_back(make_submit_request("c"));
  ASSERT_TRUE(is_ok(response));
  EXPECT_EQ(response.submit_reply().results(0).kind(), proto::SubmitResult::KIND_QUEUE_FULL);
}

TEST_F(WriteCopyTest, OverloadAfterALostResponseIsUnknown) {
  start_site();
  std::optional<Response> result;
  cluster.compute_delay = [](BrainId /*sender_id*/, BrainId receiver_id, std::size_t) {
    return receiver_id.value == kForwarder ? Duration{60s} : 1ms;
  };
  cluster.submit_request(kForwarder, make_submit_request("b"), 3s,
                         [&](Response response) { result = std::move(response); });
  ASSERT_TRUE(cluster.run_until([&] { return copies.size() == 2; }));
  ASSERT_TRUE(is_ok(cluster.call_ledger(leader, make_get_request("b"))));
  proto::PeerMessage message = copies.back();
  for (proto::PeerItem& item : *message.mutable_items()) {
    const std::uint64_t request_id = item.forwarded_request().request_id();
    item.mutable_forwarded_response()->set_request_id(request_id);
    item.mutable_forwarded_response()->mutable_response()->set_status(Response::STATUS_OVERLOADED);
  }
  cluster.get_node(kForwarder).handle_peer_message(cluster.get_time(), BrainId{leader}, message);
  ASSERT_TRUE(result);
  EXPECT_EQ(result->status(), Response::STATUS_UNAVAILABLE);
}

TEST_F(WriteCopyTest, RefusalAfterALeaderChangeIsUnknown) {
  start_site();
  submit_tasks(cluster, leader, "b", 1);
  cluster.kill_brain(leader);
  std::vector<Response::Status> statuses;
  for (const proto::LedgerRequest& request : {make_submit_request("c"), make_cancellation("d")}) {
    cluster.submit_request(kForwarder, request, 60s, [&](const Response& response) {
      statuses.push_back(response.status());
    });
  }
  cluster.run_for(2s);
  EXPECT_EQ(statuses, std::vector(2, Response::STATUS_UNAVAILABLE));
}

TEST_F(WriteCopyTest, WriteThatAFormerLeaderDidNotExecuteGoesToTheNewOne) {
  start_site();
  cluster.isolated_indices = {kForwarder};
  cluster.get_node(leader).begin_graceful_stop(cluster.get_time());
  cluster.run_for(1s);
  cluster.isolated_indices.clear();
  EXPECT_TRUE(is_ok(cluster.call_ledger(kForwarder, make_cancellation("a0"))));
  EXPECT_EQ(copies.size(), 2);
}

TEST_F(WriteCopyTest, WritesDuringALeadershipTransferSucceed) {
  start_site();
  proto::LedgerRequest request = make_cancellation("a0");
  request.mutable_set_task_priority()->set_id("a0");
  constexpr int kWriteCount = 400;
  std::vector<Response::Status> statuses;
  for (int index = 0; index < kWriteCount; ++index) {
    if (index == kWriteCount / 4) {
      cluster.get_node(leader).begin_graceful_stop(cluster.get_time());
    }
    cluster.submit_request(
        index % 2 == 0 ? kForwarder : leader, request, 3s,
        [&](const Response& response) { statuses.push_back(response.status()); });
    cluster.run_for(200us);
  }
  cluster.run_for(4s);
  EXPECT_NE(cluster.find_leader(), leader);
  EXPECT_EQ(std::ranges::count(statuses, Response::STATUS_OK), kWriteCount);
}

TEST_F(WriteCopyTest, WriteThatADeposedLeaderHasReplicatedTakesEffectOnce) {
  start_site();
  proto::LedgerRequest request = make_cancellation("a0");
  request.mutable_set_task_priority()->set_id("a0");
  request.mutable_set_task_priority()->set_priority(1);
  std::optional<Response> result;
  cluster.muted_indices = {(leader + 1) % 3, (leader + 2) % 3};  // No entry commits.
  cluster.submit_request(leader, request, 60s,
                         [&](Response response) { result = std::move(response); });
  cluster.run_for(20ms);
  cluster.muted_indices.clear();
  cluster.isolated_indices = {leader};
  cluster.run_for(3s);
  ASSERT_EQ(cluster.call_ledger(kForwarder, make_get_request("a0")).task().priority(), 1);
  request.mutable_set_task_priority()->set_priority(2);
  ASSERT_TRUE(is_ok(cluster.call_ledger(kForwarder, request)));
  cluster.isolated_indices.clear();
  ASSERT_TRUE(cluster.run_until([&] { return result.has_value(); }));
  EXPECT_TRUE(is_ok(*result));
  EXPECT_EQ(cluster.call_ledger(kForwarder, make_get_request("a0")).task().priority(), 2);
}

TEST(SlicedWriteTest, RefusalAfterASavedSliceIsUnknown) {
  proto::LedgerRequest request;
  for (int index = 0; index < 2000; ++index) {
    request.mutable_submit_tasks()->add_tasks()->set_id(std::to_string(index));
  }
  Response result;
  int slice_count = 0;
  send_in_slices(
      {}, request, [&](BrainTime /*now*/, Response response) { result = std::move(response); },
      [&](BrainTime now, const proto::LedgerRequest& /*slice*/, const LedgerCallback& callback) {
        Response saved;
        saved.mutable_submit_reply()->add_results();
        callback(now,
                 slice_count++ == 0 ? saved : make_error_response(Response::STATUS_INVALID, "old"));
      });
  EXPECT_EQ(result.status(), Response::STATUS_UNAVAILABLE);
}

}  // namespace
}  // namespace fleetbrain
