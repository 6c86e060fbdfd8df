#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>

#include "fleetbrain/tensor.h"
#include "fleetbrain/time.h"

namespace fleetbrain {

// What a bad input does to the simulated policy. An observation selects it with the one byte of
// the tensor kInputEffectTensorName.
enum class InputEffect : std::uint8_t {
  kRefuse,  // The input gets no chunk.
  kNan,     // Its chunk is not finite.
  kRaise,   // It gets no chunk, and the batch is split and run again.
  kSlow,    // The batch takes one horizon longer.
  kCrash,   // The worker fails at the end of the batch.
  kHang,    // The worker fails kSimulatedBatchTimeout later.
};

inline constexpr std::string_view kInputEffectTensorName = "input_effect";
inline constexpr Duration kSimulatedBatchTimeout = 2s;
inline constexpr Duration kSimulatedRestartTime = 1s;

inline std::optional<InputEffect> find_input_effect(std::span<const Tensor> tensors) {
  const auto tensor = std::ranges::find(tensors, kInputEffectTensorName, &Tensor::name);
  return tensor != tensors.end() && tensor->data.size() == 1
             ? std::optional(static_cast<InputEffect>(tensor->data[0]))
             : std::nullopt;
}

// If this environment variable names a file, the simulated policy appends one line to it for each
// failed batch: its start on the boot clock and the time until the worker is ready again, both in
// nanoseconds, and then the site id and the robot id of each input that caused the failure.
inline constexpr const char* kFailureLogVariable = "FLEETBRAIN_SIMULATED_FAILURE_LOG";

}  // namespace fleetbrain
