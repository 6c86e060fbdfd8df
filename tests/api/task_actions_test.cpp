#include "task_fixture.h"

namespace fleetbrain {
namespace {

// Task "t" has failed in attempt 1.
class FailedTaskTest : public TaskFixture {
 protected:
  void SetUp() override {
    TaskFixture::SetUp();
    set_task_config({.max_attempts = 1});
    submit_task("t");
    first_key = run_attempt(Outcome::KIND_FAILED);
    backup = site.store;
  }
  json retry_task(int expected_status = 200) {
    return post_action("t", "retry", {{"attempt", get_task("t")["attempt"]}}, expected_status);
  }
  void resolve_task(const char* resolution) {
    post_action("t", "resolve",
                {{"attempt", get_task("t")["attempt"]}, {"resolution", resolution}});
  }

  proto::AttemptKey first_key;
  MemoryStateStore backup;
};

TEST_F(FailedTaskTest, RetryQueuesTheTaskLastAndOnlyOnce) {
  submit_task("earlier");
  EXPECT_EQ(retry_task()["state"], "queued");
  submit_task("later");
  robot.report_outcome(first_key, Outcome::KIND_FAILED);
  EXPECT_EQ(get_json(kSitePath + "/status")["tasks"]["failed"], 0);
  EXPECT_EQ(get_json(kTasksPath)["tasks"].size(), 3);
  EXPECT_EQ(robot.pick_task(), "earlier");
  EXPECT_EQ(run_attempt(Outcome::KIND_FAILED).attempt(), 2);
  EXPECT_EQ(post_action("t", "retry", {{"attempt", 1}})["state"], "failed");
  post_action("t", "retry", {{"attempt", 3}}, 409);
  post_action("earlier", "retry", {{"attempt", 1}}, 409);
  EXPECT_EQ(retry_task()["retries"], 2);
  EXPECT_EQ(robot.pick_task(), "later");
  EXPECT_EQ(robot.pick_task(), "t");
}

TEST_F(FailedTaskTest, RetryThatChangesNothingHasNoAuditEntry) {
  retry_task();
  run_attempt(Outcome::KIND_FAILED);
  EXPECT_EQ(post_json(kTasksPath + "/t/retry?reason=late", R"({"attempt":1})")["state"], "failed");
  EXPECT_EQ(get_json(kSitePath + "/audit")["entries"].size(), 1);
}

TEST_F(FailedTaskTest, RetryObeysTheQueueLimit) {
  set_task_config({.max_queued_tasks = 1});
  submit_task("other");
  retry_task(429);
  post_action("t", "priority", {{"priority", 1}});
  retry_task();
}

TEST_F(FailedTaskTest, TaskThatAnOperatorFailedCannotBeRetried) {
  retry_task();
  run_attempt(Outcome::KIND_UNKNOWN);
  retry_task(409);
  resolve_task("failed");
  EXPECT_EQ(get_task("t")["retryable"], false);
  retry_task(409);
  restore_backup(backup);
  retry_task(409);
}

TEST_F(FailedTaskTest, UnknownOutcomeOfAnErasedRetryPutsTheTaskInDoubt) {
  retry_task();
  const proto::AttemptKey key = run_attempt(Outcome::KIND_UNKNOWN);
  restore_backup(backup);
  robot.report_outcome(key, Outcome::KIND_UNKNOWN);
  resume_site();
  post_action("t", "retry", {{"attempt", 1}}, 409);
  EXPECT_EQ(get_task("t")["state"], "in_doubt");
  site.advance_time(73s);
  resolve_task("queued");
  robot.report_outcome(key, Outcome::KIND_UNKNOWN);
  EXPECT_EQ(robot.pick_task(), "t");
}

TEST_F(FailedTaskTest, PickOfAnErasedRetryStopsARepeatedRetry) {
  retry_task();
  const proto::AttemptKey key = run_attempt(Outcome::KIND_PICKED);
  restore_backup(backup);
  retry_task();
  EXPECT_EQ(other_robot.take_task().task_id(), "");
  robot.report_outcome(key, Outcome::KIND_PICKED);
  resume_site();
  EXPECT_EQ(get_task("t")["state"], "picked");
}

TEST_F(FailedTaskTest, ResolutionOfAnErasedRetryOutlivesTheRestore) {
  retry_task();
  run_attempt(Outcome::KIND_UNKNOWN);
  resolve_task("picked");
  restore_backup(backup);
  EXPECT_EQ(get_task("t")["state"], "picked");
}

using TaskActionsTest = TaskFixture;

TEST_F(TaskActionsTest, GroupCancellationSpansSlicesAndKeepsStartedTasks) {
  json tasks = {{{"id", "other"}, {"group", "wave 10"}, {"priority", -1}}};
  for (int index = 0; index < 2100; ++index) {
    tasks.push_back({{"id", std::to_string(index)}, {"group", "wave 1"}});
  }
  submit_json({{"tasks", tasks}}, 200);
  robot.pick_task();
  robot.start_task();
  other_robot.take_task();
  const std::string path = kSitePath + "/groups/wave%201";
  EXPECT_EQ(get_json(path)["open"], 2099);
  const json expected = json::parse(R"({"group": "wave 1", "total": 2100, "open": 1, "tasks": {
    "queued": 0, "assigned": 0, "started": 1, "in_doubt": 0, "picked": 1, "failed": 0,
    "cancelled": 2098}})");
  EXPECT_EQ(post_json(path + "/cancel", ""), expected);
  EXPECT_EQ(post_json(path + "/cancel", ""), expected);
  EXPECT_EQ(get_task("other")["state"], "queued");
  EXPECT_EQ(get_json(kTasksPath + "?group=wave+1&limit=2")["next"], "1");
  EXPECT_EQ(get_json(kTasksPath + "?group=wave+1&state=started")["tasks"].size(), 1);
  EXPECT_EQ(get_json(kTasksPath + "?group=wave+1&after=999")["tasks"].size(), 0);
  post_json(kSitePath + "/groups/wave/cancel", "", 404);
}

