#include "ledger/placement/task_leveler.h"
#include "support/common/labels.h"
#include "task_fixture.h"

namespace fleetbrain {
namespace {

class TaskRoutingTest : public TaskFixture {
 protected:
  void SetUp() override {
    robot.labels = "tool=suction,zone=a,";
    other_robot.labels = "tool=suction,zone=b,";
    TaskFixture::SetUp();
    robot.send_sync();
    other_robot.send_sync();
  }
};

TEST(LabelSetTest, SubsetSearchEqualsAScan) {
  const std::vector<std::string> names = {"a", "a!", "a=1", "ab", "b", "\xc3\xa4"};
  std::map<std::string, unsigned> masks;
  for (unsigned mask = 0; mask < 1U << names.size(); ++mask) {
    std::vector<std::string> labels;
    for (std::size_t index = 0; index < names.size(); ++index) {
      labels.insert(labels.begin(), mask >> index & 1, names[index]);
    }
    masks[*make_label_set(labels)] = mask;
  }
  std::map<std::string, unsigned> sparse_masks = masks;
  std::erase_if(sparse_masks, [](const auto& entry) { return entry.second % 3 == 1; });
  for (const auto& [labels, mask] : masks) {
    std::vector<unsigned> expected;
    for (const auto& [required_labels, required_mask] : sparse_masks) {
      const bool is_subset = (required_mask & ~mask) == 0;
      EXPECT_EQ(includes_labels(labels, required_labels), is_subset);
      expected.insert(expected.end(), is_subset ? 1 : 0, required_mask);
    }
    std::vector<unsigned> visited;
    visit_label_subsets(sparse_masks, labels,
                        [&](const std::string&, unsigned value) { visited.push_back(value); });
    EXPECT_THAT(visited, testing::UnorderedElementsAreArray(expected));
  }
}

TEST_F(TaskRoutingTest, RobotTakesMatchingTasksByPriorityThenDueTimeThenAge) {
  submit_json({{"id", "other-zone"}, {"labels", {"zone=b"}}, {"priority", 9}});
  submit_json({{"id", "other-tool"}, {"labels", {"tool=claw"}}, {"robot", 1}, {"priority", 9}});
  submit_json({{"id", "5"}});
  submit_json({{"id", "6"}, {"labels", {"zone=a"}}, {"robot", 1}});
  submit_json({{"id", "4"}, {"due_at", "2027-01-09T10:00:00Z"}});
  submit_json({{"id", "3"}, {"labels", {"zone=a"}}, {"due_at", "2027-01-09T10:30:00+01:00"}});
  submit_json({{"id", "2"}, {"labels", json::array({"zone=a", "tool=suction"})}, {"priority", 1}});
  submit_json({{"id", "1"}});
  post_action("1", "priority", {{"priority", 2}});
  for (const char* id : {"1", "2", "3", "4", "5", "6"}) {
    EXPECT_EQ(robot.pick_task(), id);
  }
  EXPECT_EQ(robot.take_task().task_id(), "");
  EXPECT_EQ(other_robot.pick_task(), "other-zone");
  submit_json({{"id", "1"}}, 200);
  submit_json({{"id", "2"}, {"labels", json::array({"tool=suction", "zone=a"})}, {"priority", 1}},
              200);
  submit_json({{"id", "5"}, {"labels", {"zone=a"}}}, 409);
  submit_json({{"id", "5"}, {"group", "g"}}, 409);
  submit_json({{"id", "4"}}, 409);
  post_action("1", "priority", {{"priority", 3}}, 409);
}

TEST_F(TaskRoutingTest, RefusesMalformedFields) {
  for (const char* field : {R"("labels":"a")", R"("labels":[1])", R"("labels":["a b"])",
                            R"("labels":[""])", R"("group":"")", R"("group":5)",
                            R"("due_at":"2027-01-09T10:00:00")", R"("due_at":"infinite-future")"}) {
    const json problem = post_json(kTasksPath, R"({"id":"a",)" + std::string(field) + "}", 400);
    EXPECT_THAT(problem["detail"].get<std::string>(), HasSubstr(std::string(field + 1, 5)));
  }
}

TEST_F(TaskRoutingTest, RetryWaitsOnlyForRobotsThatHaveItsLabels) {
  for (const std::string label : {"zone=a", "tool=suction"}) {
    submit_json({{"id", label}, {"labels", {label}}});
    run_attempt(Outcome::KIND_FAILED);
    for (int second = 0; second < 5 && get_task(label)["state"] == "queued"; ++second) {
      site.advance_time(1s);
      robot.take_task();
      other_robot.take_task();
    }
    EXPECT_EQ(get_task(label)["assigned_robot"], label == "zone=a" ? 1 : 2);
    post_action(label, "cancel", {});
    robot.send_sync();
  }
}

TEST_F(TaskRoutingTest, PendingClaimHidesNoTaskOfAnotherZone) {
  submit_json({{"id", "a"}, {"labels", {"zone=a"}}});
  submit_json({{"id", "b"}, {"labels", {"zone=b"}}});
  site.is_log_stalled = true;
  for (ScriptedRobot* claimant : {&robot, &other_robot}) {
    claimant->state.set_accepts_task(true);
    site.submit_request(site.now, claimant->make_sync_request(), 1s,
                        [](BrainTime, const proto::LedgerResponse&) {});
  }
  site.is_log_stalled = false;
  site.run_due_work();
  EXPECT_EQ(get_json(kSitePath + "/status")["tasks"]["assigned"], 2);
}

TEST(LabelLevelingTest, OnlyRobotsWithTheTasksLabelsCompete) {
  TaskLeveler leveler;
  const BrainView owner{};
  EXPECT_FALSE(leveler.select_candidate({}, owner, {.robot_id = RobotId{1}, .labels = "a,c,"}));
  TaskCandidate congested{.robot_id = RobotId{2},
                          .link_pressure = 1,
                          .shared_task_count = 1,
                          .labels = "b,c,",
                          .task_labels = "b,"};
  EXPECT_TRUE(leveler.select_shed_candidate({}, owner, congested));
  EXPECT_TRUE(leveler.select_candidate({}, owner, congested));
  congested.task_labels = "c,";
  EXPECT_FALSE(leveler.select_candidate({}, owner, congested));
}

TEST_F(TaskRoutingTest, SaysWhyNoRobotCanTakeATask) {
  const std::string key = "unassignable_reason";
  EXPECT_EQ(submit_json({{"id", "unknown"}, {"robot", 7}})[key], "robot_unknown");
  EXPECT_EQ(submit_json({{"id", "both"}, {"labels", json::array({"zone=a", "zone=b"})}})[key],
            "labels_unmatched");
  EXPECT_EQ(submit_json({{"id", "pinned"}, {"robot", 2}, {"labels", {"zone=a"}}})[key],
            "labels_unmatched");
  EXPECT_FALSE(submit_json({{"id", "b"}, {"labels", {"zone=b"}}}).contains(key));
  EXPECT_EQ(get_json(kSitePath + "/status")["unassignable_tasks"], 3);
  site.crash_leader();
  EXPECT_EQ(get_task("b")[key], nullptr);
  site.advance_time(5s);
  EXPECT_EQ(get_task("b")[key], "robot_offline");
  post_json(kSitePath + "/robots/2/disable", "");
  EXPECT_EQ(get_task("b")[key], "labels_unmatched");
  EXPECT_EQ(get_task("pinned")[key], "robot_disabled");
  robot.labels = "zone=a,zone=b,";
  robot.boot_robot();
  robot.send_sync();
  EXPECT_EQ(get_json(kSitePath + "/status")["unassignable"], json::parse(R"([
    {"robot": 2, "labels": ["zone=a"], "reason": "robot_disabled", "tasks": 1},
    {"robot": 7, "labels": [], "reason": "robot_unknown", "tasks": 1}])"));
  EXPECT_EQ(robot.pick_task(), "both");
}

TEST_F(TaskRoutingTest, SaysThatTheOnlyRobotWithTheLabelsIsSuspended) {
  for (int index = 0; index < 5; ++index) {
    submit_task(std::to_string(index));
    run_attempt(Outcome::KIND_FAILED);
    other_robot.pick_task();
  }
  robot.send_sync();
  EXPECT_EQ(submit_json({{"id", "a"}, {"labels", {"zone=a"}}})["unassignable_reason"],
            "robot_suspended");
  EXPECT_EQ(robot.take_task().task_id(), "");
}

TEST(LabelUpgradeTest, RobotThatBootedInVersion2NeedsNoNewBootForItsLabels) {
  TestSite site(make_site_config(), kLedgerVersion2);
  ScriptedRobot robot(site, 1);
  robot.labels = "a,";
  robot.boot_with_journal();
  robot.state.set_labels(robot.labels);
  EXPECT_FALSE(robot.send_sync().is_report_saved());
  proto::LedgerRequest request;
  proto::Task& task = *request.mutable_submit_extended_tasks()->add_tasks();
  task.set_id("t");
  task.set_labels("a,");
  site.common_ledger_version = kLedgerVersion4;
  site.advance_time(2s);
  EXPECT_EQ(site.call_ledger(request).status(), proto::LedgerResponse::STATUS_OK);
  EXPECT_EQ(robot.pick_task(), "t");
}

TEST_F(TaskRoutingTest, FullQueueAcceptsABoundedNumberOfUrgentTasks) {
  set_task_config({.max_queued_tasks = 20});
  int task_count = 0;
  const auto fill_queue = [&](int priority) {
    const auto make_body = [&] {
      return json{{"id", std::to_string(task_count)}, {"priority", priority}}.dump();
    };
    while (send_request(make_request("POST", kTasksPath, make_body())).status == 201) {
      ++task_count;
    }
    return task_count;
  };
  EXPECT_EQ(fill_queue(5), 20);
  EXPECT_EQ(fill_queue(4), 20);
  EXPECT_EQ(fill_queue(6), 23);
  EXPECT_EQ(fill_queue(7), 26);
  EXPECT_EQ(fill_queue(8), 29);
  EXPECT_EQ(fill_queue(9), 30);
  EXPECT_EQ(robot.pick_task(), "29");
}

}  // namespace
}  // namespace fleetbrain
