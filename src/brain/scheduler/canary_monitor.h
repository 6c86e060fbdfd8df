#pragma once

#include <deque>
#include <string>

#include "brain/model_switch.h"
#include "brain/scheduler/cost_model.h"
#include "brain/scheduler/worker_batch.h"
#include "fleetbrain/policy.h"

namespace fleetbrain {

// Watches the batches of a model version that has replaced another one on this brain.
class CanaryMonitor {
 public:
  // `reference` is the cost model of the previous version, and `period` the nominal one.
  void start_version(const CostModel& reference, Duration period);
  // `has_usable_chunk` is false if no robot of the batch can run its chunk.
  void record_batch(const FinishedBatch& batch, const Result<>& result,
                    std::span<const InputFault> faults, bool has_usable_chunk);

  // A crash, an exception, an overrun or a run of unusable chunks since the last call.
  std::optional<ModelFault> take_fault() { return std::exchange(fault_, {}); }
  [[nodiscard]] bool has_fault() const { return fault_.has_value(); }
  // Far more of its batches have been unusably slow than of the previous version's.
  [[nodiscard]] bool stalls_too_often() const;
  // See ModelReport.
  [[nodiscard]] std::uint64_t get_batch_count() const { return batch_count_; }
  [[nodiscard]] double get_log_slowdown_sum() const { return log_slowdown_sum_; }

 private:
  void record_time(const FinishedBatch& batch);

  bool is_watching_ = false;
  CostModel reference_;
  Duration negligible_time_{};
  double total_batch_count_ = 0;
  double stall_count_ = 0;
  double reference_stall_rate_ = 0;  // Per batch.
  std::optional<ModelFault> fault_;
  std::vector<RobotKey> unserved_robots_;  // Since the last batch with a usable chunk.
  std::deque<double> recent_log_slowdowns_;
  std::uint64_t batch_count_ = 0;
  double log_slowdown_sum_ = 0;
};

}  // namespace fleetbrain
