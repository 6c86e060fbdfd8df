#include "policy/simulated/toy_scene.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

namespace fleetbrain::toy_arm {
namespace {

using SceneValues = std::array<float, kSceneValueCount>;

}  // namespace

void encode_scene(const Scene& scene, Tensor& tensor) {
  const auto narrow = [](double value) { return static_cast<float>(value); };
  const SceneValues values = {narrow(scene.item.x),
                              narrow(scene.item.y),
                              narrow(scene.item.z),
                              narrow(scene.bin.x),
                              narrow(scene.bin.y),
                              narrow(scene.bin.z),
                              scene.is_holding ? 1.0F : 0.0F,
                              narrow(scene.speed_fraction)};
  tensor.name = kSceneTensorName;
  tensor.element_type = ElementType::kFloat32;
  tensor.shape.assign(1, kSceneValueCount);
  tensor.data.assign(reinterpret_cast<const char*>(values.data()), sizeof(values));
}

std::optional<Scene> decode_scene(std::span<const Tensor> tensors) {
  const auto tensor = std::ranges::find(tensors, kSceneTensorName, &Tensor::name);
  SceneValues values{};
  if (tensor == tensors.end() || tensor->element_type != ElementType::kFloat32 ||
      tensor->data.size() != sizeof(values)) {
    return std::nullopt;
  }
  std::memcpy(values.data(), tensor->data.data(), sizeof(values));
  if (!std::ranges::all_of(values, [](float value) { return std::isfinite(value); })) {
    return std::nullopt;
  }
  return Scene{.item = {values[0], values[1], values[2]},
               .bin = {values[3], values[4], values[5]},
               .is_holding = values[6] != 0,
               .speed_fraction = values[7]};
}

}  // namespace fleetbrain::toy_arm
