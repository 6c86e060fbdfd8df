#include "api/api_fixture.h"

namespace fleetbrain {
namespace {

const std::string kExpiredPath = kSitePath + "/expired-tasks";

class RetentionRoutesTest : public ApiFixture {
 protected:
  void enable_retention() {
    ClusterConfig config = *site.config;
    config.tasks.retention = std::chrono::days(2);
    site.update_config(config);
  }
  void pick_task(const std::string& id) {
    submit_task(id);
    ASSERT_EQ(robot.pick_task(), id);
  }
  json list_values(const std::string& target, const char* array, const char* field) {
    json values = json::array();
    for (const json page = get_json(target); const json& item : page[array]) {
      values.push_back(item[field]);
    }
    return values;
  }
  json purge_tasks(const std::vector<std::string>& ids, int expected_status = 200) {
    return post_json(kExpiredPath + "/purge", json{{"ids", ids}}.dump(), expected_status)["purged"];
  }
};

TEST_F(RetentionRoutesTest, NothingIsPurgedByDefault) {
  pick_task("a");
  site.wall_start += std::chrono::days(1000);
  get_json(kExpiredPath, 409);
  purge_tasks({"a"}, 409);
  get_json(kTasksPath + "/a");
}

TEST_F(RetentionRoutesTest, TaskIsKeptForTheRetentionPeriodAfterItHasClosed) {
  enable_retention();
  submit_task("a");
  site.wall_start += 100h;
  EXPECT_EQ(purge_tasks({"a"}), 0);
  post_json(kTasksPath + "/a/cancel", "");
  site.wall_start += 47h;
  EXPECT_EQ(list_values(kExpiredPath, "tasks", "id"), json::array());
  EXPECT_EQ(purge_tasks({"a"}), 0);
  post_json(kTasksPath, R"({"id":"a"})", 200);
  site.wall_start += 2h;
  EXPECT_EQ(list_values(kExpiredPath + "?now=1799366400", "tasks", "id"), json::array());
  EXPECT_EQ(list_values(kExpiredPath, "tasks", "id"), json::array({"a"}));
  EXPECT_EQ(purge_tasks({"a", "a", "missing"}), 1);
  EXPECT_EQ(list_values(kTasksPath + "?state=cancelled", "tasks", "id"), json::array());
  post_json(kTasksPath, R"({"id":"a"})", 200);
  EXPECT_EQ(purge_tasks({"a"}), 0);
  EXPECT_EQ(site.replay_log(1), site.store.values);
}

TEST_F(RetentionRoutesTest, PurgedIdIsADuplicateOrAConflict) {
  enable_retention();
  pick_task("a");
  site.wall_start += 49h;
  ASSERT_EQ(purge_tasks({"a"}), 1);
  site.crash_leader();
  EXPECT_EQ(post_json(kTasksPath, R"({"id":"a"})", 200)["state"], "picked");
  post_json(kTasksPath, R"({"id":"a","payload":1})", 409);
  EXPECT_EQ(list_values(kTasksPath, "tasks", "id"), json::array());
}

TEST_F(RetentionRoutesTest, FeedRefusesACursorThatWouldSkipAPurgedPick) {
  enable_retention();
  pick_task("a");
  pick_task("b");
  site.wall_start += 49h;
  pick_task("c");
  EXPECT_EQ(purge_tasks({"a", "b", "c"}), 2);
  for (const char* cursor : {"0-0", "0-1"}) {
    EXPECT_THAT(get_json(kSitePath + "/picks?after=" + cursor, 400).dump(),
                HasSubstr("sequence=2"));
  }
  for (const char* cursor : {"0", "0-2"}) {
    EXPECT_EQ(list_values(kSitePath + "/picks?after=" + cursor, "picks", "sequence"),
              json::array({3}));
  }
}

TEST_F(RetentionRoutesTest, ResolvedTaskStaysSoThatARestoreCannotCountItAgain) {
  enable_retention();
  submit_task("a");
  const proto::AttemptKey attempt = robot.start_task();
  site.advance_time(9s);
  post_json(kTasksPath + "/a/resolve", R"({"resolution":"picked","attempt":1})");
  robot.report_outcome(attempt, proto::Outcome::KIND_PICKED);
  site.wall_start += 49h;
  EXPECT_EQ(list_values(kExpiredPath, "tasks", "id"), json::array());
  EXPECT_EQ(purge_tasks({"a"}), 0);
  site.restore_backup(MemoryStateStore(site.store));
  EXPECT_EQ(get_json(kSitePath + "/status")["tasks"]["picked"], 1);
  purge_tasks({"a"}, 409);
}

TEST_F(RetentionRoutesTest, RefusesMalformedPurges) {
  enable_retention();
  for (const char* body : {"{}", R"({"ids":[]})", R"({"ids":[5]})", R"({"ids":"a"})"}) {
    post_json(kExpiredPath + "/purge", body, 400);
  }
  purge_tasks(std::vector<std::string>(251, "a"), 400);
}

}  // namespace
}  // namespace fleetbrain
