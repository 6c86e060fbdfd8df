#pragma once

#include <optional>
#include <vector>

#include "brain/scheduler/layout_selection.h"
#include "brain/scheduler/rate_plan.h"
#include "brain/scheduler/worker_pool.h"
#include "proto/load.pb.h"

namespace fleetbrain {

// Divides a brain's capacity among its robots. When capacity is short it lowers the idle rate, then
// the active rate, and then sheds a stable subset.
class Admission {
 public:
  explicit Admission(const ControlConfig& control)
      : control_(control), min_rates_(get_nominal_rates(control)), rates_(min_rates_) {}
  void update_config(const ControlConfig& control) { control_ = control; }

  // Decides robot.state. `robot` must stay valid until its state is kAbsent again.
  void record_request(BrainTime now, const RobotDemand& demand, RobotService& robot);
  // Returns the retry_after for the request that record_request has just shed.
  Duration schedule_retry(BrainTime now, const DriverLimits& limits, RobotService& robot) const;
  void record_scene_change() { ++scene_change_count_; }
  // Call it after the update_plan that follows a change of the policy's speed.
  void record_speed_change(BrainTime now);
  [[nodiscard]] bool is_evicting(BrainTime now) const;
  // Whether the robot is among the working ones that a recent slowdown has left no capacity for.
  // They are asked to move to their standbys, which the ledger would take a second longer to do.
  [[nodiscard]] bool should_evict(BrainTime now, const RobotService& robot) const;
  // A reply has asked the robot to move. Its demand counts again with a request after its move
  // time.
  void record_eviction(BrainTime now, RobotService& robot) const;
  // For the ledger's limit of tasks. It includes an absent robot for a horizon after its request,
  // because an evicted one may find no standby, and a late one may only await its chunk.
  [[nodiscard]] std::size_t count_task_robots() const;
  // Recomputes the rates and the shed subset.  `hold_time` is the
  // brain's part of a start delay.
  void update_plan(BrainTime now, const WorkerPool& workers, Duration hold_time);
  // The whole process was stopped for `duration`, which does not count toward a robot's absence.
  void exclude_pause(Duration duration);

  // Returns false unless one more active robot fits without shedding. Otherwise that capacity is
  // offered to no other robot for one horizon, or until `robot` arrives.
  bool reserve_capacity(BrainTime now, const RobotService& robot);
  [[nodiscard]] const ControlConfig& get_control() const { return control_; }
  [[nodiscard]] bool is_rate_nominal(const RobotDemand& demand) const {
    return rates_.get_offered_hz(demand) >= get_nominal_rates(control_).get_offered_hz(demand);
  }
  [[nodiscard]] Duration get_mean_round_trip() const { return mean_round_trip_; }
  // Of active robots at the nominal rate and idle ones at their minimum, shed ones included.
  [[nodiscard]] double get_load() const { return capacity_hz_ > 0 ? demand_hz_ / capacity_hz_ : 0; }
  [[nodiscard]] double get_served_min_demand_hz() const { return served_min_demand_hz_; }
  [[nodiscard]] proto::Degradation get_degradation() const { return degradation_; }
  [[nodiscard]] std::size_t get_layout_count() const { return layouts_.selected_hashes.size(); }
  [[nodiscard]] const RequestRates& get_rates() const { return rates_; }
  [[nodiscard]] const RequestRates& get_min_rates() const { return min_rates_; }
  // The mean over the working robots, of which those with short chunks exceed get_min_rates().
  [[nodiscard]] double get_task_min_rate_hz() const { return task_min_rate_hz_; }
  // The served and the shed robots.
  [[nodiscard]] const std::vector<RobotService*>& get_robots() const { return robots_; }
  // As of the newest update_plan.
  [[nodiscard]] const std::vector<RobotService*>& get_served_robots() const {
    return served_robots_;
  }

 private:
  // Infinite while the capacity is unknown.
  [[nodiscard]] double compute_budget_hz(double utilization) const;
  // The value of served_min_demand_hz_ above which the brain sheds.
  [[nodiscard]] double compute_shed_limit_hz(BrainTime now) const;
  [[nodiscard]] bool is_driver_loaded() const { return !rank_demands_hz_.empty(); }
  // Whether the robot's request ends its shedding. `min_demand_hz` includes it.
  [[nodiscard]] bool can_admit(BrainTime now, const RobotService& robot, bool is_new,
                               ShedRank previous_rank, double min_demand_hz) const;
  [[nodiscard]] proto::Degradation classify_degradation() const;
  void remove_absent_robots(BrainTime now, Duration shed_retry_time);
  void update_min_rates(const WorkerPool& workers, Duration hold_time);
  void update_covering_rates(const WorkerPool& workers, const RequestRates& limits);
  void update_shedding(BrainTime now);
  // Sheds and removes the `candidates` beyond max_robot_count_.
  void limit_robot_count(BrainTime now, std::vector<RobotService*>& candidates) const;

  ControlConfig control_;
  RequestRates min_rates_;
  double task_min_rate_hz_ = min_rates_.active_hz;

  RequestRates rates_;
  proto::Degradation degradation_ = proto::DEGRADATION_NONE;
  RequestRates max_rates_;  // The nominal ones, or what the policy's speed allows one robot.
  LayoutSelection layouts_;
  double capacity_hz_ = 0;
  std::size_t max_robot_count_ = SIZE_MAX;  // That need a worker; see WorkerPool.
  double demand_hz_ = 0;
  double eviction_load_ = 0;       // The highest since the newest change of speed.
  double scene_change_count_ = 0;  // It decays exponentially.
  Duration mean_round_trip_{};
  BrainTime plan_time_;
  BrainTime eviction_end_time_ = BrainTime::min();
  std::map<RobotKey, BrainTime> reservation_end_times_;
  double served_min_demand_hz_ = 0;  // Of the served robots at min_rates_.
  // Its parts by ShedRank, as of the newest plan. Empty unless the driver can be the limit.
  std::vector<double> rank_demands_hz_;
  std::map<RobotKey, BrainTime> absent_task_times_;  // See count_task_robots.
  std::vector<RobotService*> robots_;
  std::vector<RobotService*> served_robots_;
  std::optional<BrainTime> overload_time_;  // Since when robots_ do not fit at min_rates_.
};

}  // namespace fleetbrain
