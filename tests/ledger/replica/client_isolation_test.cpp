#include <gtest/gtest.h>

#include "ledger/replica/admission_queue.h"
#include "ledger/replica/request_cost.h"
#include "ledger/replica/sliced_submission.h"
#include "ledger/replica/test_cluster.h"
#include "ledger/state/task_table.h"

namespace fleetbrain {
namespace {

using Request = proto::LedgerRequest;
using Response = proto::LedgerResponse;

Request make_bulk_request(int task_count, std::size_t payload_bytes) {
  Request request = make_submit_request("unused");
  request.mutable_submit_tasks()->clear_tasks();
  for (int index = 0; index < task_count; ++index) {
    proto::Task& task = *request.mutable_submit_tasks()->add_tasks();
    task.set_id("t" + std::to_string(index));
    task.set_payload(std::string(payload_bytes, '1'));
  }
  return request;
}

Request make_pick_request(std::uint32_t limit, Duration wait) {
  Request request = make_get_request("unused");
  request.mutable_read_picks()->mutable_after();
  request.mutable_read_picks()->set_limit(limit);
  request.mutable_read_picks()->set_wait_ns(wait.count());
  return request;
}

// The window of large reads is full at the start of each test.
class AdmissionQueueTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(queue.try_admit({}, large_read, first_callback)); }

  bool can_admit(const Request& request) {
    LedgerCallback callback;
    return queue.try_admit({}, request, callback);
  }

  // The handler answers with STATUS_OK.
  void enqueue_large_read() {
    queue.enqueue_request(
        large_read, [this](BrainTime, const Response& response) { status = response.status(); },
        deadline,
        [](BrainTime now, const Request&, const LedgerCallback& callback) { callback(now, {}); });
  }

  const Request large_read = make_pick_request(10'000, 0s);
  const BrainTime deadline{1s};
  AdmissionQueue queue;
  LedgerCallback first_callback = [](BrainTime, const Response&) {};
  std::optional<Response::Status> status;
};

TEST_F(AdmissionQueueTest, FullWindowBlocksOnlyItsClassAndSite) {
  Request robot_call = large_read;
  robot_call.mutable_robot_call();
  Request other_site_read = large_read;
  other_site_read.set_site_id(2);
  EXPECT_FALSE(can_admit(large_read));
  for (const Request& request : {robot_call, other_site_read, make_get_request("t"),
                                 make_bulk_request(1000, 0), make_pick_request(1, 1s)}) {
    EXPECT_TRUE(can_admit(request)) << request.body_case();
  }
}

TEST_F(AdmissionQueueTest, CompletionStartsTheQueuedRequestBeforeANewOne) {
  enqueue_large_read();
  first_callback({}, {});
  EXPECT_FALSE(can_admit(large_read));
  EXPECT_EQ(queue.get_next_deadline(), BrainTime{});
  queue.handle_timeout({});
  EXPECT_EQ(status, Response::STATUS_OK);
  EXPECT_EQ(queue.get_next_deadline(), BrainTime::max());
}

TEST(RequestCostTest, AuditEntryOfAFinishedActionIsExemptFromAdmission) {
  Request audit_request = make_get_request("t");
  audit_request.mutable_record_action();
  EXPECT_TRUE(estimate_request_cost(make_get_request("t")));
  EXPECT_FALSE(estimate_request_cost(audit_request));
}

TEST_F(AdmissionQueueTest, DestroyedCallbackReleasesItsCost) {
  first_callback = nullptr;
  EXPECT_TRUE(can_admit(large_read));
}

TEST_F(AdmissionQueueTest, RefusesAQueuedRequestAtItsDeadline) {
  enqueue_large_read();
  EXPECT_EQ(queue.get_next_deadline(), deadline);
  queue.handle_timeout(deadline - 1ns);
  EXPECT_EQ(status, std::nullopt);
  queue.handle_timeout(deadline);
  EXPECT_EQ(status, Response::STATUS_OVERLOADED);
}

TEST(WritePauseTest, QueuedLargeWriteWaitsAsLongAsThePreviousOneTook) {
  for (const auto& [duration, expected_pause] : {std::pair(5ms, 5ms), std::pair(90ms, 20ms)}) {
    AdmissionQueue queue(/*max_write_pause=*/20ms);
    LedgerCallback callback = [](BrainTime, const Response&) {};
    ASSERT_TRUE(queue.try_admit({}, make_bulk_request(1000, 0), callback));
    queue.enqueue_request(make_bulk_request(1000, 0), {}, BrainTime{1s}, {});
    callback(BrainTime{duration}, {});
    EXPECT_EQ(queue.get_next_deadline(), BrainTime{duration + expected_pause});
  }
}

// The leader accepts `accepted_slice_count` slices, and answers the next with `status`.
Response submit_until_failure(int accepted_slice_count, Response::Status status) {
  Response result;
  send_in_slices(
      {}, make_bulk_request(300, 4096),
      [&](BrainTime, Response response) { result = std::move(response); },
      [&](BrainTime now, const Request& slice, const LedgerCallback& callback) {
        EXPECT_LE(slice.ByteSizeLong(), kMaxSliceCost);
        Response response;
        response.set_status(accepted_slice_count-- > 0 ? Response::STATUS_OK : status);
        for (int index = 0; index < slice.submit_tasks().tasks_size(); ++index) {
          response.mutable_submit_reply()->add_results();
        }
        callback(now, response);
      });
  return result;
}

TEST(SlicedSubmissionTest, ReportsOverloadForTheRequestOnlyIfNothingHasChanged) {
  EXPECT_EQ(submit_until_failure(0, Response::STATUS_OVERLOADED).status(),
            Response::STATUS_OVERLOADED);
  EXPECT_EQ(submit_until_failure(1, Response::STATUS_UNAVAILABLE).status(),
            Response::STATUS_UNAVAILABLE);
  const Response response = submit_until_failure(1, Response::STATUS_OVERLOADED);
  EXPECT_EQ(response.status(), Response::STATUS_OK);
  ASSERT_EQ(response.submit_reply().results_size(), 300);
  EXPECT_EQ(response.submit_reply().results(0).kind(), proto::SubmitResult::KIND_CREATED);
  EXPECT_EQ(response.submit_reply().results(299).kind(), proto::SubmitResult::KIND_QUEUE_FULL);
}

class ClientIsolationTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kForwardingBrain = 4;

