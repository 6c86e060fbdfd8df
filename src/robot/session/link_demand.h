#pragma once

#include "fleetbrain/robot_types.h"
#include "proto/robot_control.pb.h"

namespace fleetbrain {

// The order of degradation: maps a congestion level to the robot's request period and observation
// size. One unit of the level divides an active robot's airtime by e.
//
//   Level                     What falls
//   up to 0                   nothing
//   to kIdleLevel             an idle robot's rate and size, to their minimum
//   to get_min_size_level()   an active robot's size, to its minimum
//   to get_min_rate_level()   an active robot's rate, to its minimum
//   kSheddingRange more       idle robots go local, each at a level of its own
//   to get_max_level()        every rate, below its minimum
class LinkDemand {
 public:
  static constexpr double kIdleLevel = 1;
  static constexpr double kSheddingRange = 0.5;

  explicit LinkDemand(const RobotOptions& options);

  // Takes the nominal and minimum rates from the owner.
  void update_limits(const proto::RequestSchedule& schedule);

  // 0 for no limit.
  [[nodiscard]] Duration get_min_period(double level, Activity activity) const;
  // The period of the robots whose airtime changes with the level.
  [[nodiscard]] Duration get_control_period(double level) const;
  // In bytes of tensor data; 0 for no budget.
  [[nodiscard]] std::size_t get_observation_budget(double level, Activity activity) const;
  // The lowest level from `idle_level` up at which the robot's own active demand fits a link that
  // carries one of its idle requests in `transfer_time`.
  [[nodiscard]] double find_activation_level(double idle_level, Duration transfer_time) const;
  // Of an active robot's nominal size.
  [[nodiscard]] double get_size_fraction(double level) const;
  // Sets the degradation and the reductions.
  void fill_report(double level, proto::LinkReport& report) const;

  [[nodiscard]] double get_min_size_level() const { return kIdleLevel + size_range_; }
  [[nodiscard]] double get_min_rate_level() const;
  [[nodiscard]] double get_max_level() const;

 private:
  std::size_t nominal_bytes_;
  double size_range_;  // The logarithm of the nominal size over the minimum.
  Duration horizon_;
  Duration nominal_period_;
  Duration max_active_period_;
  Duration max_idle_period_;
};

}  // namespace fleetbrain
