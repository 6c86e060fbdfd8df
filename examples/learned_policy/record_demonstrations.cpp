// Writes the toy planner's decisions in random states to stdout, for train.py. A record is 31
// float32 values:
//   target (3), goal pose (6), speed fraction, is_holding, has_permit,
//   positions (6), velocities (6), velocities 100 ms later (6), gripper's goal width

#include <algorithm>
#include <cmath>
#include <cstdio>

#include "policy/simulated/toy_planner.h"
#include "policy/simulated/toy_scene.h"
#include "support/common/random.h"

namespace fleetbrain::toy_arm {
namespace {

constexpr int kRecordCount = 40'000;
constexpr float kMinGripperSpeed = 1e-3F;

// Errors span several orders of magnitude, so that the last millimetres are learned too.
PolicyInput draw_input(const Scene& scene, const JointVector& goal, Random& random) {
  PolicyInput input{.task = PolicyTask{.has_permit = random.draw_bernoulli(0.5)}, .horizon = 100ms};
  const double scale = std::pow(10.0, random.draw_uniform(-3.5, 0.3));
  for (std::size_t joint = 0; joint < kGripper; ++joint) {
    const double speed =
        std::min(8 * scale, 1.1 * scene.speed_fraction) * get_joints()[joint].max_velocity;
    input.joint_positions.push_back(
        static_cast<float>(goal[joint] + random.draw_uniform(-scale, scale)));
    input.joint_velocities.push_back(static_cast<float>(random.draw_uniform(-speed, speed)));
  }
  input.joint_positions.push_back(static_cast<float>(scene.is_holding ? kItemWidth : kOpenWidth));
  input.joint_velocities.push_back(0);
  encode_scene(scene, input.tensors.emplace_back());
  return input;
}

std::vector<float> draw_record(Random& random) {
  const Point target{random.draw_uniform(0.2, 2), random.draw_uniform(-1.4, 1.4),
                     random.draw_uniform(0.15, 1.05)};
  const Scene scene{target, target, random.draw_bernoulli(0.5), random.draw_uniform(0.05, 0.9)};
  const JointVector goal = solve_pose(target).value();
  const PolicyInput input = draw_input(scene, goal, random);
  Trajectory chunk;
  plan_chunk(input, chunk);

  std::vector<double> record{target.x, target.y, target.z};
  record.insert(record.end(), goal.begin(), goal.end());
  record.insert(record.end(), {scene.speed_fraction, scene.is_holding ? 1.0 : 0.0,
                               input.task->has_permit ? 1.0 : 0.0});
  record.insert(record.end(), input.joint_positions.begin(), input.joint_positions.end());
  record.insert(record.end(), chunk.velocities.begin(), chunk.velocities.begin() + 2 * kJointCount);
  // The gripper starts at rest, so its first step shows where the planner moves it.
  record.push_back(chunk.velocities[kJointCount + kGripper] < -kMinGripperSpeed ? kClosedWidth
                                                                                : kOpenWidth);
  return {record.begin(), record.end()};
}

}  // namespace
}  // namespace fleetbrain::toy_arm

int main() {
  fleetbrain::Random random(1);
  for (int index = 0; index < fleetbrain::toy_arm::kRecordCount; ++index) {
    const std::vector<float> record = fleetbrain::toy_arm::draw_record(random);
    if (std::fwrite(record.data(), sizeof(float), record.size(), stdout) != record.size()) {
      return 1;
    }
  }
}
