#include "robot/session/link_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "support/common/datagram.h"

// journal/decisions/link/link_control.md has the measurements behind these values.
namespace fleetbrain {
namespace {

// The target doubles this often up to the minimum demand, and once for each unit of the level
// beyond it, so that a robot that has yielded more recovers sooner. More doublings stall a full
// cell.
constexpr double kTargetDoublingCount = 2.3;
// Jitter that a request's packets do not share is noise, and adds this many times to the target.
// The aggregates of a contended cell show up to kTargetDelay of it.
constexpr double kPacketJitterCount = 4;
constexpr Duration kMaxNoise = 30ms;
// A sample exceeds the decayed maximum of its predecessors by at most this many targets.
constexpr double kMaxRiseTargetCount = 3;
// In units of the level per second, for each multiple of the target by which the delay exceeds it.
// A higher gain turns the samples' noise into unequal shares.
constexpr double kIntegralGain = 0.05;
// In units of the level, for a delay of one period above the target.
constexpr double kProportionalGain = 2;
// Without a queue, the level falls at a speed that reaches these, in units per second, after
// kMemoryTime. Large requests collide before they queue, and so leave little time to stop.
constexpr double kRecoverySpeed = 0.85;
constexpr double kLargeRequestRecoverySpeed = 0.32;
// A metered link bridges outages, of which most end before the size has doubled.
constexpr double kMeteredRecoverySpeed = 0.05;
// Per second. The part of the level that lies between the minimum size and the full rate lowers no
// demand, and would otherwise accumulate until some robots yield rate while others have size left.
constexpr double kLevelDecayRate = 0.2;
constexpr Duration kMemoryTime = DelayHistory::kMemoryTime;
// A stopped recovery starts again after this part of kMemoryTime.
constexpr double kStoppedRecovery = -1.0 / 3;
// Per second, for each target by which the mean delay exceeds kFaintDelayFraction of the target.
constexpr double kRecoveryDecayRate = 1.5;
constexpr double kFaintDelayFraction = 0.4;
// Of kTargetDelay or a higher jitter. Noise keeps the long-term mean delay below it.
constexpr double kMaxNoiseFraction = 0.8;
// The response to an outage, and to each further consecutive loss of a large request. A robot
// without a queue stays this far below 0, so that one such event costs it nothing.
constexpr double kLevelStep = 0.5;
// The delay that robots cause by returning together, on a busy link. On others it is a third.
constexpr Duration kSurgeDelay = 90ms;
// After an outage or a very long delay, large requests wait for a probe with less delay than this.
constexpr Duration kResumeDelay = 80ms;
// The base delay expires after one to two of these.
constexpr Duration kWindowDuration = 15s;
// Keeps the robots of one access point from sending in step.
constexpr double kPeriodJitter = 0.1;
// A request may occupy the link for this part of the nominal period, and its queue for this long.
constexpr double kMaxTransferFraction = 0.7;
constexpr Duration kMaxBurstTime = 50ms;

double divide_durations(Duration dividend, Duration divisor) {
  return to_seconds(dividend) / to_seconds(divisor);
}

}  // namespace

LinkController::LinkController(const RobotOptions& options, std::uint64_t random_seed)
    : paths_(/*max_jitter=*/options.horizon / 12),
      demand_(options),
      video_(options),
      horizon_(options.horizon),
      random_(random_seed),
      start_(options, random_),
      level_(options.observation_bytes > kMinMtuPacketBytes ? demand_.get_min_rate_level()
                                                            : LinkDemand::kIdleLevel / 2),
      slow_start_time_(from_seconds(level_ / kRecoverySpeed +
                                    (demand_.get_min_size_level() - LinkDemand::kIdleLevel) *
                                        (1 / kLargeRequestRecoverySpeed - 1 / kRecoverySpeed))),
      window_level_(level_) {
  surge_delay_ = demand_.limits_large_requests(level_) ? predict_surge_delay() : kSurgeDelay / 3;
}

// Small requests that return after an outage come with as many probes and syncs.
Duration LinkController::predict_surge_delay() const {
  const bool is_large_start = !has_limits_ && demand_.limits_large_requests(level_);
  const double fraction = is_large_start ? start_.get_size_weight() : (may_collapse() ? 1 : 0);
  const bool returns_with_video = video_.is_active() && level_ < demand_.get_min_size_level();
  return std::clamp(scale_duration(kSurgeDelay, returns_with_video ? 0.5 : fraction),
                    kSurgeDelay / 3, kMaxRecoveryStep);
}

void LinkController::record_uplink(RobotTime now, const Endpoint& destination,
                                   const proto::UplinkMessage& message) {
  start_.record_message(now, random_);
  if (message.has_chunk_request()) {
    record_request(now, destination, message.chunk_request());
  }
  // In a later boot, the ledger's silence says nothing about the link.
  if (!message.has_probe() && (!message.has_boot_request() || has_limits_)) {
    return;
  }
  probe_time_ = probe_time_.value_or(now);
  if (std::exchange(silent_time_, now - *probe_time_ - get_path().get_base_delay()) < kOutageTime &&
      silent_time_ >= kOutageTime) {
    surge_delay_ = predict_surge_delay();
    stall_time_ = may_collapse() ? std::optional(now) : std::nullopt;
    // Only large requests can collapse a cell, so without them a silence is no reason to shed.
    const bool can_shed = has_limits_ && get_path().is_request_large();
    change_level(can_shed ? kLevelStep
                          : std::clamp(demand_.get_min_rate_level() - level_, 0.0, kLevelStep));
  }
}

void LinkController::record_request(RobotTime now, const Endpoint& destination,
                                    const proto::ChunkRequest& request) {
  activity_ = request.activity() == proto::ACTIVITY_IDLE ? Activity::kIdle : Activity::kActive;
  video_.record_request(now, request, get_observation_budget(activity_));
  demand_.set_video(video_.is_active());
  period_factor_ = random_.draw_uniform(1 - kPeriodJitter, 1);
  epoch_ = request.grant().epoch();
  is_held_ = request.omits_observation();
  paths_.select_path(destination);
  paths_.get_active_path().record_request(
      now, request,
      std::min(scale_duration(demand_.get_nominal_period(), kMaxTransferFraction),
               get_max_link_delay()));
  // A full queue drops a fragment of almost every large request, and its delay no longer grows.
  if (get_path().get_consecutive_loss_count() > 1 && get_path().is_request_large()) {
    lossless_level_ = lossless_level_.value_or(LevelSnapshot{level_, recovery_progress_});
    change_level(kLevelStep);
    recovery_progress_ = kStoppedRecovery;
    has_collapsed_ = true;
  } else if (get_path().get_consecutive_loss_count() > 1 && get_path().is_request_fragmented()) {
    // A policer drops smaller requests too, but those cannot collapse a cell.
    change_level(std::clamp(demand_.get_min_size_level() - level_, 0.0, kLevelStep));
  }
  if (get_path().get_consecutive_loss_count() > 0) {
    window_level_ = level_;
  }
}

void LinkController::select_path(const Endpoint& brain, bool has_failed) {
  paths_.select_path(brain);
  video_.record_owner_change();
  if (lossless_level_) {
    lossless_level_->is_restorable |= has_failed;
  }
}

void LinkController::record_downlink(RobotTime now, const Endpoint& source,
                                     const proto::DownlinkMessage& message) {
  video_.record_downlink(now, message, /*ends_outage=*/silent_time_ >= kOutageTime);
  probe_time_.reset();
  silent_time_ = {};
  if (const RobotTime send_time{Duration{message.probe_reply().send_time_ns()}};
      message.probe_reply().has_send_time_ns() && send_time < now && send_time > now - horizon_) {
    paths_.use_path(source).record_distance(now, now - send_time);
  }
  const auto record_reply = [&](const auto& reply) {
    // A former owner's reply can name a request that it never received, and precede the true reply.
    if (reply.epoch() != epoch_) {
      return;
    }
    if (const auto delay = paths_.get_active_path().record_reply(
            now, reply.sequence(), reply.schedule(), message.has_chunk())) {
      const bool is_first_reply = !std::exchange(has_limits_, true);
      demand_.update_limits(reply.schedule(), is_first_reply ? 0 : level_);
      level_ = is_first_reply ? std::min(level_, demand_.get_min_rate_level()) : level_;
      if (const auto snapshot = std::exchange(lossless_level_, std::nullopt);
          snapshot && snapshot->is_restorable && !is_queueing_delay(*delay)) {
        level_ = std::min(level_, snapshot->level);
        recovery_progress_ = snapshot->recovery_progress;
      }
      handle_sample(now, discount_host_stall(now, *delay));
    }
  };
  if (message.has_chunk()) {
    record_reply(message.chunk());
  } else if (message.has_go_local()) {
    record_reply(message.go_local());
  } else if (const auto delay = paths_.get_active_path().record_probe_reply(
                 now, source, message.probe_reply(), /*expects_queue=*/is_busy())) {
    // A probe's round trip includes any pause of the brain, so it does not move the level.
    record_delay(now, detect_longer_path(now) ? 0ns : discount_host_stall(now, *delay));
  }
}

// Of the queueing delays that the stall leaves possible, the one nearest to the mean counts.
Duration LinkController::discount_host_stall(RobotTime now, Duration delay) const {
  const RobotTime send_time = get_path().get_sample_send_time();
  const Duration flight_time = get_base_delay() / 2 + 2 * get_path().get_jitter();
  const Duration max_stall_delay =
      std::max(host_stall_.get_max_delay(send_time, send_time + flight_time),
               host_stall_.get_max_delay(now - flight_time, now));
  return std::clamp(delays_.get_mean(), delay - max_stall_delay, delay);
}

// A queue drains while its senders are stalled, so a round trip that stays the same is the path's.
bool LinkController::detect_longer_path(RobotTime now) {
  const Duration round_trip = get_path().get_round_trip();
  if (!has_limits_ || !is_stalled(now) || round_trip >= horizon_ / 2) {
    steady_probe_.reset();
    return false;
  }
  if (!steady_probe_ || steady_probe_->time < *stall_time_ ||
      std::chrono::abs(round_trip - steady_probe_->round_trip) > steady_probe_->round_trip / 4) {
    steady_probe_ = {now, round_trip};
  }
  if (now - steady_probe_->time < kOutageTime) {
    return false;
  }
  paths_.get_active_path().set_base_delay(std::min(round_trip, steady_probe_->round_trip));
  return true;
}

void LinkController::record_delay(RobotTime now, Duration delay) {
  if (delay < kResumeDelay) {
    stall_time_.reset();
  } else if (delay >= horizon_ / 2 || !has_limits_) {
    stall_time_ = stall_time_.value_or(now);
    has_collapsed_ = has_limits_;
  }
  delays_.record_reply(delay);
}

void LinkController::handle_sample(RobotTime now, Duration queueing_delay) {
  // An outage says nothing about the queue.
  const Duration max_elapsed = std::max(demand_.get_period(level_, activity_), horizon_ / 2);
  const Duration elapsed = std::min(now - sample_time_.value_or(now), max_elapsed);
  const double weight = DelayHistory::compute_weight(elapsed);
  queueing_delay = std::min(queueing_delay, horizon_ / 2);
  // A pause of a host delays one reply. A queue has delayed others before it, or soon delays more.
  // Once a queue has stopped the recovery, every sample counts in full.
  const Duration limited_delay = delays_.limit_rise(
      queueing_delay, scale_duration(compute_target_delay(), kMaxRiseTargetCount));
  const Duration delay = recovery_progress_ > 0 ? limited_delay : queueing_delay;
  const Duration jitter = get_path().get_jitter();
  sample_time_ = now;
  slow_start_time_ = std::max(slow_start_time_ - elapsed, 0ns);
  record_delay(now, queueing_delay);
  delays_.add_sample(elapsed, delay, jitter);
  has_confirmed_queue_ = is_busy() && (has_confirmed_queue_ || get_relative_long_term_delay() > 1);
  surge_delay_ = scale_duration(surge_delay_, 1 - weight);
  idle_fraction_ = activity_ == Activity::kIdle ? 1 : idle_fraction_ * (1 - weight);

  const Duration target = compute_target_delay();
  // A collapse raises the level without measuring the capacity, so it justifies no lasting
  // shedding.
  if (delay < target && std::exchange(has_collapsed_, false) &&
      level_ > demand_.get_shedding_level()) {
    level_ = demand_.get_shedding_level() - kLevelStep;
  }
  const double recovery_speed = update_recovery(elapsed, target);
  const Duration lasting_delay = delay - std::clamp(delay, 0ns, 2 * surge_delay_);
  const double error = divide_durations(lasting_delay, target) - 1;
  change_level(std::min(
      to_seconds(elapsed) * (std::min(kIntegralGain * error, 1.0) - recovery_speed), kLevelStep));
  const Duration excess_delay = std::max(predict_delay() - target - jitter, 0ns);
  const Duration period = demand_.get_period(level_, Activity::kActive);
  proportional_level_ = kProportionalGain * std::log2(1 + divide_durations(excess_delay, period));

  // A queue drains when its senders halve their demand. A delay that outlasts two halvings without
  // any loss is the path's, as after a change of route.
  window_level_ = std::min(window_level_, level_);
  if (now > window_time_ + kWindowDuration || level_ > window_level_ + 1) {
    paths_.get_active_path().start_window();
    window_time_ = now;
    window_level_ = level_;
  }
}

// The recovery slows in proportion to the delay. A threshold would let the samples' noise stop some
// robots early and others far too late.
double LinkController::update_recovery(Duration elapsed, Duration target) {
  const Duration delay =
      delays_.get_mean() - std::max(get_path().get_jitter() - 2 * kTargetDelay, 0ns);
  // Only image quality justifies the risk. A cell that limits rates has a queue from the start.
  const double min_size_level = demand_.get_min_size_level();
  const bool can_size_rise = min_size_level > LinkDemand::kIdleLevel && level_ <= min_size_level;
  const Duration noise = can_size_rise ? delays_.get_noise_floor() : 0ns;
  const double excess =
      get_path().has_jitter()
          ? std::max(divide_durations(delay - noise, target) - kFaintDelayFraction, 0.0)
          : 0;
  recovery_progress_ = std::clamp(recovery_progress_ + divide_durations(elapsed, kMemoryTime) -
                                      kRecoveryDecayRate * excess * to_seconds(elapsed),
                                  kStoppedRecovery, 1.0);
  const double progress = std::max(recovery_progress_, 0.0);
  if (level_ > demand_.get_min_size_level() && level_ < demand_.get_full_rate_level()) {
    return progress * kRecoverySpeed + kLevelDecayRate * (level_ - demand_.get_min_size_level());
  }
  if (budget_pressure_ && can_size_rise) {
    return progress * kMeteredRecoverySpeed;
  }
  return progress *
         (demand_.limits_large_requests(level_) ? kLargeRequestRecoverySpeed : kRecoverySpeed);
}

void LinkController::change_level(double change) {
  level_ = std::clamp(level_ + change, -kLevelStep, demand_.get_max_level());
}

// The proportional term sheds no robot.
double LinkController::get_level() const {
  const double level =
      std::clamp(demand_.get_min_rate_level(), level_, level_ + proportional_level_);
  return budget_pressure_ ? std::max(level, get_metered_level()) : level;
}

// Large requests make a FIFO queue fluctuate long before it is full, which shows as jitter.
Duration LinkController::compute_target_delay() const {
  const double fraction = std::clamp(level_ / demand_.get_min_rate_level(), 0.0, 1.0);
  const bool is_large = demand_.get_nominal_bytes() > kLargeRequestBytes;
  const double doubling_count = kTargetDoublingCount * fraction * fraction * fraction +
                                std::max(level_ - demand_.get_min_rate_level(), 0.0);
  const Duration jitter = get_path().get_jitter();
  const Duration nominal_target = std::max(
      scale_duration(kTargetDelay, is_large ? demand_.get_target_factor(level_) : 2), jitter / 2);
  const Duration noise =
      std::clamp(scale_duration(get_path().get_packet_jitter() - kTargetDelay, kPacketJitterCount),
                 0ns, kMaxNoise);
  return noise + std::max(std::min(scale_duration(nominal_target, std::exp2(doubling_count)),
                                   kResumeDelay / 2),
                          is_large && level_ < LinkDemand::kIdleLevel ? jitter * 3 / 2 : jitter);
}

// One sample counts at once as far as jitter cannot explain it.
Duration LinkController::predict_delay() const {
  const Duration noise = 8 * std::max(kTargetDelay, get_path().get_jitter());
  return std::max({delays_.get_mean() + surge_delay_, delays_.get_newest() - noise, 0ns});
}

// During a recovery, only a power-on or large requests can overload the link without a warning.
bool LinkController::is_busy() const {
  return !has_limits_ || demand_.limits_large_requests(level_) ||
         (level_ > 0 && recovery_progress_ <= 0);
}

bool LinkController::has_delay_peaks() const {
  return std::max(delays_.get_peak(), delays_.get_newest() / 2) >=
         2 * get_path().get_jitter() + kTargetDelay;
}

// Noise alone stops the slow start of some robots on a link without any queue. The absence of a
// queue means that only once the other robots can have completed theirs.
bool LinkController::may_collapse() const {
  // A cellular link has a scheduler in place of contention, so a queue precedes its collapse.
  if (is_cellular_) {
    return has_collapsed_ || delays_.get_standing() > kResumeDelay / 2;
  }
  return is_busy() && (slow_start_time_ > 0ns || has_collapsed_ || has_confirmed_queue_ ||
                       level_ > demand_.get_min_size_level() || has_delay_peaks() ||
                       get_relative_long_term_delay() >= kMaxNoiseFraction);
}

double LinkController::get_relative_long_term_delay() const {
  return divide_durations(delays_.get_long_term_mean(),
                          std::max(kTargetDelay, get_path().get_jitter()));
}

bool LinkController::is_queueing_delay(Duration delay) const {
  return delay > 4 * compute_target_delay();
}

bool LinkController::is_congested() const {
  return !has_spare_airtime() && is_queueing_delay(predict_delay());
}

Duration LinkController::get_min_period(Activity activity) const {
  if (is_held_ && activity == Activity::kIdle && !may_collapse()) {
    return 0ns;
  }
  // A wave of tasks must not multiply the traffic at once: a limited rate starts at its minimum.
  double level = get_level();
  if (level > demand_.get_full_rate_level()) {
    level += idle_fraction_ * std::max(demand_.get_min_rate_level() - level, 0.0);
  }
  Duration period = demand_.get_period(level, activity);
  // A shed robot must return within P4's limit once the overload has ended.
  period = std::min(period, kRecoveryTimeLimit - kMaxRecoveryStep -
                                std::min(get_base_delay(), kMaxProbeInterval));
  // A slow start must not delay the detection of a failed owner.
  if (!is_busy()) {
    period = std::min(period, kMaxProbeInterval);
  }
  return period > demand_.get_nominal_period() ? scale_duration(period, period_factor_) : 0ns;
}

// A robot that is alone on a slow link finds no queue until its requests overlap.
double LinkController::get_max_bytes() const {
  if (is_min_size_required_) {
    return 0;
  }
  return video_.convert_to_budget(
      std::min(kMaxTransferFraction * to_seconds(demand_.get_nominal_period()) *
                   get_path().get_bytes_per_second(),
               get_path().get_burst_limit().get_max_bytes()));
}

bool LinkController::is_stalled(RobotTime now) const {
  const bool is_large = has_limits_ ? get_path().is_request_large()
                                    : get_observation_budget(activity_) > kLargeRequestBytes;
  return is_large && stall_time_ && now < *stall_time_ + kMemoryTime;
}

RobotTime LinkController::get_earliest_request_time(Activity activity) const {
  RobotTime time = start_.get_first_request_time();
  if (probe_time_ && may_collapse() && get_path().is_request_fragmented() &&
      get_path().is_reply_awaited()) {
    time = std::max(time, *probe_time_ + 2 * kMaxProbeInterval);
  }
  // Parity and resends can keep a policer's bucket empty, however small the observation is.
  if (get_path().get_consecutive_loss_count() > 2 && get_path().is_request_fragmented()) {
    time = std::max(time, get_path().get_request_time() +
                              std::min(2 * demand_.get_nominal_period(), kMaxRecoveryStep));
  }
  if (get_path().is_brain_at_packet_limit()) {
    time = std::max(time, get_path().get_request_time() + get_packet_limit_gap());
  }
  // Behind a queue, retries must not raise the rate, and a long queue gets time to drain.
  const bool is_shed = level_ > demand_.get_shedding_level();
  if (is_congested() || is_shed) {
    const Duration period_gap = get_min_period(is_shed ? activity : Activity::kActive) * 3 / 4;
    const Duration min_gap = std::min(std::max(period_gap, delays_.get_standing()),
                                      std::max(is_shed ? period_gap : 0ns, kMaxProbeInterval));
    time = std::max(time, get_path().get_request_time() + min_gap);
  }
  return time;
}

Duration LinkController::get_queueing_allowance() const {
  if (video_.is_traffic_rising()) {
    return get_max_link_delay();
  }
  if (video_.awaits_first_chunk()) {
    return std::min(2 * std::max(surge_delay_, delays_.get_newest()), get_max_link_delay());
  }
  const Duration peak_delay = has_spare_airtime() ? 0ns : delays_.get_peak();
  const bool can_fill_cell =
      video_.is_active() || (!has_spare_airtime() && get_path().is_request_large());
  const Duration cell_delay =
      can_fill_cell ? delays_.predict_cell_queue(get_path().get_jitter(), video_.is_active()) : 0ns;
  return std::min(std::max({2 * predict_delay(), 2 * peak_delay, cell_delay}),
                  get_max_link_delay());
}

// A late start costs an idle robot nothing, and spares a retry when a cell stalls.
Duration LinkController::get_min_start_delay(Activity activity) const {
  return activity == Activity::kIdle && demand_.limits_large_requests(level_)
             ? std::min(horizon_, kMaxFailoverTime) * 2 / 5
             : 0ns;
}

Duration LinkController::get_pacing_time(std::size_t message_bytes) const {
  const Duration max_time =
      std::min(demand_.get_period(level_, Activity::kActive), get_max_link_delay());
  // A request that exceeds the queue never arrives, so its transfer time stays unknown.
  if (get_path().get_consecutive_loss_count() > 2 ||
      (is_min_size_required_ && get_path().has_missing_request())) {
    return max_time;
  }
  const double seconds = static_cast<double>(message_bytes) / get_path().get_bytes_per_second();
  return std::min(std::max(from_seconds(seconds) - kMaxBurstTime,
                           get_path().get_burst_limit().get_pacing_time(message_bytes)),
                  max_time);
}

void LinkController::fill_report(proto::LinkReport& report) const {
  demand_.fill_report(get_level(), get_max_bytes(), report);
  report.set_queueing_delay_us(static_cast<std::uint32_t>(std::max(delays_.get_mean(), 0ns) / 1us));
}

}  // namespace fleetbrain
