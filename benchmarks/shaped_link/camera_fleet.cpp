// Runs one RobotRuntime for each credentials file against a live cluster, and prints the fleet's
// figures as JSON. Each arm moves all the time, and has three cameras that the runtime compresses.
// Exits with status 1 if a command exceeds a joint's velocity limit.

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <list>

#include "fixtures/test_image.h"
#include "fleetbrain/robot.h"
#include "policy/simulated/toy_scene.h"

namespace fleetbrain {
namespace {

constexpr const char* kUsage =
    "usage: camera_fleet WARM_UP_S DURATION_S OBSERVATION_BYTES MIN_OBSERVATION_BYTES "
    "CREDENTIALS...\n";
constexpr int kFirstCredentialsIndex = 5;
constexpr std::array kCameraNames = {"overhead", "left_wrist", "right_wrist"};

// The arm carries an item toward a bin that changes sides before the arm reaches it.
void capture_cameras(std::vector<Tensor>& tensors) {
  if (tensors.empty()) {
    tensors.emplace_back();
    for (const char* name : kCameraNames) {
      tensors.push_back(make_test_image(name, {224, 224, 3}));
    }
  }
  const RobotTime now = read_robot_clock();
  const double bin_y = now.time_since_epoch() / 2s % 2 == 0 ? 4 : -4;
  toy_arm::encode_scene({.bin = {1, bin_y, 0.6}, .is_holding = true}, tensors.front());
  for (Tensor& tensor : tensors) {
    tensor.capture_time = now;
  }
}

struct ArmTotals {
  double tick_count = 0;
  double fallback_tick_count = 0;
  double chunk_count = 0;  // Distinct chunks that ran.
  double owner_change_count = 0;
  // Sums over those chunks, of the status at their first tick.
  double observation_bytes = 0;
  double jpeg_quality = 0;
  double delay_s = 0;
};

struct CameraArm {
  // Returns false if the command exceeds a limit.
  bool run_tick() {
    const TickOutput output = runtime->compute_command(read_robot_clock(), {positions, velocities});
    std::ranges::copy(output.command.positions, positions.begin());
    std::ranges::copy(output.command.velocities, velocities.begin());
    ++totals.tick_count;
    if (output.source != CommandSource::kChunk) {
      ++totals.fallback_tick_count;
    } else if (std::exchange(sequence, output.sequence) != output.sequence) {
      const RobotStatus status = runtime->get_status();
      ++totals.chunk_count;
      totals.owner_change_count += std::exchange(epoch, output.epoch) != output.epoch ? 1 : 0;
      totals.observation_bytes += static_cast<double>(status.observation_bytes);
      totals.jpeg_quality += status.jpeg_quality;
      totals.delay_s += to_seconds(status.delay);
    }
    return std::ranges::equal(velocities, toy_arm::get_joints(),
                              [](double velocity, const JointSpecification& joint) {
                                return std::abs(velocity) <= joint.max_velocity;
                              });
  }

  std::unique_ptr<RobotRuntime> runtime;
  toy_arm::JointVector positions = *toy_arm::solve_pose({1, 0, 0.6});
  toy_arm::JointVector velocities{};
  PlanSequence sequence;
  Epoch epoch;
  ArmTotals totals;
};

bool run_fleet(std::list<CameraArm>& arms, TickTimer& timer, double duration_s) {
  const RobotTime end_time = read_robot_clock() + from_seconds(duration_s);
  for (CameraArm& arm : arms) {
    arm.totals = {};
  }
  while (read_robot_clock() < end_time) {
    timer.wait_for_next_tick();
    if (!std::ranges::all_of(arms, &CameraArm::run_tick)) {
      return false;
    }
  }
  return true;
}

void print_report(const std::list<CameraArm>& arms, const TickTimer& timer, double duration_s) {
  const auto sum_field = [&](double ArmTotals::*field, int exponent = 1) {
    double sum = 0;
    for (const CameraArm& arm : arms) {
      sum += std::pow(arm.totals.*field, exponent);
    }
    return sum;
  };
  const auto arm_count = static_cast<double>(arms.size());
  const double chunk_count = sum_field(&ArmTotals::chunk_count);
  const double divisor = std::max(chunk_count, 1.0);
  const double byte_count = sum_field(&ArmTotals::observation_bytes);
  const std::pair<const char*, double> values[] = {
      {"chunk_rate_hz", chunk_count / arm_count / duration_s},
      {"fallback_ppm",
       1e6 * sum_field(&ArmTotals::fallback_tick_count) / sum_field(&ArmTotals::tick_count)},
      {"observation_bytes_mean", byte_count / divisor},
      {"jpeg_quality_mean", sum_field(&ArmTotals::jpeg_quality) / divisor},
      {"start_delay_mean_ms", 1e3 * sum_field(&ArmTotals::delay_s) / divisor},
      {"owner_changes_per_robot", sum_field(&ArmTotals::owner_change_count) / arm_count},
      {"jain_fairness", byte_count * byte_count / arm_count /
                            std::max(sum_field(&ArmTotals::observation_bytes, 2), 1.0)}};
  std::printf("{\"skipped_tick_count\": %lu", timer.get_skipped_tick_count());
  for (const auto& [key, value] : values) {
    std::printf(", \"%s\": %.6g", key, value);
  }
  std::puts("}");
}

int run_benchmark(std::span<char*> arguments) {
  const RobotOptions options{.joints = toy_arm::get_joints(),
                             .access_point = "shaped",
                             .observation_bytes = std::stoul(arguments[3]),
                             .min_observation_bytes = std::stoul(arguments[4])};
  std::list<CameraArm> arms;
  for (const std::string path : arguments.subspan(kFirstCredentialsIndex)) {
    auto runtime = RobotRuntime::start_runtime(
        options, {.credentials_path = path,
                  .journal_path = path + ".journal",
                  .capture_observation = capture_cameras,
                  .jpeg = {{kCameraNames.begin(), kCameraNames.end()}, /*min_quality=*/10}});
    if (!runtime) {
      std::fprintf(stderr, "%s\n", runtime.error().message.c_str());
      return 2;
    }
    arms.push_back({*std::move(runtime)});
  }
  TickTimer timer(options.tick_period);
  const double duration_s = std::stod(arguments[2]);
  if (!run_fleet(arms, timer, std::stod(arguments[1])) || !run_fleet(arms, timer, duration_s)) {
    std::fputs("a command exceeds its joint's max_velocity\n", stderr);
    return 1;
  }
  print_report(arms, timer, duration_s);
  return 0;
}

}  // namespace
}  // namespace fleetbrain

int main(int argc, char** argv) {
  if (argc <= fleetbrain::kFirstCredentialsIndex) {
    std::fputs(fleetbrain::kUsage, stderr);
    return 2;
  }
  return fleetbrain::run_benchmark(std::span(argv, argc));
}
