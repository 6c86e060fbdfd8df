#include "robot/tick_executor.h"

#include <algorithm>
#include <cmath>

#include "common/check.h"
#include "common/interpolation.h"
#include "common/tick_code.h"

namespace fleetbrain {
namespace {

// After skipped ticks, one command covers at most this many tick periods of motion.
constexpr int kMaxStepTickCount = 4;

bool is_finite(const JointState& state) {
  double sum = 0;
  for (std::size_t joint = 0; joint < state.positions.size(); ++joint) {
    sum += state.positions[joint] + state.velocities[joint];
  }
  return std::isfinite(sum);
}

// For a counter with one writer, which needs no locked instruction.
void increment_counter(std::atomic<std::uint64_t>& counter) {
  counter.store(counter.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

}  // namespace

TickExecutor::TickExecutor(const RobotOptions& options, SharedState& shared, Fallback* fallback)
    : options_(options),
      shared_(shared),
      fallback_(fallback),
      limiter_(options.joints),
      permit_gate_(options, shared) {}

TICK_CODE void TickExecutor::prefetch_state() const noexcept {
  prefetch_object(*this);
  limiter_.prefetch_buffers();
  prefetch_elements(shared_.snapshots.get_write_buffer().values);
  shared_.chunks.prefetch_buffers();
}

TICK_CODE TickOutput TickExecutor::compute_command(RobotTime now,
                                                   const JointState& measured_state) noexcept {
  CHECK(measured_state.positions.size() == options_.joints.size() &&
        measured_state.velocities.size() == options_.joints.size());
  permit_gate_.update_state(now, limiter_.get_command());
  const bool is_measurement_finite = is_finite(measured_state);
  const bool is_first_tick = !previous_tick_time_;
  if (is_first_tick) {
    if (!is_measurement_finite) {
      return {.command = measured_state};
    }
    limiter_.reset_command(measured_state);
    previous_tick_time_ = now - options_.tick_period;
  }
  const Duration step = std::clamp<Duration>(now - *previous_tick_time_, 1us,
                                             kMaxStepTickCount * options_.tick_period);
  // Skipped ticks must not postpone the end of a grasp beyond the permit's expiry.
  if (const Duration skipped_time = now - *previous_tick_time_ - step;
      skipped_time > 0ns && permit_gate_.is_braking()) {
    limiter_.brake_grippers(skipped_time);
  }
  previous_tick_time_ = now;

  increment_counter(shared_.tick_count);
  select_chunk(now);
  TickOutput output{.command = limiter_.get_command()};
  bool is_following_chunk = false;
  if (running_chunk_ != nullptr) {
    is_following_chunk = follow_chunk(now, step);
    const ChunkHeader& header = running_chunk_->header;
    output.source = CommandSource::kChunk;
    output.epoch = header.lease.epoch;
    output.sequence = header.sequence;
    output.brain_id = header.lease.brain_id;
    output.observation_time = header.observation_time;
  } else {
    follow_fallback(now, step, measured_state);
  }
  if (is_measurement_finite) {
    publish_snapshot(now, measured_state, is_following_chunk);
  }
  if (is_first_tick) {
    shared_.raise_event();
  }
  output.pick_state = permit_gate_.get_state();
  output.task = permit_gate_.get_task();
  return output;
}

void TickExecutor::reset_motion() noexcept {
  previous_tick_time_.reset();
  // Requests wait for the next snapshot. The scene version changes after this one is published,
  // so that no request pairs the new version with the state from before the reset.
  shared_.snapshots.get_write_buffer().time.reset();
  shared_.snapshots.publish_value();
  shared_.scene_version.fetch_add(1, std::memory_order_acq_rel);
}

TICK_CODE bool TickExecutor::is_runnable(const ChunkHeader& header, RobotTime now) const noexcept {
  return now < header.expiry_time && header.sequence >= started_sequence_ &&
         !is_epoch_fenced(header.lease.epoch, adopted_epoch_) &&
         header.scene_version == shared_.scene_version.load(std::memory_order_acquire) &&
         !shared_.is_boot_fenced.load(std::memory_order_relaxed);
}

// Checks every published chunk, the running one included. A chunk that is not runnable never
// becomes runnable, so its slot is released.
TICK_CODE void TickExecutor::select_chunk(RobotTime now) noexcept {
  ChunkPool& pool = shared_.chunks;
  ChunkPool::SlotMask obsolete_slots = 0;
  const Chunk* selected = nullptr;
  pool.visit_chunks(pool.get_published_slots(), [&](const Chunk& chunk) {
    if (!is_runnable(chunk.header, now)) {
      obsolete_slots |= pool.get_slot(chunk);
    } else if (chunk.header.start_time <= now &&
               (selected == nullptr || chunk.header.sequence > selected->header.sequence)) {
      selected = &chunk;
    }
  });
  if (obsolete_slots != 0) {
    pool.release_slots(obsolete_slots);
  }
  running_chunk_ = selected;
  if (selected == nullptr) {
    return;
  }
  started_sequence_ = selected->header.sequence;
  if (selected->header.lease.epoch > adopted_epoch_) {
    adopted_epoch_ = selected->header.lease.epoch;
    shared_.adopted_epoch.store(adopted_epoch_, std::memory_order_release);
    shared_.raise_event();
  }
}

TICK_CODE bool TickExecutor::follow_chunk(RobotTime now, Duration step) noexcept {
  const ChunkHeader& header = running_chunk_->header;
  const JointTarget target = limiter_.get_target();
  sample_trajectory(running_chunk_->trajectory, now - header.start_time, target);
  return limiter_.advance_command(
      step, permit_gate_.authorize_closing(header, limiter_.get_command(), target));
}

void TickExecutor::follow_fallback(RobotTime now, Duration step,
                                   const JointState& measured_state) noexcept {
  increment_counter(shared_.fallback_tick_count);
  limiter_.set_braking_target(step);
  if (fallback_ != nullptr) {
    fallback_->compute_target(now, measured_state, limiter_.get_target());
    limiter_.sanitize_fallback_target(step);
  }
  limiter_.advance_command(step, /*may_close_gripper=*/false);
}

TICK_CODE void TickExecutor::publish_snapshot(RobotTime now, const JointState& measured_state,
                                              bool is_following_chunk) noexcept {
  MotionSnapshot& snapshot = shared_.snapshots.get_write_buffer();
  snapshot.time = now;
  snapshot.is_following_chunk = is_following_chunk;
  const JointState command = limiter_.get_command();
  // A loop, because std::copy calls the C library, whose code is not cached either.
  const std::size_t joint_count = command.positions.size();
  for (std::size_t joint = 0; joint < joint_count; ++joint) {
    double* values = &snapshot.values[joint];
    values[MotionSnapshot::kMeasuredPositions * joint_count] = measured_state.positions[joint];
    values[MotionSnapshot::kMeasuredVelocities * joint_count] = measured_state.velocities[joint];
    values[MotionSnapshot::kPositions * joint_count] = command.positions[joint];
    values[MotionSnapshot::kVelocities * joint_count] = command.velocities[joint];
  }
  shared_.snapshots.publish_value();
}

}  // namespace fleetbrain
