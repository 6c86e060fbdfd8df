#include "sim/world/warehouse_client.h"

#include <gmock/gmock.h>

#include "sim/world/world_fixture.h"

namespace fleetbrain::sim {
namespace {

using testing::ElementsAre;
using testing::Field;

class WarehouseClientTest : public WorldFixture, public HttpTransport {
 protected:
  void send_request(std::uint32_t /*site*/, std::uint64_t request_id, std::uint32_t /*brain*/,
                    HttpRequest request) override {
    last_request_id = request_id;
    requests.push_back(std::move(request));
  }
  void reply_to_last_request(int status, const std::string& body) {
    client.handle_response(now, last_request_id, HttpResponse{status, {}, body});
  }
  void run_next_timeout() {
    now = std::max(now, client.get_next_deadline());
    client.handle_timeout(now);
  }
  void submit_tasks(std::uint32_t count) {
    client.start_fault(now, {.kind = FaultKind::kTaskBurst, .count = count});
    run_next_timeout();
  }

  WarehouseClient client{scenario, 0, "secret", *this, *writer};
  Duration now{};
  std::vector<HttpRequest> requests;
  std::uint64_t last_request_id = 0;
};

TEST_F(WarehouseClientTest, RetriesTheSameRequestUntilItIsAccepted) {
  using enum SubmitResult;
  submit_tasks(1);
  reply_to_last_request(429, "{}");
  run_next_timeout();
  run_next_timeout();  // The request times out.
  run_next_timeout();
  reply_to_last_request(200, "{}");
  ASSERT_EQ(requests.size(), 3);
  EXPECT_EQ(requests[0].target, "/v1/sites/north/tasks");
  EXPECT_EQ(requests[0].body, requests[2].body);
  EXPECT_THAT(
      read_recorded_events<SubmitEvent>(),
      ElementsAre(Field(&SubmitEvent::result, kRefused), Field(&SubmitEvent::result, kUnknown),
                  Field(&SubmitEvent::result, kDuplicate)));
}

TEST_F(WarehouseClientTest, SpreadsABurstOverItsDuration) {
  client.start_fault(now, {.kind = FaultKind::kTaskBurst, .count = 3, .duration = 900ms});
  for (const Duration expected_time : {0ms, 300ms, 600ms}) {
    run_next_timeout();
    EXPECT_EQ(now, expected_time);
    reply_to_last_request(201, "{}");
  }
  EXPECT_EQ(requests.size(), 3);
}

TEST_F(WarehouseClientTest, FinalReadRecordsATaskThatTheLedgerLacks) {
  submit_tasks(2);
  reply_to_last_request(200, R"({"results":[{"status":201},{"status":201}]})");
  client.start_phase(now, Phase::kFinalRead);
  run_next_timeout();
  reply_to_last_request(200, R"({"tasks":[{"id":"task-0","state":"queued"}],"next":null})");
  run_next_timeout();
  EXPECT_FALSE(client.is_finished());
  reply_to_last_request(200, R"({"picks":[],"next":"0-0"})");
  EXPECT_TRUE(client.is_finished());
  EXPECT_THAT(read_recorded_events<TaskReadEvent>(),
              ElementsAre(Field(&TaskReadEvent::state, TaskState::kQueued),
                          Field(&TaskReadEvent::state, TaskState::kMissing)));
}

TEST_F(WarehouseClientTest, FinalReadEncodesTheIdOfAnotherClientsTask) {
  client.start_phase(now, Phase::kFinalRead);
  run_next_timeout();
  reply_to_last_request(200, R"({"tasks":[],"next":"task-a b&c"})");
  run_next_timeout();
  EXPECT_EQ(requests.back().target, "/v1/sites/north/tasks?limit=1000&after=task-a%20b%26c");
}

TEST_F(WarehouseClientTest, FinalReadWithoutAReplyEndsWithAnError) {
  client.start_phase(now, Phase::kFinalRead);
  while (!client.is_finished() && now < 60s) {
    run_next_timeout();
  }
  EXPECT_EQ(read_recorded_events<RunErrorEvent>().size(), 1);
}

TEST_F(WarehouseClientTest, MalformedResponsesEndTheFinalReadWithAnError) {
  client.start_phase(now, Phase::kFinalRead);
  run_next_timeout();
  reply_to_last_request(200, "not JSON");
  EXPECT_TRUE(client.is_finished());
  EXPECT_EQ(read_recorded_events<RunErrorEvent>().size(), 1);
}

TEST_F(WarehouseClientTest, FeedHasTheConfiguredRateAndMix) {
  scenario.tasks = {.per_robot_hour = 360, .pinned_fraction = 0.5, .zipf_exponent = 1};
  TaskFeed feed(scenario, 0);
  Duration total_time{};
  std::map<std::optional<std::uint32_t>, double> counts_by_robot;
  for (int index = 0; index < 100'000; ++index) {
    total_time += *feed.draw_interval(0s);
    ++counts_by_robot[feed.draw_task().pinned_robot_id];
  }
  EXPECT_NEAR(to_seconds(total_time), 10'000, 150);
  EXPECT_NEAR(counts_by_robot[std::nullopt], 50'000, 700);
  EXPECT_NEAR(counts_by_robot[0] / counts_by_robot[3], 4, 0.4);
}

}  // namespace
}  // namespace fleetbrain::sim
