#include "robot/control/tick_executor.h"

#include <cmath>

#include "motion/interpolation.h"
#include "motion/tick_code.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// A fault of fewer consecutive measurements is a sensor's glitch, and voids no chunk.
constexpr int kConfirmationTickCount = 3;
// After a longer stall a servo has stopped at the last command, so the plan's velocity is wrong.
constexpr Duration kMaxStallTime = 100ms;

// For a counter with one writer, which needs no locked instruction.
void increment_counter(std::atomic<std::uint64_t>& counter) {
  counter.store(counter.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

}  // namespace

TickExecutor::TickExecutor(const RobotOptions& options, SharedState& shared, Fallback* fallback)
    : options_(options),
      shared_(shared),
      fallback_(fallback),
      monitor_(options.joints),
      limiter_(options.joints),
      grid_(options.tick_period),
      permit_gate_(options, shared) {}

TICK_CODE void TickExecutor::prefetch_state() const noexcept {
  prefetch_object(*this);
  monitor_.prefetch_buffers();
  limiter_.prefetch_buffers();
  permit_gate_.prefetch_buffers();
  prefetch_elements(shared_.snapshots.get_write_buffer().values);
  shared_.chunks.prefetch_buffers();
}

TICK_CODE TickOutput TickExecutor::compute_command(RobotTime now, const JointState& measured_state,
                                                   Duration tick_time) noexcept {
  CHECK(measured_state.positions.size() == options_.joints.size() &&
        measured_state.velocities.size() == options_.joints.size());
  accept_measurement(now, measured_state);
  if (phase_ != Phase::kWithoutCommand) {
    permit_gate_.observe_state(now, monitor_.get_state(), limiter_.get_command());
  }
  permit_gate_.update_state(now);
  TickOutput output{
      .command = {measured_state.positions.first(0), measured_state.velocities.first(0)}};
  if (phase_ != Phase::kWithoutCommand) {
    advance_motion(now, tick_time, output);
  }
  output.pick_state = permit_gate_.get_state();
  output.task = permit_gate_.get_task();
  output.stop_cause = stop_cause_;
  output.is_taken_over = shared_.is_taken_over.load(std::memory_order_relaxed) ||
                         (output.source == CommandSource::kChunk &&
                          output.epoch == shared_.takeover_epoch.load(std::memory_order_relaxed));
  return output;
}

void TickExecutor::reset_motion() noexcept {
  if (phase_ != Phase::kWithoutCommand) {
    phase_ = Phase::kResetRequested;
  }
  withdraw_snapshot();
}

TICK_INLINE void TickExecutor::accept_measurement(RobotTime now,
                                                  const JointState& measured_state) noexcept {
  const auto invalid_joint = monitor_.add_measurement(measured_state, phase_ != Phase::kRunning);
  if (!invalid_joint) {
    if (std::exchange(invalid_tick_count_, 0) != 0) {
      report_stop(now, StopCause::kNone);
      shared_.raise_event();
    }
    if (phase_ != Phase::kRunning) {
      restart_motion(StopCause::kNone);
      phase_ = Phase::kRunning;
      shared_.raise_event();
    }
    return;
  }
  increment_counter(shared_.invalid_measurement_count);
  report_stop(now, StopCause::kInvalidMeasurement, *invalid_joint);
  if (invalid_tick_count_ < kConfirmationTickCount &&
      ++invalid_tick_count_ == kConfirmationTickCount) {
    withdraw_snapshot();
  }
  if (phase_ < Phase::kAwaitingMeasurement && monitor_.has_positions()) {
    restart_motion(StopCause::kNone);
    phase_ = Phase::kAwaitingMeasurement;
  }
}

TICK_INLINE void TickExecutor::advance_motion(RobotTime now, Duration tick_time,
                                              TickOutput& output) noexcept {
  increment_counter(shared_.tick_count);
  const TickGrid::Tick tick = grid_.advance_time(now, tick_time);
  const TickInstant instant{now, grid_.get_lag()};
  // A stall must not postpone the end of a closing that has no valid permit.
  if (tick.stall_time > 0ns && !permit_gate_.is_permit_valid()) {
    limiter_.brake_grippers(tick.stall_time);
  }
  const bool is_measurement_valid = invalid_tick_count_ == 0;
  const bool has_restarted = supervise_motion(now, tick);
  const Chunk* chunk = select_chunk(instant);
  bool is_following_chunk = false;
  if (chunk != nullptr && is_measurement_valid && !has_restarted) {
    is_following_chunk = follow_chunk(*chunk, instant, tick.step);
    output.source = CommandSource::kChunk;
    output.epoch = chunk->header.lease.epoch;
    output.sequence = chunk->header.sequence;
    output.brain_id = chunk->header.lease.brain_id;
    output.observation_time = chunk->header.observation_time;
    output.planned_positions = limiter_.get_target().positions;
    if (!chunk->outputs.empty() && chunk->header.attempt == permit_gate_.get_attempt()) {
      output.outputs =
          output_sampler_.sample_outputs(chunk->outputs, get_chunk_offset(chunk->header, instant));
    }
  } else {
    follow_fallback(now, tick.step);
  }
  output.command = limiter_.get_command();
  if (is_measurement_valid) {
    publish_snapshot(instant, is_following_chunk);
  }
  if (has_restarted) {
    void_chunks();
  }
  if (stop_cause_ != StopCause::kNone &&
      (output.source == CommandSource::kChunk || now - stop_time_ > options_.horizon)) {
    report_stop(now, StopCause::kNone);
  }
}

TICK_INLINE bool TickExecutor::supervise_motion(RobotTime now,
                                                const TickGrid::Tick& tick) noexcept {
  const JointState command = limiter_.get_command();
  const bool has_stalled = tick.stall_time > kMaxStallTime;
  const auto joint_index = monitor_.find_following_error(command, tick.step);
  if (!joint_index || has_hold_yielded_ || invalid_tick_count_ != 0) {
    following_error_tick_count_ = 0;
  } else if (++following_error_tick_count_ == kConfirmationTickCount || has_stalled ||
             monitor_.was_blocked(*joint_index)) {
    increment_counter(shared_.following_error_count);
    report_stop(
        now, StopCause::kFollowingError, *joint_index,
        std::abs(command.positions[*joint_index] - monitor_.get_state().positions[*joint_index]));
    restart_motion(StopCause::kFollowingError);
    monitor_.start_probing();
    return true;
  }
  if (has_stalled && limiter_.is_arm_moving(tick.step)) {
    increment_counter(shared_.loop_stall_count);
    report_stop(now, StopCause::kLoopStall, 0, to_seconds(tick.stall_time));
    restart_motion(StopCause::kLoopStall);
    return true;
  }
  return false;
}

void TickExecutor::restart_motion(StopCause cause) noexcept {
  const JointState measured_state = monitor_.get_state();
  // After a stall the arm holds the commanded position, less its steady error.
  const std::span<const double> positions =
      (cause == StopCause::kLoopStall ? limiter_.get_command() : measured_state).positions;
  for (std::size_t index = 0; index < options_.joints.size(); ++index) {
    if (options_.joints[index].type != JointType::kGripper) {
      double velocity = measured_state.velocities[index];
      if (cause != StopCause::kNone) {
        // A servo that makes up its error is faster than the plan, and the command must not be.
        const double planned_velocity = limiter_.get_command().velocities[index];
        velocity =
            std::clamp(velocity, std::min(planned_velocity, 0.0), std::max(planned_velocity, 0.0));
      }
      const double position =
          cause == StopCause::kFollowingError
              ? monitor_.choose_restart_position(index, limiter_.get_command().positions[index])
              : positions[index];
      limiter_.reset_joint(index, position, velocity);
    }
  }
  if (cause == StopCause::kNone) {
    permit_gate_.restart_grippers(measured_state, limiter_);
  }
  following_error_tick_count_ = 0;
  has_hold_yielded_ = cause == StopCause::kFollowingError && fallback_ == nullptr;
}

void TickExecutor::report_stop(RobotTime now, StopCause cause, std::size_t joint_index,
                               double value) noexcept {
  stop_cause_ = cause;
  stop_time_ = now;
  shared_.stop_report.store(
      {static_cast<float>(value), static_cast<std::uint16_t>(joint_index), cause},
      std::memory_order_release);
}

void TickExecutor::void_chunks() noexcept {
  shared_.scene_version.fetch_add(1, std::memory_order_acq_rel);
  shared_.raise_event();
}

// Requests wait for the next snapshot.
void TickExecutor::withdraw_snapshot() noexcept {
  shared_.snapshots.get_write_buffer().time.reset();
  shared_.snapshots.publish_value();
  void_chunks();
}

TICK_INLINE const Chunk* TickExecutor::select_chunk(const TickInstant& instant) noexcept {
  if (shared_.is_boot_fenced.load(std::memory_order_relaxed)) {
    return nullptr;
  }
  ChunkPool& pool = shared_.chunks;
  const Epoch previous_epoch = selector_.get_adopted_epoch();
  // The slots are read first, so that no chunk has a newer scene version than the one read here.
  const ChunkPool::SlotMask slots = pool.get_published_slots();
  const auto [chunk, obsolete_slots] = selector_.select_chunk(
      pool, slots, shared_.scene_version.load(std::memory_order_acquire), instant);
  if (obsolete_slots != 0) {
    pool.release_slots(obsolete_slots);
  }
  if (selector_.get_adopted_epoch() > previous_epoch) {
    shared_.adopted_epoch.store(selector_.get_adopted_epoch(), std::memory_order_release);
    shared_.raise_event();
  }
  return chunk;
}

TICK_INLINE bool TickExecutor::follow_chunk(const Chunk& chunk, const TickInstant& instant,
                                            Duration step) noexcept {
  has_hold_yielded_ = false;
  const JointTarget target = limiter_.get_target();
  sample_chunk_target(chunk, instant, target);
  permit_gate_.limit_closing(&chunk, get_chunk_offset(chunk.header, instant), limiter_);
  return limiter_.advance_command(step);
}

void TickExecutor::follow_fallback(RobotTime now, Duration step) noexcept {
  increment_counter(shared_.fallback_tick_count);
  limiter_.set_braking_target(step);
  if (fallback_ != nullptr && invalid_tick_count_ == 0 &&
      !shared_.is_taken_over.load(std::memory_order_relaxed)) {
    fallback_->compute_target(now, monitor_.get_state(), limiter_.get_target());
    limiter_.sanitize_fallback_target(step);
  }
  permit_gate_.limit_closing(nullptr, /*chunk_offset=*/{}, limiter_);
  limiter_.advance_command(step);
}

TICK_INLINE void TickExecutor::publish_snapshot(const TickInstant& instant,
                                                bool is_following_chunk) noexcept {
  MotionSnapshot& snapshot = shared_.snapshots.get_write_buffer();
  snapshot.time = instant.time;
  snapshot.motion_lag = instant.motion_lag;
  snapshot.selector = selector_;
  snapshot.is_following_chunk = is_following_chunk;
  snapshot.may_close_gripper = permit_gate_.may_close_gripper();
  snapshot.is_holding_item = permit_gate_.is_holding_item();
  snapshot.pick_state = permit_gate_.get_state();
  snapshot.attempt = permit_gate_.get_attempt();
  const JointState measured_state = monitor_.get_state();
  const JointState command = limiter_.get_command();
  const std::span<const double> accelerations = limiter_.get_accelerations();
  // A loop, because std::copy calls the C library, whose code is not cached either.
  const std::size_t joint_count = command.positions.size();
  for (std::size_t joint = 0; joint < joint_count; ++joint) {
    double* values = &snapshot.values[joint];
    values[MotionSnapshot::kMeasuredPositions * joint_count] = measured_state.positions[joint];
    values[MotionSnapshot::kMeasuredVelocities * joint_count] = measured_state.velocities[joint];
    values[MotionSnapshot::kPositions * joint_count] = command.positions[joint];
    values[MotionSnapshot::kVelocities * joint_count] = command.velocities[joint];
    if (limiter_.has_jerk_limit()) {
      values[MotionSnapshot::kAccelerations * joint_count] = accelerations[joint];
    }
  }
  shared_.snapshots.publish_value();
}

}  // namespace fleetbrain
