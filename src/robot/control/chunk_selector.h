#pragma once

#include <algorithm>

#include "motion/interpolation.h"
#include "robot/control/chunk_pool.h"

// The rule for which chunk runs. The tick applies it; the session uses it to predict the tick.
namespace fleetbrain {

// An instant of the tick half.
struct TickInstant {
  RobotTime time;
  Duration motion_lag{};  // See TickGrid::get_lag.
};

// The point of the chunk's trajectory that belongs to `instant`. Motion time that was lost since
// the request delays the trajectory, but not its expiry.
inline Duration get_chunk_offset(const ChunkHeader& header, const TickInstant& instant) noexcept {
  return instant.time - header.start_time + header.trimmed_time -
         (instant.motion_lag - header.motion_lag);
}

// A chunk starts at its start time even if lost motion time makes its offset negative. It then
// approaches its first waypoint at that waypoint's velocity.
inline void sample_chunk_target(const Chunk& chunk, const TickInstant& instant,
                                const JointTarget& target) noexcept {
  const Duration offset = get_chunk_offset(chunk.header, instant);
  sample_trajectory(chunk.trajectory, std::max(offset, 0ns), target);
  for (std::size_t joint = 0; offset < 0ns && joint < chunk.trajectory.joint_count; ++joint) {
    target.positions[joint] += target.velocities[joint] * to_seconds(offset);
  }
}

// True if the chunk may run in the scene `scene_version`, once `started_sequence` has run.
inline bool is_chunk_current(const ChunkHeader& header, std::uint64_t scene_version,
                             PlanSequence started_sequence) noexcept {
  return header.scene_version == scene_version && header.sequence >= started_sequence;
}

class ChunkSelector {
 public:
  struct Selection {
    const Chunk* chunk = nullptr;
    ChunkPool::SlotMask obsolete_slots = 0;  // Their chunks can never run.
  };

  // Selects the newest chunk of `slots` that has started and may still run.
  [[gnu::always_inline]] Selection select_chunk(const ChunkPool& pool, ChunkPool::SlotMask slots,
                                                std::uint64_t scene_version,
                                                const TickInstant& instant) noexcept {
    Selection selection;
    pool.visit_chunks(slots, [&](const Chunk& chunk) {
      const ChunkHeader& header = chunk.header;
      if (instant.time >= header.expiry_time ||
          !is_chunk_current(header, scene_version, started_sequence_) ||
          is_epoch_fenced(header.lease.epoch, adopted_epoch_) || has_missed_start(header)) {
        selection.obsolete_slots |= pool.get_slot(chunk);
      } else if (header.start_time <= instant.time &&
                 (selection.chunk == nullptr ||
                  header.sequence > selection.chunk->header.sequence)) {
        selection.chunk = &chunk;
      }
    });
    if (selection.chunk != nullptr) {
      started_sequence_ = selection.chunk->header.sequence;
      adopted_epoch_ = selection.chunk->header.lease.epoch;
    }
    previous_time_ = instant.time;
    return selection;
  }

  [[nodiscard]] Epoch get_adopted_epoch() const noexcept { return adopted_epoch_; }
  [[nodiscard]] PlanSequence get_started_sequence() const noexcept { return started_sequence_; }

 private:
  // A chunk starts on time or never, also if a tick has passed while it was being published.
  [[nodiscard]] bool has_missed_start(const ChunkHeader& header) const noexcept {
    return header.sequence != started_sequence_ && header.start_time <= previous_time_;
  }

  RobotTime previous_time_ = RobotTime::min();
  PlanSequence started_sequence_;
  Epoch adopted_epoch_;
};

}  // namespace fleetbrain
