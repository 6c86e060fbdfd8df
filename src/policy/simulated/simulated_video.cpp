#include "policy/simulated/simulated_video.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>

#include "support/common/bytes.h"

namespace fleetbrain {

Result<std::shared_ptr<const SimulatedPicture>> decode_simulated_frame(
    std::span<const Tensor> tensors, PlanSequence sequence, const Picture* reference) {
  const auto tensor = std::ranges::find(tensors, kSimulatedFrameTensorName, &Tensor::name);
  std::string_view data = tensor != tensors.end() ? tensor->data : std::string_view();
  auto picture = std::make_shared<SimulatedPicture>();
  if (!consume_fields(data, picture->robot)) {
    return Error{"the request has no tensor \"" + std::string(kSimulatedFrameTensorName) +
                 "\" of at least 4 bytes"};
  }
  picture->sequence = sequence;
  if (const auto* previous = dynamic_cast<const SimulatedPicture*>(reference);
      previous != nullptr && previous->robot == picture->robot) {
    picture->reference_sequence = previous->sequence;
  }
  return {std::move(picture)};
}

bool has_picture_log() { return secure_getenv(kPictureLogVariable) != nullptr; }

// The stream writes the line in one call, and before the frame's chunk can be sent.
void append_picture_log(const SimulatedPicture& picture) {
  std::ofstream(secure_getenv(kPictureLogVariable), std::ios::app)
      << read_boot_clock().count() << ' ' << getpid() << ' ' << picture.robot << ' '
      << picture.sequence.value << ' ' << picture.reference_sequence.value << '\n';
}

}  // namespace fleetbrain
