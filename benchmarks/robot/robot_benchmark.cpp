// Times RobotRuntime::compute_command while the toy arm runs a live cluster's chunks, and measures
// the runtime's CPU and memory. run.py starts the cluster.
// Usage: robot_benchmark CREDENTIALS JOURNAL SECONDS OBSERVATION_BYTES [RECORDING_DIRECTORY]

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>
#include <ctime>

#include "fleetbrain/robot.h"
#include "policy/simulated/toy_scene.h"
#include "robot/allocation_counter.h"
#include "support/common/check.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kUnpacedTickCount = 2'000'000;

double read_cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

double read_peak_resident_mib() {
  const std::string status = *read_file("/proc/self/status");
  return std::stod(status.substr(status.find("VmHWM:") + 6)) / 1024;
}

// Carries an item toward a bin that changes sides every two seconds, so the arm never rests.
void capture_scene(std::size_t observation_bytes, std::vector<Tensor>& tensors) {
  const double side = read_boot_clock() / 2s % 2 == 0 ? 3 : -3;
  tensors.resize(2);
  toy_arm::encode_scene({.bin = {1, side, 0.6}, .is_holding = true}, tensors[0]);
  tensors[1].name = "camera";
  tensors[1].data.resize(observation_bytes);
  tensors[1].capture_time = read_robot_clock();
}

class TickMeter {
 public:
  explicit TickMeter(RobotRuntime& runtime) : runtime_(runtime) {}

  // Returns the duration of the call, including one clock reading.
  Duration run_tick() {
    const std::size_t previous_allocation_count = get_allocation_count();
    const RobotTime now = read_robot_clock();
    const TickOutput output = runtime_.compute_command(now, {positions_, velocities_});
    const Duration duration = read_robot_clock() - now;
    allocation_count += get_allocation_count() - previous_allocation_count;
    chunk_tick_count += output.source == CommandSource::kChunk ? 1 : 0;
    for (std::size_t joint = 0; joint < toy_arm::kJointCount; ++joint) {
      CHECK(std::abs(output.command.velocities[joint]) <=
            toy_arm::get_joints()[joint].max_velocity);
      distance += std::abs(output.command.positions[joint] - positions_[joint]);
      positions_[joint] = output.command.positions[joint];
      velocities_[joint] = output.command.velocities[joint];
    }
    return duration;
  }

  std::size_t allocation_count = 0;
  std::size_t chunk_tick_count = 0;
  double distance = 0;

 private:
  RobotRuntime& runtime_;
  toy_arm::JointVector positions_ = *toy_arm::solve_pose({1, 0, 0.6});
  toy_arm::JointVector velocities_{};
};

// Shows what the host alone costs at the tick's pace: four dependent loads from separate pages, far
// less than a tick needs.
class ControlMeter {
 public:
  ControlMeter() {
    for (std::size_t index = 0; index + 1 < nodes_.size(); ++index) {
      nodes_[index].next = &nodes_[index + 1];
    }
  }

  [[nodiscard]] Duration run_loads() const {
    const Node* node = nodes_.data();
    const RobotTime start_time = read_robot_clock();
    while (node != nullptr) {
      node = node->next;
    }
    return read_robot_clock() - start_time;
  }

 private:
  struct alignas(64) Node {
    const Node* volatile next = nullptr;
    std::array<char, 4096> padding{};
  };
  std::vector<Node> nodes_ = std::vector<Node>(4);
};

void print_quantiles(const char* label, std::vector<Duration>& durations) {
  std::ranges::sort(durations);
  const auto get_quantile = [&](std::size_t permille) {
    return durations[(durations.size() - 1) * permille / 1000].count();
  };
  std::printf("%s: %zu ticks, p50 %ld ns, p99 %ld ns, p99.9 %ld ns\n", label, durations.size(),
              get_quantile(500), get_quantile(990), get_quantile(999));
}

