#pragma once

#include <optional>
#include <vector>

#include "brain/brain_environment.h"
#include "brain/cost_model.h"
#include "brain/request_queue.h"
#include "config/cluster_config.h"

namespace fleetbrain {

// The state of a brain's accelerators, and the capacity that they have shown.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t worker_count) : workers_(worker_count) {}

  void update_config(const ClusterConfig& config);
  void set_driver_limits(const DriverLimits& limits) { driver_limits_ = limits; }
  void mark_ready(std::size_t worker_index) { workers_.at(worker_index).is_ready = true; }
  [[nodiscard]] std::optional<std::size_t> find_idle_worker() const;
  // `tickets` is empty for a batch that only measures the policy.
  void start_batch(BrainTime now, std::size_t worker_index, std::size_t batch_size,
                   std::vector<ReplyTicket> tickets);
  // Returns the batch's tickets. A worker that has failed is not ready afterwards.
  std::vector<ReplyTicket> finish_batch(BrainTime now, std::size_t worker_index, bool has_failed);
  // The whole process was stopped for `duration`, which says nothing about the policy.
  void exclude_pause(Duration duration);

  // Workers that are ready and not hung.
  [[nodiscard]] std::size_t count_usable_workers(BrainTime now) const;
  // Chunks per second at the largest usable batch size, up to the driver's limit; 0 if unknown.
  [[nodiscard]] double compute_capacity_hz(BrainTime now) const;
  // The largest batch whose queueing and compute time leave a chunk useful.
  [[nodiscard]] std::size_t get_max_batch_size() const { return max_batch_size_; }
  // A high quantile of the time from arrival to answer, at `demand_hz` evenly spaced requests.
  [[nodiscard]] Duration predict_hold_time(double demand_hz) const;
  // When a full batch that starts on the next free worker will have finished. BrainTime::max() if
  // every worker is overdue or not ready.
  [[nodiscard]] BrainTime predict_next_finish_time(BrainTime now) const;
  [[nodiscard]] const CostModel& get_cost_model() const { return cost_model_; }

 private:
  struct Batch {
    std::size_t size = 0;
    BrainTime start_time;
    Duration hang_timeout{};
    bool was_paused = false;
    std::vector<ReplyTicket> tickets;
  };
  struct Worker {
    bool is_ready = false;
    std::optional<Batch> batch;
  };

  [[nodiscard]] Duration predict_batch_hold_time(std::size_t batch_size) const;
  void update_max_batch_size();

  std::vector<Worker> workers_;
  CostModel cost_model_;
  DriverLimits driver_limits_;
  Duration horizon_{};
  std::size_t configured_batch_size_ = 1;
  std::size_t max_batch_size_ = 1;
};

}  // namespace fleetbrain
