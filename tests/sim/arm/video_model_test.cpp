#include "sim/arm/video_model.h"

#include <gtest/gtest.h>

namespace fleetbrain::sim {
namespace {

double compute_bytes(Duration age, std::size_t reference_bytes, std::uint64_t scene_version = 0) {
  const FrameContent reference{RobotTime{1s}, 0, reference_bytes};
  return compute_frame_bytes({}, {RobotTime{1s} + age, scene_version, 10'000}, &reference);
}

TEST(VideoModelTest, SizeFollowsTheReference) {
  EXPECT_DOUBLE_EQ(compute_frame_bytes({}, {.jpeg_bytes = 10'000}, nullptr), 5000);
  EXPECT_DOUBLE_EQ(compute_bytes(30ms, 10'000), 2500);
  EXPECT_DOUBLE_EQ(compute_bytes(225ms, 10'000), 3750);
  EXPECT_DOUBLE_EQ(compute_bytes(3s, 10'000), 5000);
  EXPECT_DOUBLE_EQ(compute_bytes(100ms, 6000), 4500);
  EXPECT_DOUBLE_EQ(compute_bytes(100ms, 20'000), 2500);
  EXPECT_DOUBLE_EQ(compute_bytes(100ms, 10'000, /*scene_version=*/1), 5000);
}

TEST(VideoModelTest, RandomFactorHasMeanOneAndLeavesTheReportedSize) {
  constexpr int kFrameCount = 4000;
  const Scenario scenario;
  VideoModel model(scenario, 3);
  double sum = 0;
  double square_sum = 0;
  for (int index = 0; index < kFrameCount; ++index) {
    proto::Tensor tensor;
    model.encode_frame({}, 10'000, 100, tensor);
    const auto wire_bytes = static_cast<std::uint32_t>(tensor.data().size() + 100);
    ASSERT_EQ(model.record_request(0s, index + 1, wire_bytes).second, 10'000);
    sum += wire_bytes / 5000.0;
    square_sum += std::pow(std::log(wire_bytes / 5000.0) + 0.045, 2);
  }
  EXPECT_NEAR(sum / kFrameCount, 1, 0.015);
  EXPECT_NEAR(std::sqrt(square_sum / kFrameCount), 0.3, 0.015);
}

}  // namespace
}  // namespace fleetbrain::sim
