#include "robot/session/chunk_publisher.h"

#include <algorithm>

#include "motion/interpolation.h"
#include "protocol/conversion.h"
#include "robot/session/chunk_validation.h"
#include "support/common/check.h"

namespace fleetbrain {

Result<> ChunkPublisher::publish_chunk(const ChunkHeader& header,
                                       const proto::Trajectory& trajectory,
                                       std::uint64_t scene_version) {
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
    gap_end_ = coverage_end_ < header.start_time ? header.start_time
                                                 : std::min(gap_end_, header.start_time);
    coverage_end_ = chunk->header.expiry_time;
  }
  shared_.chunks.publish_chunk(*chunk);
  return {};
}

}  // namespace fleetbrain
