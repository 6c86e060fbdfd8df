#include "robot/observation/observation_pipeline.h"

#include <gmock/gmock.h>

#include <condition_variable>

#include "fixtures/test_image.h"

namespace fleetbrain {
namespace {

// Every job takes job_time_ of the test's clock.
class ObservationPipelineTest : public testing::Test {
 protected:
  void SetUp() override {
    EXPECT_FALSE(prepare_observation());
    finish_job();
    ASSERT_TRUE(take_observation());
    request_.send_time += 100ms;
  }

  bool prepare_observation() { return pipeline_.prepare_observation(now_, request_); }

  void finish_job() {
    std::unique_lock lock(mutex_);
    ASSERT_TRUE(job_finished_.wait_for(lock, 60s, [&] { return is_job_done_; }));
    is_job_done_ = false;
    lock.unlock();
    now_ += job_time_;
    is_ready_ = prepare_observation();
  }

  Result<> take_observation() {
    output_.Clear();
    return pipeline_.take_observation(request_.byte_budget, output_);
  }

  void start_early_job() {
    EXPECT_FALSE(prepare_observation());
    now_ = pipeline_.take_deadline();
    EXPECT_FALSE(prepare_observation());
  }

  void capture_tensors(std::vector<Tensor>& tensors, std::size_t byte_budget) {
    if (has_camera_failed_) {
      throw std::runtime_error("no camera");
    }
    budgets_.push_back(byte_budget);
    tensors = {make_test_image("mask", {8, 8}), make_test_image("wrist", {120, 160, 3})};
    tensors[1].capture_time = now_;
  }

