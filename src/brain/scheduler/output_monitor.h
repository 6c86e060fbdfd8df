#pragma once

#include <map>
#include <string>

#include "brain/scheduler/worker_pool.h"

namespace fleetbrain {

// Finds the workers whose chunks no robot can use, such as those of a model with corrupt weights.
// Invalid chunks for several robots raise the doubt, and a known good input decides it. Without
// such an input the brain has never computed a valid chunk, and the doubt suffices.
class OutputMonitor {
 public:
  explicit OutputMonitor(WorkerPool& workers) : workers_(workers) {}

  // `error` says why the robot will refuse the chunk, and is empty for a valid one.
  void record_chunk(std::size_t worker_index, const RequestContext& request,
                    const std::string& error);
  // The same for the chunk of a known good input.
  void record_calibration(BrainTime now, std::size_t worker_index, const std::string& error);
  // Whether the worker must run a known good input before another batch.
  [[nodiscard]] bool is_in_doubt(std::size_t worker_index) const;
  // Whether that input should have a task, because a policy may skip its model for idle robots.
  [[nodiscard]] bool needs_task_input(std::size_t worker_index) const;
  void mark_corrupt(BrainTime now, std::size_t worker_index);
  // A policy with memory can reject a replayed input, so a corrupt worker is tried again after a
  // backoff. Returns true if one is: the known good inputs must then be dropped.
  bool retry_workers(BrainTime now);
  void clear_evidence() { evidence_.clear(); }
  // Empty unless a worker is corrupt.
  [[nodiscard]] std::string describe_corruption() const;

 private:
  struct Evidence {
    // The tasks, and the robots without one, that got an invalid chunk since the worker's newest
    // valid one of that kind. The flag is true for a task.
    std::vector<std::pair<bool, std::uint64_t>> inputs;
    std::string error;
    Duration backoff{};
    BrainTime retry_time;
  };

  WorkerPool& workers_;
  std::map<std::size_t, Evidence> evidence_;  // By worker index.
};

}  // namespace fleetbrain