TEST_F(TaskActionsTest, BulkResolutionHasTheChecksOfASingleOne) {
  json resolutions = json::array();
  for (int index = 0; index < 150; ++index) {
    submit_task(std::to_string(index));
    run_attempt(Outcome::KIND_UNKNOWN);
    resolutions.push_back(
        {{"id", std::to_string(index)}, {"attempt", 1}, {"resolution", "picked"}});
  }
  resolutions[0]["resolution"] = "queued";
  resolutions[1]["attempt"] = 2;
  resolutions[2]["id"] = "missing";
  const auto resolve_tasks = [&](int expected_status) {
    return post_json(kSitePath + "/resolutions", json{{"resolutions", resolutions}}.dump(),
                     expected_status)["results"];
  };
  const json results = resolve_tasks(200);
  EXPECT_EQ(json::array({results[0]["status"], results[1]["status"], results[2]["status"]}),
            json::array({429, 409, 404}));
  EXPECT_EQ(results[149], (json{{"id", "149"}, {"status", 200}, {"state", "picked"}}));
  EXPECT_EQ(get_json(kSitePath + "/audit")["entries"][0]["target"], "3");
  restore_backup(MemoryStateStore(site.store));
  site.advance_time(73s);
  resolutions[0]["attempt"] = get_task("0")["attempt"];
  EXPECT_EQ(resolve_tasks(200)[0]["status"], 409);
  resume_site();
  EXPECT_EQ(resolve_tasks(200)[0]["state"], "queued");
  EXPECT_EQ(get_json(kSitePath + "/status")["tasks"]["picked"], 147);
  resolutions[2]["id"] = "1";
  resolve_tasks(400);
}

TEST_F(TaskActionsTest, StatusCountsThePicksOfEachHourAcrossMidnightOnANewLeader) {
  const std::chrono::sys_days first_day = std::chrono::year(2027) / 3 / 27;
  for (const auto time : {21h + 59min, 23h + 0min, 23h + 58min, 24h + 0min, 25h + 20min}) {
    site.wall_start = first_day + time - site.now.time_since_epoch();
    submit_task(std::to_string(time.count()));
    robot.pick_task();
  }
  site.crash_leader();
  const json hours = get_json(kSitePath + "/status?history=1")["hours"];
  ASSERT_EQ(hours.size(), 24);
  EXPECT_EQ(hours.back()["start"], "2027-03-28T01:00:00.000Z");
  std::vector<int> counts;
  for (std::size_t index = 18; index < hours.size(); ++index) {
    counts.push_back(hours[index]["picked"]);
  }
  EXPECT_THAT(counts, testing::ElementsAre(0, 1, 0, 2, 1, 1));
}

TEST_F(TaskActionsTest, RobotNamesItsTaskInDoubtUntilItIsResolved) {
  submit_task("a");
  const proto::AttemptKey key = robot.start_task();
  site.advance_time(10s);
  EXPECT_EQ(get_json(kSitePath + "/robots/1")["doubt_task_id"], "a");
  EXPECT_EQ(get_json(kSitePath + "/robots/2")["doubt_task_id"], nullptr);
  robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_json(kSitePath + "/robots/1")["doubt_task_id"], nullptr);
}

TEST_F(TaskActionsTest, CountsFollowTheTimeZoneAcrossADaylightSavingChange) {
  // Berlin's offset rises from 1 to 2 hours on the next day.
  const std::chrono::sys_days first_day = std::chrono::year(2027) / 3 / 27;
  for (const auto time :
       {18h + 14min, 18h + 15min, 22h + 59min, 23h + 0min, 45h + 59min, 46h + 0min}) {
    site.wall_start = first_day + time - site.now.time_since_epoch();
    submit_task(std::to_string(time.count()));
  }
  const auto list_counts = [&](const std::string& query) {
    std::string text;
    const json counts = get_json(kSitePath + "/counts?" + query);
    for (const json& day : counts["days"]) {
      text += day["day"].get<std::string>().substr(8) + ":" + day["submitted"].dump() +
              (day.contains("approximate") ? "~ " : " ");
    }
    return text;
  };
  EXPECT_EQ(list_counts("time_zone=UTC"), "27:4 28:2 ");
  EXPECT_EQ(list_counts("time_zone=Europe/Berlin"), "27:3 28:2 29:1 ");
  EXPECT_EQ(list_counts("time_zone=Asia/Kathmandu"), "27:1 28:3 29:2 ");
  EXPECT_EQ(list_counts("time_zone=Europe/Berlin&from=2027-03-28&to=2027-03-28"), "28:2 ");
  for (const char* name : {"Berlin", "Europe", "Europe/../UTC", "/UTC", "leapseconds"}) {
    get_json(kSitePath + "/counts?time_zone=" + name, 400);
  }
  checks_replay = false;
  std::erase_if(site.store.values, [](const auto& entry) { return entry.first.starts_with('q'); });
  EXPECT_EQ(list_counts("time_zone=Europe/Berlin"), "27:4~ 28:2~ 29:0~ ");
}

}  // namespace
}  // namespace fleetbrain
