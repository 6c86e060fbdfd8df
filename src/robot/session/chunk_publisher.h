#pragma once

#include "fleetbrain/result.h"
#include "proto/robot_control.pb.h"
#include "robot/control/shared_state.h"

namespace fleetbrain {

// Validates chunks, passes them to the tick half, and tracks the time that they cover.
class ChunkPublisher {
 public:
  ChunkPublisher(const RobotOptions& options, SharedState& shared)
      : options_(options), shared_(shared) {}

  // `scene_version` is the current one.
  Result<> publish_chunk(const ChunkHeader& header, const proto::Trajectory& trajectory,
                         std::uint64_t scene_version);
  void handle_scene_change() { coverage_end_ = {}; }

  [[nodiscard]] PlanSequence get_newest_sequence() const { return newest_sequence_; }
  // The expiry_time of the newest chunk.
  [[nodiscard]] RobotTime get_coverage_end() const { return coverage_end_; }
  // The start_time of the newest chunk that follows an interval without one.
  [[nodiscard]] RobotTime get_gap_end() const { return gap_end_; }

 private:
  const RobotOptions& options_;
  SharedState& shared_;
  PlanSequence newest_sequence_;
  RobotTime coverage_end_;
  RobotTime gap_end_;
};

}  // namespace fleetbrain
