#include "brain/input_summary.h"

#include <cstring>

#include "protocol/keys.h"

namespace fleetbrain {

InputSummary summarize_input(const PolicyInput& input) {
  std::string content = input.state;
  for (const Trajectory* trajectory : {&input.committed_motion, &input.previous_plan}) {
    for (const std::vector<float>* values : {&trajectory->positions, &trajectory->velocities}) {
      content.append(reinterpret_cast<const char*>(values->data()), values->size() * sizeof(float));
    }
  }
  std::uint32_t hash = 0;
  std::memcpy(&hash, derive_key({}, "input", content).data(), sizeof(hash));
  return {input.delay, input.previous_plan.step, hash, input.cache};
}

}  // namespace fleetbrain
