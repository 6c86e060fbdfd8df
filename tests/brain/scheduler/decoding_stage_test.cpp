#include <gmock/gmock.h>

#include <set>

#include "brain/brain_harness.h"

namespace fleetbrain {
namespace {

using proto::GoLocal;
using testing::ElementsAre;

// Each byte of a robot's tensor decodes to kRatio bytes.
class DecodingStageTest : public testing::Test, public BrainHarness {
 protected:
  static constexpr std::size_t kRatio = 1000;

  struct RunningJob {
    DecodingJob job;
    BrainTime end_time;
  };

  void start_decoders(std::size_t decoder_count, std::size_t max_batch_bytes = 1 << 30) {
    core->set_decoding_limits({decoder_count, max_batch_bytes});
  }

  void start_camera_robots(int count, std::uint32_t tensor_size = 1) {
    const std::size_t first_index = robots.size();
    start_fleet(count, proto::ACTIVITY_ACTIVE);
    for (std::size_t index = first_index; index < robots.size(); ++index) {
      robots[index].tensor_size = tensor_size;
    }
  }

  Robot& add_camera_robot() {
    Robot& robot = add_robot();
    robot.tensor_size = 1;
    return robot;
  }

  [[nodiscard]] Result<std::size_t> count_decoded_bytes(
      std::span<const Tensor> tensors) const override {
    return tensors.empty() ? 0 : tensors[0].data.size() * kRatio;
  }

  void start_decoding(std::size_t decoder_index, DecodingJob&& job) override {
    for (const auto& [index, running] : jobs) {
      EXPECT_NE(index, decoder_index);
      EXPECT_NE(running.job.robot_key, job.robot_key);
    }
    ++job_count;
    const Duration duration = time_per_byte * std::ssize(job.tensors[0].data);
    jobs[decoder_index] = {std::move(job), now + duration};
  }

  void predict_batch(std::size_t /*worker_index*/,
                     std::span<const SharedTensors> tensors) override {
    predicted_batch.assign(tensors.begin(), tensors.end());
  }

  void start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) override {
    for (const PolicyInput& input : inputs) {
      predicted_count += std::ranges::count(predicted_batch, input.decoded_tensors);
    }
    BrainHarness::start_batch(worker_index, std::move(inputs));
    newest_input.decoded_tensors.reset();
  }

  void run_with_decoders(Duration duration) {
    for (const BrainTime end_time = now + duration; now < end_time;) {
      run_for(250us);
      while (finish_job()) {
      }
      std::erase_if(results, [](const auto& result) { return result.expired(); });
      max_result_count = std::max(max_result_count, results.size() + jobs.size());
    }
  }

  bool finish_job() {
    const auto entry =
        std::ranges::find_if(jobs, [&](const auto& pair) { return pair.second.end_time <= now; });
    if (entry == jobs.end()) {
      return false;
    }
    auto node = jobs.extract(entry);
    DecodingJob& job = node.mapped().job;
    const SharedTensors tensors = std::make_shared<std::vector<Tensor>>(std::move(job.tensors));
    results.push_back(tensors);
    core->handle_decoding_completion(now, node.key(),
                                     corrupt_robot_ids.contains(get_robot_id(job.robot_key))
                                         ? Result<SharedTensors>(Error{"corrupt image"})
                                         : tensors);
    return true;
  }

