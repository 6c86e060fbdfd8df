#pragma once

#include <algorithm>
#include <vector>

#include "brain/request_context.h"

namespace fleetbrain {

enum class BatchKind : std::uint8_t {
  kShared,
  kCalibration,  // Of no robot: it only measures the policy and tests the worker.
  kTrial,        // Of one robot, whose input may be what made an earlier batch fail.
  // A trial with a reference: a batch just before it, or one that started later, has run at the
  // normal speed. An overrun is therefore due to the input.
  kTimedTrial,
};

// It only advances.
enum class BatchProgress : std::uint8_t {
  kOnTime,
  kPaused,   // The whole process was stopped meanwhile, so its duration says nothing.
  kOverdue,  // It has exceeded hang_timeout, without its pauses.
};

// What a finished batch shows about its inputs.
enum class BatchVerdict : std::uint8_t {
  kTimely,
  kInconclusive,  // No robot could use its chunks, but a pause or the policy's speed explains that.
  kSlow,          // It overran, and other robots' inputs do not.
  kUnusablySlow,  // It overran so far that no robot could use such a chunk.
  kInterrupted,   // The worker has failed, by a request from outside or after a pause.
  kFailed,
};

struct WorkerBatch {
  std::size_t worker_index = 0;
  std::size_t size = 0;
  BatchKind kind = BatchKind::kShared;
  BatchProgress progress = BatchProgress::kOnTime;
  // It has a task, or is the calibration for a trial with one. A policy may skip its model for idle
  // robots, so only such a batch is a reference for another.
  bool has_task = false;
  BrainTime start_time;
  Duration pause_time{};
  Duration hang_timeout{};  // With pause_time.
  BrainTime late_time;      // A normal batch has finished by then.
  Duration restart_time{};  // What the worker's newest warm-up took.
  std::vector<RequestContext> request_contexts;
  std::size_t refresh_count = 0;
  Duration extra_time{};  // See RefreshModel.

  // nullptr if the batch holds no request of the robot.
  [[nodiscard]] const RequestContext* find_request(RobotKey robot_key) const {
    const auto request = std::ranges::find(request_contexts, robot_key, &RequestContext::robot_key);
    return request != request_contexts.end() ? &*request : nullptr;
  }
  [[nodiscard]] bool is_trial() const { return kind >= BatchKind::kTrial; }
  [[nodiscard]] bool is_overdue() const { return progress == BatchProgress::kOverdue; }
};

struct FinishedBatch : WorkerBatch {
  Duration duration{};
  BatchVerdict verdict = BatchVerdict::kTimely;
  bool has_changed_speed = false;  // Its duration has rescaled the cost model.

  [[nodiscard]] bool is_too_slow() const {
    return verdict == BatchVerdict::kSlow || verdict == BatchVerdict::kUnusablySlow;
  }
  [[nodiscard]] bool has_failed() const { return verdict >= BatchVerdict::kInterrupted; }
};

}  // namespace fleetbrain
