#pragma once

#include "fleetbrain/result.h"
#include "proto/robot_control.pb.h"
#include "robot/session/motion_predictor.h"
#include "robot/session/policy_state_store.h"

namespace fleetbrain {

// Validates chunks, passes them to the tick half, and tracks the plan that they form.
class ChunkPublisher {
 public:
  ChunkPublisher(const RobotOptions& options, SharedState& shared)
      : options_(options), shared_(shared), predictor_(options, shared.chunks) {}

  // `header` has the stamped start time. Returns false for a valid chunk that does not continue the
  // plan of the current `scene_version`.
  Result<bool> publish_chunk(const ChunkHeader& header, const proto::Chunk& message,
                             std::uint64_t scene_version);
  void handle_scene_change() { newest_.start_time = newest_.expiry_time = {}; }
  // The motion from request.observation_time on. Valid until the thread's next call.
  const MotionPlan& predict_motion(const MotionSnapshot& snapshot, const ChunkHeader& request) {
    return predictor_.predict_motion(snapshot, request, newest_, newest_step_);
  }

  PolicyStateStore& get_policy_state() { return policy_state_; }
  [[nodiscard]] const ChunkHeader& get_newest_header() const { return newest_; }
  [[nodiscard]] RobotTime get_coverage_end() const { return newest_.expiry_time; }
  // Like get_coverage_end, but a scene change does not reset it.
  [[nodiscard]] RobotTime get_newest_expiry_time() const { return newest_expiry_time_; }
  // The arm follows the newest chunk exactly, or its parent until it starts.
  [[nodiscard]] bool is_following_plan(const MotionSnapshot& snapshot) const {
    const PlanSequence sequence = snapshot.selector.get_started_sequence();
    return snapshot.is_following_chunk &&
           (sequence == newest_.sequence || sequence == parent_sequence_);
  }
  // The start_time of the newest chunk that follows an interval without one.
  [[nodiscard]] RobotTime get_gap_end() const { return gap_end_; }
  void prefetch_buffers() const noexcept { predictor_.prefetch_buffers(); }

 private:
  const RobotOptions& options_;
  SharedState& shared_;
  MotionPredictor predictor_;
  ChunkHeader newest_;
  PlanSequence parent_sequence_;  // That of newest_, unless it continues a chunk of its owner.
  Duration newest_step_{};
  RobotTime newest_expiry_time_;
  RobotTime gap_end_;
  PolicyStateStore policy_state_;
};

}  // namespace fleetbrain
