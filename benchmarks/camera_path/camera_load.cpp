// Runs one RobotRuntime for each credentials file, and prints the totals of the measured interval
// as JSON. Each request has three JPEG frames, of 60% to 140% of the mean size, and the tensor
// "expected": the arm's target position in millimetres, and the checksum of each frame's pixels.

#include <algorithm>
#include <cstdio>
#include <list>
#include <thread>

#include "fixtures/test_image.h"
#include "fleetbrain/robot.h"
#include "policy/images/jpeg_decoder.h"
#include "policy/simulated/toy_arm.h"
#include "support/common/bytes.h"
#include "support/common/check.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

constexpr std::array kCameraNames = {"camera_0", "camera_1", "camera_2"};
constexpr int kFixedArgumentCount = 7;
constexpr std::uint32_t kFrameCount = 40;
constexpr std::size_t kSizeCount = 5;
constexpr std::size_t kTargetCount = 16;
constexpr std::size_t kThreadCount = 4;

struct Frame {
  Tensor jpeg;
  std::uint64_t checksum = 0;  // The sum of the decoded pixels' 64-bit words.
};

struct Arm {
  std::unique_ptr<RobotRuntime> runtime;
  std::uint64_t target_mm = 0;
  toy_arm::JointVector positions = *toy_arm::solve_pose({1, 0, 0.6});
  toy_arm::JointVector velocities{};
  PlanSequence sequence;
  double tick_count = 0;
  double fallback_count = 0;
  std::vector<double> start_delays_ms;
};

// Uses the highest quality that fits.
Frame compress_frame(const Tensor& image, std::size_t max_bytes) {
  Frame frame;
  JpegEncoder encoder;
  int quality = 1;
  for (int step = 64; step > 0; step /= 2) {
    CHECK(encoder.compress_image(image, std::min(quality + step, 100), frame.jpeg));
    quality = frame.jpeg.data.size() <= max_bytes ? std::min(quality + step, 100) : quality;
  }
  Tensor pixels;
  CHECK(encoder.compress_image(image, quality, frame.jpeg) && decompress_image(frame.jpeg, pixels));
  std::string_view bytes = pixels.data;
  for (std::uint64_t word = 0; consume_fields(bytes, word);) {
    frame.checksum += word;
  }
  return frame;
}

// `rgb_frames` holds whole frames. If it is empty, the frames are synthetic.
std::vector<Frame> make_frames(const std::vector<std::uint32_t>& shape, std::string_view rgb_frames,
                               std::size_t mean_bytes) {
  std::vector<Frame> frames;
  for (std::uint32_t index = 0; index < kFrameCount; ++index) {
    Tensor image = make_test_image("", shape, index + 1);
    if (const std::size_t size = image.data.size(); !rgb_frames.empty()) {
      image.data = rgb_frames.substr(rgb_frames.size() / size * index / kFrameCount * size, size);
    }
    frames.push_back(compress_frame(image, mean_bytes * (62 + 21 * (index % kSizeCount)) / 100));
  }
  return frames;
}

void capture_observation(const std::vector<Frame>& frames, std::uint64_t target_mm,
                         std::minstd_rand& random, std::vector<Tensor>& tensors) {
  tensors.resize(kCameraNames.size() + 1);
  Tensor& expected = tensors.back() = {"expected", ElementType::kInt64, {kCameraNames.size() + 1}};
  append_fields(expected.data, target_mm);
  for (std::size_t camera = 0; camera < kCameraNames.size(); ++camera) {
    const Frame& frame = frames[random() % frames.size()];
    tensors[camera] = frame.jpeg;
    tensors[camera].name = kCameraNames.at(camera);
    tensors[camera].capture_time = read_robot_clock();
    append_fields(expected.data, frame.checksum);
  }
}

void run_ticks(std::span<Arm> arms, RobotTime start_time, RobotTime end_time) {
  TickTimer timer(5ms);
  for (; read_robot_clock() < end_time; timer.wait_for_next_tick()) {
    for (Arm& arm : arms) {
      const RobotTime now = read_robot_clock();
      const TickOutput output = arm.runtime->compute_command(now, {arm.positions, arm.velocities});
      std::ranges::copy(output.command.positions, arm.positions.begin());
      std::ranges::copy(output.command.velocities, arm.velocities.begin());
      const bool is_chunk = output.source == CommandSource::kChunk;
      const bool is_new =
          is_chunk && std::exchange(arm.sequence, output.sequence) != output.sequence;
      if (now >= start_time) {
        ++arm.tick_count;
        arm.fallback_count += is_chunk ? 0 : 1;
        if (is_new) {
          arm.start_delays_ms.push_back(to_milliseconds(now - output.observation_time));
        }
      }
    }
  }
}

