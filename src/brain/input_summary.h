#pragma once

#include "fleetbrain/policy.h"

namespace fleetbrain {

// See proto::InputSummary.
struct InputSummary {
  Duration delay{};
  Duration plan_step{};
  std::uint32_t content_hash = 0;
  std::optional<CacheUse> cache;
};

// Call it once the input has its state and its motion.
InputSummary summarize_input(const PolicyInput& input);

}  // namespace fleetbrain
