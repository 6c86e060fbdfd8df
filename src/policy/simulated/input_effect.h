#pragma once

#include <string_view>

#include "config/simulated_effect.h"
#include "fleetbrain/time.h"

namespace fleetbrain {

inline constexpr std::string_view kInputEffectTensorName = "input_effect";
inline constexpr Duration kSimulatedBatchTimeout = 2s;
inline constexpr Duration kSimulatedRestartTime = 1s;

// If this environment variable names a file, the simulated policy appends one line to it for each
// failed batch: its start on the boot clock and the time until the worker is ready again, both in
// nanoseconds, and then the site id and the robot id of each input that caused the failure.
inline constexpr const char* kFailureLogVariable = "FLEETBRAIN_SIMULATED_FAILURE_LOG";

}  // namespace fleetbrain