  void SetUp() override {
    cluster.bootstrap_disks();
    cluster.start_brains();
    ASSERT_EQ(cluster.call_ledger(kForwardingBrain, make_get_request("t")).status(),
              Response::STATUS_NOT_FOUND);
  }

  void submit_copies(std::uint32_t brain_index, const Request& request, int count) {
    for (int index = 0; index < count; ++index) {
      cluster.submit_request(brain_index, request, 3s, [this](const Response& response) {
        ++status_counts[response.status()];
      });
    }
  }

  TestCluster cluster{{}};
  std::map<Response::Status, int> status_counts;
};

TEST_F(ClientIsolationTest, LargeSubmissionKeepsItsOrderAndIsListedInBoundedPages) {
  const Response reply = cluster.call_ledger(kForwardingBrain, make_bulk_request(1000, 4096));
  ASSERT_EQ(reply.submit_reply().results_size(), 1000);
  Request request = make_get_request("unused");
  request.mutable_list_tasks()->set_limit(1000);
  std::map<std::uint64_t, std::string> ids_by_queue_order;
  do {
    const proto::TaskPage page = cluster.call_ledger(kForwardingBrain, request).task_page();
    EXPECT_LE(page.tasks_size(), TaskTable::kMaxPagePayloadBytes / 4096);
    for (const proto::Task& task : page.tasks()) {
      EXPECT_TRUE(ids_by_queue_order.emplace(task.queue_order(), task.id()).second);
    }
    request.mutable_list_tasks()->set_after_id(page.next_id());
  } while (!request.list_tasks().after_id().empty());
  ASSERT_EQ(ids_by_queue_order.size(), 1000);
  for (int index = 0; const auto& [queue_order, task_id] : ids_by_queue_order) {
    ASSERT_EQ(task_id, "t" + std::to_string(index++));
  }
}

TEST_F(ClientIsolationTest, SmallWriteOvertakesBulkSubmissions) {
  submit_copies(kForwardingBrain, make_bulk_request(2000, 0), 40);
  submit_tasks(cluster, kForwardingBrain, "small", 1);
  EXPECT_TRUE(status_counts.empty());
  EXPECT_TRUE(cluster.run_until([this] { return status_counts[Response::STATUS_OK] == 40; }));
}

TEST_F(ClientIsolationTest, ForwardedLongPollsAreServedUpToTheLimit) {
  submit_copies(kForwardingBrain, make_pick_request(1, 2s), 1000);
  cluster.run_for(100ms);
  submit_copies(kForwardingBrain - 1, make_pick_request(1, 2s), 1);
  cluster.run_for(2s);
  const std::map<Response::Status, int> expected_counts = {{Response::STATUS_OK, 1000},
                                                           {Response::STATUS_OVERLOADED, 1}};
  EXPECT_EQ(status_counts, expected_counts);
}

}  // namespace
}  // namespace fleetbrain
