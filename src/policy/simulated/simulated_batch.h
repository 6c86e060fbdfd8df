#pragma once

#include "fleetbrain/policy.h"

namespace fleetbrain {

struct SimulatedBatch {
  Duration duration{};
  Result<> result;
  std::vector<InputFault> faults;
  // The robots whose inputs made the batch raise, overrun, crash or hang.
  std::vector<std::pair<SiteId, RobotId>> failing_robots;
};

// Plans the toy arm's chunks, and applies each input's InputEffect to a batch that would otherwise
// take `delay`. `model_effect` is that of SimulatedPolicyConfig.
SimulatedBatch simulate_batch(std::span<const PolicyInput> inputs, std::span<PolicyChunk> chunks,
                              Duration delay, std::optional<std::uint8_t> model_effect = {});

}  // namespace fleetbrain
