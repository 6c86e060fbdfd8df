#include "sim/arm/state_monitor.h"

#include <fmt/format.h>

#include "policy/simulated/simulated_caches.h"
#include "policy/simulated/simulated_state.h"

namespace fleetbrain::sim {

std::optional<std::string> StateMonitor::check_tick(RobotTime now, const TickOutput& output) {
  const RobotTask no_task;
  const RobotTask& task = output.task != nullptr ? *output.task : no_task;
  if (const float token = compute_output_token({}, task.id, task.attempt);
      std::exchange(attempt_token_, token) != token) {
    started_chunks_.clear();
  }
  if (output.sequence == reported_sequence_) {
    return std::nullopt;
  }
  const auto report = [&](std::string_view problem) {
    reported_sequence_ = output.sequence;
    return fmt::format("sequence={} {}", output.sequence.value, problem);
  };
  if (output.outputs.empty()) {
    const bool is_missing = output.source == CommandSource::kChunk && !started_chunks_.empty();
    return is_missing ? std::optional(report("has lost its outputs")) : std::nullopt;
  }
  if (output.find_output(kTokenOutputName) !=
      compute_output_token(output.sequence, task.id, task.attempt)) {
    return report("has the outputs of another chunk or attempt");
  }
  if (std::exchange(checked_sequence_, output.sequence) == output.sequence) {
    return std::nullopt;
  }
  while (started_chunks_.size() > 1 && started_chunks_[1].time < output.observation_time) {
    started_chunks_.pop_front();
  }
  // A held chunk has no state, so only that of an attempt is certain to last.
  if (output.task != nullptr) {
    started_chunks_.push_back({now, output.sequence});
  }
  const double cache_age_s = output.find_output(kCacheAgeOutputName).value_or(0);
  if (cache_age_s < 0) {
    return report("was computed from the cache of another robot, attempt or scene");
  }
  if (cache_age_s > static_cast<float>(to_seconds(max_cache_age_))) {
    return report(fmt::format("was computed from a cache that was {:.3f} s old", cache_age_s));
  }
  const double gap = output.find_output(kStateGapOutputName).value_or(-1);
  if (gap < 0) {
    return report("was computed from the state of another robot or attempt");
  }
  // The bound is rounded as the output is, which matters after a new boot count.
  if (!started_chunks_.empty() && started_chunks_[0].time < output.observation_time &&
      started_chunks_[0].sequence >= version_sequence_ &&
      (gap == 0 ||
       gap > static_cast<float>(output.sequence.value - started_chunks_[0].sequence.value))) {
    return report(fmt::format("was computed without the state of sequence={}, which had run",
                              started_chunks_[0].sequence.value));
  }
  return std::nullopt;
}

}  // namespace fleetbrain::sim
