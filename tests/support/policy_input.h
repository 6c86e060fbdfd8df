#pragma once

#include "fleetbrain/policy.h"

namespace fleetbrain {

// A request of a two-joint arm in motion, with a task and without tensors.
inline PolicyInput make_policy_input(std::uint32_t robot_id, const std::string& task_id,
                                     const std::string& payload = "") {
  return {.site_id = SiteId{3},
          .robot_id = RobotId{robot_id},
          .joint_positions = {1, 0.0625F},
          .joint_velocities = {0.5F, 0},
          .task = PolicyTask{task_id, payload, /*has_permit=*/true},
          .delay = 125ms,
          .horizon = 500ms,
          .committed_motion = {2, 125ms, {1, 0.0625F, 1.0625F, 0.0625F}, {0.5F, 0, 0.25F, 0}}};
}

}  // namespace fleetbrain
