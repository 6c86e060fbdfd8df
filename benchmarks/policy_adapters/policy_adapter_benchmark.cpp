// Times Policy::compute_chunks of each adapter with a model that takes no time, and checks every
// chunk against its input.

#include <algorithm>
#include <cmath>
#include <cstdio>

#include "fixtures/policy_input.h"
#include "policy/openpi/openpi_policy.h"
#include "policy/openpi/stand_in_server.h"
#include "policy/python/python_policy.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kCallCount = 1000;

// Recovers the last byte of the image from the chunk that the model made of it.
using PixelDecoder = double (*)(const Trajectory& chunk);

void measure_policy(const char* name, Policy& policy, std::size_t batch_size,
                    std::uint32_t image_bytes, PixelDecoder decode_pixel) {
  CHECK(policy.warm_up());
  std::vector<PolicyInput> inputs(batch_size, make_policy_input(0, "task-1", R"({"bin": 3})"));
  for (PolicyInput& input : inputs) {
    input.tensors = {
        {"camera", ElementType::kUint8, {1, 1, image_bytes}, std::string(image_bytes, 0)}};
  }
  std::vector<PolicyChunk> chunks(batch_size);
  std::vector<Duration> durations;
  for (std::size_t call = 0; call < kCallCount; ++call) {
    for (std::size_t index = 0; index < batch_size; ++index) {
      inputs[index].tensors[0].data.back() = static_cast<char>((call + index) % 100);
    }
    const BrainTime start_time = read_brain_clock();
    CHECK(policy.compute_chunks(inputs, chunks));
    durations.push_back(read_brain_clock() - start_time);
    for (std::size_t index = 0; index < batch_size; ++index) {
      CHECK(std::abs(decode_pixel(chunks[index]) - inputs[index].tensors[0].data.back()) < 0.01);
    }
  }
  std::ranges::sort(durations);
  std::printf("%s, %zu x %7u bytes: p50 %5ld us, p99 %5ld us\n", name, batch_size, image_bytes,
              durations[kCallCount / 2] / 1us, durations[kCallCount * 99 / 100] / 1us);
}

void measure_python_policy() {
  ClusterConfig config;
  config.policy.joints.resize(2);
  const PythonSettings settings{
      {"env", "PYTHONPATH=../../python", "/usr/bin/python3", "-B", "instant_policy.py"}};
  PythonPolicy policy(settings, config, FLEETBRAIN_SOURCE_DIRECTORY "/benchmarks/policy_adapters",
                      BrainId{}, /*worker_index=*/0, [](std::string_view text) {
                        std::fwrite(text.data(), 1, text.size(), stderr);
                      });
  for (const auto& [batch_size, image_bytes] :
       {std::pair{1, 256}, {8, 256}, {8, 64 << 10}, {8, 1 << 20}}) {
    measure_policy("python", policy, batch_size, image_bytes,
                   [](const Trajectory& chunk) -> double { return chunk.positions.at(99); });
  }
}

void measure_openpi_policy() {
  const StandInServer server;
  for (const std::uint32_t image_bytes : {256, 64 << 10, 2 * 224 * 224 * 3, 1 << 20}) {
    OpenpiPolicy policy(make_stand_in_settings({1, 1, image_bytes}), server.address,
                        /*joint_count=*/2);
    measure_policy("openpi", policy, /*batch_size=*/1, image_bytes,
                   [](const Trajectory& chunk) { return chunk.velocities.back() * 12.5; });
  }
}

}  // namespace
}  // namespace fleetbrain

int main(int argument_count, char** arguments) {
  fleetbrain::run_supervisor_if_requested(argument_count, arguments);
  fleetbrain::measure_python_policy();
  fleetbrain::measure_openpi_policy();
}
