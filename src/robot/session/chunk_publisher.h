#pragma once

#include "fleetbrain/result.h"
#include "proto/robot_control.pb.h"
#include "robot/control/shared_state.h"
#include "robot/session/pending_requests.h"

namespace fleetbrain {

// Validates chunks, passes them to the tick half, and tracks the time that they cover.
class ChunkPublisher {
 public:
  ChunkPublisher(const RobotOptions& options, SharedState& shared)
      : options_(options), shared_(shared) {}

  // `scene_version` is the current one.
  Result<> publish_chunk(const PendingRequest& request, const proto::Trajectory& trajectory,
                         std::uint64_t scene_version);
  // The brain has spliced motion that does not run into a chunk above the last set_splice_floor.
  [[nodiscard]] bool needs_splice_floor() const {
    return wrongly_spliced_sequence_ > splice_floor_;
  }
  // The brain may splice only chunks with a higher sequence.
  [[nodiscard]] PlanSequence get_splice_floor() const {
    return std::max(splice_floor_, newest_sequence_);
  }
  void set_splice_floor(PlanSequence sequence) { splice_floor_ = sequence; }
  void handle_scene_change() { coverage_end_ = {}; }

  [[nodiscard]] PlanSequence get_newest_sequence() const { return newest_sequence_; }
  // Of the newest chunk that is not deferred, which later chunks must continue.
  [[nodiscard]] PlanSequence get_base_sequence() const { return base_sequence_; }
  // The expiry_time of the newest chunk.
  [[nodiscard]] RobotTime get_coverage_end() const { return coverage_end_; }
  // The time until fallback if no further chunk arrives; at most 0 during fallback.
  [[nodiscard]] Duration get_coverage(RobotTime now) const {
    return now < gap_end_ ? 0ns : coverage_end_ - now;
  }
  // The start_time of the newest chunk that follows an interval without one.
  [[nodiscard]] RobotTime get_gap_end() const { return gap_end_; }

 private:
  enum class Continuity : std::uint8_t { kContinuous, kDeferred, kDropped };

  // The highest sequence below `sequence` whose chunk was lost, dropped or deferred.
  [[nodiscard]] PlanSequence find_skipped_sequence(PlanSequence sequence) const;
  // Adapts a chunk that is kDeferred.
  Continuity check_continuity(const PendingRequest& request, Chunk& chunk);

  const RobotOptions& options_;
  SharedState& shared_;
  PlanSequence newest_sequence_;
  PlanSequence wrongly_spliced_sequence_;
  PlanSequence splice_floor_;
  PlanSequence base_sequence_;
  PlanSequence skipped_sequence_;      // The highest one below base_sequence_.
  const Chunk* base_chunk_ = nullptr;  // Holds another sequence once its slot has been reused.
  RobotTime coverage_end_;
  RobotTime gap_end_;
};

}  // namespace fleetbrain
