#pragma once

#include <mutex>
#include <vector>

#include "brain/transport/inbox.h"

namespace fleetbrain {

// Turns chunk requests into a policy's inputs, in the memory of finished batches: a new input takes
// about ten allocations. Thread-safe, so that this work does not take the core's time.
class InputPool {
 public:
  static constexpr std::size_t kMaxInputCount = 1024;

  explicit InputPool(std::size_t joint_count) : joint_count_(joint_count) {}

  // Moves each request's observation into its ReceivedMessage::request. Skips the messages of an
  // earlier call.
  void decode_requests(Inbox& inbox);
  // Frees the inputs that are much larger than a packet, and those beyond kMaxInputCount.
  void add_inputs(std::vector<PolicyInput> inputs);
  // The newest result of add_inputs, which is the likeliest to be cached; empty if none is left.
  std::vector<PolicyInput> take_inputs();

 private:
  // The result's values are unspecified.
  PolicyInput take_input(std::vector<PolicyInput>& spare_inputs);

  const std::size_t joint_count_;
  std::mutex mutex_;
  std::vector<std::vector<PolicyInput>> batches_;
  std::size_t input_count_ = 0;  // Of batches_.
};

}  // namespace fleetbrain
