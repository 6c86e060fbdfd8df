// Which failures blame a robot, and which successes clear it.
#include <gmock/gmock.h>

#include "brain/brain_harness.h"
#include "brain/scheduler/fault_isolation.h"

namespace fleetbrain {
namespace {

using enum InputEffect;
using proto::GoLocal;

class BlameTest : public testing::Test, public BrainHarness {
 protected:
  explicit BlameTest(std::uint32_t worker_count = 3) : BrainHarness(worker_count) {
    skips_idle_inputs = true;
    start_fleet(8, proto::ACTIVITY_IDLE);
    run_for(2s);
  }

  void observe_quarantine(const QuarantineEvent& /*event*/) override { ++quarantine_count; }

  // Gives robot 0 a task until it is quarantined, and returns the number of failed batches.
  int fail_task(const std::string& task_id) {
    Robot& robot = robots.front();
    robot.has_task = true;
    robot.task_id = task_id;
    robot.effect = kCrash;
    effect_count = 0;
    run_for(1s);
    EXPECT_EQ(robot.replies.back().go_local().reason(), GoLocal::REASON_QUARANTINED);
    robot.has_task = false;
    robot.effect.reset();
    run_for(3s);
    return effect_count;
  }

  [[nodiscard]] bool is_served() const { return robots.front().replies.back().has_chunk(); }

  [[nodiscard]] auto find_load_report() const {
    return std::find_if(ledger_requests.rbegin(), ledger_requests.rend(),
                        [](const auto& request) { return request.second.site_id() == 0; });
  }

  void relay_quarantine(const proto::Quarantine& quarantine) {
    proto::LedgerResponse response;
    *response.mutable_load_report_reply()->add_quarantines() = quarantine;
    core->handle_ledger_response(now, find_load_report()->first, response);
    run_for(300ms);
  }

