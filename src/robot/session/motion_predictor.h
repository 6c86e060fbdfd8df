#pragma once

#include "motion/motion_plan.h"
#include "robot/control/motion_limiter.h"
#include "robot/control/shared_state.h"

namespace fleetbrain {

// Computes, on the session thread, the motion that the tick half will command. Assumes the default
// fallback and that no further chunk arrives.
class MotionPredictor {
 public:
  MotionPredictor(const RobotOptions& options, const ChunkPool& chunks)
      : options_(options), chunks_(chunks), limiter_(options.joints) {}

  // The motion from the observation time of `request` until the arm rests. `newest` is the newest
  // chunk, whose waypoints are `step` apart. Valid until the thread's next call.
  const MotionPlan& predict_motion(const MotionSnapshot& snapshot, const ChunkHeader& request,
                                   const ChunkHeader& newest, Duration step);
  void prefetch_buffers() const noexcept { limiter_.prefetch_buffers(); }

 private:
  // Sets the limiter's target from the chunk that runs at `time`, if there is one.
  const Chunk* sample_chunk(const ChunkHeader& request, RobotTime time);
  // Appends the initial state, and that of each simulated tick, to `ticks`.
  void advance_time(const ChunkHeader& request, RobotTime end_time, MotionPlan* ticks = nullptr);

  const RobotOptions& options_;
  const ChunkPool& chunks_;
  MotionLimiter limiter_;
  // The state of the prediction in progress.
  ChunkPool::SlotMask slots_ = 0;
  ChunkSelector selector_;
  RobotTime time_;
  bool may_close_gripper_ = false;  // At the snapshot.
  bool is_permit_spent_ = false;
  bool is_holding_item_ = false;
  bool is_following_chunk_ = false;
};

}  // namespace fleetbrain
