#pragma once

#include "fleetbrain/policy.h"

namespace fleetbrain {

// See proto::InputSummary.
struct InputSummary {
  Duration delay{};
  Duration plan_step{};
  std::uint32_t content_hash = 0;
  float time_scale = 1;
};

std::uint32_t compute_content_hash(const PolicyInput& input);

}  // namespace fleetbrain
