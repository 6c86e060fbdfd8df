#pragma once

#include <string>
#include <tuple>

#include "proto/rollout.pb.h"

// A rollout only advances: by a stage, to its stop, or to the next id. Whoever knows two copies
// keeps the more advanced, so sites and brains agree without a coordinator or a clock.
namespace fleetbrain {

inline constexpr const char* kManualStopReason = "an operator has rolled it back";

inline bool is_rollout_stopped(const proto::Rollout& rollout) {
  return !rollout.stop_reason().empty();
}

inline bool is_rollout_running(const proto::Rollout& rollout) {
  return !is_rollout_stopped(rollout) &&
         rollout.stage_index() < static_cast<std::uint32_t>(rollout.stages_size());
}

inline bool is_rollout_complete(const proto::Rollout& rollout) {
  return rollout.id() != 0 && !is_rollout_stopped(rollout) && !is_rollout_running(rollout);
}

// The version of the robots that are no canaries.
inline const std::string& get_stable_version(const proto::Rollout& rollout) {
  return is_rollout_complete(rollout) ? rollout.new_version() : rollout.old_version();
}

inline bool is_same_rollout(const proto::Rollout& left, const proto::Rollout& right) {
  return left.id() == right.id() && left.new_version() == right.new_version();
}

inline bool is_more_advanced(const proto::Rollout& left, const proto::Rollout& right) {
  const auto get_position = [](const proto::Rollout& rollout) {
    return std::tuple(rollout.id(), std::string_view(rollout.new_version()),
                      is_rollout_stopped(rollout), rollout.aborts_attempts(),
                      rollout.stage_index());
  };
  return get_position(left) > get_position(right);
}

}  // namespace fleetbrain
