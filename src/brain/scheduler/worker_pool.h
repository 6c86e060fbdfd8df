#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "brain/brain_environment.h"
#include "brain/scheduler/cost_model.h"
#include "brain/scheduler/refresh_model.h"
#include "brain/scheduler/worker_batch.h"
#include "config/cluster_config.h"

namespace fleetbrain {

enum class BatchOutcome : std::uint8_t {
  kComputed,
  kUnrepresentative,  // The policy computed nothing, or ran repeatedly: the time is not its cost.
  kFailed,
};

enum class WorkerState : std::uint8_t {
  kStarting,  // Its first warm-up has not ended.
  kDown,      // It has failed, and is being restarted.
  kCorrupt,   // It runs, but no robot can use its chunks. It gets only calibrations.
  kReady,
};

// The state of a brain's accelerators, and the capacity that they have shown.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t worker_count) : workers_(worker_count) {}

  void update_config(const ClusterConfig& config);
  void set_driver_limits(const DriverLimits& limits) { driver_limits_ = limits; }
  void mark_ready(BrainTime now, std::size_t worker_index, Duration warm_up_time = {});
  // For another model: every worker is kStarting again, and the batch time is unknown.
  void reset_workers();
  [[nodiscard]] bool has_running_batch() const {
    return std::ranges::any_of(workers_,
                               [](const Worker& worker) { return worker.batch.has_value(); });
  }
  // kDown during a batch says that the worker was ended from outside.
  void set_state(std::size_t worker_index, WorkerState state) {
    workers_.at(worker_index).state = state;
  }
  [[nodiscard]] WorkerState get_state(std::size_t worker_index) const {
    return workers_.at(worker_index).state;
  }
  [[nodiscard]] std::size_t count_workers(WorkerState state) const {
    return std::ranges::count(workers_, state, &Worker::state);
  }
  // The worker that has copies of the queue's first inputs precedes other idle ones.
  void set_staged_worker(std::optional<std::size_t> index) { staged_index_ = index; }
  [[nodiscard]] std::optional<std::size_t> find_idle_worker(std::size_t first_index = 0) const;
  // Whether it is ready, and has no overdue batch.
  [[nodiscard]] bool is_available(std::size_t worker_index) const {
    const Worker& worker = workers_[worker_index];
    return worker.is_ready() && !(worker.batch && worker.batch->is_overdue());
  }
  // Whether a request must wait for one of several workers, which has its robot's cache.
  [[nodiscard]] bool has_affinity() const { return slot_count_ && workers_.size() > 1; }
  // The robots whose caches fit the usable workers.
  [[nodiscard]] std::size_t get_max_robot_count(BrainTime now) const {
    return slot_count_ ? *slot_count_ * std::max<std::size_t>(count_usable_workers(now), 1)
                       : SIZE_MAX;
  }
  // The idle worker whose newest batch is the oldest, which can be corrupt.
  [[nodiscard]] std::optional<std::size_t> find_longest_idle_worker() const;
  // Whether a calibration must first show that the worker is healthy, if the result of a trial on
  // it is to say anything about the input.
  [[nodiscard]] bool needs_calibration(BrainTime now, std::size_t worker_index,
                                       bool has_task) const;
  // `request_contexts` is empty for a calibration, which only measures the policy.
  void start_batch(BrainTime now, std::size_t worker_index, std::size_t batch_size,
                   std::vector<RequestContext> request_contexts, bool is_trial = false,
                   bool has_task = false);
  // Call it after start_batch.
  void set_refresh_count(std::size_t worker_index, std::size_t refresh_count);
  // The newest running batch that holds one of the robot's requests, or nullptr.
  [[nodiscard]] const WorkerBatch* find_batch(RobotKey robot_key) const;
  [[nodiscard]] std::vector<RequestContext> list_overdue_requests() const;
  // A robot has one computation at a time. A request supersedes one for another scene, or an
  // overdue one if the next request would be too late. It then runs as a trial, which nothing
  // supersedes, so that one robot's inputs occupy at most two workers.
  [[nodiscard]] bool blocks_request(const RequestContext& request) const;
  // Marks and returns one running batch that has newly exceeded its hang timeout, or nullptr.
  const WorkerBatch* detect_overdue_batch(BrainTime now);
  // Of the running batch.
  [[nodiscard]] std::size_t get_batch_size(std::size_t worker_index) const {
    return workers_.at(worker_index).batch.value().size;
  }
  // After kFailed the worker is not ready.
  FinishedBatch finish_batch(BrainTime now, std::size_t worker_index, BatchOutcome outcome,
                             Duration refresh_time = {});
  // By the cost model, not even a batch of one is answered in time.
  [[nodiscard]] bool is_policy_too_slow() const;
  // The whole process was stopped for `duration`, which says nothing about the policy.
  void exclude_pause(Duration duration);

