#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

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

// In the order of the enumerators.
inline const std::vector<std::string_view> kEffectNames = {"refuse", "nan",   "raise",
                                                           "slow",   "crash", "hang"};

}  // namespace fleetbrain
