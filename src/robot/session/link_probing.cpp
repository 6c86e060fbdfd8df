#include <algorithm>

#include "robot/session/failover_detector.h"
#include "robot/session/link_controller.h"

// How often a LinkController allows probes.
namespace fleetbrain {
namespace {

// A roaming gap lasts at most this many times kOutageTime.
constexpr int kMaxGapOutageCount = 3;
constexpr Duration kGapProbeInterval = 100ms;
// Rounds at this interval take about as many bytes as the requests of a camera arm.
constexpr Duration kMinMeteredProbeInterval = 20ms;

}  // namespace

Duration LinkController::get_min_probe_interval() const {
  // Video fills a cell with so many arms that their probes and syncs would delay their return.
  if (is_video_outage()) {
    return kMaxProbeInterval;
  }
  const bool is_at_risk = may_collapse();
  Duration interval = silent_time_ >= kOutageTime ? (is_at_risk ? silent_time_ : kOutageTime) : 0ns;
  // Frequent small requests show the end of an outage by themselves. Probes that replace large ones
  // are at most a period apart, although their intervals vary by half.
  const Duration period = demand_.get_period(level_, activity_);
  if (get_path().is_request_fragmented()) {
    interval = std::min(interval, is_at_risk ? period : period * 2 / 3);
  } else if (!is_at_risk && get_path().get_request_interval() > kOutageTime / 2) {
    interval = std::min(interval, period);
  }
  // Unanswered probes are then more likely to be queued than lost.
  if (probe_time_ && is_at_risk) {
    // An active robot that has yielded nothing yet loses more by waiting than its probes cost.
    const bool probes_sooner = activity_ == Activity::kActive && level_ < LinkDemand::kIdleLevel;
    const double fraction = std::min(level_ / LinkDemand::kIdleLevel, probes_sooner ? 0.3 : 1.0);
    interval = std::max(interval, scale_duration(kOutageTime, fraction));
  }
  // A cell that can stall shows peaks of delay first. Without any, once the level has settled, a
  // short silence is probably a roaming gap, whose end must show soon.
  if (activity_ == Activity::kActive && silent_time_ < kMaxGapOutageCount * kOutageTime &&
      recovery_progress_ <= 0 && !has_delay_peaks()) {
    interval = std::min(interval, kGapProbeInterval);
  }
  if (budget_pressure_) {
    interval = std::max({interval, kMinMeteredProbeInterval,
                         std::min(silent_time_ / 2, kGapProbeInterval), delays_.get_newest() / 2});
  }
  if (get_path().is_brain_at_packet_limit()) {
    interval = std::max(interval, get_packet_limit_gap());
  }
  interval =
      std::max({interval, surge_delay_, 2 * std::min(delays_.get_newest(), predict_delay())});
  // No chunk is of use after such a round trip, whether or not it has become the base delay.
  const Duration excess_round_trip =
      std::min(2 * get_path().get_round_trip() - horizon_, kMaxProbeInterval * 3 / 2);
  return std::max(std::min(interval, kMaxProbeInterval), excess_round_trip);
}

// A round of probes takes less airtime than a frame, so in an outage it may replace each one.
Duration LinkController::get_min_round_interval() const {
  if (is_video_outage() && !is_held_ && level_ < demand_.get_full_rate_level()) {
    return std::max(std::min(demand_.get_period(level_, activity_), kMaxProbeInterval),
                    2 * std::min(delays_.get_newest(), delays_.get_mean()));
  }
  // A cell of video shows no queue until it is almost full, and then probes alone can stall it.
  // Rounds therefore overlap only where the round trip is long without a queue, and back off once
  // every brain's reply would be overdue. Any reply restores the fast rounds.
  const Duration wait_time = silent_time_ + get_base_delay();
  const Duration round_trip = get_path().get_round_trips().get_likely_round_trip();
  if (!video_.is_active() || !probe_time_ || is_cellular_ ||
      wait_time + FailoverDetector::kMaxInitialRoundInterval <= round_trip) {
    return get_min_probe_interval();
  }
  return std::max(get_min_probe_interval(),
                  std::min(2 * std::max(wait_time, round_trip), kGapProbeInterval));
}

Duration LinkController::get_min_seed_probe_interval(RobotTime now) const {
  if (is_video_outage() || video_.is_returning(now)) {
    return 4 * kMaxProbeInterval;
  }
  return (is_stalled(now) ? 4 : 2) * get_min_probe_interval();
}

}  // namespace fleetbrain