  int quarantine_count = 0;
};

TEST_F(BlameTest, IdleTrialsDoNotClearARobotThatFailsEveryTask) {
  EXPECT_EQ(fail_task("a"), 2);
  EXPECT_TRUE(is_served());
  EXPECT_EQ(fail_task("b"), 1);
  EXPECT_TRUE(is_served());
  EXPECT_EQ(fail_task("c"), 1);
  EXPECT_FALSE(is_served());
}

TEST_F(BlameTest, SuccessWithATaskClearsTheFailedTasks) {
  for (const char* task_id : {"a", "b", "c", "d"}) {
    fail_task(task_id);
    EXPECT_TRUE(is_served());
    robots.front().has_task = true;
    robots.front().task_id = "good";
    run_for(1s);
    const proto::Quarantine quarantine =
        find_load_report()->second.load_report().quarantines().at(0);
    EXPECT_TRUE(quarantine.is_cleared());
    EXPECT_EQ(quarantine.failed_task_hashes_size(), 0);
  }
}

TEST_F(BlameTest, RelayedClearanceKeepsTheNextQuarantineToItsTask) {
  robots.front().is_running = false;
  proto::Quarantine quarantine;
  quarantine.set_sequence(1);
  quarantine.set_task_hash(1);
  relay_quarantine(quarantine);
  quarantine.set_is_cleared(true);
  relay_quarantine(quarantine);
  robots.front().is_running = true;
  fail_task("b");
  EXPECT_TRUE(is_served());
}

TEST_F(BlameTest, HeldRobotGetsItsTrial) {
  update_config({}, /*max_batch=*/8, IdleMode::kHold);
  for (const char* task_id : {"a", "b"}) {
    fail_task(task_id);
    EXPECT_EQ(core->get_status(now).quarantined_robot_count, 0);
    EXPECT_TRUE(robots.front().replies.back().chunk().is_hold());
  }
}

TEST_F(BlameTest, RobotCannotCarryBackAQuarantineThatHasEnded) {
  for (const Duration outage : {75s, 900s}) {
    Robot& robot = add_robot();
    proto::Quarantine quarantine;
    quarantine.set_robot_id(robot.identity.robot_id.value);
    quarantine.set_sequence(1);
    quarantine.set_duration_ms(100'000);
    quarantine.set_remaining_ms(100'000);
    relay_quarantine(quarantine);
    quarantine.set_remaining_ms(0);
    relay_quarantine(quarantine);
    run_for(outage);
    proto::UplinkMessage message = make_request(robot);
    message.mutable_chunk_request()->set_trial_count(
        IsolationState{1, false, 90s, 100s}.encode_bits());
    send_message(robot, message);
    run_for(50ms);
    send_message(robot, make_request(robot));  // With the trial's token.
    run_for(50ms);
    EXPECT_EQ(robot.chunk_count, 1);
  }
}

TEST_F(BlameTest, TerminatedWorkersRequireOneTrialEachTime) {
  for (int count = 0; count < 4; ++count) {
    const std::size_t batch_count = batch_sizes.size();
    crashes_next_batch = true;
    while (batch_sizes.size() == batch_count) {
      run_for(1ms);
    }
    for (std::size_t index = 0; index < 3; ++index) {
      core->handle_worker_failure(now, index);
    }
    run_for(1s);
    for (std::size_t index = 0; index < 3; ++index) {
      core->handle_worker_ready(now, index);
    }
    run_for(2s);
    // Only this robot runs from here on, so that each failure includes it.
    for (std::size_t index = 1; index < robots.size(); ++index) {
      robots[index].is_running = false;
    }
    run_for(1s);
  }
  for (const proto::DownlinkMessage& reply : robots.front().replies) {
    ASSERT_LE(IsolationState::decode_bits(reply.go_local().schedule().trial_count()).trial_count,
              1);
  }
}

TEST(InterruptionTest, OnlyTheThirdTerminatedBatchInARowQuarantinesItsRobot) {
  BrainHarness environment;
  FaultIsolation isolation(environment, /*random_value=*/0);
  const BrainTime now{100s};
  RequestContext request;
  const auto finish_trial = [&](BatchVerdict verdict) {
    ++request.sequence.value;
    const FinishedBatch batch{{.size = 1,
                               .kind = BatchKind::kTimedTrial,
                               .start_time = now,
                               .request_contexts = {request}},
                              10ms,
                              verdict};
    isolation.handle_finished_batch(now, batch, batch.has_failed() ? Error{"SIGTERM"} : Result<>(),
                                    {});
    return isolation.is_quarantined(now, request.robot_key);
  };
  for (int count = 0; count < 3; ++count) {
    EXPECT_FALSE(finish_trial(BatchVerdict::kTimely));
    EXPECT_FALSE(finish_trial(BatchVerdict::kInterrupted));
    EXPECT_FALSE(finish_trial(BatchVerdict::kInterrupted));
    EXPECT_EQ(isolation.get_trial_count(request.robot_key), 1);
  }
  EXPECT_TRUE(finish_trial(BatchVerdict::kInterrupted));
}

TEST(InterruptionTest, ChunksFromAnotherBrainSeparateTerminatedBatches) {
  BrainHarness environment;
  FaultIsolation isolation(environment, /*random_value=*/0);
  const BrainTime now{100s};
  RequestContext request;
  for (int count = 0; count < 5; ++count) {
    request.sequence.value += 100;
    request.plan_sequence.value = request.sequence.value - 1;
    const FinishedBatch batch{{.size = 1,
                               .kind = BatchKind::kTimedTrial,
                               .start_time = now,
                               .request_contexts = {request}},
                              10ms,
                              BatchVerdict::kInterrupted};
    isolation.handle_finished_batch(now, batch, Error{"SIGTERM"}, {});
    EXPECT_FALSE(isolation.is_quarantined(now, request.robot_key));
  }
}

TEST(InterruptionTest, PauseExcusesOnlyItsOwnDuration) {
  for (const auto& [duration, expected_verdict] :
       {std::pair{910ms, BatchVerdict::kInconclusive},
        std::pair{1900ms, BatchVerdict::kUnusablySlow}}) {
    WorkerPool workers(1);
    workers.update_config({});
    workers.mark_ready({}, 0);
    workers.start_batch({}, 0, 1, {RequestContext{}});
    workers.exclude_pause(900ms);
    EXPECT_EQ(workers.finish_batch(BrainTime{duration}, 0, BatchOutcome::kComputed).verdict,
              expected_verdict);
    EXPECT_TRUE(workers.needs_calibration(BrainTime{duration}, 0, /*has_task=*/false));
  }
}

class FailingModelTest : public BlameTest {
 protected:
  void start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) override {
    const bool runs_model = inputs.empty() || std::ranges::any_of(inputs, [](const auto& input) {
                              return input.task.has_value();
                            });
    const bool is_stalled = runs_model && now < stall_end_time;
    batch_base = is_stalled ? 2s : 8ms;
    crashes_next_batch = is_stalled;
    BrainHarness::start_batch(worker_index, std::move(inputs));
  }

  BrainTime stall_end_time = BrainTime::min();
};

TEST_F(FailingModelTest, StallsOfTheModelQuarantineNoRobot) {
  robots[0].has_task = robots[1].has_task = true;
  for (int count = 0; count < 8; ++count) {
    run_for(5s);
    stall_end_time = now + 2600ms;
  }
  EXPECT_EQ(quarantine_count, 0);
}

TEST(CalibrationTest, TrialNeedsABatchOfItsKindSinceTheNewestFailure) {
  const BrainTime now{100s};
  WorkerPool workers(2);
  workers.update_config({});
  const auto run_batch = [&](std::size_t index, Duration offset, std::uint64_t task_hash,
                             BatchOutcome outcome) {
    workers.start_batch(now + offset, index, 1, {{.task_hash = task_hash}});
    workers.finish_batch(now + offset + 10ms, index, outcome);
  };
  workers.mark_ready(now - 1s, 0);
  workers.mark_ready(now - 1s, 1);
  run_batch(1, 0ms, /*task_hash=*/0, BatchOutcome::kComputed);
  EXPECT_FALSE(workers.needs_calibration(now + 10ms, 1, /*has_task=*/false));
  EXPECT_TRUE(workers.needs_calibration(now + 10ms, 1, /*has_task=*/true));
  run_batch(0, 10ms, /*task_hash=*/0, BatchOutcome::kFailed);
  EXPECT_TRUE(workers.needs_calibration(now + 20ms, 1, /*has_task=*/false));
  run_batch(1, 20ms, /*task_hash=*/1, BatchOutcome::kComputed);
  EXPECT_FALSE(workers.needs_calibration(now + 30ms, 1, /*has_task=*/true));
}

TEST(CalibrationTest, CalibrationWithATaskStaysValidAcrossAnIdleBatch) {
  const BrainTime now{100s};
  WorkerPool workers(1);
  workers.update_config({});
  workers.mark_ready(now - 1s, 0);
  workers.start_batch(now, 0, 1, {}, /*is_trial=*/false, /*has_task=*/true);
  workers.finish_batch(now + 250ms, 0, BatchOutcome::kComputed);
  workers.start_batch(now + 250ms, 0, 1, {RequestContext{}});
  workers.finish_batch(now + 500ms, 0, BatchOutcome::kComputed);
  EXPECT_FALSE(workers.needs_calibration(now + 500ms, 0, /*has_task=*/true));
  EXPECT_TRUE(workers.needs_calibration(now + 1s, 0, /*has_task=*/true));
}

class OneWorkerBlameTest : public BlameTest {
 protected:
  OneWorkerBlameTest() : BlameTest(/*worker_count=*/1) {}
};

TEST_F(OneWorkerBlameTest, RunOfFailingTrialsDoesNotStarveTheOthers) {
  batch_base = raise_time = 100ms;
  per_robot = 0ms;
  update_config({}, /*max_batch=*/32);
  start_fleet(12, proto::ACTIVITY_IDLE);
  run_for(5s);
  reset_counts();
  for (std::size_t index = 4; index < robots.size(); ++index) {
    robots[index].has_task = true;
    robots[index].effect = kRaise;
  }
  run_for(6s);
  for (std::size_t index = 0; index < 4; ++index) {
    EXPECT_EQ(robots[index].uncovered_time, 0s);
  }
}

}  // namespace
}  // namespace fleetbrain