  RobotTime now_{1ms};
  Duration job_time_ = 3ms;
  UpcomingRequest request_{now_, 5000};
  std::vector<std::size_t> budgets_;  // Of each capture.
  bool has_camera_failed_ = false;
  bool is_ready_ = false;
  google::protobuf::RepeatedPtrField<proto::Tensor> output_;
  std::mutex mutex_;
  std::condition_variable job_finished_;
  bool is_job_done_ = false;
  RuntimeOptions options_{
      .capture_sized_observation = std::bind_front(&ObservationPipelineTest::capture_tensors, this),
      .jpeg = {.tensor_names = {"wrist"}}};
  ObservationPipeline pipeline_{options_, [this] {
                                  const std::lock_guard lock(mutex_);
                                  is_job_done_ = true;
                                  job_finished_.notify_one();
                                }};
};

TEST_F(ObservationPipelineTest, CompressesOnlyTheNamedImage) {
  ASSERT_EQ(output_.size(), 2);
  EXPECT_EQ(output_[0].data(), make_test_image("mask", {8, 8}).data);
  EXPECT_EQ(static_cast<ElementType>(output_[1].element_type()), ElementType::kJpeg);
  RobotStatus status;
  pipeline_.add_status(status);
  EXPECT_EQ(status.observation_bytes, 64 + output_[1].data().size());
  EXPECT_LE(status.observation_bytes, 5000);
  EXPECT_GE(status.jpeg_quality, options_.jpeg.min_quality);
}

TEST_F(ObservationPipelineTest, WithoutJpegOptionsPassesTheBudgetAndChangesNothing) {
  options_.jpeg = {};
  ObservationPipeline pipeline(options_, [] { ADD_FAILURE(); });
  output_.Clear();
  EXPECT_TRUE(pipeline.prepare_observation(now_, request_));
  ASSERT_TRUE(pipeline.take_observation(1234, output_));
  EXPECT_THAT(budgets_, testing::ElementsAre(5000, 1234));
  EXPECT_EQ(output_[1].data(), make_test_image("wrist", {120, 160, 3}).data);
}

TEST_F(ObservationPipelineTest, FinishesBeforeTheRequestIsDueAndKeepsTheCaptureTime) {
  start_early_job();
  EXPECT_EQ(now_, request_.send_time - 6ms);
  finish_job();
  now_ = request_.send_time;
  ASSERT_TRUE(prepare_observation());
  ASSERT_TRUE(take_observation());
  EXPECT_EQ(budgets_.size(), 2);
  EXPECT_EQ(pipeline_.get_oldest_frame().capture_time, now_ - 6ms);
}

TEST_F(ObservationPipelineTest, DiscardsAnImageOfThePreviousScene) {
  start_early_job();
  ++request_.scene_version;
  finish_job();
  EXPECT_FALSE(is_ready_);
  finish_job();
  EXPECT_TRUE(is_ready_);
  EXPECT_EQ(budgets_.size(), 3);
}

TEST_F(ObservationPipelineTest, CapturesOnlyAfterTheLoopHasReceivedTheTask) {
  start_early_job();
  finish_job();
  ++request_.attempt_number;
  request_.is_task_pending = true;
  EXPECT_FALSE(prepare_observation());
  EXPECT_EQ(pipeline_.take_deadline(), now_ + 1ms);
  EXPECT_EQ(budgets_.size(), 2);
  request_.is_task_pending = false;
  EXPECT_FALSE(prepare_observation());
  EXPECT_EQ(budgets_.size(), 3);
}

TEST_F(ObservationPipelineTest, ExceptionOfAnyTypeSkipsTheRequest) {
  struct CameraTimeout {};
  options_.capture_sized_observation = [](auto&, std::size_t) { throw CameraTimeout(); };
  EXPECT_THAT(take_observation().error().message, testing::HasSubstr("not a std::exception"));
}

TEST_F(ObservationPipelineTest, DiscardsTheImageOfASkippedRequest) {
  start_early_job();
  finish_job();
  request_.send_time += 100ms;
  EXPECT_FALSE(prepare_observation());
  EXPECT_EQ(pipeline_.take_deadline(), request_.send_time - 6ms);
}

TEST_F(ObservationPipelineTest, OnePauseHardlyChangesTheLeadTime) {
  start_early_job();
  now_ += 2s;
  finish_job();
  request_.send_time = now_ + 100ms;
  EXPECT_FALSE(prepare_observation());
  EXPECT_GT(pipeline_.take_deadline(), request_.send_time - 7ms);
}

TEST_F(ObservationPipelineTest, ExceptionOfTheIntegratorSkipsTheRequest) {
  has_camera_failed_ = true;
  now_ = request_.send_time;
  ASSERT_TRUE(prepare_observation());
  EXPECT_EQ(take_observation().error().message, "capture_observation failed: no camera");
}

TEST_F(ObservationPipelineTest, SensorCheckFindsTheOldestFrameWithoutAJob) {
  now_ += 1s;
  ASSERT_TRUE(pipeline_.check_sensors(request_.byte_budget));
  EXPECT_EQ(pipeline_.get_oldest_frame().capture_time, now_);
  EXPECT_FALSE(is_job_done_);
  has_camera_failed_ = true;
  EXPECT_FALSE(pipeline_.check_sensors(request_.byte_budget));
}

TEST_F(ObservationPipelineTest, DiscardsAJobThatStartedBeforeTheArmWasHeld) {
  start_early_job();
  request_.send_time = RobotTime::max();
  finish_job();
  EXPECT_EQ(pipeline_.take_deadline(), RobotTime::max());
  request_.send_time = now_ += 500ms;
  ASSERT_FALSE(prepare_observation());
  finish_job();
  ASSERT_TRUE(take_observation());
  EXPECT_EQ(pipeline_.get_oldest_frame().capture_time, request_.send_time);
}

class VideoPipelineTest : public ObservationPipelineTest {
 protected:
  void SetUp() override {
    std::swap(options_.jpeg, options_.video);
    ObservationPipelineTest::SetUp();
    request_.encoding = {.is_video = true, .generation = 1};
  }

  ImageEncoding send_request() {
    now_ = request_.send_time += 100ms;
    EXPECT_FALSE(prepare_observation());
    finish_job();
    EXPECT_TRUE(is_ready_ && take_observation());
    return get_status().image_encoding;
  }

