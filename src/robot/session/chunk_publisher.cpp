#include "robot/session/chunk_publisher.h"

#include <algorithm>

#include "motion/chunk_validation.h"
#include "motion/interpolation.h"
#include "protocol/attachments.h"
#include "protocol/conversion.h"
#include "support/common/check.h"

namespace fleetbrain {

Result<bool> ChunkPublisher::publish_chunk(const ChunkHeader& header, const proto::Chunk& message,
                                           std::uint64_t scene_version) {
  shared_.snapshots.fetch_value();
  const MotionSnapshot& snapshot = shared_.snapshots.get_read_buffer();
  if (!snapshot.time || !is_chunk_current(header, scene_version, newest_.sequence)) {
    return false;
  }
  Chunk* chunk = shared_.chunks.find_free_chunk();
  if (chunk == nullptr) {
    return Error{"every chunk buffer is in use, because compute_command is not being called"};
  }
  Trajectory& trajectory = chunk->trajectory;
  const RobotTime origin = header.start_time - header.trimmed_time;
  RETURN_IF_ERROR(decode_trajectory(message.trajectory(), options_.joints.size(), trajectory));
  RETURN_IF_ERROR(decode_outputs(message, chunk->outputs));
  RETURN_IF_ERROR(
      fit_trajectory(options_.joints, snapshot.get_command(), origin - *snapshot.time, trajectory));
  estimate_missing_velocities(trajectory);
  const RobotTime expiry_time =
      origin + std::min(header.expiry_time - origin, get_valid_duration(trajectory));
  if (expiry_time <= header.start_time) {
    return false;
  }
  // The parent was lost, or another chunk has followed it. The motions may agree all the same.
  const bool has_parent = header.sequence.value - message.parent_gap() == newest_.sequence.value;
  if (!has_parent &&
      !predict_motion(snapshot, header)
           .is_continued_by(options_.joints, trajectory, origin, header.start_time)) {
    return false;
  }
  const bool continues_parent = has_parent && newest_.lease == header.lease &&
                                newest_.start_time <= header.start_time &&
                                header.start_time <= newest_.expiry_time;
  parent_sequence_ = continues_parent ? newest_.sequence : header.sequence;
  // A chunk that starts before its parent replaces it.
  if (newest_.expiry_time < header.start_time || header.start_time < gap_end_) {
    gap_end_ = header.start_time;
  }
  newest_ = header;
  newest_.expiry_time = newest_expiry_time_ = expiry_time;
  newest_step_ = trajectory.step;
  policy_state_.handle_accepted_chunk(header, message);
  chunk->header = newest_;
  shared_.chunks.publish_chunk(*chunk);
  return true;
}

}  // namespace fleetbrain
