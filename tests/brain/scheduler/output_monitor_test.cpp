#include <gmock/gmock.h>

#include "brain/brain_harness.h"

namespace fleetbrain {
namespace {

class OutputMonitorTest : public testing::Test, public BrainHarness {
 protected:
  explicit OutputMonitorTest(std::uint32_t worker_count = 1) : BrainHarness(worker_count) {}

  [[nodiscard]] std::size_t count_usable_workers() const {
    return core->get_status(now).usable_worker_count;
  }
};

TEST_F(OutputMonitorTest, CorruptWorkerIsNotReadyUntilAKnownInputGetsAValidChunk) {
  start_robots(4);
  run_for(1s);
  corrupt_worker_indices = {0};
  run_for(300ms);
  const BrainStatus status = core->get_status(now);
  EXPECT_FALSE(status.can_serve);
  EXPECT_THAT(status.policy_fault_description, testing::HasSubstr("worker 0: chunk refused"));
  EXPECT_EQ(robots[0].replies.back().go_local().schedule().handover(),
            proto::RequestSchedule::HANDOVER_REQUIRED);
  for (int step = 0; step < 300; ++step) {
    run_for(100ms);
    ASSERT_EQ(count_usable_workers(), 0);
  }
  corrupt_worker_indices.clear();
  run_for(1s);
  EXPECT_TRUE(robots[0].replies.back().has_chunk());
}

TEST_F(OutputMonitorTest, IdleBrainFindsItsCorruptWorker) {
  Robot& robot = add_robot();
  send_message(robot, make_request(robot));
  run_for(100ms);
  corrupt_worker_indices = {0};
  run_for(1s);
  EXPECT_EQ(count_usable_workers(), 0);
}

TEST_F(OutputMonitorTest, WorkerThatNeverHadAValidChunkIsTriedAgainAfterABackoff) {
  corrupt_worker_indices = {0};
  start_robots(4);
  run_for(1s);
  EXPECT_EQ(count_usable_workers(), 0);
  corrupt_worker_indices.clear();
  run_for(58s);
  EXPECT_EQ(count_usable_workers(), 0);
  run_for(3s);
  EXPECT_TRUE(robots[0].replies.back().has_chunk());
}

TEST_F(OutputMonitorTest, InvalidChunksForBadTasksDoNotBlameTheWorker) {
  start_robots(5);
  run_for(1s);
  for (Robot& robot : robots) {
    robot.has_task = robot.gets_invalid_chunks = true;
    robot.task_id = std::to_string(robot.identity.robot_id.value);
  }
  for (int step = 0; step < 500; ++step) {
    run_for(10ms);
    ASSERT_EQ(count_usable_workers(), 1);
  }
}

class TwoWorkerOutputTest : public OutputMonitorTest {
 protected:
  TwoWorkerOutputTest() : OutputMonitorTest(/*worker_count=*/2) {}
};

TEST_F(TwoWorkerOutputTest, OtherWorkerServesAllRobotsMeanwhile) {
  start_robots(20);
  run_for(1s);
  corrupt_worker_indices = {0};
  run_for(1s);
  reset_counts();
  run_for(2s);
  EXPECT_EQ(count_usable_workers(), 1);
  for (const Robot& robot : robots) {
    EXPECT_GE(robot.chunk_count, 19);
    for (const proto::DownlinkMessage& reply : robot.replies) {
      ASSERT_EQ(reply.chunk().trajectory().positions().at(0), kPlannedPosition);
    }
  }
  corrupt_worker_indices.clear();
  run_for(2s);
  EXPECT_EQ(count_usable_workers(), 2);
}

}  // namespace
}  // namespace fleetbrain
