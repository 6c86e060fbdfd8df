#pragma once

#include <cstddef>

#include "config/cluster_config.h"
#include "support/common/random.h"

namespace fleetbrain {

// Draws the time that the simulated accelerator takes for a batch of `batch_size` inputs.
Duration draw_batch_delay(const SimulatedPolicyConfig& config, std::size_t batch_size,
                          Random& random);
Duration draw_refresh_delay(const SimulatedPolicyConfig& config, std::size_t refresh_count,
                            Random& random);

// Returns `config` with every delay multiplied by `factor`.
SimulatedPolicyConfig scale_batch_delay(SimulatedPolicyConfig config, double factor);

}  // namespace fleetbrain