void measure_paced_ticks(TickMeter& meter, TickTimer& timer, std::size_t tick_count) {
  std::vector<Duration> durations(tick_count);
  std::vector<Duration> control_durations;
  control_durations.reserve(tick_count);
  const ControlMeter control;
  const RobotTime start_time = read_robot_clock();
  const double start_process_cpu = read_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
  const double start_thread_cpu = read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
  for (Duration& duration : durations) {
    timer.wait_for_next_tick();
    control_durations.push_back(control.run_loads());
    duration = meter.run_tick();
  }
  const double percent_factor = 100 / to_seconds(read_robot_clock() - start_time);
  const double thread_cpu = read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - start_thread_cpu;
  const double process_cpu = read_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - start_process_cpu;
  print_quantiles("every 5 ms, sleeping in between", durations);
  print_quantiles("  control, four loads before each tick", control_durations);
  std::printf("CPU: session %.3f%% of a core, control loop with its sleeps %.3f%%; peak %.1f MiB\n",
              (process_cpu - thread_cpu) * percent_factor, thread_cpu * percent_factor,
              read_peak_resident_mib());
}

// The core never idles, as one that is reserved for a control loop.
void measure_spinning_ticks(TickMeter& meter, Duration period, std::size_t tick_count) {
  std::vector<Duration> durations(tick_count);
  std::vector<Duration> control_durations;
  control_durations.reserve(tick_count);
  const ControlMeter control;
  for (Duration& duration : durations) {
    for (const RobotTime deadline = read_robot_clock() + period; read_robot_clock() < deadline;) {
    }
    control_durations.push_back(control.run_loads());
    duration = meter.run_tick();
  }
  print_quantiles("every 5 ms, spinning in between", durations);
  print_quantiles("  control, four loads before each tick", control_durations);
}

int run_benchmark(char** arguments) {
  const RobotOptions options{.joints = toy_arm::get_joints()};
  const std::size_t paced_tick_count = from_seconds(std::stod(arguments[3])) / options.tick_period;
  const auto runtime = RobotRuntime::start_runtime(
      options, {.credentials_path = arguments[1],
                .journal_path = arguments[2],
                .capture_observation = std::bind_front(capture_scene, std::stoul(arguments[4])),
                .recording = {.directory = arguments[5] != nullptr ? arguments[5] : ""}});
  if (!runtime) {
    std::fprintf(stderr, "%s\n", runtime.error().message.c_str());
    return 2;
  }
  TickMeter meter(**runtime);
  TickTimer timer(options.tick_period);
  for (const RobotTime deadline = read_robot_clock() + 30s; meter.chunk_tick_count == 0;) {
    CHECK(read_robot_clock() < deadline);
    timer.wait_for_next_tick();
    meter.run_tick();
  }
  measure_paced_ticks(meter, timer, paced_tick_count);
  measure_spinning_ticks(meter, options.tick_period, paced_tick_count);
  std::vector<Duration> durations(kUnpacedTickCount);
  std::ranges::generate(durations, [&] { return meter.run_tick(); });
  print_quantiles("back to back", durations);

  const std::size_t fallback_count =
      1 + 2 * paced_tick_count + kUnpacedTickCount - meter.chunk_tick_count;
  std::printf("allocations %zu, fallback ticks %zu, joint travel %.1f\n", meter.allocation_count,
              fallback_count, meter.distance);
  return meter.allocation_count == 0 && fallback_count == 0 && meter.distance > 0 ? 0 : 1;
}

}  // namespace
}  // namespace fleetbrain

int main(int argc, char** argv) {
  if (argc != 5 && argc != 6) {
    std::fputs(
        "usage: robot_benchmark CREDENTIALS JOURNAL SECONDS OBSERVATION_BYTES "
        "[RECORDING_DIRECTORY]\n",
        stderr);
    return 2;
  }
  return fleetbrain::run_benchmark(argv);
}
