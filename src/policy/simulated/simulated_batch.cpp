#include "policy/simulated/simulated_batch.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "policy/simulated/input_effect.h"
#include "policy/simulated/simulated_state.h"
#include "policy/simulated/toy_planner.h"

namespace fleetbrain {

SimulatedBatch simulate_batch(std::span<const PolicyInput> inputs, std::span<PolicyChunk> chunks,
                              Duration delay, std::optional<std::uint8_t> model_effect) {
  SimulatedBatch batch{.duration = delay};
  for (std::size_t index = 0; index < inputs.size() && batch.result; ++index) {
    const PolicyInput& input = inputs[index];
    toy_arm::plan_chunk(input, chunks[index]);
    simulate_state(input, chunks[index]);
    const bool is_model_faulty = model_effect && input.task && !input.is_calibration;
    const std::optional<InputEffect> effect = is_model_faulty
                                                  ? static_cast<InputEffect>(*model_effect)
                                                  : find_input_effect(input.get_tensors());
    if (!effect) {
      continue;
    }
    if (!is_model_faulty && effect >= InputEffect::kRaise && effect <= InputEffect::kHang) {
      batch.failing_robots.emplace_back(input.site_id, input.robot_id);
    }
    switch (*effect) {
      case InputEffect::kRefuse:
        chunks[index].positions.clear();
        batch.faults.push_back({index, /*has_raised=*/false, "simulated refusal"});
        break;
      case InputEffect::kNan:
        std::ranges::fill(chunks[index].positions, std::numeric_limits<float>::quiet_NaN());
        break;
      case InputEffect::kRaise:
        chunks[index].positions.clear();
        batch.faults.push_back({index, /*has_raised=*/true, "simulated exception"});
        batch.duration += delay * static_cast<int>(std::bit_width(inputs.size()));
        break;
      case InputEffect::kSlow:
        batch.duration += input.horizon;
        break;
      case InputEffect::kCrash:
        batch.result = Error{"simulated crash"};
        break;
      case InputEffect::kHang:
        batch.result = Error{"simulated timeout"};
        batch.duration += kSimulatedBatchTimeout;
        break;
    }
  }
  return batch;
}

}  // namespace fleetbrain
