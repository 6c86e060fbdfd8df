#include <gmock/gmock.h>

#include "brain/brain_harness.h"

namespace fleetbrain {
namespace {

using testing::ElementsAre;

// Four robots of the current SDK, and a brain that has measured one batch.
class DispatchTest : public testing::Test, public BrainHarness {
 protected:
  explicit DispatchTest(std::uint32_t worker_count = 1) : BrainHarness(worker_count) {
    for (int index = 0; index < 4; ++index) {
      add_robot();
    }
    send_request(0);
    run_for(150ms);
    reset_counts();
    batch_sizes.clear();
    computed_robot_ids.clear();
  }

  // Merges `fields` into a valid request, and runs for 1 ms.
  void send_request(std::size_t robot_index, const proto::ChunkRequest& fields = {}) {
    proto::UplinkMessage message = make_request(robots[robot_index]);
    message.mutable_chunk_request()->MergeFrom(fields);
    send_message(robots[robot_index], message);
    run_for(1ms);
  }
  // The request of robot 0 occupies the worker, and the others wait.
  void serve_all_robots() {
    update_config({}, /*max_batch=*/1);
    for (std::size_t index = 0; index < robots.size(); ++index) {
      send_request(index);
    }
    run_for(50ms);
  }
};

TEST_F(DispatchTest, ServesTheRobotWhoseCoverageEndsFirst) {
  robots[1].coverage_end = now + 700ms;
  robots[2].coverage_end = now + 4ms;
  serve_all_robots();
  EXPECT_THAT(computed_robot_ids, ElementsAre(0, 3, 2, 1));
}

TEST_F(DispatchTest, ServesActiveRobotsFirstWhileCoverageAllows) {
  robots[1].activity = robots[3].activity = proto::ACTIVITY_IDLE;
  robots[1].coverage_end = robots[2].coverage_end = now + 700ms;
  robots[3].coverage_end = now + 20ms;
  serve_all_robots();
  EXPECT_THAT(computed_robot_ids, ElementsAre(0, 3, 2, 1));
}

TEST_F(DispatchTest, RobotThatCannotWaitForTheNextBatchPassesEarlierRequests) {
  update_config({}, /*max_batch=*/1);
  const Duration usual_base = std::exchange(batch_base, 98ms);
  robots[1].coverage_end = now + 700ms;
  robots[2].coverage_end = now + 115ms;
  send_request(0);
  batch_base = usual_base;
  send_request(1);
  run_for(10ms);
  send_request(2);
  run_for(120ms);
  EXPECT_THAT(computed_robot_ids, ElementsAre(0, 2, 1));
}

TEST_F(DispatchTest, BatchHasOneTensorLayout) {
  send_request(0);
  for (const auto& [index, size] : {std::pair{1U, 2U}, std::pair{2U, 3U}, std::pair{3U, 2U}}) {
    proto::ChunkRequest fields;
    proto::Tensor& tensor = *fields.add_tensors();
    tensor.set_name("camera");
    tensor.set_element_type(static_cast<std::uint32_t>(ElementType::kUint8));
    tensor.add_shape(size);
    tensor.set_data(std::string(size, 'x'));
    send_request(index, fields);
  }
  run_for(50ms);
  EXPECT_THAT(computed_robot_ids, ElementsAre(0, 1, 3, 2));
  EXPECT_THAT(batch_sizes, ElementsAre(1, 2, 1));
}

TEST_F(DispatchTest, LayoutIgnoresTheOrderOfTensors) {
  send_request(0);
  for (const std::uint32_t index : {1U, 2U, 3U}) {
    // Robot 2 reverses the order, and robot 3 exchanges the shapes.
    proto::ChunkRequest fields;
    for (const bool is_left : {index != 2, index == 2}) {
      const std::uint32_t size = is_left == (index != 3) ? 2 : 3;
      proto::Tensor& tensor = *fields.add_tensors();
      tensor.set_name(is_left ? "left" : "right");
      tensor.set_element_type(static_cast<std::uint32_t>(ElementType::kUint8));
      tensor.add_shape(size);
      tensor.set_data(std::string(size, 'x'));
    }
    send_request(index, fields);
  }
  run_for(50ms);
  EXPECT_THAT(batch_sizes, ElementsAre(1, 2, 1));
}

TEST_F(DispatchTest, StampsEachChunkWithItsOwnRobotsMargin) {
  for (const std::uint32_t index : {1U, 2U}) {
    proto::ChunkRequest fields;
    fields.set_coverage_ns(Duration{700ms}.count());
    fields.set_round_trip_ns(Duration{20ms * index}.count());
    fields.set_extra_margin_us(5000);
    send_request(index, fields);
    run_for(20ms);
    EXPECT_EQ(Duration{robots[index].replies.at(0).chunk().start_delay_ns()}, 15ms + 20ms * index);
  }
}

TEST_F(DispatchTest, ResendsALostChunkWithoutComputingIt) {
  Robot& robot = robots[1];
  send_request(1);
  proto::Probe probe;
  probe.set_awaited_sequence(send_probe(robot).pending_sequence());
  run_for(29ms);
  EXPECT_EQ(robot.accepted_sequence, probe.awaited_sequence());
  EXPECT_EQ(send_probe(robot).pending_sequence(), 0);
  reset_counts();
  EXPECT_EQ(send_probe(robot, probe).pending_sequence(), probe.awaited_sequence());
  EXPECT_EQ(robot.chunk_count, 1);
  EXPECT_EQ(robot.late_chunk_count, 0);
  EXPECT_THAT(batch_sizes, ElementsAre(1));
  // The arm is at rest, so the chunk is shifted whole.
  for (const auto& reply : robot.replies) {
    EXPECT_EQ(reply.chunk().trimmed_ns(), 0);
  }
  EXPECT_EQ(robot.replies.front().chunk().model_time_us(), 10'000);
}

TEST_F(DispatchTest, ResendsALostChunkUnchangedAndWithoutCopiesBeforeItsStart) {
  Robot& robot = robots[1];
  proto::ChunkRequest fields;
  fields.set_delay_ns(Duration{200ms}.count());
  fields.set_extra_reply_count(1);
  send_request(1, fields);
  run_for(30ms);
  ASSERT_EQ(robot.chunk_count, 2);
  const proto::Chunk chunk = robot.replies.at(0).chunk();
  proto::Probe probe;
  probe.set_awaited_sequence(chunk.sequence());
  EXPECT_EQ(send_probe(robot, probe).sent_sequence(), chunk.sequence());
  EXPECT_EQ(robot.chunk_count, 3);
  EXPECT_EQ(robot.replies.at(2).chunk().start_delay_ns(), chunk.start_delay_ns());
  EXPECT_EQ(robot.replies.at(2).chunk().parent_gap(), chunk.parent_gap());
}

TEST_F(DispatchTest, TellsANewRobotTheHoldTimeOfASharedWorker) {
  robots[0].is_running = true;
  run_for(1s);
  EXPECT_EQ(send_probe(robots[0]).planned_hold_time_ms(), 10);
  EXPECT_EQ(send_probe(robots[1]).planned_hold_time_ms(), 20);
}

TEST_F(DispatchTest, LongestPeriodLeavesTheRobotsOwnMargin) {
  update_config({.min_rate_hz = 1}, /*max_batch=*/1);
  run_for(100ms);
  proto::ChunkRequest fields;
  fields.set_extra_margin_us(200'000);
  send_request(1, fields);
  run_for(20ms);
  EXPECT_LE(1ms * robots[1].replies.at(0).chunk().schedule().max_active_period_ms(),
            ControlConfig{}.horizon - 210ms);
}

TEST_F(DispatchTest, ReplyNamesTheTimeThatFollowsItsOwnRequest) {
  send_request(1);
  send_request(1);
  run_for(9ms);
  const proto::RequestSchedule& schedule = robots[1].replies.at(0).chunk().schedule();
  // The robot adds one period for its second request, which it sent 1 ms after the first.
  EXPECT_EQ(Duration{schedule.next_request_ns()}, 1ms);
}

TEST_F(DispatchTest, ReplyToAnEarlierBootNamesABoundedTime) {
  send_request(1);
  robots[1].boot_count = BootCount{1U << 30};
  send_request(1);
  run_for(9ms);
  EXPECT_THAT(Duration{robots[1].replies.at(0).chunk().schedule().next_request_ns()},
              testing::AllOf(testing::Gt(-24h), testing::Lt(0s)));
}

TEST_F(DispatchTest, AtThePacketLimitSendsNoCopiesAndOpensNone) {
  proto::ChunkRequest fields;
  fields.set_extra_reply_count(1);
  start_robots(20);
  for (const bool is_at_limit : {false, true, false}) {
    core->set_driver_limits({.capacity_hz = is_at_limit ? 190.0 : 3000.0});
    run_for(3s);
    reset_counts();
    proto::UplinkMessage message = make_request(robots[1]);
    message.mutable_chunk_request()->MergeFrom(fields);
    std::string packet = seal_message(robots[1], message);
    deliver_packet(packet);
    // A corrupt copy counts as rejected only if it is opened.
    const std::uint64_t rejected_count = core->get_status(now).counters.rejected_packet_count;
    packet.back() ^= 1;
    deliver_packet(packet);
    EXPECT_EQ(core->get_status(now).counters.rejected_packet_count - rejected_count,
              is_at_limit ? 0 : 1);
    run_for(100ms);
    EXPECT_EQ(robots[1].chunk_count, is_at_limit ? 1 : 2);
    EXPECT_EQ(robots[1].replies.at(0).chunk().schedule().is_at_packet_limit(), is_at_limit);
  }
}

TEST_F(DispatchTest, SendsCopiesAtThePacketLimitWhileTheMinimumRatesFitTwice) {
  start_robots(20);
  core->set_driver_limits({.capacity_hz = 300});
  run_for(3s);
  proto::ChunkRequest fields;
  fields.set_extra_reply_count(1);
  send_request(1, fields);
  run_for(100ms);
  EXPECT_EQ(robots[1].chunk_count, 2);
  EXPECT_TRUE(robots[1].replies.at(0).chunk().schedule().is_at_packet_limit());
}

TEST_F(DispatchTest, BacklogFormsNoBatchThatOutlastsThePeriod) {
  batch_base = 20ms;
  per_robot = 5ms;
  update_config({}, /*max_batch=*/32);
  start_robots(10);
  run_for(3s);
  batch_sizes.clear();
  for (int index = 0; index < 30; ++index) {
    Robot& robot = add_robot();
    robot.activity = proto::ACTIVITY_IDLE;
    robot.min_period = 800ms;
    send_message(robot, make_request(robot));
  }
  run_for(400ms);
  EXPECT_THAT(std::ranges::max(batch_sizes), testing::AllOf(testing::Ge(12), testing::Le(18)));
}

TEST_F(DispatchTest, AtThePacketLimitFewShedRobotsAreAskedToProbeTheirStandbys) {
  core->set_driver_limits({.capacity_hz = 200});
  start_robots(200);
  run_for(5s);
  reset_counts();
  run_for(10s);
  int refusal_count = 0;
  int offer_count = 0;
  for (const Robot& robot : robots) {
    refusal_count += robot.go_local_count;
    offer_count += static_cast<int>(std::ranges::count_if(robot.replies, [](const auto& reply) {
      return reply.go_local().schedule().handover() == proto::RequestSchedule::HANDOVER_IF_CAPACITY;
    }));
  }
  EXPECT_GT(refusal_count, 1000);
  EXPECT_THAT(offer_count, testing::AllOf(testing::Gt(0), testing::Le(20)));
}

class ThreeWorkerTest : public DispatchTest {
 protected:
  ThreeWorkerTest() : DispatchTest(/*worker_count=*/3) {}

  [[nodiscard]] std::ptrdiff_t count_evicted_robots() const {
    return std::ranges::count_if(robots, [](const Robot& robot) {
      return std::ranges::any_of(robot.replies, [](const proto::DownlinkMessage& reply) {
        return (reply.has_chunk() ? reply.chunk().schedule() : reply.go_local().schedule())
                   .handover() == proto::RequestSchedule::HANDOVER_IF_CAPACITY;
      });
    });
  }
};

TEST_F(ThreeWorkerTest, SlowdownAsksTheExcessRobotsToMoveForOneHorizon) {
  update_config({.min_rate_hz = 2}, /*max_batch=*/8);
  batch_base = 14ms;
  per_robot = 10ms;
  start_robots(20);
  run_for(5s);
  EXPECT_EQ(count_evicted_robots(), 0);
  batch_base *= 2;
  per_robot *= 2;
  run_for(500ms);
  EXPECT_THAT(count_evicted_robots(), testing::AllOf(testing::Ge(9), testing::Le(15)));
  run_for(3s);
  reset_counts();
  run_for(1s);
  EXPECT_EQ(count_evicted_robots(), 0);
}

TEST_F(ThreeWorkerTest, SevereSlowdownEvictsAllRobotsAndAcceptsNone) {
  update_config({.min_rate_hz = 2}, /*max_batch=*/8);
  batch_base = 14ms;
  per_robot = 10ms;
  start_robots(20);
  for (Robot& robot : robots) {
    robot.round_trip = 10ms;
  }
  run_for(5s);
  reset_counts();
  batch_base *= 3;
  per_robot *= 3;
  while (count_evicted_robots() == 0 && robots.back().chunk_count < 5) {
    run_for(1ms);
  }
  int refusal_count = 0;
  for (Robot& robot : robots) {
    if (!robot.replies.empty() && robot.replies.back().has_go_local()) {
      ++refusal_count;
      EXPECT_EQ(Duration{robot.replies.back().go_local().retry_after_ns()}, 20ms);
    }
    robot.is_running = false;
  }
  EXPECT_GT(refusal_count, 0);
  proto::Probe probe;
  probe.set_owner_load(3);
  EXPECT_FALSE(send_probe(robots[0], probe).has_capacity());
  run_for(400ms);
  EXPECT_EQ(count_evicted_robots(), 20);
  EXPECT_EQ(core->get_status(now).robot_count, 0);
}

class TwoWorkerTest : public DispatchTest {
 protected:
  TwoWorkerTest() : DispatchTest(/*worker_count=*/2) {}
};

TEST_F(TwoWorkerTest, RobotHasOneComputationAtATime) {
  proto::ChunkRequest fields;
  fields.set_round_trip_ns(Duration{20ms}.count());
  send_request(1, fields);
  send_request(1, fields);
  EXPECT_THAT(computed_robot_ids, ElementsAre(1));
  send_request(2);
  run_for(50ms);
  EXPECT_THAT(computed_robot_ids, ElementsAre(1, 2, 1));
  EXPECT_EQ(robots[1].replies.at(1).chunk().parent_gap(), 1);
}

TEST_F(TwoWorkerTest, RefusesARequestThatHasAgedBehindItsPredecessor) {
  batch_base = 100ms;
  send_request(1);
  send_request(1);
  run_for(101ms);
  EXPECT_THAT(computed_robot_ids, ElementsAre(1));
  EXPECT_TRUE(robots[1].replies.at(0).has_chunk());
  EXPECT_EQ(robots[1].replies.at(1).go_local().reason(), proto::GoLocal::REASON_DEADLINE);
}

TEST_F(TwoWorkerTest, SceneChangeSupersedesTheRunningComputation) {
  send_request(1);
  proto::ChunkRequest fields;
  fields.set_scene_version(1);
  send_request(1, fields);
  EXPECT_THAT(computed_robot_ids, ElementsAre(1, 1));
  run_for(20ms);
  EXPECT_TRUE(robots[1].replies.at(0).has_go_local());
  EXPECT_TRUE(robots[1].replies.at(1).has_chunk());
}

TEST_F(DispatchTest, HoldsOnlyAnIdleArmAtRestWithoutATask) {
  const struct {
    const char* name;
    IdleMode idle_mode = IdleMode::kHold;
    proto::Activity activity = proto::ACTIVITY_IDLE;
    bool has_task = false;
    float velocity = 0;
    bool is_hold = false;
  } cases[] = {{.name = "idle", .is_hold = true},
               {.name = "idle=run", .idle_mode = IdleMode::kRun},
               {.name = "active", .activity = proto::ACTIVITY_ACTIVE},
               {.name = "task", .has_task = true},
               {.name = "moving", .velocity = 0.5}};
  Robot& robot = robots[1];
  for (const auto& test_case : cases) {
    SCOPED_TRACE(test_case.name);
    update_config({}, /*max_batch=*/8, test_case.idle_mode);
    robot.activity = test_case.activity;
    robot.has_task = test_case.has_task;
    reset_counts();
    batch_sizes.clear();
    proto::UplinkMessage message = make_request(robot);
    message.mutable_chunk_request()->set_omits_observation(test_case.is_hold);
    message.mutable_chunk_request()->mutable_committed_motion()->set_velocities(0,
                                                                                test_case.velocity);
    send_message(robot, message);
    run_for(20ms);
    const proto::Chunk& chunk = robot.replies.at(0).chunk();
    EXPECT_EQ(chunk.is_hold(), test_case.is_hold);
    EXPECT_EQ(batch_sizes.empty(), test_case.is_hold);
    EXPECT_THAT(chunk.trajectory().positions(),
                testing::Contains(test_case.is_hold ? 0 : kPlannedPosition));
  }
}

}  // namespace
}  // namespace fleetbrain
