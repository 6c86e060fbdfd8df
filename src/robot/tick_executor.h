#pragma once

#include <optional>

#include "robot/motion_limiter.h"
#include "robot/permit_gate.h"
#include "robot/shared_state.h"

namespace fleetbrain {

// The tick half: selects the chunk that may run now, or the fallback, and limits its motion.
class TickExecutor {
 public:
  TickExecutor(const RobotOptions& options, SharedState& shared, Fallback* fallback);

  TickOutput compute_command(RobotTime now, const JointState& measured_state) noexcept;
  void reset_motion() noexcept;
  PermitGate& get_permit_gate() noexcept { return permit_gate_; }
  // Starts to load what compute_command reads, so that its cache misses overlap.
  void prefetch_state() const noexcept;

 private:
  void select_chunk(RobotTime now) noexcept;
  [[nodiscard]] bool is_runnable(const ChunkHeader& header, RobotTime now) const noexcept;
  bool follow_chunk(RobotTime now, Duration step) noexcept;
  void follow_fallback(RobotTime now, Duration step, const JointState& measured_state) noexcept;
  void publish_snapshot(RobotTime now, const JointState& measured_state,
                        bool is_following_chunk) noexcept;

  const RobotOptions& options_;
  SharedState& shared_;
  Fallback* fallback_;
  MotionLimiter limiter_;
  // Absent until the limiter has been reset to a measured state.
  std::optional<RobotTime> previous_tick_time_;
  const Chunk* running_chunk_ = nullptr;
  PlanSequence started_sequence_;
  Epoch adopted_epoch_;
  PermitGate permit_gate_;
};

}  // namespace fleetbrain
