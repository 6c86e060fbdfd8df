#include "ledger/ledger_fixture.h"
#include "protocol/quarantine.h"

namespace fleetbrain {
namespace {

using enum proto::FailureReason;

class RetryTest : public LedgerFixture {
 protected:
  void SetUp() override {
    LedgerFixture::SetUp();
    site.advance_time(kSilenceDuration);
  }
  void submit_tasks(int task_count) {
    for (int index = 0; index < task_count; ++index) {
      submit_task("t" + std::to_string(submitted_count++));
    }
  }
  // Ends the assigned attempt of `robot`.
  void end_attempt(proto::FailureReason reason) {
    if (reason == FAILURE_REASON_GIVEN_BACK) {
      robot.report_outcome(robot.state.current_attempt(), Outcome::KIND_PERMIT_UNUSED);
    } else if (reason == FAILURE_REASON_ROBOT_RESTARTED) {
      robot.boot_robot();
    } else if (reason == FAILURE_REASON_ROBOT_SILENT) {
      site.advance_time(kSilenceDuration);
      robot.send_sync();
    } else {
      robot.state.set_control_state(proto::SyncRequest::CONTROL_STATE_REFUSED);
      robot.state.set_go_local_reason(reason == FAILURE_REASON_POLICY_REFUSED
                                          ? proto::GoLocal::REASON_INPUT_REFUSED
                                          : proto::GoLocal::REASON_SHED);
      for (int count = 0; count < 10 && robot.send_sync().has_assignment(); ++count) {
        site.advance_time(1s);
      }
      robot.state.clear_control_state();
    }
  }
  static void fail_grasp(ScriptedRobot& arm) {
    arm.report_outcome(arm.start_task(), Outcome::KIND_FAILED);
  }
  void fail_other_tasks(const std::vector<ScriptedRobot*>& arms) {
    for (ScriptedRobot* arm : arms) {
      submit_tasks(1);
      fail_grasp(*arm);
      cancel_task("t" + std::to_string(submitted_count - 1));
    }
  }
  void suspend_robot() {
    submit_tasks(5);
    for (int count = 0; count < 5; ++count) {
      fail_grasp(robot);
    }
    for (int count = 0; count < 5; ++count) {
      EXPECT_EQ(get_robot(1).is_suspended(), count >= 3);
      other_robot.pick_task();
    }
  }
  proto::SiteStatus get_site_status() {
    site.advance_time(1s);
    proto::LedgerRequest request;
    request.mutable_get_site_status();
    return site.call_ledger(request).site_status();
  }

