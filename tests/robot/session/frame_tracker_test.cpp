#include "robot/session/frame_tracker.h"

#include <gmock/gmock.h>

#include <cmath>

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
  EXPECT_EQ(tracker.find_oldest_frame(RobotTime{1s}, tensors)->capture_time, RobotTime{1s});
  EXPECT_EQ(tracker.find_oldest_frame(RobotTime{2s}, tensors)->capture_time, RobotTime{1s});
  tensors[0].data = tensors[1].data = "b";
  EXPECT_EQ(tracker.find_oldest_frame(RobotTime{2s}, tensors)->tensor_name, "wrist");
  EXPECT_EQ(tracker.find_oldest_frame(RobotTime{3s}, tensors)->capture_time, RobotTime{2s});
  tensors[1].capture_time = RobotTime{4s};
  EXPECT_EQ(tracker.find_oldest_frame(RobotTime{5s}, tensors)->capture_time, RobotTime{4s});
  tensors[0].capture_time = RobotTime{3s};
  EXPECT_EQ(tracker.find_oldest_frame(RobotTime{5s}, tensors)->tensor_name, "goal");
}

Tensor make_reading(float value) {
  return {
      "force", kFloat32, {1}, std::string(reinterpret_cast<const char*>(&value), sizeof(value))};
}

TEST(FrameTrackerTest, RepeatedReadingOfANoisySensorAgesWhileTheArmMoves) {
  FrameTracker tracker;
  Tensor tensor;
  const auto find_time = [&](Duration now, Duration motion_duration) {
    return tracker.find_oldest_frame(RobotTime{now}, {&tensor, 1}, motion_duration)->capture_time;
  };
  for (int index = 0; index < 20; ++index) {
    tensor = make_reading(static_cast<float>(index % 3));
    EXPECT_EQ(find_time(index * 100ms, 5s), RobotTime::max());
  }
  EXPECT_EQ(find_time(20s, 5s), RobotTime::max());
  EXPECT_EQ(find_time(30s, 7s), RobotTime{28s});
  tensor = make_reading(9);
  EXPECT_EQ(find_time(31s, 7s), RobotTime::max());
  EXPECT_EQ(find_time(32s, 8s), RobotTime{31s});
  tensor.capture_time = RobotTime::max();
  EXPECT_EQ(find_time(33s, 9s), RobotTime::max());
}

TEST(FrameTrackerTest, ValueWithoutNoiseStaysValidAtRest) {
  const std::function<double(int)> signals[] = {
      [](int index) { return index; },                    // A conveyor's encoder.
      [](int index) { return std::sin(0.6 * index); },    // A motion of 1 Hz.
      [](int index) { return index / 2 % 2; },            // A quantized value at an edge.
      [](int index) { return std::max(index, 5) % 3; }};  // An item's pose, at rest at first.
  for (const auto& signal : signals) {
    FrameTracker tracker;
    for (int index = 0; index < 100; ++index) {
      const Tensor tensor = make_reading(static_cast<float>(signal(std::min(index, 50))));
      const Duration time = index * 100ms;
      ASSERT_EQ(tracker.find_oldest_frame(RobotTime{time}, {&tensor, 1}, time)->capture_time,
                RobotTime::max());
    }
  }
}

TEST(FrameTrackerTest, RefusesAnEmptyFrameWithACaptureTimeOrAfterAnAbsence) {
  for (const std::optional<RobotTime> time : {std::optional(RobotTime{1s}), {}}) {
    for (Tensor frame : {Tensor{"wrist", kOpaque}, Tensor{"wrist", kUint8, {0, 0, 3}},
                         Tensor{"wrist", kUint8, {0, 640, 3}}, Tensor{"wrist", kFloat32, {0, 0}}}) {
      FrameTracker tracker;
      const std::vector<Tensor> tensors{{"wrist", kUint8, {1, 1}, "a", time}};
      ASSERT_TRUE(tracker.find_oldest_frame(RobotTime{1s}, tensors));
      ASSERT_TRUE(tracker.find_oldest_frame(RobotTime{1s}, {}));
      frame.capture_time = time;
      const auto result = tracker.find_oldest_frame(RobotTime{1s}, {&frame, 1});
      ASSERT_FALSE(result);
      EXPECT_EQ(result.error().message, "tensor \"wrist\" is empty, expected an image");
      frame.capture_time = RobotTime::max();
      EXPECT_TRUE(tracker.find_oldest_frame(RobotTime{1s}, {&frame, 1}));
    }
  }
}

TEST(FrameTrackerTest, AcceptsListsWithoutEntries) {
  const std::vector<Tensor> tensors{{"masks", kUint8, {0, 48, 64}}, {"boxes", kUint16, {0, 4}}};
  EXPECT_TRUE(FrameTracker().find_oldest_frame(RobotTime{1s}, tensors));
}

TEST(FrameTrackerTest, AbsenceRenewsNoFrozenFrame) {
  FrameTracker tracker;
  std::vector<Tensor> tensors{{"goal", kUint8, {1, 1}, "a"}, {"wrist", kUint8, {1, 1}, "a"}};
  ASSERT_TRUE(tracker.find_oldest_frame(RobotTime{1s}, tensors));
  tensors[1].data = "b";
  ASSERT_TRUE(tracker.find_oldest_frame(RobotTime{2s}, tensors));
  ASSERT_TRUE(tracker.find_oldest_frame(RobotTime{3s}, {}));
  tensors[0].data = "b";
  EXPECT_EQ(tracker.find_oldest_frame(RobotTime{4s}, tensors)->capture_time, RobotTime{2s});
  tensors[1].data = "c";
  EXPECT_EQ(tracker.find_oldest_frame(RobotTime{5s}, tensors)->capture_time, RobotTime{4s});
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
