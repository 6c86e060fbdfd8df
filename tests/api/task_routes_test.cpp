#include "api/api_fixture.h"

namespace fleetbrain {
namespace {

class TaskRoutesTest : public ApiFixture {
 protected:
  // Reads every page, one task at a time.
  std::string list_task_ids(const std::string& state) {
    std::string ids;
    for (json after = ""; !after.is_null();) {
      std::string target = kTasksPath + "?limit=1&state=";
      const json page = get_json(target.append(state).append("&after=").append(after));
      for (const json& task : page["tasks"]) {
        ids += task.value("id", "?");
      }
      after = page["next"];
    }
    return ids;
  }
};

TEST_F(TaskRoutesTest, RendersATaskAndItsPick) {
  EXPECT_EQ(post_json(kTasksPath, R"({"id":"a/\"é +","robot":1,"priority":-3,"payload":[1]})", 201),
            json::parse(R"({"id":"a/\"é +","status":201,"state":"queued"})"));
  site.advance_time(1250ms);
  robot.pick_task();
  EXPECT_EQ(get_json(kTasksPath + "/a%2F%22%C3%A9%20+"), json::parse(R"({
      "id": "a/\"é +", "state": "picked", "robot": 1, "priority": -3, "payload": [1],
      "attempt": 1, "assigned_robot": 1, "failed_attempts": 0, "pick_sequence": 1,
      "doubt_reason": null, "alarm": null,
      "returned_attempts": 0, "requeues": 0, "failure_reason": null,
      "labels": [], "group": null, "due_at": null, "retries": 0, "retryable": false,
      "unassignable_reason": null,
      "attempts": [{"attempt": 1, "robot": 1, "outcome": "picked", "failure_reason": null,
                    "doubt_reason": null, "resolution": null, "reason": null, "result": null,
                    "assigned_at": "2027-01-08T00:00:01.250Z",
                    "ended_at": "2027-01-08T00:00:01.250Z"}],
      "submitted_at": "2027-01-08T00:00:00.000Z", "updated_at": "2027-01-08T00:00:01.250Z"})"));
  EXPECT_EQ(get_json(kSitePath + "/picks"), json::parse(R"({
      "next": "0-1.4095-112842538936309", "picks": [{
      "sequence": 1, "cursor": "0-1.4095-112842538936309", "task_id": "a/\"é +", "robot": 1, "attempt": 1,
      "resolved_by_operator": false, "saved_at": "2027-01-08T00:00:01.250Z"}]})"));
  EXPECT_EQ(get_json(kSitePath + "/counts?from=2027-01-08&to=2027-01-08"), json::parse(R"({"days":
      [{"day": "2027-01-08", "submitted": 1, "picked": 1, "failed": 0, "cancelled": 0}]})"));
}

TEST_F(TaskRoutesTest, BulkSubmissionHasAResultPerTask) {
  ClusterConfig config = *site.config;
  config.tasks.max_queued_tasks = 2;
  site.update_config(config);
  const json results = post_json(kTasksPath, R"({"tasks": [
      {"id":"a"}, {"id":"a"}, {"id":"a","priority":1}, {"id":"b"}, {"id":"c"}]})")["results"];
  std::vector<int> statuses;
  for (const json& result : results) {
    statuses.push_back(result["status"]);
  }
  EXPECT_THAT(statuses, testing::ElementsAre(201, 200, 409, 201, 429));
  post_json(kTasksPath, R"({"id":"a","priority":1})", 409);
  post_json(kTasksPath, R"({"id":"c"})", 429);
}