  Duration time_per_byte = 5ms;
  std::set<RobotId> corrupt_robot_ids;
  std::map<std::size_t, RunningJob> jobs;
  int job_count = 0;
  std::vector<SharedTensors> predicted_batch;
  std::ptrdiff_t predicted_count = 0;
  std::vector<std::weak_ptr<const std::vector<Tensor>>> results;
  std::size_t max_result_count = 0;
};

TEST_F(DecodingStageTest, RobotSeesDecodingAsHoldTimeAndNotAsLinkDelay) {
  start_decoders(2);
  Robot& robot = add_camera_robot();
  send_message(robot, make_request(robot));
  run_with_decoders(4ms);
  EXPECT_TRUE(batch_sizes.empty());
  run_with_decoders(12ms);
  ASSERT_EQ(robot.chunk_count, 1);
  const proto::RequestSchedule& schedule = robot.replies[0].chunk().schedule();
  EXPECT_EQ(Duration{schedule.hold_time_ns()}, 5ms + batch_base + per_robot);
  EXPECT_EQ(schedule.reassembly_time_us(), 0);
}

TEST_F(DecodingStageTest, CorruptOrOversizedImageRefusesOnlyItsRobot) {
  start_decoders(2, /*max_batch_bytes=*/10 * kRatio);
  start_camera_robots(3);
  corrupt_robot_ids = {robots[0].identity.robot_id};
  robots[1].tensor_size = 11;
  run_with_decoders(1s);
  for (const auto& [index, expected_detail] :
       {std::pair{0, "corrupt image"}, std::pair{1, "memory limit allows a worker 10000"}}) {
    EXPECT_EQ(robots[index].chunk_count, 0);
    EXPECT_EQ(robots[index].replies.at(0).go_local().reason(), GoLocal::REASON_INPUT_REFUSED);
    EXPECT_THAT(robots[index].replies[0].go_local().detail(), testing::HasSubstr(expected_detail));
  }
  EXPECT_GE(robots[2].chunk_count, 9);
  EXPECT_THAT(computed_robot_ids, testing::Each(robots[2].identity.robot_id.value));
}

TEST_F(DecodingStageTest, NewestRequestWaitsForItsRobotsRunningJob) {
  start_decoders(4);
  time_per_byte = 20ms;
  Robot& robot = add_camera_robot();
  std::vector<std::uint64_t> sequences;
  for (int index = 0; index < 3; ++index) {
    const proto::UplinkMessage request = make_request(robot);
    sequences.push_back(request.chunk_request().sequence());
    send_message(robot, request);
    send_message(robot, request);
  }
  run_with_decoders(100ms);
  EXPECT_EQ(job_count, 2);
  ASSERT_EQ(robot.replies.size(), 2);
  EXPECT_EQ(robot.replies[0].chunk().sequence(), sequences[0]);
  EXPECT_EQ(robot.replies[1].chunk().sequence(), sequences[2]);
}

TEST_F(DecodingStageTest, DecodedRequestDoesNotReplaceANewerOne) {
  start_decoders(2);
  Robot& robot = add_camera_robot();
  send_message(robot, make_request(robot));
  send_message(robot, make_request(robot));
  robot.tensor_size = 0;
  const proto::UplinkMessage newest = make_request(robot);
  send_message(robot, newest);
  run_with_decoders(100ms);
  EXPECT_THAT(batch_sizes, ElementsAre(1));
  ASSERT_EQ(robot.replies.size(), 1);
  EXPECT_EQ(robot.replies[0].chunk().sequence(), newest.chunk_request().sequence());
}

TEST_F(DecodingStageTest, RequestThatCannotBeDecodedInTimeIsRefused) {
  start_decoders(1);
  time_per_byte = 10s;
  for (int index = 0; index < 2; ++index) {
    Robot& robot = add_camera_robot();
    send_message(robot, make_request(robot));
  }
  run_with_decoders(1s);
  EXPECT_EQ(job_count, 1);
  EXPECT_EQ(robots[1].replies.at(0).go_local().reason(), GoLocal::REASON_DEADLINE);
}

// The decoders allow 100 requests a second, and the policy 333.
TEST_F(DecodingStageTest, DecodersLimitTheCapacityAndTheRate) {
  start_decoders(2);
  time_per_byte = 20ms;
  start_camera_robots(14);
  run_with_decoders(3s);
  reset_counts();
  run_with_decoders(5s);
  const BrainStatus status = core->get_status(now);
  EXPECT_NEAR(status.capacity_hz, 90, 2);
  EXPECT_NEAR(status.rate_hz, 6.2, 0.2);
  for (const Robot& robot : robots) {
    EXPECT_EQ(robot.go_local_count, 0);
    EXPECT_EQ(robot.uncovered_time, 0ns);
    EXPECT_GE(robot.chunk_count, 29);
  }
}

TEST_F(DecodingStageTest, ShedRobotsCostNoDecoding) {
  start_decoders(2);
  time_per_byte = 20ms;
  start_camera_robots(200);
  run_with_decoders(5s);
  const int first_job_count = job_count;
  const std::uint64_t first_chunk_count = core->get_counters().chunk_count;
  run_with_decoders(5s);
  EXPECT_GT(core->get_status(now).shed_robot_count, 100);
  EXPECT_GT(job_count - first_job_count, 400);
  EXPECT_NEAR(static_cast<double>(core->get_counters().chunk_count - first_chunk_count),
              job_count - first_job_count, 10);
}

TEST_F(DecodingStageTest, MemoryBoundsTheBatchTheQueueAndTheCapacity) {
  start_decoders(8, /*max_batch_bytes=*/2 * kRatio);
  start_camera_robots(30);
  run_with_decoders(5s);
  EXPECT_EQ(std::ranges::max(batch_sizes), 2);
  // One batch is queued, and each of the two calibration inputs can have a candidate.
  EXPECT_LE(max_result_count, 2 + 4);
  EXPECT_NEAR(core->get_status(now).capacity_hz, 2 / to_seconds(batch_base + 2 * per_robot), 5);
}

TEST_F(DecodingStageTest, SlowRobotsLeaveDecodersForTheOthers) {
  start_decoders(4);
  start_camera_robots(4, /*tensor_size=*/80);
  start_camera_robots(4);
  run_with_decoders(3s);
  for (Robot& robot : robots) {
    robot.max_hold_time = {};
  }
  reset_counts();
  run_with_decoders(5s);
  for (std::size_t index = 4; index < robots.size(); ++index) {
    EXPECT_EQ(robots[index].uncovered_time, 0ns);
    EXPECT_LT(robots[index].max_hold_time, 50ms);
    EXPECT_GT(robots[index].chunk_count, 20);
  }
}

TEST_F(DecodingStageTest, RobotsThatAreAllSlowUseEveryDecoder) {
  start_decoders(8);
  start_camera_robots(6, /*tensor_size=*/34);
  run_with_decoders(5s);
  EXPECT_NEAR(core->get_status(now).capacity_hz, 0.9 * 8 / 0.17, 1);
  EXPECT_GT(job_count, 6 * 25);
}

TEST_F(DecodingStageTest, PredictsNoBatchWhileTheDecodersAreTheLimit) {
  start_decoders(1);
  start_camera_robots(40);
  run_with_decoders(2s);
  predicted_count = 0;
  computed_robot_ids.clear();
  run_with_decoders(1s);
  EXPECT_GT(computed_robot_ids.size(), 150);
  EXPECT_EQ(predicted_count, 0);
}

TEST_F(DecodingStageTest, PredictsTheNextBatch) {
  start_decoders(8);
  start_camera_robots(40);
  run_with_decoders(3s);
  EXPECT_GT(computed_robot_ids.size(), 700);
  EXPECT_GT(predicted_count, std::ssize(computed_robot_ids) * 98 / 100);
}

}  // namespace
}  // namespace fleetbrain
