#include <algorithm>

#include "robot/session/link_controller.h"

// What the LinkController of one network interface needs when a robot has several.
namespace fleetbrain {

void LinkController::resume_from(const LinkController& previous, const Endpoint& brain,
                                 const RoundTripWindow& round_trips, bool is_backup) {
  is_cellular_ = is_backup && budget_pressure_;
  // These describe the robot and its owner, and not the link.
  demand_ = previous.demand_;
  video_ = previous.video_;
  start_ = previous.start_;
  epoch_ = previous.epoch_;
  activity_ = previous.activity_;
  is_held_ = previous.is_held_;
  has_limits_ = previous.has_limits_;
  video_.record_interface_change();

  // The losses before the robot left this interface were its failure, and no congestion.
  if (const auto snapshot = std::exchange(lossless_level_, std::nullopt)) {
    level_ = std::min(level_, snapshot->level);
    recovery_progress_ = snapshot->recovery_progress;
  }
  const bool is_first_use = !get_path().get_round_trips().has_sample();
  // All robots of an access point arrive together, on a link whose capacity none of them knows.
  if (has_limits_ && (is_backup || is_first_use)) {
    level_ = demand_.get_min_rate_level();
    recovery_progress_ = 1;
  }
  window_level_ = level_;
  surge_delay_ = predict_surge_delay();
  proportional_level_ = 0;
  has_collapsed_ = false;
  is_min_size_required_ = false;
  silent_time_ = {};
  probe_time_.reset();
  stall_time_.reset();
  steady_probe_.reset();
  sample_time_.reset();
  delays_.record_reply(0ns);

  paths_.select_path(brain);
  PathState& path = paths_.get_active_path();
  path.forget_requests();
  path.get_deliveries().record_departure(RobotTime::min(), /*has_failed=*/false);
  // A few probes show less of the first interface's delays than its requests have.
  if (round_trips.has_sample() && (is_backup || is_first_use)) {
    path.get_round_trips() = round_trips;
    if (is_first_use) {
      path.set_base_delay(round_trips.get_min_round_trip());
    }
  }
}

double LinkController::get_metered_level() const {
  return LinkDemand::kIdleLevel +
         *budget_pressure_ * (demand_.get_min_rate_level() - LinkDemand::kIdleLevel);
}

}  // namespace fleetbrain
