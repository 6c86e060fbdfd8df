#include "task_fixture.h"

namespace fleetbrain {
namespace {

const std::string kEventsPath = kSitePath + "/events";

class EventFeedTest : public TaskFixture {
 protected:
  // Advances `cursor` to the end by the cursor of each event. Returns "SEQUENCE TYPE TASK" for
  // each.
  std::vector<std::string> consume_events() {
    const json expected = get_json(kEventsPath + "?after=" + cursor)["events"];
    std::vector<std::string> descriptions;
    for (const json& event : expected) {
      EXPECT_EQ(get_json(kEventsPath + "?limit=1&after=" + cursor)["events"], json::array({event}));
      cursor = event["cursor"];
      descriptions.push_back(
          event["sequence"].dump() + " " + event["type"].get<std::string>() + " " +
          (event["task_id"].is_null() ? "-" : event["task_id"].get<std::string>()));
    }
    EXPECT_EQ(get_json(kEventsPath + "?after=" + cursor)["events"].size(), 0);
    return descriptions;
  }
  void add_cancelled_task(const std::string& id) {
    submit_json({{"id", id}, {"group", id}});
    post_action(id, "cancel", {});
  }
  void add_picked_task(const std::string& id) {
    submit_task(id);
    robot.pick_task();
  }

  std::string cursor = "0";
};

TEST_F(EventFeedTest, ListsEachTransitionInOrderAndTheTaskListsEachAttempt) {
  set_task_config({.max_attempts = 2});
  add_cancelled_task("c");
  add_picked_task("p");
  submit_json({{"id", "t"}, {"group", "g"}});
  run_attempt(Outcome::KIND_FAILED);
  run_attempt(Outcome::KIND_FAILED);
  post_action("t", "retry", {{"attempt", 2}});
  const proto::AttemptKey silent_key = robot.start_task();
  site.advance_time(20s);
  post_action("t", "resolve", {{"attempt", 3}, {"resolution", "queued"}});
  other_robot.add_outcome(other_robot.start_task(), Outcome::KIND_PICKED);
  proto::OutcomeDetails& details = *other_robot.state.mutable_outcomes(0)->mutable_details();
  details.set_reason("short_pick");
  details.set_result(R"({"quantity":2})");
  other_robot.send_sync();
  robot.add_outcome(silent_key, Outcome::KIND_PICKED);
  robot.state.mutable_outcomes(0)->mutable_details()->set_result("{\"\xff");
  robot.send_sync();

  EXPECT_THAT(consume_events(), ElementsAre("1 cancelled c", "2 picked p", "3 attempt_failed t",
                                            "4 failed t", "5 retried t", "6 in_doubt t",
                                            "7 requeued t", "8 picked t", "9 alarm t"));
  const json pick = get_json(kEventsPath)["events"][7];
  EXPECT_EQ(json::array({pick["group"], pick["robot"], pick["reason"], pick["result"]}).dump(),
            R"(["g",2,"short_pick",{"quantity":2}])");
  std::vector<std::string> attempts;
  for (const json task = get_task("t"); const json& attempt : task["attempts"]) {
    EXPECT_LE(attempt["assigned_at"].get<std::string>(), attempt["ended_at"].get<std::string>());
    attempts.push_back(
        json::array({attempt["robot"], attempt["outcome"], attempt["failure_reason"],
                     attempt["doubt_reason"], attempt["resolution"], attempt["result"].type_name()})
            .dump());
  }
  const std::string failed_grasp = R"([1,"not_picked","grasp_failed",null,null,"null"])";
  EXPECT_THAT(attempts, ElementsAre(failed_grasp, failed_grasp,
                                    R"([1,"picked",null,"robot_silent","queued","string"])",
                                    R"([2,"picked",null,null,null,"object"])"));
  EXPECT_EQ(get_task("p")["attempts"][0]["outcome"], "picked");
}

TEST_F(EventFeedTest, LongPollEndsWithACancellation) {
  add_cancelled_task("earlier");
  const auto response = start_request(make_request("GET", kEventsPath + "?after=end&wait=30"));
  site.advance_time(1200ms);
  ASSERT_FALSE(response->has_value());
  add_cancelled_task("c");
  ASSERT_TRUE(response->has_value());
  EXPECT_EQ(parse_response(response->value(), 200)["events"][0]["sequence"], 2);
  get_json(kEventsPath + "?after=0-0.e0-3", 400);
}

TEST_F(EventFeedTest, CursorMissesNoEventOfAnyRestoredHistory) {
  add_cancelled_task("a");
  submit_task("confirms-a");
  const MemoryStateStore older_backup = site.store;
  add_cancelled_task("b");
  EXPECT_THAT(consume_events(), ElementsAre("1 cancelled a", "2 cancelled b"));
  add_cancelled_task("c");
  submit_task("confirms-c");
  const MemoryStateStore newer_backup = site.store;
  restore_backup(older_backup);
  resume_site();
  add_cancelled_task("d");
  EXPECT_THAT(consume_events(), ElementsAre("2 ledger_restored -", "3 cancelled d"));
  site.advance_time(10s);
  restore_backup(newer_backup);
  EXPECT_THAT(consume_events(), ElementsAre("3 cancelled c", "4 ledger_restored -"));
}

TEST_F(EventFeedTest, UncommittedEventThatARecoveryKeepsIsDelivered) {
  const MemoryStateStore common_state = site.store;
  add_cancelled_task("uncommitted");
  const MemoryStateStore minority_state = std::exchange(site.store, common_state);
  site.crash_leader();
  add_cancelled_task("lost");
  EXPECT_THAT(consume_events(), ElementsAre("1 cancelled lost"));
  restore_backup(minority_state);
  EXPECT_THAT(consume_events(), ElementsAre("1 cancelled uncommitted", "2 ledger_restored -"));
}

TEST_F(EventFeedTest, PurgeErasesEventsAndGroupsAndRefusesAnEarlierCursor) {
  set_task_config({.retention = std::chrono::days(1)});
  add_cancelled_task("purged");
  add_picked_task("p");
  site.wall_start += std::chrono::days(2);
  add_cancelled_task("c");
  post_json(kSitePath + "/expired-tasks/purge", R"({"ids": ["purged", "p"]})");
  get_json(kEventsPath + "?after=0-0.e0-1", 400);
  get_json(kSitePath + "/groups/purged", 404);
  EXPECT_THAT(consume_events(), ElementsAre("3 cancelled c"));
  EXPECT_EQ(std::ranges::count_if(
                site.store.values,
                [](const auto& entry) { return entry.first.find_first_of("egm") == 0; }),
            3);
}

}  // namespace
}  // namespace fleetbrain
