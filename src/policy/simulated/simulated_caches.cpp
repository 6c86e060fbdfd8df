#include "policy/simulated/simulated_caches.h"

#include <algorithm>

#include "support/common/bytes.h"

namespace fleetbrain {

void SimulatedCaches::use_caches(std::span<const PolicyInput> inputs, std::span<PolicyChunk> chunks,
                                 Duration refresh_time) {
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const PolicyInput& input = inputs[index];
    chunks[index].refresh_time = refresh_time;
    if (!input.cache || input.is_calibration) {
      continue;
    }
    const PolicyTask task = input.task.value_or(PolicyTask{});
    std::string scope = task.id;
    append_fields(scope, input.site_id.value, input.robot_id.value, task.attempt,
                  input.scene_version);
    Cache& cache = caches_[input.cache->slot_index];
    if (cache.id != input.cache->id) {
      cache = {input.cache->id, scope, input.observation_time};
    } else if (input.cache->needs_refresh) {
      cache.refresh_time = input.observation_time;
    }
    const double age_s =
        cache.scope == scope ? to_seconds(input.observation_time - cache.refresh_time) : -1;
    if (std::vector<OutputSeries>& outputs = chunks[index].outputs; !outputs.empty()) {
      outputs.push_back({std::string(kCacheAgeOutputName), {{0ns, static_cast<float>(age_s)}}});
    }
  }
}

std::size_t count_refreshes(std::span<const PolicyInput> inputs) {
  return std::ranges::count_if(inputs, &PolicyInput::needs_refresh);
}

}  // namespace fleetbrain
