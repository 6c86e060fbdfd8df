#include <gmock/gmock.h>

#include "brain/brain_harness.h"
#include "brain/scheduler/isolation_state.h"
#include "protocol/chunk_timing.h"

namespace fleetbrain {
namespace {

using enum InputEffect;
using proto::GoLocal;

class FaultIsolationHarness : public BrainHarness {
 public:
  using BrainHarness::BrainHarness;

  // Returns one of 24 running robots, which are enough to share batches.
  Robot& start_fleet() {
    start_robots(24);
    run_for(2s);
    reset_counts();
    return robots[7];
  }

  static const GoLocal& get_refusal(const Robot& robot) { return robot.replies.back().go_local(); }

  // Returns the id and the content of the newest report to site 0.
  std::pair<std::uint64_t, proto::LoadReport> get_load_report() const {
    const auto entry =
        std::find_if(ledger_requests.rbegin(), ledger_requests.rend(),
                     [](const auto& request) { return request.second.site_id() == 0; });
    return {entry->first, entry->second.load_report()};
  }
};

class FaultIsolationTest : public testing::Test, public FaultIsolationHarness {};

class DisruptiveInputTest : public testing::TestWithParam<InputEffect>,
                            public FaultIsolationHarness {};
INSTANTIATE_TEST_SUITE_P(Effects, DisruptiveInputTest,
                         testing::Values(kRaise, kSlow, kCrash, kHang));

TEST_P(DisruptiveInputTest, QuarantinesOnlyThatRobotAfterTwoFailuresAndBacksOff) {
  Robot& bad_robot = start_fleet();
  bad_robot.effect = GetParam();
  for (int step = 0; step < 1000 && core->get_status(now).quarantined_robot_count == 0; ++step) {
    run_for(10ms);
  }
  EXPECT_EQ(effect_count, 2);
  EXPECT_EQ(get_refusal(bad_robot).reason(), GoLocal::REASON_QUARANTINED);
  EXPECT_EQ(get_refusal(bad_robot).schedule().handover(), proto::RequestSchedule::HANDOVER_NONE);
  EXPECT_TRUE(send_probe(bad_robot).can_serve());
  run_for(25s);
  EXPECT_THAT(effect_count, testing::AllOf(testing::Ge(3), testing::Le(7)));
  bad_robot.effect.reset();
  run_for(60s);
  for (const Robot& robot : robots) {
    EXPECT_TRUE(robot.replies.back().has_chunk());
    EXPECT_EQ(&robot == &bad_robot, std::ranges::any_of(robot.replies, [](const auto& reply) {
      return reply.go_local().reason() == GoLocal::REASON_QUARANTINED;
    }));
  }
}

TEST_F(FaultIsolationTest, RefusalOrInvalidChunkCostsTheOthersNothing) {
  Robot& bad_robot = start_fleet();
  for (const auto& [effect, expected_detail] :
       {std::pair{kRefuse, "no camera"}, std::pair{kNan, "not finite"}}) {
    bad_robot.effect = effect;
    run_for(2s);
    EXPECT_EQ(get_refusal(bad_robot).reason(), GoLocal::REASON_INPUT_REFUSED);
    EXPECT_THAT(get_refusal(bad_robot).detail(), testing::HasSubstr(expected_detail));
  }
  EXPECT_EQ(std::ranges::count(robots, 0, &Robot::go_local_count), robots.size() - 1);
}

TEST_F(FaultIsolationTest, FindsAnInputThatCrashesOnlySometimes) {
  Robot& bad_robot = start_fleet();
  for (int step = 0; step < 2000 && core->get_status(now).quarantined_robot_count == 0; ++step) {
    const bool is_bad = (bad_robot.chunk_count + effect_count) % 4 == 0;
    bad_robot.effect = is_bad ? std::optional(kCrash) : std::nullopt;
    run_for(10ms);
  }
  EXPECT_EQ(effect_count, 3);
  EXPECT_EQ(get_refusal(bad_robot).detail(), "signal 11");
}

TEST_F(FaultIsolationTest, TakesOverTheTrialOfAPreviousOwner) {
  for (const auto& [trial_count, expected_reason] :
       {std::pair{1U, GoLocal::REASON_QUARANTINED},
        std::pair{0U, GoLocal::REASON_POLICY_FAILURE}}) {
    Robot& robot = add_robot();
    robot.effect = kCrash;
    robot.coverage_end = now + 200ms;
    proto::UplinkMessage message = make_request(robot);
    message.mutable_chunk_request()->set_is_failover(true);
    message.mutable_chunk_request()->set_trial_count(trial_count);
    send_message(robot, message);
    run_for(2s);
    EXPECT_EQ(get_refusal(robot).reason(), expected_reason);
  }
}

TEST_F(FaultIsolationTest, RobotCarriesItsQuarantineToAnOwnerWithoutALeader) {
  Robot& robot = start_fleet();
  robot.effect = kCrash;
  run_for(3s);
  FaultIsolationHarness next_owner;
  Robot& moved_robot = next_owner.add_robot();
  proto::UplinkMessage message = next_owner.make_request(moved_robot);
  message.mutable_chunk_request()->set_trial_count(get_refusal(robot).schedule().trial_count());
  next_owner.send_message(moved_robot, message);
  moved_robot.is_running = true;
  next_owner.run_for(6s);
  EXPECT_EQ(moved_robot.chunk_count, 0);
  EXPECT_EQ(next_owner.get_load_report().second.quarantines_size(), 1);
  next_owner.run_for(2s);
  EXPECT_GT(moved_robot.chunk_count, 0);
}

TEST_F(FaultIsolationTest, LeavesTheTrialToTheCopyThatTheRobotNames) {
  Robot& robot = add_robot();
  robot.effect = kRaise;
  send_message(robot, make_request(robot));
  run_for(50ms);
  const IsolationState own =
      IsolationState::decode_bits(get_refusal(robot).schedule().trial_count());
  IsolationState other = own;
  other.token.process_number = own.token.process_number == 1 ? 2 : 1;
  for (const auto& [state, expected_count] : {std::pair{other, 1}, std::pair{own, 2}}) {
    proto::UplinkMessage message = make_request(robot);
    message.mutable_chunk_request()->set_trial_count(state.encode_bits());
    send_message(robot, message);
    run_for(50ms);
    EXPECT_EQ(effect_count, expected_count);
  }
}

TEST_F(FaultIsolationTest, RestartedBrainRunsATrialAfterTheRobotHasProbedIt) {
  Robot& robot = add_robot();
  // The harness's leases have the epoch 5.
  std::uint32_t bits =
      IsolationState{.trial_count = 1, .token = {.epoch = 5, .process_number = 1}}.encode_bits();
  for (const int expected_count : {0, 1}) {
    proto::UplinkMessage message = make_request(robot);
    message.mutable_chunk_request()->set_trial_count(bits);
    send_message(robot, message);
    run_for(50ms);
    EXPECT_EQ(robot.chunk_count, expected_count);
    bits = send_probe(robot).trial_count();
  }
}

TEST(IsolationStateTest, KeepsTrialCountsAndRoundsTimesUp) {
  EXPECT_EQ(IsolationState{64}.encode_bits(), 64);
  for (const Duration time : std::initializer_list<Duration>{0s, 330ms, 8s, 1h}) {
    const IsolationState state =
        IsolationState::decode_bits(IsolationState{64, true, time, 1h}.encode_bits());
    EXPECT_EQ(state.trial_count, 64);
    EXPECT_TRUE(state.is_task_specific);
    EXPECT_GE(state.remaining_time, time);
    EXPECT_LE(state.remaining_time, time + time / 200);
    EXPECT_EQ(state.quarantine_duration, 1h);
  }
  EXPECT_THAT(
      IsolationState::decode_bits(IsolationState{1, false, 33ms, 1s}.encode_bits()).remaining_time,
      testing::AllOf(testing::Ge(33ms), testing::Le(51ms)));
  EXPECT_EQ(IsolationState::decode_bits(UINT32_MAX).remaining_time, kMaxQuarantineDuration);
}

TEST_F(FaultIsolationTest, QuarantineGrowsWithARestartThatOutlastsTheWarmUp) {
  Robot& robot = add_robot();
  robot.effect = kCrash;
  proto::UplinkMessage message = make_request(robot);
  message.mutable_chunk_request()->set_trial_count(1);
  send_message(robot, message);
  robot.is_running = true;
  run_for(8 * kSimulatedRestartTime);
  EXPECT_EQ(effect_count, 1);
  run_for(1s);
  EXPECT_EQ(effect_count, 2);
}

TEST_F(FaultIsolationTest, FailuresThatAnotherRobotExplainsRequireOneTrialEach) {
  batch_base = 70ms;
  start_fleet();
  for (std::size_t index = 0; index < 3; ++index) {
    robots[index].effect = kCrash;
    run_for(6s);
    robots[index].is_running = false;
    run_for(6s);
  }
  for (std::size_t index = 3; index < robots.size(); ++index) {
    for (const proto::DownlinkMessage& reply : robots[index].replies) {
      ASSERT_LE(IsolationState::decode_bits(reply.go_local().schedule().trial_count()).trial_count,
                1);
    }
  }
}

TEST_F(FaultIsolationTest, ConsecutiveStallsOfAPolicyThatOftenStallsAreNoFailure) {
  start_fleet();
  slow_input_delay = 250ms;
  for (std::size_t index = 0; index < 8; ++index) {
    Robot& robot = robots[index];
    robot.effect = kSlow;
    effect_count = 0;
    for (int step = 0; step < 1000 && effect_count < (index < 7 ? 1 : 3); ++step) {
      run_for(5ms);
    }
    robot.effect.reset();
    run_for(600ms);
  }
  EXPECT_EQ(effect_count, 3);
  for (const proto::DownlinkMessage& reply : robots[7].replies) {
    ASSERT_NE(reply.go_local().reason(), GoLocal::REASON_QUARANTINED);
  }
}

TEST(SeveralWorkersTest, SceneChangesOfAHangingInputOccupyTwoWorkers) {
  FaultIsolationHarness brain(/*worker_count=*/4);
  BrainHarness::Robot& robot = brain.start_fleet();
  robot.is_running = false;
  robot.effect = kHang;
  for (std::uint64_t scene_version = 1; scene_version <= 100; ++scene_version) {
    proto::UplinkMessage message = brain.make_request(robot);
    message.mutable_chunk_request()->set_scene_version(scene_version);
    brain.send_message(robot, message);
    brain.run_for(5ms);
  }
  EXPECT_EQ(brain.effect_count, 2);
}

TEST_F(FaultIsolationTest, RobotThatLeavesATimelyBatchNeedsNoTrial) {
  batch_base = 1s;
  Robot& robot = add_robot();
  send_message(robot, make_request(robot));
  run_for(50ms);
  EXPECT_EQ(send_probe(robot).trial_count(), 0);
  run_for(150ms);
  EXPECT_EQ(send_probe(robot).trial_count(), 1);
}

TEST_F(FaultIsolationTest, TrialThatAPauseMakesUnusableClearsNoRobot) {
  Robot& robot = add_robot();
  robot.effect = kSlow;
  robot.coverage_end = now + 200ms;
  proto::UplinkMessage message = make_request(robot);
  message.mutable_chunk_request()->set_trial_count(1);
  send_message(robot, message);
  run_for(30ms);
  ASSERT_EQ(effect_count, 1);
  now += 2s;
  run_for(100ms);
  ASSERT_TRUE(robot.replies.back().has_go_local());
  EXPECT_EQ(IsolationState::decode_bits(send_probe(robot).trial_count()).trial_count, 1);
}

TEST_F(FaultIsolationTest, LateBatchThatAPauseInterruptsRequiresATrial) {
  Robot& robot = start_fleet();
  robot.effect = kSlow;
  while (effect_count == 0) {
    run_for(1ms);
  }
  for (Robot& other : robots) {
    other.is_running = false;
  }
  run_for(50ms);
  now += 2s;
  run_for(100ms);
  EXPECT_EQ(IsolationState::decode_bits(send_probe(robot).trial_count()).trial_count, 1);
}

TEST(SeveralWorkersTest, TrialWaitsUntilTheRobotHasReturnedItsToken) {
  FaultIsolationHarness brain(/*worker_count=*/2);
  BrainHarness::Robot& robot = brain.add_robot();
  robot.effect = kRaise;
  for (int count = 0; count < 3; ++count) {
    robot.isolation_bits = 0;  // No reply arrives.
    brain.send_message(robot, brain.make_request(robot));
    brain.run_for(100ms);
  }
  EXPECT_EQ(brain.effect_count, 1);
  brain.send_message(robot, brain.make_request(robot));
  brain.run_for(100ms);
  EXPECT_EQ(brain.effect_count, 2);
}

TEST(LostTrialTest, MakesTheNextSlowTrialFinalOnlyAfterAFailover) {
  for (const bool is_failover : {false, true}) {
    FaultIsolationHarness brain;
    brain.start_fleet();
    BrainHarness::Robot& robot = brain.add_robot();
    robot.effect = kSlow;
    robot.isolation_bits =
        IsolationState{.trial_count = 1, .token = {.epoch = 4, .process_number = 1}}.encode_bits();
    proto::UplinkMessage message = brain.make_request(robot);
    message.mutable_chunk_request()->set_is_failover(is_failover);
    brain.send_message(robot, message);
    robot.is_running = true;
    brain.run_for(5s);
    EXPECT_EQ(brain.effect_count, is_failover ? 1 : 2);
  }
}

TEST_F(FaultIsolationTest, FailedWarmUpEndsTheQuarantineOnEveryBrain) {
  start_fleet().effect = kCrash;
  run_for(1700ms);
  ASSERT_EQ(get_load_report().second.quarantines_size(), 1);
  EXPECT_GT(get_load_report().second.quarantines(0).remaining_ms(), 7000);
  core->handle_worker_failure(now, 0);
  run_for(300ms);
  EXPECT_EQ(get_load_report().second.quarantines(0).remaining_ms(), 0);
}

TEST_F(FaultIsolationTest, AppliesAnotherBrainsQuarantineUntilItEnds) {
  const Robot& robot = start_fleet();
  proto::LedgerResponse response;
  proto::Quarantine& quarantine = *response.mutable_load_report_reply()->add_quarantines();
  quarantine.set_robot_id(robot.identity.robot_id.value);
  quarantine.set_sequence(1);
  quarantine.set_remaining_ms(3000);
  core->handle_ledger_response(now, get_load_report().first, response);
  run_for(2900ms);
  EXPECT_EQ(get_refusal(robot).reason(), GoLocal::REASON_QUARANTINED);
  run_for(500ms);
  EXPECT_TRUE(robot.replies.back().has_chunk());
}

TEST_F(FaultIsolationTest, RobotThatHasLostItsTaskGetsATrialAtOnce) {
  Robot& robot = start_fleet();
  robot.has_task = true;
  robot.effect = kCrash;
  run_for(3s);
  ASSERT_EQ(get_refusal(robot).reason(), GoLocal::REASON_QUARANTINED);
  robot.has_task = false;
  robot.effect.reset();
  run_for(600ms);
  EXPECT_TRUE(robot.replies.back().has_chunk());
  EXPECT_EQ(core->get_status(now).quarantined_robot_count, 0);
}

TEST_F(FaultIsolationTest, RobotCarriesAQuarantineForEveryTaskDuringTheTrialForAnotherTask) {
  Robot& robot = start_fleet();
  robot.has_task = true;
  robot.effect = kCrash;
  run_for(3s);
  ASSERT_TRUE(IsolationState::decode_bits(robot.isolation_bits).is_task_specific);
  robot.has_task = false;
  robot.effect = kHang;
  for (int step = 0; step < 1000 && effect_count == 2; ++step) {
    run_for(1ms);
  }
  ASSERT_EQ(effect_count, 3);
  const IsolationState carried = IsolationState::decode_bits(robot.isolation_bits);
  EXPECT_FALSE(carried.is_task_specific);
  EXPECT_GT(carried.remaining_time, 4s);
}

TEST_F(FaultIsolationTest, QuarantineNamesItsModelVersion) {
  model_version = "v1";
  update_config({}, 8);
  start_fleet().effect = kCrash;
  run_for(3s);
  EXPECT_EQ(get_load_report().second.quarantines().at(0).model_version_hash(),
            hash_model_version("v1"));
}

TEST_F(FaultIsolationTest, OverdueResultOfAPreviousOwnerRequiresATrialUnderLoad) {
  start_fleet();
  Robot& robot = add_robot();
  robot.effect = kCrash;
  proto::UplinkMessage message = make_request(robot);
  message.mutable_chunk_request()->set_has_overdue_result(true);
  send_message(robot, message);
  run_for(500ms);
  EXPECT_EQ(effect_count, 1);
  EXPECT_EQ(get_refusal(robot).reason(), GoLocal::REASON_QUARANTINED);
}

TEST(UnknownResultTest, BatchOfOneIsATrialIfAPreviousOwnerMayHaveRunTheInput) {
  for (const auto& [has_lost_request, has_neighbor] :
       {std::pair{true, false}, std::pair{false, false}, std::pair{true, true}}) {
    FaultIsolationHarness brain;
    BrainHarness::Robot& first_robot = brain.add_robot();
    brain.send_message(first_robot, brain.make_request(first_robot));
    brain.run_for(20ms);
    BrainHarness::Robot& robot = brain.add_robot();
    robot.effect = kCrash;
    if (has_neighbor) {
      brain.send_message(first_robot, brain.make_request(first_robot));  // Occupies the worker.
      BrainHarness::Robot& neighbor = brain.add_robot();
      brain.send_message(neighbor, brain.make_request(neighbor));
    }
    robot.request_times.resize(has_lost_request ? 2 : 1);  // A boot's first counter is 1.
    brain.send_message(robot, brain.make_request(robot));
    brain.run_for(80ms);
    EXPECT_EQ(brain.effect_count, 1);
    EXPECT_EQ(brain.core->get_status(brain.now).quarantined_robot_count,
              has_lost_request && !has_neighbor ? 1 : 0)
        << testing::PrintToString(brain.batch_sizes);
  }
}

TEST_F(FaultIsolationTest, PolicyThatIsSlowForAllRobotsQuarantinesNone) {
  start_fleet();
  batch_base = 900ms;
  for (int step = 0; step < 1000; ++step) {
    run_for(10ms);
    ASSERT_EQ(core->get_status(now).quarantined_robot_count, 0);
  }
}

TEST_F(FaultIsolationTest, UsableButSlowInputIsComparedWithRequestsOfItsKind) {
  Robot& robot = start_fleet();
  slow_input_delay = 250ms;
  robot.effect = kSlow;
  for (const bool has_task : {true, false}) {
    robot.has_task = has_task;
    std::size_t max_count = 0;
    for (int step = 0; step < 200; ++step) {
      run_for(10ms);
      max_count = std::max(max_count, core->get_status(now).quarantined_robot_count);
    }
    EXPECT_EQ(max_count, has_task ? 0 : 1);
    robot.effect.reset();
    run_for(10s);
    robot.effect = kSlow;
  }
}

TEST_F(FaultIsolationTest, CalibrationReplaysNoBadInput) {
  Robot& robot = add_robot();
  for (const InputEffect effect : {kRefuse, kNan, kCrash}) {
    robot.effect = effect;
    effect_count = 0;
    send_message(robot, make_request(robot));
    run_for(5s);
    EXPECT_EQ(effect_count, 1);
    EXPECT_EQ(core->get_status(now).capacity_hz, 0);
  }
}

TEST_F(FaultIsolationTest, BrainWhoseFirstInputWasSlowServesAgain) {
  Robot& robot = add_robot();
  robot.effect = kSlow;
  send_message(robot, make_request(robot));
  run_for(1500ms);
  EXPECT_TRUE(core->get_status(now).can_serve);
}

}  // namespace
}  // namespace fleetbrain
