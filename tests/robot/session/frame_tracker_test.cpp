#include "robot/session/frame_tracker.h"

#include <gmock/gmock.h>

namespace fleetbrain {
namespace {

using enum ElementType;

TEST(FrameTrackerTest, RecognizesImages) {
  const std::pair<Tensor, bool> cases[] = {{{"jpeg", kOpaque, {}, "\xFF\xD8\xFF"}, true},
                                           {{"png", kOpaque, {}, "\x89PNG\r\n\x1A\n"}, true},
                                           {{"color", kUint8, {4, 4, 3}}, true},
                                           {{"depth", kFloat32, {48, 64}}, true},
                                           {{"prompt", kOpaque, {}, "caf\xC3\xA9\n"}, false},
                                           {{"pose", kFloat64, {4, 4}}, false},
                                           {{"tokens", kUint8, {200}}, false}};
  for (const auto& [tensor, expected] : cases) {
    EXPECT_EQ(is_image(tensor), expected) << tensor.name;
  }
}

TEST(FrameTrackerTest, ImageWithoutACaptureTimeAgesFromItsLastChange) {
  FrameTracker tracker;
  std::vector<Tensor> tensors{{"goal", kUint8, {1}, "a"}, {"wrist", kUint8, {1, 1}, "a"}};
  EXPECT_EQ(tracker.find_oldest_frame(RobotTime{1s}, tensors)->capture_time, RobotTime::max());
  tensors[0].data = tensors[1].data = "b";
  EXPECT_EQ(tracker.find_oldest_frame(RobotTime{2s}, tensors)->tensor_name, "wrist");
  EXPECT_EQ(tracker.find_oldest_frame(RobotTime{3s}, tensors)->capture_time, RobotTime{2s});
  tensors[1].capture_time = RobotTime{4s};
  EXPECT_EQ(tracker.find_oldest_frame(RobotTime{5s}, tensors)->capture_time, RobotTime{4s});
  tensors[0].capture_time = RobotTime{3s};
  EXPECT_EQ(tracker.find_oldest_frame(RobotTime{5s}, tensors)->tensor_name, "goal");
}

TEST(FrameTrackerTest, RefusesACaptureTimeOfAnotherClock) {
  const std::vector<Tensor> tensors{{.name = "wrist", .capture_time = RobotTime{2s}}};
  EXPECT_THAT(FrameTracker().find_oldest_frame(RobotTime{1s}, tensors).error().message,
              testing::HasSubstr("1000 ms in the future"));
}

TEST(FrameTrackerTest, FutureFrameStaysInvalidUntilItIsReplaced) {
  FrameTracker tracker;
  std::vector<Tensor> tensors{{.name = "wrist", .capture_time = RobotTime{9s}},
                              {.name = "overhead", .capture_time = RobotTime{9s}}};
  EXPECT_FALSE(tracker.find_oldest_frame(RobotTime{1s}, tensors));
  for (Tensor& tensor : tensors) {
    EXPECT_FALSE(tracker.find_oldest_frame(RobotTime{9s}, tensors));
    tensor.capture_time = RobotTime{8s};
  }
  EXPECT_TRUE(tracker.find_oldest_frame(RobotTime{9s}, tensors));
}

}  // namespace
}  // namespace fleetbrain
