#pragma once

#include <span>
#include <string_view>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/result.h"
#include "fleetbrain/tensor.h"
#include "protocol/picture.h"

// The decoder of the simulator's video. A frame is an opaque tensor that starts with the robot's
// index in the history, as a 32-bit integer. The decoder accepts any reference, and reports the one
// that it got, so that the checker can find a wrong one.
namespace fleetbrain {

inline constexpr std::string_view kSimulatedFrameTensorName = "simulated_frame";

// If this environment variable names a file, a brain with the simulated policy announces video, and
// appends one line for each decoded frame: the time on the boot clock in nanoseconds, the process
// id, and the robot, sequence and reference_sequence of its SimulatedPicture.
inline constexpr const char* kPictureLogVariable = "FLEETBRAIN_SIMULATED_PICTURE_LOG";

struct SimulatedPicture final : Picture {
  std::uint32_t robot = 0;
  PlanSequence sequence;
  PlanSequence reference_sequence;  // 0 without a reference, or with that of another robot.

  // The unit is one picture.
  [[nodiscard]] std::size_t get_byte_count() const override { return 1; }
};

// `reference` is nullptr or an earlier result.
Result<std::shared_ptr<const SimulatedPicture>> decode_simulated_frame(
    std::span<const Tensor> tensors, PlanSequence sequence, const Picture* reference);

[[nodiscard]] bool has_picture_log();
// Requires has_picture_log(). Thread-safe.
void append_picture_log(const SimulatedPicture& picture);

}  // namespace fleetbrain
