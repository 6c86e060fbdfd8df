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
  chunk->holds_grippers = false;
  chunk->header.expiry_time = header.start_time + std::min(header.expiry_time - header.start_time,
                                                           get_valid_duration(chunk->trajectory));
  if (is_chunk_current(header, scene_version, newest_sequence_)) {
    const Continuity continuity = check_continuity(request, *chunk);
    if (continuity == Continuity::kDropped) {
      return {};
    }
    newest_sequence_ = header.sequence;
    if (continuity == Continuity::kContinuous) {
      skipped_sequence_ = find_skipped_sequence(header.sequence);
      base_sequence_ = header.sequence;
      base_chunk_ = chunk;
    }
    const RobotTime run_time = std::max(header.start_time, chunk->header.deferral_end_time);
    gap_end_ = coverage_end_ < run_time ? run_time : std::min(gap_end_, run_time);
    coverage_end_ = chunk->header.expiry_time;
  } else if (header.start_time < gap_end_) {
    // The chunk has been overtaken by one that may not continue it, so it only replaces fallback.
    hold_grippers(options_.joints, shared_.snapshots.get_read_buffer().get_command().positions,
                  chunk->trajectory);
    chunk->holds_grippers = true;
  } else {
    return {};
  }
  shared_.chunks.publish_chunk(*chunk);
  return {};
}

PlanSequence ChunkPublisher::find_skipped_sequence(PlanSequence sequence) const {
  const PlanSequence predecessor{sequence.value - 1};
  return predecessor != base_sequence_ ? predecessor : skipped_sequence_;
}

// A superseded chunk runs only where the alternative is fallback. Like the fallback, it cannot move
// a gripper, because it would do so at another pose than it was planned for.
ChunkPublisher::Continuity ChunkPublisher::check_continuity(const PendingRequest& request,
                                                            Chunk& chunk) {
  const bool has_new_base = request.base_sequence != base_sequence_;
  // The first chunk above splice_floor_ always counts as unspliced, so that the robot makes
  // progress.
  const bool is_unspliced =
      newest_sequence_ <= splice_floor_ && splice_floor_ < chunk.header.sequence;
  const PlanSequence predecessor{chunk.header.sequence.value - 1};
  const bool follows_gap =
      newest_sequence_ != predecessor || coverage_end_ < chunk.header.start_time;
  const bool lacks_predecessor = !is_unspliced && (follows_gap || base_sequence_ != predecessor);
  if (request.start_state.empty() || (!has_new_base && !lacks_predecessor)) {
    return Continuity::kContinuous;
  }
  // Once the base chunk has ended, the newest command stands for it.
  const MotionSnapshot& snapshot = shared_.snapshots.get_read_buffer();
  const JointState command = snapshot.get_command();
  std::vector positions(command.positions.begin(), command.positions.end());
  std::vector velocities(command.velocities.begin(), command.velocities.end());
  const auto sample_base_chunk = [&](RobotTime time) {
    if (base_chunk_ != nullptr && base_chunk_->header.sequence == base_sequence_ &&
        base_chunk_->header.scene_version == chunk.header.scene_version &&
        base_chunk_->header.expiry_time > snapshot.time) {
      const ChunkHeader& base = base_chunk_->header;
      const TickInstant instant{std::min(time, base.expiry_time), chunk.header.motion_lag};
      sample_trajectory(base_chunk_->trajectory, std::max(get_chunk_offset(base, instant), 0ns),
                        {positions, velocities});
    }
  };
  sample_base_chunk(chunk.header.start_time);
  // A brain with several workers can splice any chunk that was in flight, not only the predecessor.
  const bool is_gripper_discontinuous =
      !is_unspliced && find_skipped_sequence(chunk.header.sequence) > request.base_sequence &&
      has_gripper_discontinuity(options_.joints, chunk.trajectory, positions);
  if ((lacks_predecessor || is_gripper_discontinuous) &&
      starts_elsewhere(options_.joints, chunk.trajectory, request.start_state, positions)) {
    // The arm converges to a series of deferred chunks, but a held gripper never does.
    if (follows_gap || is_gripper_discontinuous) {
      wrongly_spliced_sequence_ = chunk.header.sequence;
    }
    if (follows_gap) {
      return Continuity::kDropped;
    }
  } else if (!has_new_base || !is_superseded(options_.joints, chunk.trajectory, request.start_state,
                                             {positions, velocities})) {
    return Continuity::kContinuous;
  }
  sample_base_chunk(RobotTime::max());
  hold_grippers(options_.joints, positions, chunk.trajectory);
  chunk.holds_grippers = true;
  chunk.header.deferral_end_time = coverage_end_;
  return Continuity::kDeferred;
}

}  // namespace fleetbrain
