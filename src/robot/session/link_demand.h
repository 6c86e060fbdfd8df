#pragma once

#include "fleetbrain/robot_types.h"
#include "proto/robot_control.pb.h"

namespace fleetbrain {

// Such a request takes more airtime than the rest of its exchange.
inline constexpr std::size_t kLargeRequestBytes = 3500;

// The order of degradation: maps a congestion level to the robot's request period and observation
// size. One unit of the level halves an active robot's size or rate.
//
//   Level                      What falls
//   up to 0                    nothing
//   to kIdleLevel              an idle robot's rate and size, to their minimum
//   one more unit, with video  nothing; a queue lowers the rate, by VideoControl
//   to get_full_rate_level()   an active robot's size, to its minimum; then nothing for one unit
//   to get_min_rate_level()    an active robot's rate, to its minimum
//   to get_shedding_level()    nothing
//   to get_max_level()         an idle robot's rate below its minimum, and then an active robot's
//
// The units in which nothing falls keep that order among robots whose levels differ by noise.
class LinkDemand {
 public:
  // If a quarter of the robots work, the idle ones can lower the demand by two units.
  static constexpr double kIdleLevel = 2;

  explicit LinkDemand(const RobotOptions& options);

  // Takes the nominal and minimum rates from the owner.
  void update_limits(const proto::RequestSchedule& schedule, double level);

  void set_video(bool has_video) { has_video_ = has_video; }

  // Multiplies the target of the queueing delay. VideoControl bounds a queue of video, whose small
  // frames gain little from a lower quality, so the size falls only for a longer queue.
  [[nodiscard]] double get_target_factor(double level) const;
  [[nodiscard]] double get_nominal_bytes() const { return nominal_bytes_; }
  [[nodiscard]] Duration get_nominal_period() const { return nominal_period_; }
  [[nodiscard]] Duration get_period(double level, Activity activity) const;
  // In bytes of tensor data; 0 for no budget. `max_bytes` lowers it, but not below the minimum.
  [[nodiscard]] std::size_t get_observation_budget(double level, Activity activity,
                                                   double max_bytes) const;
  // Sets the degradation and the reductions.
  void fill_report(double level, double max_bytes, proto::LinkReport& report) const;

  // Whether the level determines the airtime of large requests of active robots.
  [[nodiscard]] bool limits_large_requests(double level) const;
  [[nodiscard]] double get_min_size_level() const { return get_full_size_level() + size_range_; }
  [[nodiscard]] double get_full_rate_level() const {
    return get_min_size_level() + std::min(size_range_, 1.0);
  }
  [[nodiscard]] double get_min_rate_level() const { return get_full_rate_level() + rate_range_; }
  [[nodiscard]] double get_shedding_level() const { return get_min_rate_level() + 1; }
  [[nodiscard]] double get_max_level() const { return get_shedding_level() + 2; }

 private:
  [[nodiscard]] double get_full_size_level() const {
    return kIdleLevel + (has_video_ ? std::min(size_range_, 1.0) : 0);
  }

  double nominal_bytes_;
  double min_bytes_;
  bool has_video_ = false;
  double size_range_;  // In units of the level.
  Duration horizon_;
  Duration nominal_period_;
  Duration max_active_period_;
  Duration max_idle_period_;
  double rate_range_;  // In units of the level.
};

}  // namespace fleetbrain
