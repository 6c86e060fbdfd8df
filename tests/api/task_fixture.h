#pragma once

#include "api_fixture.h"

namespace fleetbrain {

using proto::Outcome;
using testing::ElementsAre;

// Adds robot 2, and the steps of a task's life. Each test ends by checking that a replica which
// restarts at every command reaches the leader's state.
class TaskFixture : public ApiFixture {
 protected:
  void SetUp() override {
    ApiFixture::SetUp();
    other_robot.boot_robot();
  }
  void TearDown() override {
    if (checks_replay) {
      EXPECT_EQ(site.replay_log(1), site.store.values);
    }
  }

  json submit_json(const json& task, int expected_status = 201) {
    return post_json(kTasksPath, task.dump(), expected_status);
  }
  json get_task(const std::string& id) { return get_json(kTasksPath + "/" + id); }
  json post_action(const std::string& id, const std::string& action, const json& body,
                   int expected_status = 200) {
    return post_json(kTasksPath + "/" + id + "/" + action, body.dump(), expected_status);
  }
  void set_task_config(const TaskConfig& tasks) {
    ClusterConfig config = *site.config;
    config.tasks = tasks;
    site.update_config(config);
  }
  // Robot 1 runs its next task.
  proto::AttemptKey run_attempt(Outcome::Kind kind) {
    proto::AttemptKey key = robot.start_task();
    robot.report_outcome(key, kind);
    return key;
  }
  // Afterwards each robot's next sync completes its report.
  void restore_backup(const MemoryStateStore& backup) {
    checks_replay = false;
    site.restore_backup(backup);
    robot.boot_with_journal();
    other_robot.boot_with_journal();
  }
  void resume_site() {
    robot.send_sync();
    other_robot.send_sync();
    ASSERT_EQ(site.resume_site().status(), proto::LedgerResponse::STATUS_OK);
  }

  ScriptedRobot other_robot{site, 2};
  bool checks_replay = true;
};

}  // namespace fleetbrain
