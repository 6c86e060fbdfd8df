#pragma once

#include "robot/control/measurement_monitor.h"
#include "robot/control/motion_limiter.h"
#include "robot/control/output_sampler.h"
#include "robot/control/permit_gate.h"
#include "robot/control/shared_state.h"
#include "robot/control/tick_grid.h"

namespace fleetbrain {

// The tick half: supervises the arm, selects the chunk that may run now or the fallback, and limits
// its motion.
class TickExecutor {
 public:
  TickExecutor(const RobotOptions& options, SharedState& shared, Fallback* fallback);

  TickOutput compute_command(RobotTime now, const JointState& measured_state,
                             Duration tick_time) noexcept;
  void reset_motion() noexcept;
  PermitGate& get_permit_gate() noexcept { return permit_gate_; }
  // Starts to load what compute_command reads, so that its cache misses overlap.
  void prefetch_state() const noexcept;

 private:
  enum class Phase : std::uint8_t {
    kWithoutCommand,
    kResetRequested,
    kAwaitingMeasurement,  // Restarted from an incomplete measurement; a valid one restarts again.
    kRunning,
  };

  void accept_measurement(RobotTime now, const JointState& measured_state) noexcept;
  void advance_motion(RobotTime now, Duration tick_time, TickOutput& output) noexcept;
  // Returns true if the arm has departed from the plan, and the command has restarted.
  bool supervise_motion(RobotTime now, const TickGrid::Tick& tick) noexcept;
  // Takes the command from the measured state. `cause` is kNone for a start or reset_motion.
  void restart_motion(StopCause cause) noexcept;
  void report_stop(RobotTime now, StopCause cause, std::size_t joint_index = 0,
                   double value = 0) noexcept;
  // Call it after publishing the snapshot that the next request must start from.
  void void_chunks() noexcept;
  void withdraw_snapshot() noexcept;
  const Chunk* select_chunk(const TickInstant& instant) noexcept;
  bool follow_chunk(const Chunk& chunk, const TickInstant& instant, Duration step) noexcept;
  void follow_fallback(RobotTime now, Duration step) noexcept;
  void publish_snapshot(const TickInstant& instant, bool is_following_chunk) noexcept;

  const RobotOptions& options_;
  SharedState& shared_;
  Fallback* fallback_;
  MeasurementMonitor monitor_;
  MotionLimiter limiter_;
  TickGrid grid_;
  ChunkSelector selector_;
  Phase phase_ = Phase::kWithoutCommand;
  StopCause stop_cause_ = StopCause::kNone;
  // A hold yields to a following error only once, or an arm that sags under its load would sink.
  bool has_hold_yielded_ = false;
  // Consecutive ticks, up to the count that confirms the fault.
  std::uint8_t invalid_tick_count_ = 0;
  std::uint8_t following_error_tick_count_ = 0;
  RobotTime stop_time_;
  PermitGate permit_gate_;
  OutputSampler output_sampler_;
};

}  // namespace fleetbrain
