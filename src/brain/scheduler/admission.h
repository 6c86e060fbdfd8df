#pragma once

#include <map>
#include <optional>
#include <vector>

#include "brain/robot_entry.h"
#include "brain/scheduler/phase_plan.h"
#include "config/cluster_config.h"

namespace fleetbrain {

// Divides a brain's capacity among its robots. In overload it asks robots to move, then lowers the
// rate evenly, then sheds a stable subset.
class Admission {
 public:
  // A shed robot asks again after this long, which bounds its return once there is room.
  static constexpr Duration kShedRetryTime = 400ms;

  Admission(BrainTime now, const ControlConfig& control);
  void update_config(const ControlConfig& control) { control_ = control; }

  // Decides robot.state. `robot` must stay valid until its state is kAbsent again.
  void record_request(BrainTime now, BrainTime observation_time, bool has_task,
                      RobotService& robot);
  // Recomputes rate, shed subset and phases; call it once a period. `capacity_hz` is 0 if unknown.
  void update_plan(BrainTime now, double capacity_hz);
  // The whole process was stopped for `duration`, so the robots' silence means nothing.
  void exclude_pause(Duration duration);

  // Whether a robot whose owner has `owner_load` is better off here. If so, reserves its share.
  bool reserve_capacity(BrainTime now, RobotKey robot_key, double owner_load);
  [[nodiscard]] bool has_capacity() const;

  [[nodiscard]] const PhasePlan& get_phase_plan() const { return phase_plan_; }
  [[nodiscard]] double get_load() const { return compute_load(robots_.size()); }
  // The load that the robot passes to its standby's reserve_capacity. For a shed robot it is at
  // least the load at which brains shed, so that any standby that can serve the minimum rate
  // accepts it.
  [[nodiscard]] double get_reported_load(const RobotService& robot) const;
  [[nodiscard]] double get_rate_hz() const { return 1 / to_seconds(phase_plan_.get_period()); }
  [[nodiscard]] std::size_t get_served_count() const { return served_count_; }
  // The served and the shed robots.
  [[nodiscard]] const std::vector<RobotService*>& get_robots() const { return robots_; }

 private:
  [[nodiscard]] double compute_load(std::size_t robot_count) const;
  // The load that fills the capacity at the minimum rate.
  [[nodiscard]] double get_max_served_load() const {
    return control_.rate_hz / control_.min_rate_hz;
  }
  // The number of robots that fit at the minimum rate and the given utilization.
  [[nodiscard]] std::size_t compute_served_limit(double utilization) const;
  // The number of served robots above which the brain sheds.
  [[nodiscard]] std::size_t compute_shed_limit(BrainTime now) const;
  void remove_absent_robots(BrainTime now);
  void update_shedding(BrainTime now);
  void update_period(BrainTime now);
  void ask_robots_to_move(BrainTime now);

  ControlConfig control_;
  PhasePlan phase_plan_;
  double capacity_hz_ = 0;
  std::vector<RobotService*> robots_;
  std::size_t served_count_ = 0;
  std::optional<BrainTime> overload_time_;  // Since when the robots do not fit at the minimum rate.
  bool has_membership_changed_ = false;
  std::map<RobotKey, BrainTime> reservations_;  // The value is the expiry.
  BrainTime next_move_time_;
  std::size_t next_move_index_ = 0;
};

}  // namespace fleetbrain
