#pragma once

#include "robot/session/motion_predictor.h"
#include "robot/session/pending_requests.h"

namespace fleetbrain {

// The positions and then the velocities of the last waypoint of `motion`.
std::vector<float> copy_final_state(const proto::Trajectory& motion);

// When the turnaround exceeds the period, a request's committed motion lacks the chunks that are
// still being computed. Running every chunk would then alternate between independent plans.
class ContinuityCheck {
 public:
  ContinuityCheck(const RobotOptions& options, SharedState& shared)
      : options_(options), shared_(shared), predictor_(options, shared.chunks) {}

  // True if `trajectory` continues request.start_state, and a chunk that has arrived since the
  // request takes the arm elsewhere.
  bool is_superseded(const PendingRequest& request, const proto::Trajectory& trajectory);

 private:
  const RobotOptions& options_;
  SharedState& shared_;
  MotionPredictor predictor_;
};

}  // namespace fleetbrain
