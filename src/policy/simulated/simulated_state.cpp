#include "policy/simulated/simulated_state.h"

#include <algorithm>
#include <limits>

#include "support/common/bytes.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

std::string encode_state(const PolicyInput& input, PlanSequence sequence, std::size_t min_bytes) {
  std::string state;
  append_fields(state, sequence.value, input.site_id.value, input.robot_id.value);
  if (input.task) {
    append_fields(state, input.task->attempt);
    state += input.task->id;
  }
  state.resize(std::max(state.size(), min_bytes), static_cast<char>(sequence.value));
  return state;
}

}  // namespace

float compute_output_token(PlanSequence sequence, std::string_view task_id, std::uint64_t attempt) {
  constexpr std::uint64_t kExactIntegerCount = 1 << std::numeric_limits<float>::digits;
  return static_cast<float>(
      (sequence.value + (std::hash<std::string_view>{}(task_id) << 8) + (attempt << 16)) %
      kExactIntegerCount);
}

void simulate_state(const PolicyInput& input, PolicyChunk& chunk) {
  chunk.outputs.clear();
  chunk.state.clear();
  const std::vector<Tensor>& tensors = input.get_tensors();
  const auto tensor = std::ranges::find(tensors, kStateBytesTensorName, &Tensor::name);
  if (tensor == tensors.end()) {
    return;
  }
  const std::size_t state_bytes = parse_integer<std::uint16_t>(tensor->data).value_or(0);
  float gap = 0;
  if (std::string_view state = input.state; !state.empty()) {
    PlanSequence parent;
    const bool is_valid = consume_fields(state, parent.value) && parent < input.sequence &&
                          input.state == encode_state(input, parent, state_bytes);
    gap = is_valid ? static_cast<float>(input.sequence.value - parent.value) : -1;
  }
  const float token =
      input.task ? compute_output_token(input.sequence, input.task->id, input.task->attempt)
                 : compute_output_token(input.sequence, {}, 0);
  chunk.outputs = {{std::string(kTokenOutputName), {{0ns, token}}},
                   {std::string(kStateGapOutputName), {{0ns, gap}}}};
  chunk.state = encode_state(input, input.sequence, state_bytes);
}

}  // namespace fleetbrain