TEST_F(TaskRoutesTest, ListsEachStateInIdOrder) {
  for (const char* id : {"f", "a", "g", "d", "b", "e", "c", "h"}) {
    submit_task(id);
  }
  robot.pick_task();
  robot.pick_task();
  const proto::AttemptKey late_key = robot.start_task();
  robot.report_outcome(late_key, proto::Outcome::KIND_UNKNOWN);
  robot.report_outcome(robot.start_task(), proto::Outcome::KIND_UNKNOWN);
  robot.start_task();
  post_json(kTasksPath + "/c/cancel", "");
  post_json(kTasksPath + "/g/resolve", R"({"resolution":"FAILED","attempt":1})");
  const std::map<std::string, std::string> expected = {
      {"", "abcdefgh"}, {"picked", "af"},   {"failed", "g"},  {"in_doubt", "d"}, {"started", "b"},
      {"queued", "eh"}, {"cancelled", "c"}, {"assigned", ""}, {"alarm", ""}};
  for (const auto& [state, expected_ids] : expected) {
    EXPECT_EQ(list_task_ids(state), expected_ids) << state;
  }
  robot.report_outcome(late_key, proto::Outcome::KIND_PICKED);
  EXPECT_EQ(list_task_ids("failed"), "");
  EXPECT_EQ(list_task_ids("alarm"), "g");
  EXPECT_EQ(get_json(kSitePath + "/status")["tasks"], json::parse(R"({"queued": 2, "assigned": 0,
      "started": 1, "in_doubt": 1, "picked": 3, "failed": 0, "cancelled": 1})"));
}

TEST_F(TaskRoutesTest, ResolvesATaskInDoubt) {
  submit_task("a");
  robot.report_outcome(robot.start_task(), proto::Outcome::KIND_UNKNOWN);
  const std::string target = kTasksPath + "/a/resolve";
  EXPECT_EQ(get_json(kTasksPath + "/a")["doubt_reason"], "robot_unsure");
  post_json(kTasksPath + "/a/cancel", "", 409);
  post_json(target, R"({"resolution":"picked"})", 400);
  post_json(target, R"({"resolution":"cancelled","attempt":1})", 400);
  post_json(target, R"({"resolution":"picked","attempt":2})", 409);
  post_json(target, R"({"resolution":"queued","attempt":1})", 429);
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_EQ(post_json(target, R"({"resolution":"picked","attempt":1})")["pick_sequence"], 1);
  }
  EXPECT_EQ(get_json(kSitePath + "/picks")["picks"][0]["resolved_by_operator"], true);
}

TEST_F(TaskRoutesTest, FeedPagesWithoutAGap) {
  for (int index = 0; index < 5; ++index) {
    submit_task(std::to_string(index));
    robot.pick_task();
  }
  std::string cursor = "0";
  for (const std::size_t expected_size : {2, 2, 1, 0}) {
    const json page = get_json((kSitePath + "/picks?limit=2&after=").append(cursor));
    EXPECT_EQ(page["picks"].size(), expected_size);
    cursor = page["next"];
  }
  EXPECT_EQ(cursor, "0-5.4095-23207952171946");
  EXPECT_EQ(get_json(kSitePath + "/picks?after=end")["next"], "0-5.4095-23207952171946");
}

TEST_F(TaskRoutesTest, LongPollEndsAfterItsClientHasClosed) {
  bool is_closed = false;
  HttpRequest request = make_request("GET", kSitePath + "/picks?wait=60");
  request.is_client_closed = [&] { return is_closed; };
  const auto poll = start_request(request);
  site.advance_time(2s);
  EXPECT_FALSE(poll->has_value());
  is_closed = true;
  site.advance_time(500ms);
  EXPECT_TRUE(poll->has_value());
}

TEST_F(TaskRoutesTest, LongPollEndsWithThePickOrTheWait) {
  submit_task("old");
  submit_task("new");
  robot.pick_task();
  const auto short_poll = start_request(make_request("GET", kSitePath + "/picks?after=0-1&wait=2"));
  const auto long_poll = start_request(make_request("GET", kSitePath + "/picks?after=end&wait=30"));
  site.advance_time(1900ms);
  EXPECT_FALSE(short_poll->has_value());
  site.advance_time(100ms);
  EXPECT_EQ(parse_response(short_poll->value(), 200),
            json::parse(R"({"picks":[],"next":"0-1.4095-7740410958059"})"));
  site.advance_time(10100ms);
  EXPECT_FALSE(long_poll->has_value());
  robot.pick_task();
  EXPECT_EQ(parse_response(long_poll->value(), 200)["picks"][0]["task_id"], "new");
}

}  // namespace
}  // namespace fleetbrain
