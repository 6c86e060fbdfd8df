#include "protocol/conversion.h"

#include <gtest/gtest.h>

#include <cmath>

#include "proto/robot_ledger.pb.h"

namespace fleetbrain {
namespace {

TEST(ConversionTest, ValidatesTrajectory) {
  const struct {
    const char* name;
    Trajectory trajectory;
    bool is_valid;
  } cases[] = {
      {"valid", {2, 10ms, {1, 2, 3, 4}, {5, 6, 7, 8}}, true},
      {"no velocities", {2, 10ms, {1, 2}, {}}, true},
      {"most waypoints", {2, 10ms, std::vector<float>(2 * kMaxWaypointCount), {}}, true},
      {"too many waypoints", {2, 10ms, std::vector<float>(2 * kMaxWaypointCount + 2), {}}, false},
      {"empty", {2, 10ms, {}, {}}, false},
      {"partial waypoint", {2, 10ms, {1, 2, 3}, {}}, false},
      {"other joint_count", {1, 10ms, {1, 2}, {}}, false},
      {"short velocities", {2, 10ms, {1, 2}, {1}}, false},
      {"zero step", {2, 0ms, {1, 2}, {}}, false},
      {"NaN position", {2, 10ms, {1, NAN}, {}}, false},
      {"infinite velocity", {2, 10ms, {1, 2}, {0, INFINITY}}, false},
  };
  for (const auto& [name, trajectory, is_valid] : cases) {
    proto::Trajectory message;
    encode_trajectory(trajectory, message);
    Trajectory decoded;
    ASSERT_EQ(static_cast<bool>(decode_trajectory(message, 2, decoded)), is_valid) << name;
    EXPECT_EQ(decoded.positions, is_valid ? trajectory.positions : std::vector<float>{}) << name;
  }
}

TEST(ConversionTest, ValidatesTensorSize) {
  EXPECT_TRUE(validate_tensor({"a", ElementType::kFloat32, {2, 3}, std::string(24, 0)}));
  EXPECT_TRUE(validate_tensor({"a", ElementType::kOpaque, {}, "jpeg"}));
  EXPECT_FALSE(validate_tensor({"a", ElementType::kFloat32, {2, 3}, std::string(23, 0)}));
  EXPECT_FALSE(validate_tensor({"a", ElementType::kUint8, {65536, 65536, 65536, 65536}, ""}));
  EXPECT_FALSE(validate_tensor({"a", static_cast<ElementType>(99), {}, "x"}));
}

TEST(ConversionTest, FingerprintCoversNameOrderTypeAndLimits) {
  const std::vector<JointSpecification> joints{{"a", JointType::kRevolute, -1, 1, 2, 3},
                                               {"b", JointType::kGripper, 0, 1, 2, 3}};
  std::vector<std::vector<JointSpecification>> variants(4, joints);
  variants[0][0].name = "c";
  std::swap(variants[1][0], variants[1][1]);
  variants[2][0].type = JointType::kPrismatic;
  variants[3][1].max_acceleration = 4;
  for (const auto& variant : variants) {
    EXPECT_NE(compute_joint_fingerprint(variant), compute_joint_fingerprint(joints));
  }
}

// Protobuf refuses a whole message if one `string` field is not UTF-8.
TEST(ConversionTest, TextOfUsersNeedNotBeUtf8) {
  const std::string latin1_text = "S\xFC";
  const auto can_parse = [](const auto& message) {
    return std::decay_t<decltype(message)>().ParseFromString(message.SerializeAsString());
  };
  proto::Tensor tensor;
  tensor.set_name(latin1_text);
  EXPECT_TRUE(can_parse(tensor));
  proto::GoLocal go_local;
  go_local.set_detail(latin1_text);
  go_local.add_policy_joints(latin1_text);
  EXPECT_TRUE(can_parse(go_local));
  proto::SyncRequest sync;
  sync.set_access_point(latin1_text);
  EXPECT_TRUE(can_parse(sync));
}

}  // namespace
}  // namespace fleetbrain