  int submitted_count = 0;
};

class ReturnTest : public RetryTest,
                   public testing::WithParamInterface<std::pair<proto::FailureReason, int>> {};

TEST_P(ReturnTest, EndsInFailedWithTheReason) {
  const auto [reason, expected_count] = GetParam();
  submit_task("a");
  for (int count = 0; count < expected_count; ++count) {
    ASSERT_EQ(robot.wait_for_task().attempt(), count + 1);
    end_attempt(reason);
  }
  EXPECT_EQ(get_task("a").state(), TASK_STATE_FAILED);
  EXPECT_EQ(get_task("a").failure_reason(), reason);
  EXPECT_EQ(get_task("a").returned_attempt_count(), expected_count);
}

INSTANTIATE_TEST_SUITE_P(Reasons, ReturnTest,
                         testing::Values(std::pair(FAILURE_REASON_GIVEN_BACK, 5),
                                         std::pair(FAILURE_REASON_POLICY_REFUSED, 5),
                                         std::pair(FAILURE_REASON_ROBOT_RESTARTED, 5),
                                         std::pair(FAILURE_REASON_ROBOT_SILENT, 5),
                                         std::pair(FAILURE_REASON_CONTROL_LOST, 20)));

TEST_F(RetryTest, BackoffDoublesAndIgnoresTheWallClock) {
  submit_task("a");
  robot.take_task();
  for (const Duration backoff : {1s, 2s, 4s, 8s}) {
    end_attempt(FAILURE_REASON_GIVEN_BACK);
    robot.take_task();
    site.wall_start += 1h;
    site.advance_time(backoff - 1ms);
    EXPECT_EQ(robot.take_task().task_id(), "");
    site.advance_time(1ms);
    EXPECT_EQ(robot.take_task().task_id(), "a");
  }
}

// Reports that a trial of robot 1 with `task_id` has stopped a worker, which recovers in 30 s.
proto::LedgerRequest make_failed_trial_report(std::uint64_t sequence, const std::string& task_id) {
  proto::LedgerRequest request;
  proto::Quarantine& quarantine = *request.mutable_load_report()->add_quarantines();
  quarantine.set_robot_id(1);
  quarantine.set_sequence(sequence);
  quarantine.set_task_hash(task_id.empty() ? 0 : compute_task_hash(task_id));
  quarantine.set_recovery_ms(30'000);
  for (std::uint64_t count = 1; count <= sequence; ++count) {
    quarantine.add_failed_task_hashes(count);
  }
  return request;
}

TEST_F(RetryTest, TaskThatHasStoppedAWorkerWaitsForItsRecovery) {
  submit_task("a");
  robot.take_task();
  site.call_ledger(make_failed_trial_report(1, "a"));
  end_attempt(FAILURE_REASON_POLICY_REFUSED);
  site.advance_time(25s);
  EXPECT_EQ(other_robot.take_task().task_id(), "");
  submit_task("b");
  EXPECT_EQ(robot.take_task().task_id(), "b");
  site.advance_time(6s);
  EXPECT_EQ(other_robot.take_task().task_id(), "a");
}

TEST_F(RetryTest, TaskDoesNotWaitOnceItsRobotIsBlamed) {
  submit_task("a");
  robot.take_task();
  site.call_ledger(make_failed_trial_report(1, "a"));
  end_attempt(FAILURE_REASON_POLICY_REFUSED);
  site.call_ledger(make_failed_trial_report(2, ""));
  site.advance_time(2s);
  EXPECT_EQ(other_robot.take_task().task_id(), "a");
}

TEST_F(RetryTest, RobotWhoseSecondTaskHasStoppedAWorkerWaitsForItsRecovery) {
  site.call_ledger(make_failed_trial_report(2, "b"));
  submit_task("a");
  site.advance_time(29s);
  EXPECT_EQ(robot.take_task().task_id(), "");
  site.advance_time(1s);
  EXPECT_EQ(robot.take_task().task_id(), "a");
}

TEST_F(RetryTest, RetryBlocksNoTaskAndThenKeepsItsQueuePosition) {
  submit_tasks(3);
  fail_grasp(robot);
  EXPECT_EQ(robot.pick_task(), "t1");
  EXPECT_EQ(get_site_status().retrying_task_count(), 1);
  submit_task("urgent", {.priority = 1});
  for (const char* expected_id : {"urgent", "t0", "t2"}) {
    EXPECT_EQ(robot.pick_task(), expected_id);
  }
}

TEST_F(RetryTest, RetryWaitsForAnotherRobotWhileThatOneReports) {
  submit_tasks(2);
  other_robot.take_task();
  fail_grasp(robot);
  for (int second = 0; second < 20; ++second) {
    if (second == 10) {
      site.crash_leader();
    }
    EXPECT_EQ(robot.take_task().task_id(), "");
    site.advance_time(1s);
    other_robot.send_sync();
  }
  site.advance_time(3s);
  EXPECT_EQ(robot.take_task().task_id(), "t1");
}

TEST_F(RetryTest, RetryWaitsForAWorkingRobotThatReportsAgainAfterAnOutage) {
  submit_tasks(1);
  other_robot.start_task();
  for (int second = 0; second < 4; ++second) {
    site.advance_time(1s);
    robot.take_task();
  }
  other_robot.send_sync();
  submit_tasks(1);
  fail_grasp(robot);
  for (int second = 0; second < 5; ++second) {
    site.advance_time(1s);
    other_robot.send_sync();
    EXPECT_EQ(robot.take_task().task_id(), "") << second;
  }
}

TEST_F(RetryTest, RetryDoesNotWaitForAStalledRobot) {
  submit_tasks(2);
  other_robot.take_task();
  fail_grasp(robot);
  for (int second = 0; second < 62; ++second) {
    other_robot.send_sync();
    robot.take_task();
    site.advance_time(1s);
  }
  EXPECT_EQ(get_task("t1").attempt(), 2);
}

TEST_F(RetryTest, RetryPrefersTheRobotWithFewerFailedGrasps) {
  ScriptedRobot third_robot(site, 3);
  third_robot.boot_robot();
  fail_other_tasks({&robot, &robot, &robot, &other_robot});
  submit_task("a");
  fail_grasp(third_robot);
  for (int step = 0; step < 5; ++step) {
    EXPECT_EQ(robot.take_task().task_id(), "");
    site.advance_time(400ms);
  }
  EXPECT_EQ(other_robot.take_task().task_id(), "a");
}

TEST_F(RetryTest, LastAttemptWaitsForAWorkingRobotToProveItsGripper) {
  set_task_config({.max_attempts = 2});
  ScriptedRobot third_robot(site, 3);
  third_robot.boot_robot();
  fail_other_tasks({&robot, &other_robot, &other_robot});
  submit_task("good");
  const proto::AttemptKey attempt = other_robot.start_task();
  submit_task("a");
  fail_grasp(third_robot);
  robot.take_task();
  site.advance_time(2s);
  EXPECT_EQ(robot.take_task().task_id(), "");
  other_robot.report_outcome(attempt, Outcome::KIND_PICKED);
  EXPECT_EQ(other_robot.take_task().task_id(), "a");
}

TEST_F(RetryTest, PinnedRetryStaysWithItsRobot) {
  submit_task("a", {.robot_id = 1});
  fail_grasp(robot);
  EXPECT_EQ(other_robot.wait_for_task().task_id(), "");
  EXPECT_EQ(robot.take_task().task_id(), "a");
}

TEST_F(RetryTest, CancelledRetryIsNotClaimed) {
  submit_task("a");
  fail_grasp(robot);
  robot.take_task();
  cancel_task("a");
  const std::size_t log_size = site.get_log_size();
  EXPECT_EQ(robot.wait_for_task().task_id(), "");
  EXPECT_EQ(site.get_log_size(), log_size);
}

TEST_F(RetryTest, SuspendedRobotGetsSingleTrialsUntilItPicks) {
  suspend_robot();
  EXPECT_EQ(get_site_status().suspended_robot_count(), 1);
  submit_tasks(5);
  const BrainTime start_time = site.now;
  fail_grasp(robot);
  EXPECT_EQ(site.now - start_time, 15s);
  robot.pick_task();
  robot.pick_task();
  EXPECT_EQ(site.now - start_time, 45s);
  EXPECT_EQ(get_site_status().suspended_robot_count(), 0);
}

TEST_F(RetryTest, RestartOfASuspendedRobotStartsATrial) {
  suspend_robot();
  submit_task("a");
  EXPECT_EQ(robot.take_task().task_id(), "");
  robot.boot_robot();
  EXPECT_EQ(robot.take_task().task_id(), "a");
}

TEST_F(RetryTest, RestartDuringATrialKeepsTheBackoff) {
  suspend_robot();
  submit_tasks(2);
  ASSERT_NE(robot.wait_for_task().task_id(), "");
  robot.boot_robot();
  EXPECT_EQ(robot.take_task().task_id(), "");
}

TEST_F(RetryTest, SuspendedRobotIsListedAndItsReleaseStartsATrial) {
  suspend_robot();
  submit_task("a");
  EXPECT_EQ(robot.take_task().task_id(), "");
  proto::LedgerRequest request;
  request.mutable_list_robots()->set_limit(10);
  request.mutable_list_robots()->set_requires_suspension(true);
  const proto::RobotPage page = site.call_ledger(request).robot_page();
  ASSERT_EQ(page.robots_size(), 1);
  EXPECT_EQ(page.robots(0).trial_delay_ms(), 15'000);
  request.mutable_release_robot()->set_robot_id(1);
  site.call_ledger(request);
  EXPECT_EQ(robot.take_task().task_id(), "a");
}

TEST_F(RetryTest, ReleaseOfASuspendedRobotOutlivesItsLeader) {
  suspend_robot();
  submit_task("a");
  proto::LedgerRequest request;
  request.mutable_release_robot()->set_robot_id(1);
  ASSERT_EQ(site.call_ledger(request).status(), proto::LedgerResponse::STATUS_OK);
  site.crash_leader();
  EXPECT_EQ(robot.take_task().task_id(), "a");
}

TEST_F(RetryTest, SuspendedRobotKeepsItsPinnedTasks) {
  suspend_robot();
  submit_task("shared");
  submit_task("pinned", {.robot_id = 1});
  EXPECT_EQ(robot.take_task().task_id(), "pinned");
}

TEST_F(RetryTest, RunOfBadTasksSuspendsNoRobot) {
  submit_tasks(20);
  for (int count = 0; count < 10; ++count) {
    fail_grasp(robot);
    fail_grasp(other_robot);
  }
  EXPECT_EQ(get_robot(1).consecutive_failure_count(), 10);
  EXPECT_EQ(get_site_status().suspended_robot_count(), 0);
}

TEST_F(RetryTest, PicksOfRetriedTasksSuspendTheRobotThatFailedThem) {
  submit_tasks(3);
  for (int count = 0; count < 9; ++count) {
    site.advance_time(4s);  // The other robot stays silent, so it gets no attempt.
    fail_grasp(robot);
  }
  for (const char* task_id : {"t0", "t1", "t2"}) {
    ASSERT_EQ(get_task(task_id).state(), TASK_STATE_FAILED);
    EXPECT_FALSE(get_robot(1).is_suspended());
    proto::LedgerRequest request;
    request.mutable_retry_task()->set_id(task_id);
    request.mutable_retry_task()->set_attempt(get_task(task_id).attempt());
    site.call_ledger(request);
    other_robot.pick_task();
  }
  EXPECT_TRUE(get_robot(1).is_suspended());
}

TEST_F(RetryTest, PicksOfReturnedTasksSuspendNoRobot) {
  fail_other_tasks({&robot, &robot, &robot, &robot, &robot});
  for (int count = 0; count < 3; ++count) {
    submit_tasks(1);
    robot.take_task();
    end_attempt(FAILURE_REASON_GIVEN_BACK);
    other_robot.wait_for_task();
    fail_grasp(other_robot);
    site.advance_time(kSilenceDuration);
    other_robot.pick_task();
  }
  EXPECT_EQ(get_robot(1).consecutive_failure_count(), 5);
  EXPECT_FALSE(get_robot(1).is_suspended());
}

TEST_F(RetryTest, FailedGraspsBeforeTheLastPickSuspendNoRobot) {
  submit_tasks(3);
  for (int count = 0; count < 9; ++count) {
    site.advance_time(4s);  // The other robot stays silent, so it gets no attempt.
    fail_grasp(robot);
  }
  site.advance_time(1s);
  submit_tasks(1);
  robot.pick_task();
  fail_other_tasks({&robot, &robot, &robot, &robot, &robot});
  for (const char* task_id : {"t0", "t1", "t2"}) {
    proto::LedgerRequest request;
    request.mutable_retry_task()->set_id(task_id);
    request.mutable_retry_task()->set_attempt(get_task(task_id).attempt());
    site.call_ledger(request);
    other_robot.pick_task();
  }
  EXPECT_EQ(get_robot(1).consecutive_failure_count(), 5);
  EXPECT_FALSE(get_robot(1).is_suspended());
}

TEST_F(RetryTest, ADeclinedAssignmentDoesNotRestartTheBackoff) {
  submit_task("a");
  fail_grasp(robot);
  ASSERT_EQ(other_robot.wait_for_task().attempt(), 2);
  other_robot.state.clear_current_attempt();
  other_robot.state.set_accepts_task(false);
  other_robot.send_sync();
  ASSERT_EQ(get_task("a").state(), TASK_STATE_QUEUED);
  other_robot.state.set_accepts_task(true);
  EXPECT_TRUE(other_robot.send_sync().has_assignment());
}

TEST_F(RetryTest, PriorityChangeDoesNotRestartTheBackoff) {
  site.advance_time(10s);
  submit_task("a");
  fail_grasp(robot);
  const auto take_task_after_change = [&](int priority) {
    site.advance_time(700ms);
    proto::LedgerRequest request;
    request.mutable_set_task_priority()->set_id("a");
    request.mutable_set_task_priority()->set_priority(priority);
    EXPECT_EQ(site.call_ledger(request).task().priority(), priority);
    return other_robot.take_task().task_id();
  };
  EXPECT_EQ(other_robot.take_task().task_id(), "");
  EXPECT_EQ(take_task_after_change(1), "");
  EXPECT_EQ(take_task_after_change(2), "a");
}

TEST(Version1RetryTest, StoresNoNewFieldAndRetriesAtOnce) {
  TestSite site(make_site_config(), kLedgerVersion1);
  ScriptedRobot robot(site, 1);
  robot.boot_robot();
  site.call_ledger(make_submit_request("a"));
  for (int count = 0; count < 10; ++count) {
    robot.report_outcome(robot.start_task(),
                         count == 0 ? Outcome::KIND_FAILED : Outcome::KIND_PERMIT_UNUSED);
  }
  EXPECT_EQ(robot.start_task().attempt(), 11);
  EXPECT_EQ(site.now, BrainTime{});
  proto::LedgerRequest request;
  request.mutable_get_task()->set_id("a");
  const proto::Task task = site.call_ledger(request).task();
  EXPECT_EQ(task.permit_duration_ns() + task.returned_attempt_count() + task.failure_reason() +
                task.tried_robot_ids_size(),
            0);
}

TEST_F(RetryTest, OnlyTheLastAttemptWaitsForARobotWithAPinnedBacklog) {
  for (int index = 0; index < 100; ++index) {
    submit_task("pinned" + std::to_string(index), {.robot_id = 2});
  }
  for (const Outcome::Kind kind : {Outcome::KIND_PERMIT_UNUSED, Outcome::KIND_FAILED}) {
    const std::string id = std::to_string(kind);
    submit_task(id);
    for (int second = 0; second < 45; ++second) {
      other_robot.pick_task();
      if (!robot.take_task().task_id().empty()) {
        robot.report_outcome(robot.start_task(), kind);
      }
      site.advance_time(1s);
    }
    EXPECT_EQ(get_task(id).attempt(), kind == Outcome::KIND_FAILED ? 2 : 4);
    EXPECT_EQ(get_task(id).state(), TASK_STATE_QUEUED);
  }
}

}  // namespace
}  // namespace fleetbrain
