#include "protocol/conversion.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "motion/joint_limits.h"
#include "protocol/jpeg_codec.h"
#include "protocol/keys.h"
#include "support/common/bytes.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxDimensionCount = 8;

// Returns 0 for an unknown type.
std::size_t get_element_bytes(ElementType type) {
  switch (type) {
    case ElementType::kOpaque:
    case ElementType::kJpeg:
    case ElementType::kVideo:
    case ElementType::kUint8:
    case ElementType::kBool:
      return 1;
    case ElementType::kUint16:
      return 2;
    case ElementType::kInt32:
    case ElementType::kFloat32:
      return 4;
    case ElementType::kInt64:
    case ElementType::kFloat64:
      return 8;
  }
  return 0;
}

// Limits are compared in single precision, so that 3.14159265 equals std::numbers::pi. Adding zero
// turns -0.0 into 0.0.
float round_limit(double limit) { return static_cast<float>(limit) + 0.0F; }

std::string format_limit(double limit) {
  std::array<char, 32> text{};
  return {text.data(), std::to_chars(text.begin(), text.end(), round_limit(limit)).ptr};
}

}  // namespace

bool has_finite_values(std::span<const float> values) {
  // A product with 0 is 0 or NaN. At -O2 the compiler vectorizes only a loop of a fixed length.
  std::array<float, 8> sums{};
  for (; values.size() >= sums.size(); values = values.subspan(sums.size())) {
    for (std::size_t index = 0; index < sums.size(); ++index) {
      sums[index] += values[index] * 0;
    }
  }
  const auto is_finite = [](float value) { return std::isfinite(value); };
  return std::ranges::all_of(sums, is_finite) && std::ranges::all_of(values, is_finite);
}

void encode_trajectory(const Trajectory& trajectory, proto::Trajectory& output) {
  output.set_joint_count(static_cast<std::uint32_t>(trajectory.joint_count));
  output.set_step_ns(trajectory.step.count());
  output.mutable_positions()->Assign(trajectory.positions.begin(), trajectory.positions.end());
  output.mutable_velocities()->Assign(trajectory.velocities.begin(), trajectory.velocities.end());
}

Result<> decode_trajectory(const proto::Trajectory& message, std::size_t joint_count,
                           Trajectory& output) {
  const std::size_t value_count = message.positions().size();
  if (message.joint_count() != joint_count || joint_count == 0) {
    return Error{"trajectory has joint_count=" + std::to_string(message.joint_count()) +
                 ", expected " + std::to_string(joint_count)};
  }
  if (value_count == 0 || value_count % joint_count != 0 ||
      value_count / joint_count > kMaxWaypointCount) {
    return Error{"trajectory has " + std::to_string(value_count) + " positions, expected 1 to " +
                 std::to_string(kMaxWaypointCount) + " waypoints of " +
                 std::to_string(joint_count)};
  }
  if (!message.velocities().empty() && message.velocities().size() != message.positions().size()) {
    return Error{"trajectory has " + std::to_string(message.velocities().size()) +
                 " velocities for " + std::to_string(value_count) + " positions"};
  }
  if (message.step_ns() <= 0 || message.step_ns() > kMaxWaypointStep.count()) {
    return Error{"trajectory has step_ns=" + std::to_string(message.step_ns()) +
                 ", expected 1 to " + std::to_string(kMaxWaypointStep.count())};
  }
  if (!has_finite_values(to_span(message.positions())) ||
      !has_finite_values(to_span(message.velocities()))) {
    return Error{"trajectory has a position or velocity that is not finite"};
  }
  output.joint_count = joint_count;
  output.step = Duration{message.step_ns()};
  output.positions.assign(message.positions().begin(), message.positions().end());
  output.velocities.assign(message.velocities().begin(), message.velocities().end());
  return {};
}

Result<> validate_tensor(const Tensor& tensor) {
  const auto make_error = [&](const std::string& problem) {
    return Error{"tensor \"" + tensor.name + "\" " + problem};
  };
  // A double holds every valid size exactly, and cannot wrap around.
  auto expected_bytes = static_cast<double>(get_element_bytes(tensor.element_type));
  if (expected_bytes == 0) {
    return make_error("has unknown element_type=" +
                      std::to_string(static_cast<int>(tensor.element_type)));
  }
  if (tensor.element_type == ElementType::kOpaque) {
    return tensor.shape.empty() ? Result<>{} : make_error("is opaque but has a shape");
  }
  if (tensor.shape.size() > kMaxDimensionCount) {
    return make_error("has more than " + std::to_string(kMaxDimensionCount) + " dimensions");
  }
  if (is_compressed_image(tensor)) {
    const Result<ImageLayout> layout = parse_image_layout(tensor);
    return layout ? Result<>{} : layout.error();
  }
  for (const std::uint32_t extent : tensor.shape) {
    expected_bytes *= extent;
  }
  if (expected_bytes != static_cast<double>(tensor.data.size())) {
    return make_error("has " + std::to_string(tensor.data.size()) +
                      " bytes, which does not match its shape and element type");
  }
  return {};
}

void encode_tensor(const Tensor& tensor, proto::Tensor& output) {
  output.set_name(tensor.name);
  output.set_element_type(static_cast<std::uint32_t>(tensor.element_type));
  output.mutable_shape()->Assign(tensor.shape.begin(), tensor.shape.end());
  output.set_data(tensor.data);
}

Result<> decode_tensor(proto::Tensor& message, Tensor& output) {
  output.name = message.name();
  output.element_type = static_cast<ElementType>(std::min(message.element_type(), 255U));
  output.shape.assign(message.shape().begin(), message.shape().end());
  output.data.swap(*message.mutable_data());
  return validate_tensor(output);
}

std::uint64_t compute_joint_fingerprint(std::span<const JointSpecification> joints,
                                        std::string_view pool) {
  std::string content(pool);
  for (const JointSpecification& joint : joints) {
    const PositionRange range = get_position_range(joint);
    append_fields(content, static_cast<std::uint32_t>(joint.name.size()),
                  static_cast<std::uint8_t>(joint.type), round_limit(range.min_position),
                  round_limit(range.max_position), round_limit(joint.max_velocity),
                  round_limit(joint.max_acceleration));
    content += joint.name;
  }
  std::uint64_t fingerprint = 0;
  std::memcpy(&fingerprint, derive_key({}, "joints", content).data(), sizeof(fingerprint));
  return fingerprint;
}

std::vector<std::string> describe_joints(std::span<const JointSpecification> joints) {
  constexpr std::array kTypeNames = {"revolute", "prismatic", "gripper", "continuous"};
  std::vector<std::string> descriptions;
  for (const JointSpecification& joint : joints) {
    const PositionRange range = get_position_range(joint);
    descriptions.push_back("name=" + joint.name +
                           " type=" + kTypeNames.at(static_cast<std::size_t>(joint.type)) +
                           " min_position=" + format_limit(range.min_position) +
                           " max_position=" + format_limit(range.max_position) +
                           " max_velocity=" + format_limit(joint.max_velocity) +
                           " max_acceleration=" + format_limit(joint.max_acceleration));
  }
  return descriptions;
}

}  // namespace fleetbrain