void print_report(const std::vector<Arm>& arms, const std::vector<Frame>& frames) {
  double tick_count = 0;
  double fallback_count = 0;
  int wrong_position_count = 0;
  std::vector<double> delays_ms{0};
  for (const Arm& arm : arms) {
    tick_count += arm.tick_count;
    fallback_count += arm.fallback_count;
    delays_ms.insert(delays_ms.end(), arm.start_delays_ms.begin(), arm.start_delays_ms.end());
    const double error = std::abs(arm.positions[0] - static_cast<double>(arm.target_mm) / 1000);
    wrong_position_count += arm.fallback_count == 0 && error > 0.01 ? 1 : 0;
  }
  std::size_t total_bytes = 0;
  for (const Frame& frame : frames) {
    total_bytes += frame.jpeg.data.size();
  }
  std::ranges::sort(delays_ms);
  std::printf(
      "{\"request_bytes\": %zu, \"fallback_ppm\": %.0f, \"start_p50_ms\": %.0f, "
      "\"start_p99_ms\": %.0f, \"wrong_position_count\": %d}\n",
      total_bytes * kCameraNames.size() / frames.size(), 1e6 * fallback_count / tick_count,
      delays_ms[delays_ms.size() / 2], delays_ms[delays_ms.size() * 99 / 100],
      wrong_position_count);
  std::fflush(stdout);
}

Result<> run_load(std::span<char*> arguments) {
  const auto parse_size = [&](int index) {
    return static_cast<std::uint32_t>(std::stoul(arguments[index]));
  };
  const Result<std::string> rgb_frames = read_file(arguments[6], /*max_bytes=*/1 << 30);
  RETURN_IF_ERROR(rgb_frames);
  const std::vector<Frame> frames = make_frames({parse_size(4), parse_size(3), kColorChannelCount},
                                                *rgb_frames, parse_size(5) / kCameraNames.size());
  std::vector<Arm> arms(arguments.size() - kFixedArgumentCount);
  for (std::size_t index = 0; index < arms.size(); ++index) {
    Arm& arm = arms[index];
    arm.target_mm = 500 + 25 * (index % kTargetCount);
    const std::string path = arguments[kFixedArgumentCount + index];
    auto runtime = RobotRuntime::start_runtime(
        {.joints = toy_arm::get_joints(), .access_point = "ap-" + std::to_string(index / 20)},
        {.credentials_path = path,
         .journal_path = path + ".journal",
         .capture_observation =
             [&, random = std::minstd_rand(index + 1)](std::vector<Tensor>& tensors) mutable {
               capture_observation(frames, arm.target_mm, random, tensors);
             }});
    RETURN_IF_ERROR(runtime);
    arm.runtime = *std::move(runtime);
    arm.runtime->set_activity_mode(ActivityMode::kForceActive);
  }
  const RobotTime start_time = read_robot_clock() + from_seconds(std::stod(arguments[1]));
  std::printf("%.6f\n", to_seconds(start_time.time_since_epoch()));
  std::fflush(stdout);
  std::list<std::jthread> threads;
  for (std::size_t index = 0; index < kThreadCount; ++index) {
    const std::size_t first = arms.size() * index / kThreadCount;
    threads.emplace_back(
        run_ticks, std::span(arms).subspan(first, arms.size() * (index + 1) / kThreadCount - first),
        start_time, start_time + from_seconds(std::stod(arguments[2])));
  }
  threads.clear();
  print_report(arms, frames);
  std::_Exit(0);  // Stopping a thousand runtimes one by one takes longer than the run.
}

}  // namespace
}  // namespace fleetbrain

int main(int argument_count, char** arguments) {
  const fleetbrain::Result<> result =
      argument_count > fleetbrain::kFixedArgumentCount
          ? fleetbrain::run_load(std::span(arguments, argument_count))
          : fleetbrain::Error{
                "usage: camera_load WARM_UP_S DURATION_S WIDTH HEIGHT REQUEST_BYTES "
                "RGB_FRAMES_PATH "
                "CREDENTIALS..."};
  std::fprintf(stderr, "%s\n", result.error().message.c_str());
  return 2;
}
