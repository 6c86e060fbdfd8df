#include "brain/scheduler/input_pool.h"

#include "brain/scheduler/request_decoder.h"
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

bool needs_decoding(const ReceivedMessage& received) {
  return !received.is_dropped && received.message.has_chunk_request() &&
         has_valid_times(received.message.chunk_request());
}

}  // namespace

void InputPool::decode_requests(Inbox& inbox) {
  const std::span<ReceivedMessage> messages = inbox.take_undecoded_messages();
  // Another core has used the nodes last.
  for (const ReceivedMessage& received : messages) {
    if (received.request) {
      prefetch_for_write(received.request.mapped());
    }
  }
  for (ReceivedMessage& received : messages) {
    if (!needs_decoding(received)) {
      continue;
    }
    if (!received.request) {
      received.request = RequestQueue::create_node();
    }
    QueuedRequest& request = received.request.mapped();
    if (request.input.joint_positions.empty()) {
      request.input = take_input(inbox.spare_inputs);
    }
    request.input.site_id = received.identity.site_id;
    request.input.robot_id = received.identity.robot_id;
    received.decoding_result =
        decode_request(*received.message.mutable_chunk_request(), joint_count_, request);
  }
}

PolicyInput InputPool::take_input(std::vector<PolicyInput>& spare_inputs) {
  if (spare_inputs.empty()) {
    spare_inputs = take_inputs();
  }
  if (spare_inputs.empty()) {
    return {};
  }
  PolicyInput input = std::move(spare_inputs.back());
  spare_inputs.pop_back();
  // A worker has used these on another core. Each stage loads what the next one reads.
  if (const std::size_t size = spare_inputs.size(); size > 2) {
    prefetch_for_write(spare_inputs[size - 3]);
    prefetch_elements(spare_inputs[size - 2].tensors);
    prefetch_elements(spare_inputs[size - 2].joint_positions);
    prefetch_elements(spare_inputs[size - 2].joint_velocities);
  }
  return input;
}

std::vector<PolicyInput> InputPool::take_inputs() {
  const std::lock_guard lock(mutex_);
  if (batches_.empty()) {
    return {};
  }
  std::vector<PolicyInput> inputs = std::move(batches_.back());
  batches_.pop_back();
  input_count_ -= inputs.size();
  return inputs;
}

void InputPool::add_inputs(std::vector<PolicyInput> inputs) {
  for (PolicyInput& input : inputs) {
    input.decoded_tensors.reset();
  }
  std::erase_if(inputs, [](const PolicyInput& input) {
    return count_allocated_bytes(input) > kMaxKeptBytes;
  });
  const std::lock_guard lock(mutex_);
  inputs.resize(std::min(inputs.size(), kMaxInputCount - input_count_));
  if (!inputs.empty()) {
    input_count_ += inputs.size();
    batches_.push_back(std::move(inputs));
  }
}

}  // namespace fleetbrain
