#pragma once

#include "robot/picks/attempt_tracker.h"

namespace fleetbrain {

// Tracks the robot's activity, which sets what it asks of its brain and its link.
class DemandTracker {
 public:
  DemandTracker(const RobotOptions& options, const SharedState& shared,
                const AttemptTracker& attempts)
      : options_(options), shared_(shared), attempts_(attempts) {}

  // Call it with the snapshot of each request.
  void observe_motion(const MotionSnapshot& snapshot);

  [[nodiscard]] Activity get_activity() const;
  [[nodiscard]] proto::Activity encode_activity() const {
    return get_activity() == Activity::kActive ? proto::ACTIVITY_ACTIVE : proto::ACTIVITY_IDLE;
  }

 private:
  const RobotOptions& options_;
  const SharedState& shared_;
  const AttemptTracker& attempts_;
  bool is_moving_ = false;
};

}  // namespace fleetbrain
