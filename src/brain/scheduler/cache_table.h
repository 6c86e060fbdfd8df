#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "brain/scheduler/worker_pool.h"

namespace fleetbrain {

// Which worker holds each robot's cache, and when that cache is new or needs a refresh.
class CacheTable {
 public:
  explicit CacheTable(const WorkerPool& workers)
      : workers_(workers), slots_(workers.get_worker_count()) {}
  void update_config(const ClusterConfig& config);
  [[nodiscard]] bool is_enabled() const { return config_.has_value(); }
  // A model with room for one robot's history would lose that to a calibration.
  [[nodiscard]] bool is_only_slot_in_use() const {
    return config_ && config_->get_slot_count() == 1 && !assignments_.empty();
  }

  // Sets request.worker_index: the worker of the robot's cache, or the one with the fewest robots.
  void assign_worker(BrainTime now, RequestContext& request);
  [[nodiscard]] bool awaits_other_worker(const RequestContext& request,
                                         std::size_t worker_index) const {
    return request.worker_index && *request.worker_index != worker_index &&
           workers_.is_available(*request.worker_index);
  }
  // Sets each input's cache, and returns the number of refreshes.
  std::size_t open_caches(BrainTime now, std::size_t worker_index,
                          std::span<const RequestContext> requests, std::span<PolicyInput> inputs);
  // The worker's process has lost them.
  void drop_caches(std::size_t worker_index) { slots_[worker_index].clear(); }
  void remove_absent_robots(BrainTime now);

 private:
  // A cache is valid only for the requests that have these.
  struct Scope {
    RobotKey robot_key = 0;
    Epoch epoch;
    std::uint64_t task_hash = 0;
    std::uint64_t attempt = 0;
    std::uint64_t scene_version = 0;
    friend bool operator==(const Scope&, const Scope&) = default;
  };
  struct Slot {
    Scope scope;
    std::uint64_t cache_id = 0;
    BrainTime use_time;
    RobotTime refresh_time;  // Of the observation.
  };
  struct Assignment {
    std::size_t worker_index = 0;
    std::size_t slot_index = 0;  // Another robot may have taken it.
    BrainTime request_time;
  };

  static Scope get_scope(const RequestContext& request) {
    return {request.robot_key, request.epoch, request.task_hash, request.attempt,
            request.scene_version};
  }
  // nullptr unless the robot still has its slot on that worker.
  Slot* find_slot(RobotKey robot_key, const Assignment& assignment);
  [[nodiscard]] bool is_valid(BrainTime now, const Slot* slot,
                              const RequestContext& request) const {
    return slot != nullptr && slot->scope == get_scope(request) &&
           now - slot->use_time < idle_timeout_;
  }
  [[nodiscard]] std::size_t choose_slot(BrainTime now, std::size_t worker_index);
  // Adds the refreshes that can wait, as far as the quota of the batch allows.
  void choose_refreshes(std::span<PolicyInput> inputs) const;

  const WorkerPool& workers_;
  std::optional<CacheConfig> config_;
  Duration idle_timeout_{};
  Duration request_period_{};
  std::vector<std::vector<Slot>> slots_;  // Of each worker, up to config_->get_slot_count().
  boost::unordered_flat_map<RobotKey, Assignment> assignments_;
  std::uint64_t newest_cache_id_ = 0;
};

}  // namespace fleetbrain