  [[nodiscard]] std::size_t get_worker_count() const { return workers_.size(); }
  // Several workers, or all the ready ones, have an overdue batch, or a late one after an overdue
  // one. The end of a batch therefore does not hide that a worker is still too slow.
  [[nodiscard]] bool is_stalled(BrainTime now) const;
  // Workers that are ready and not hung. A stall counts as a hang once its chunks have expired.
  [[nodiscard]] std::size_t count_usable_workers(BrainTime now) const;
  // Chunks per second at the most efficient batch size, up to the driver's limit; 0 if unknown.
  [[nodiscard]] double compute_capacity_hz(BrainTime now) const;
  // A robot has one computation at a time, so at `rate_hz` a batch may take one period. A size of 1
  // is always allowed. It excludes what probes take of the driver's limit.
  [[nodiscard]] double compute_capacity_hz(BrainTime now, double rate_hz) const;
  // For placement: without the batch sizes that only a rate below control.rate_hz allows, except
  // those whose time is mostly the policy's fixed cost.
  [[nodiscard]] double compute_nominal_capacity_hz(BrainTime now) const;
  // The part of the nominal capacity that needs no batch larger than those that have run.
  [[nodiscard]] double compute_proven_capacity_hz(BrainTime now) const;
  // The time of a batch of one, if that says more about the capacity than the extrapolation to the
  // largest size does; otherwise 0.
  [[nodiscard]] Duration get_comparable_call_time(BrainTime now) const;
  // The most efficient size whose batch takes at most `max_time`, or 1.
  [[nodiscard]] std::size_t find_batch_size(Duration max_time) const;
  // The batch size, up to policy.max_batch, at which the most robots keep their coverage.
  [[nodiscard]] std::size_t get_max_batch_size() const { return max_batch_size_; }
  // When the next worker is idle, at the earliest `now`. BrainTime::max() if all are overdue.
  [[nodiscard]] BrainTime predict_free_time(BrainTime now, double deviation_count) const;
  // Returns the indices of all workers, in the order in which they will probably start a batch.
  [[nodiscard]] std::vector<std::size_t> sort_workers_by_free_time() const;
  // Of the newest batch or warm-up.
  [[nodiscard]] BrainTime get_finish_time() const {
    const auto get_time = [](const Worker& worker) { return worker.newest.finish_time; };
    return get_time(*std::ranges::max_element(workers_, {}, get_time));
  }
  [[nodiscard]] const DriverLimits& get_driver_limits() const { return driver_limits_; }
  [[nodiscard]] const CostModel& get_cost_model() const { return cost_model_; }
  [[nodiscard]] const RefreshModel& get_refresh_model() const { return refresh_model_; }

 private:
  struct TimelyRequest {
    RobotKey robot_key = 0;
    BrainTime finish_time = BrainTime::min();
  };
  struct FinishedRun {
    BrainTime finish_time;
    bool was_timely = false;
    bool was_calibration = false;
    bool was_overdue = false;
  };
  struct Worker {
    WorkerState state = WorkerState::kStarting;
    std::optional<WorkerBatch> batch;
    Duration warm_up_time{};
    FinishedRun newest;            // A warm-up or batch.
    FinishedRun newest_with_task;  // A warm-up, or a batch with has_task.

    [[nodiscard]] bool is_ready() const { return state == WorkerState::kReady; }
  };

  [[nodiscard]] bool has_finished_recently(BrainTime now, const Worker& worker,
                                           const FinishedRun& run) const;
  [[nodiscard]] bool is_outlier(BrainTime now, const WorkerBatch& batch) const;
  [[nodiscard]] BatchVerdict judge_batch(BrainTime now, const FinishedBatch& batch,
                                         BatchOutcome outcome) const;
  [[nodiscard]] bool is_shift_urgent(const FinishedBatch& batch) const;
  [[nodiscard]] double compute_throughput_hz(BrainTime now, std::size_t batch_size) const;
  void update_max_batch_size();

  std::vector<Worker> workers_;
  std::optional<std::size_t> staged_index_;
  boost::unordered_flat_map<RobotKey, int> running_counts_;  // Of each robot's requests.
  BrainTime failure_time_ = BrainTime::min();                // Of the newest failed batch.
  // The newest request that was computed without an overrun: without a task, and with one.
  std::array<TimelyRequest, 2> timely_requests_;
  CostModel cost_model_;
  RefreshModel refresh_model_;
  std::optional<std::size_t> slot_count_;  // Of each worker's caches.
  DriverLimits driver_limits_;
  Duration horizon_{};
  Duration nominal_period_{};
  // With a longer batch time, even a single robot's chunk expires before its next one starts.
  Duration max_batch_time_{};
  std::size_t configured_batch_size_ = 1;
  std::size_t max_batch_size_ = 1;
};

}  // namespace fleetbrain