  // Returns the encoding of the first request to a new owner.
  ImageEncoding change_owner() {
    send_request();
    request_.encoding.reference = pipeline_.take_frame().picture;
    for (int count = 0; count < 20; ++count) {
      EXPECT_EQ(send_request(), ImageEncoding::kInterFrame);
    }
    request_.encoding = {.is_video = true, .generation = request_.encoding.generation + 1};
    return send_request();
  }

  RobotStatus get_status() {
    RobotStatus status;
    pipeline_.add_status(status);
    return status;
  }
};

TEST_F(VideoPipelineTest, FollowsTheEncodingThatTheOwnerAllows) {
  EXPECT_EQ(get_status().image_encoding, ImageEncoding::kJpeg);
  EXPECT_EQ(pipeline_.take_frame().picture, nullptr);
  ASSERT_EQ(send_request(), ImageEncoding::kKeyFrame);
  EXPECT_EQ(output_[0].data(), make_test_image("mask", {8, 8}).data);
  EXPECT_EQ(static_cast<ElementType>(output_[1].element_type()), ElementType::kVideo);
  const std::size_t key_frame_bytes = get_status().observation_bytes;
  EXPECT_LE(key_frame_bytes, request_.byte_budget);
  request_.encoding.reference = pipeline_.take_frame().picture;
  ASSERT_EQ(send_request(), ImageEncoding::kInterFrame);
  EXPECT_LT(get_status().observation_bytes, key_frame_bytes / 2);
  EXPECT_EQ(pipeline_.take_frame().encoding.reference, request_.encoding.reference);
}

TEST_F(VideoPipelineTest, BudgetTakesPrecedenceOverTheMinimumQuality) {
  request_.byte_budget = 600;
  ASSERT_EQ(send_request(), ImageEncoding::kKeyFrame);
  EXPECT_LE(get_status().observation_bytes, 600);
  EXPECT_LT(get_status().jpeg_quality, options_.video.min_quality);
}

TEST_F(VideoPipelineTest, DiscardsAFrameThatWasEncodedForThePreviousOwner) {
  send_request();
  request_.encoding.reference = pipeline_.take_frame().picture;
  request_.send_time += 100ms;
  start_early_job();
  request_.encoding = {.is_video = true, .generation = 2};
  finish_job();
  EXPECT_FALSE(is_ready_);
  finish_job();
  ASSERT_TRUE(take_observation());
  EXPECT_EQ(get_status().image_encoding, ImageEncoding::kKeyFrame);
}

TEST_F(VideoPipelineTest, JpegPrecedesASlowKeyFrameOnlyIfTheLinkHasRoom) {
  request_.has_spare_airtime = true;
  EXPECT_EQ(change_owner(), ImageEncoding::kKeyFrame);
  job_time_ = 15ms;
  EXPECT_EQ(change_owner(), ImageEncoding::kJpeg);
  EXPECT_EQ(send_request(), ImageEncoding::kKeyFrame);
  request_.has_spare_airtime = false;
  EXPECT_EQ(change_owner(), ImageEncoding::kKeyFrame);
  request_.has_spare_airtime = true;
  request_.byte_budget = 1000;
  EXPECT_EQ(change_owner(), ImageEncoding::kKeyFrame);
}

TEST_F(VideoPipelineTest, NewShapeGivesAKeyFrameOrJpeg) {
  send_request();
  request_.encoding.reference = pipeline_.take_frame().picture;
  Tensor image = make_test_image("wrist", {64, 64, 3});
  options_.capture_sized_observation = [&](auto& tensors, std::size_t) { tensors = {image}; };
  EXPECT_EQ(send_request(), ImageEncoding::kKeyFrame);
  EXPECT_EQ(pipeline_.take_frame().encoding.reference, nullptr);
  image = make_test_image("wrist", {8, 4097});
  EXPECT_EQ(send_request(), ImageEncoding::kJpeg);
  EXPECT_EQ(pipeline_.take_frame().picture, nullptr);
  image.element_type = ElementType::kVideo;
  EXPECT_THAT(take_observation().error().message, testing::HasSubstr("only the runtime"));
}

}  // namespace
}  // namespace fleetbrain
