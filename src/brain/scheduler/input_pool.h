#pragma once

#include <vector>

#include "fleetbrain/policy.h"

namespace fleetbrain {

// The inputs of finished batches, kept for their memory: a new input takes about ten allocations.
class InputPool {
 public:
  static constexpr std::size_t kMaxInputCount = 1024;

  // The result's values are unspecified.
  PolicyInput take_input();
  // Frees the inputs that are much larger than a packet, and those beyond kMaxInputCount.
  void add_inputs(std::vector<PolicyInput> inputs);

 private:
  std::vector<PolicyInput> inputs_;  // A stack, because the newest is the likeliest to be cached.
};

}  // namespace fleetbrain
