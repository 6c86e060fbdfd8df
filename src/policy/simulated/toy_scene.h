#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string_view>

#include "fleetbrain/tensor.h"
#include "policy/simulated/toy_arm.h"

namespace fleetbrain::toy_arm {

// What the toy arm observes. On the wire it is the float32 tensor "scene" of shape [8]:
// item x, y, z; bin x, y, z; is_holding (0 or 1); speed_fraction.
struct Scene {
  Point item;
  Point bin;
  bool is_holding = false;
  // The cruise speed of each joint but the gripper, as a fraction of its max_velocity.
  double speed_fraction = 0.5;
};

inline constexpr std::string_view kSceneTensorName = "scene";
inline constexpr std::size_t kSceneValueCount = 8;

// Reuses the memory of `tensor`.
void encode_scene(const Scene& scene, Tensor& tensor);
// Returns std::nullopt unless `tensors` has a scene tensor of the right size with finite values.
std::optional<Scene> decode_scene(std::span<const Tensor> tensors);

}  // namespace fleetbrain::toy_arm
