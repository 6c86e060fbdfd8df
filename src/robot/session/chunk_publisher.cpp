#include "robot/session/chunk_publisher.h"

#include <algorithm>

#include "motion/interpolation.h"
#include "protocol/conversion.h"
#include "robot/session/chunk_validation.h"
#include "robot/session/continuity_check.h"
#include "support/common/check.h"

namespace fleetbrain {

Result<> ChunkPublisher::publish_chunk(const PendingRequest& request,
                                       const proto::Trajectory& trajectory,
                                       std::uint64_t scene_version) {
  const ChunkHeader& header = request.header;
  Chunk* chunk = shared_.chunks.find_free_chunk();
  if (chunk == nullptr) {
    return Error{"every chunk buffer is in use, because compute_command is not being called"};
  }
  if (auto result = decode_trajectory(trajectory, options_.joints.size(), chunk->trajectory);
      !result) {
    return result;
  }
  // A chunk of another scene_version never runs, so it needs no validation.
  if (const MotionSnapshot& snapshot = shared_.snapshots.get_read_buffer();
      snapshot.time && header.scene_version == scene_version) {
    RETURN_IF_ERROR(fit_trajectory(options_.joints, snapshot.get_command(),
                                   header.start_time - *snapshot.time, chunk->trajectory));
  }
  estimate_missing_velocities(chunk->trajectory);
  chunk->header = header;
  chunk->header.expiry_time = header.start_time + std::min(header.expiry_time - header.start_time,
                                                           get_valid_duration(chunk->trajectory));
  if (is_chunk_current(header, scene_version, newest_sequence_)) {
    newest_sequence_ = header.sequence;
    if (!defer_if_superseded(request, *chunk)) {
      base_sequence_ = header.sequence;
      base_chunk_ = chunk;
    }
    gap_end_ = coverage_end_ < header.start_time ? header.start_time
                                                 : std::min(gap_end_, header.start_time);
    coverage_end_ = chunk->header.expiry_time;
  } else if (header.start_time < gap_end_) {
    // The chunk has been overtaken by one that may not continue it, so it only replaces fallback.
    hold_grippers(options_.joints, shared_.snapshots.get_read_buffer().get_command().positions,
                  chunk->trajectory);
  } else {
    return {};
  }
  shared_.chunks.publish_chunk(*chunk);
  return {};
}

// A superseded chunk runs only where the alternative is fallback. Like the fallback, it cannot move
// a gripper, because it would do so at another pose than it was planned for.
bool ChunkPublisher::defer_if_superseded(const PendingRequest& request, Chunk& chunk) const {
  if (request.base_sequence == base_sequence_ || request.start_state.empty() ||
      base_chunk_->header.sequence != base_sequence_ ||
      base_chunk_->header.scene_version != chunk.header.scene_version) {
    return false;
  }
  const ChunkHeader& base = base_chunk_->header;
  if (base.start_time >= chunk.header.start_time) {
    return false;  // The base chunk never runs.
  }
  std::vector<double> positions(options_.joints.size());
  std::vector<double> velocities(positions.size());
  const TickInstant instant{std::min(chunk.header.start_time, base.expiry_time),
                            chunk.header.motion_lag};
  sample_trajectory(base_chunk_->trajectory, std::max(get_chunk_offset(base, instant), 0ns),
                    {positions, velocities});
  if (!is_superseded(options_.joints, chunk.trajectory, request.start_state,
                     {positions, velocities})) {
    return false;
  }
  sample_trajectory(base_chunk_->trajectory, base.expiry_time - base.start_time,
                    {positions, velocities});
  hold_grippers(options_.joints, positions, chunk.trajectory);
  chunk.header.deferral_end_time = coverage_end_;
  return true;
}

}  // namespace fleetbrain
