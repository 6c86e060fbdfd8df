#include "brain/scheduler/input_pool.h"

#include "support/common/datagram.h"
#include "support/common/prefetch.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxKeptBytes = 2 * kMaxPacketBytes;

// Of the fields whose size a request chooses.
std::size_t count_allocated_bytes(const PolicyInput& input) {
  std::size_t byte_count =
      (input.committed_motion.positions.capacity() + input.previous_plan.positions.capacity()) * 2 *
      sizeof(float);
  for (const Tensor& tensor : input.tensors) {
    byte_count += tensor.name.capacity() + tensor.data.capacity();
  }
  byte_count += input.state.capacity();
  return byte_count + (input.task ? input.task->id.capacity() + input.task->payload.capacity() : 0);
}

}  // namespace

PolicyInput InputPool::take_input() {
  if (inputs_.empty()) {
    return {};
  }
  PolicyInput input = std::move(inputs_.back());
  inputs_.pop_back();
  // A worker has used these on another core. Each stage loads what the next one reads.
  if (const std::size_t size = inputs_.size(); size > 2) {
    prefetch_object(inputs_[size - 3]);
    prefetch_elements(inputs_[size - 2].tensors);
    prefetch_elements(inputs_[size - 2].joint_positions);
    prefetch_elements(inputs_[size - 2].joint_velocities);
  }
  return input;
}

void InputPool::add_inputs(std::vector<PolicyInput> inputs) {
  for (PolicyInput& input : inputs) {
    input.decoded_tensors.reset();
    if (inputs_.size() < kMaxInputCount && count_allocated_bytes(input) <= kMaxKeptBytes) {
      inputs_.push_back(std::move(input));
    }
  }
}

}  // namespace fleetbrain
