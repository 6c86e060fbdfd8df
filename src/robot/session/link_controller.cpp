#include "robot/session/link_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/channel_options.h"
#include "protocol/sync_delays.h"
#include "robot/session/seed_selector.h"
#include "support/common/datagram.h"

// journal/link_control.md has the measurements behind these values.
namespace fleetbrain {
namespace {

// The target of the queueing delay at the nominal demand. It is twice this without large requests,
// and a higher jitter replaces it.
constexpr Duration kTargetDelay = 2500us;
// The target doubles this often up to the minimum demand, and once for each unit of the level
// beyond it, so that a robot that has yielded more recovers sooner.
constexpr double kTargetDoublingCount = 3;
// In units of the level per second, for each multiple of the target by which the delay exceeds it.
// A higher gain turns the samples' noise into unequal shares.
constexpr double kIntegralGain = 0.05;
// In units of the level, for a delay of one period above the target.
constexpr double kProportionalGain = 3;
// Per second. The part of the level that lies between the minimum size and the full rate lowers no
// demand, and would otherwise accumulate until some robots yield rate while others have size left.
constexpr double kLevelDecayRate = 0.2;
// Of the mean delay.
constexpr Duration kSmoothingTime = 400ms;
// Without a queue, the level falls at a speed that reaches these, in units per second, after
// kMemoryTime. Large requests collide before they queue, and so leave little time to stop.
constexpr double kRecoverySpeed = 0.85;
constexpr double kLargeRequestRecoverySpeed = 0.32;
// Also the time constant with which the peak delay decays.
constexpr Duration kMemoryTime = 8s;
// A stopped recovery starts again after this part of kMemoryTime.
constexpr double kStoppedRecovery = -1.0 / 3;
// A recovery that has slowed to this part of its speed has met a queue.
constexpr double kBusyProgress = 0.5;
// Per second, for each multiple of the target by which the mean delay exceeds 0.4 times it.
constexpr double kRecoveryDecayRate = 1.5;
// The response to an outage, and to each further consecutive loss of a large request. A robot
// without a queue stays this far below 0, so that one such event costs it nothing.
constexpr double kLevelStep = 0.5;
// A standing queue raises the level at this speed, in units per second, whatever the target is.
constexpr double kOverloadSpeed = 2;
// A site's robots power on together. They spread their boots over this time, and then their first
// requests over one of the next two, by their size.
constexpr Duration kMaxBootDelay = 300ms;
constexpr Duration kSmallRequestSpread = 450ms;
constexpr Duration kLargeRequestSpread = 700ms;
constexpr Duration kMaxProbeInterval = 400ms;
// A round of probes takes about the airtime of a small request, so a long queue gets even fewer.
constexpr Duration kSaturatedProbeInterval = 600ms;
// No brain has answered for this long in an outage.
constexpr Duration kOutageTime = 250ms;
// The delay that robots cause by starting or returning together; a third with spare airtime.
constexpr Duration kSurgeDelay = 72ms;
// No access point with spare airtime queues a packet for this long.
constexpr Duration kLongDelay = 80ms;
// With heavy loss, a standing delay above this is a queue that overflows.
constexpr Duration kOverflowDelay = 12ms;
// The base delay expires after one to two of these.
constexpr Duration kWindowDuration = 15s;
constexpr double kPeriodJitter = 0.1;  // Keeps robots from sending in step.
// A request may occupy the link for this part of the nominal period, and its queue for this long.
constexpr double kMaxTransferFraction = 0.7;
constexpr Duration kMaxBurstTime = 50ms;
// A packet is sent twice above this loss rate, and three times above three times this rate.
constexpr double kAcceptedLossRate = 0.025;
// One loss keeps the rate above this for about 300 requests.
constexpr double kRecentLossRate = 1e-6;

double divide_durations(Duration dividend, Duration divisor) {
  return to_seconds(dividend) / to_seconds(divisor);
}

Duration compute_first_request_spread(const RobotOptions& options) {
  const std::size_t bytes = options.min_observation_bytes.value_or(options.observation_bytes);
  return bytes > kMinMtuPacketBytes ? kLargeRequestSpread : kSmallRequestSpread;
}

}  // namespace

LinkController::LinkController(const RobotOptions& options, std::uint64_t random_seed)
    : monitor_(/*max_jitter=*/options.horizon / 12),
      demand_(options),
      horizon_(options.horizon),
      random_(random_seed),
      boot_delay_(random_.draw_duration(0ns, kMaxBootDelay)),
      first_request_delay_(kMaxBootDelay - boot_delay_ +
                           random_.draw_duration(0ns, compute_first_request_spread(options))),
      level_(options.observation_bytes > kMinMtuPacketBytes ? demand_.get_min_rate_level()
                                                            : LinkDemand::kIdleLevel / 2),
      min_surge_delay_(options.min_observation_bytes.value_or(options.observation_bytes) >
                                   kLargeRequestBytes &&
                               demand_.get_nominal_period() > kOutageTime
                           ? kSurgeDelay * 3 / 2
                           : kSurgeDelay / 3),
      surge_delay_(std::max(min_surge_delay_,
                            options.observation_bytes > kMinMtuPacketBytes ? kSurgeDelay : 0ns)) {}

void LinkController::record_uplink(RobotTime now, const Endpoint& destination,
                                   const proto::UplinkMessage& message) {
  start_time_ = start_time_.value_or(now + first_request_delay_);
  if (message.has_chunk_request()) {
    record_request(now, destination, message.chunk_request());
  } else if (!message.has_probe()) {
    call_factor_ = random_.draw_uniform(0.5, 1.5);
  }
  // The silence of a previous owner, or of the ledger in a later boot, says nothing about the link.
  if (message.has_probe() ? message.probe().withdrawn_sequence() != 0
                          : !message.has_boot_request() || has_limits_) {
    return;
  }
  probe_time_ = probe_time_.value_or(now);
  // Until the first reply, the route may be a long one.
  const Duration round_trip =
      monitor_.get_base_delay() > 0ns ? monitor_.get_base_delay() : kMaxProbeInterval;
  if (std::exchange(silent_time_, now - *probe_time_ - round_trip) < kOutageTime &&
      silent_time_ >= kOutageTime) {
    // Small requests go on during an outage, and would sustain the collapse of a nearly full cell.
    const bool is_loaded =
        stall_time_ ||
        (monitor_.is_request_large() ? level_ > LinkDemand::kIdleLevel / 2
                                     : !has_spare_airtime() || recovery_progress_ < kBusyProgress);
    stall_time_ = is_loaded ? std::optional(now) : std::nullopt;
    // The brains or the ledger may be what is silent, so silence alone sheds no robot.
    if (is_loaded || !has_spare_airtime()) {
      change_level(std::clamp(demand_.get_min_rate_level() - level_, 0.0, kLevelStep));
    }
  }
  if (silent_time_ >= kOutageTime) {
    // A robot returns alone from a roaming gap.
    const bool may_be_gap = can_yield_size() && silent_time_ < 3 * kOutageTime;
    surge_delay_ = std::max(min_surge_delay_, stall_time_ && !may_be_gap ? kSurgeDelay : 0ns);
  }
}

void LinkController::record_request(RobotTime now, const Endpoint& destination,
                                    const proto::ChunkRequest& request) {
  activity_ = request.activity() == proto::ACTIVITY_IDLE ? Activity::kIdle : Activity::kActive;
  period_factor_ = random_.draw_uniform(1 - kPeriodJitter, 1);
  epoch_ = request.grant().epoch();
  monitor_.record_request(now, destination, request);
  // A full queue drops a fragment of almost every large request, and its delay no longer grows.
  if (monitor_.get_consecutive_loss_count() > 1 && monitor_.is_request_large()) {
    change_level(kLevelStep);
    recovery_progress_ = kStoppedRecovery;
  }
}

void LinkController::record_downlink(RobotTime now, const Endpoint& source,
                                     const proto::DownlinkMessage& message) {
  probe_time_.reset();
  silent_time_ = {};
  const auto record_reply = [&](const auto& reply) {
    // A former owner's reply can name a request that it never received, and precede the true reply.
    if (reply.epoch() != epoch_) {
      return;
    }
    if (const auto delay =
            monitor_.record_reply(now, reply.sequence(), reply.schedule(), message.has_chunk())) {
      const bool is_first_reply = !std::exchange(has_limits_, true);
      demand_.update_limits(reply.schedule(), is_first_reply ? 0 : level_);
      level_ = is_first_reply ? std::min(level_, demand_.get_min_rate_level()) : level_;
      handle_sample(now, *delay);
    }
  };
  if (message.has_chunk()) {
    record_reply(message.chunk());
  } else if (message.has_go_local()) {
    record_reply(message.go_local());
  } else if (const auto delay = monitor_.record_probe_reply(now, source, message.probe_reply())) {
    // A probe's round trip includes any pause of the brain, so the integral term ignores it.
    record_delay(now, *delay);
  }
}

void LinkController::record_delay(RobotTime now, Duration delay) {
  if (delay < kLongDelay) {
    stall_time_.reset();
  } else if (delay >= std::min(horizon_ / 2, kMaxProbeInterval) || !has_limits_) {
    stall_time_ = stall_time_.value_or(now);
  }
  confirmed_delay_ = std::min(std::exchange(newest_delay_, delay), delay);
  const Duration elapsed = std::min(now - std::exchange(delay_time_, now), kMaxProbeInterval);
  if (has_standing_queue()) {
    const double max_level = std::min(get_max_queue_level(), demand_.get_shedding_level() + 1);
    change_level(std::clamp(max_level - level_, 0.0, kOverloadSpeed * to_seconds(elapsed)));
    recovery_progress_ = kStoppedRecovery;
  } else if (delay < kLongDelay) {
    // P4 applies as soon as a disturbance ends. A lasting overload adds a step each time.
    level_ = std::min(level_, std::max(unqueued_level_ + kLevelStep, demand_.get_shedding_level()));
    unqueued_level_ = level_;
  }
  update_base_delay(now, delay);
}

void LinkController::handle_sample(RobotTime now, Duration queueing_delay) {
  // An outage says nothing about the queue.
  const Duration max_elapsed = std::max(demand_.get_period(level_, activity_), horizon_ / 2);
  const Duration elapsed = std::min(now - sample_time_.value_or(now), max_elapsed);
  const double weight = divide_durations(elapsed, elapsed + kSmoothingTime);
  const Duration delay = std::min(queueing_delay, horizon_ / 2);
  const Duration jitter = monitor_.get_jitter();
  sample_time_ = now;
  is_reply_delayed_ = delay > kLongDelay - jitter;
  record_delay(now, delay);
  mean_delay_ += scale_duration(delay - mean_delay_, weight);
  peak_delay_ =
      std::max(delay - 3 * jitter,
               scale_duration(peak_delay_, 1 - divide_durations(elapsed, elapsed + kMemoryTime)));
  surge_delay_ = scale_duration(surge_delay_, 1 - weight);

  const Duration target = compute_target_delay();
  const double recovery_speed = update_recovery(elapsed, target);
  const Duration lasting_delay = delay - std::clamp(delay, 0ns, 2 * surge_delay_);
  const double error = divide_durations(lasting_delay, target) - 1;
  const double old_level = level_;
  change_level(std::min(
      to_seconds(elapsed) * (std::min(kIntegralGain * error, 1.0) - recovery_speed), kLevelStep));
  level_ = std::min(level_, std::max(old_level, get_max_queue_level()));
  const Duration excess_delay = std::max(predict_delay() - target - jitter, 0ns);
  const Duration period = demand_.get_period(level_, Activity::kActive);
  proportional_level_ = kProportionalGain * std::log2(1 + divide_durations(excess_delay, period));
}

// A queue drains when its senders yield, and otherwise grows or overflows. A steady delay that
// outlasts two halvings of the demand without a loss is the path's, as after a change of route. So
// is one that outlasts the lowest demand, or a stall.
void LinkController::update_base_delay(RobotTime now, Duration delay) {
  if (std::chrono::abs(delay - steady_delay_) >
      steady_delay_ / 8 + 4 * monitor_.get_jitter() + 1ms) {
    steady_delay_ = delay;
    steady_level_ = level_;
    steady_time_ = now;
    steady_count_ = 0;
  }
  steady_level_ = std::min(steady_level_, level_);
  ++steady_count_;
  const bool is_lossless = !monitor_.has_recent_loss() && steady_count_ > 4 &&
                           level_ >= std::min(steady_level_ + 2, demand_.get_min_rate_level());
  const bool has_lowest_demand =
      level_ > demand_.get_max_level() - kLevelStep && steady_count_ > 16;
  const bool has_stall = is_stalled(now) && has_limits_ && !monitor_.has_heavy_loss();
  // Probes that are in flight together meet the same queue. The bound on the whole round trip keeps
  // a growing queue from entering the base delay in several steps.
  const bool may_be_path = has_steady_delay() && now >= steady_time_ + steady_delay_ / 2 &&
                           monitor_.get_round_trip() < horizon_ / 2;
  if (may_be_path && (is_lossless || has_lowest_demand || has_stall)) {
    monitor_.reset_base_delay();
    stall_time_.reset();
    level_ = has_lowest_demand ? level_ : std::min(level_, unqueued_level_);
    steady_delay_ = {};
  }
  if (now > window_time_ + kWindowDuration) {
    monitor_.start_window();
    window_time_ = now;
  }
}

double LinkController::update_recovery(Duration elapsed, Duration target) {
  // A threshold would let the samples' noise stop some robots early and others far too late.
  const Duration delay = mean_delay_ - std::max(monitor_.get_jitter() - 2 * kTargetDelay, 0ns);
  const double excess =
      monitor_.has_jitter() ? std::max(divide_durations(delay, target) - 0.4, 0.0) : 0;
  recovery_progress_ = std::clamp(recovery_progress_ + divide_durations(elapsed, kMemoryTime) -
                                      kRecoveryDecayRate * excess * to_seconds(elapsed),
                                  kStoppedRecovery, 1.0);
  const double progress = std::max(recovery_progress_, 0.0);
  if (level_ > demand_.get_min_size_level() && level_ < demand_.get_full_rate_level()) {
    return progress * kRecoverySpeed + kLevelDecayRate * (level_ - demand_.get_min_size_level());
  }
  return progress *
         (demand_.limits_large_requests(level_) ? kLargeRequestRecoverySpeed : kRecoverySpeed);
}

// A longer delay makes every chunk useless, whatever its cause.
bool LinkController::has_steady_delay() const {
  return steady_count_ > 2 && steady_delay_ > kOverflowDelay && steady_delay_ < horizon_ / 2;
}

// A delay that may be a longer path's sheds no robot.
double LinkController::get_max_queue_level() const {
  return has_steady_delay() && !monitor_.has_heavy_loss() ? demand_.get_shedding_level()
                                                          : demand_.get_max_level();
}

void LinkController::change_level(double change) {
  level_ = std::clamp(level_ + change, -kLevelStep, demand_.get_max_level());
}

// The proportional term sheds no robot.
double LinkController::get_level() const {
  return std::clamp(demand_.get_min_rate_level(), level_, level_ + proportional_level_);
}

// Large requests make a FIFO queue fluctuate long before it is full, which shows as jitter.
Duration LinkController::compute_target_delay() const {
  const double fraction = std::clamp(level_ / demand_.get_min_rate_level(), 0.0, 1.0);
  const bool is_large = demand_.get_nominal_bytes() > kLargeRequestBytes;
  const double doubling_count = kTargetDoublingCount * fraction * fraction * fraction +
                                std::max(level_ - demand_.get_min_rate_level(), 0.0);
  const Duration jitter = monitor_.get_jitter();
  const Duration nominal_target = std::max(is_large ? kTargetDelay : 2 * kTargetDelay, jitter / 2);
  return std::max(
      std::min(scale_duration(nominal_target, std::exp2(doubling_count)), kLongDelay / 2),
      is_large && level_ < LinkDemand::kIdleLevel ? jitter * 3 / 2 : jitter);
}

// One sample counts at once as far as jitter cannot explain it.
Duration LinkController::predict_delay() const {
  const Duration noise = 8 * std::max(kTargetDelay, monitor_.get_jitter());
  return std::max({mean_delay_ + surge_delay_, newest_delay_ - noise, 0ns});
}

bool LinkController::has_standing_queue() const {
  return monitor_.get_standing_delay() > (monitor_.has_heavy_loss() ? kOverflowDelay : kLongDelay);
}

// An overloaded cell gives few samples, and its delay also inflates the measured jitter.
bool LinkController::is_saturated() const {
  const Duration max_delay =
      kLongDelay + (recovery_progress_ > 0 ? std::min(3 * monitor_.get_jitter(), kLongDelay) : 0ns);
  return has_standing_queue() || (!has_spare_airtime() && monitor_.get_recent_delay() > max_delay);
}

// A collapsed cell delivers no reply, so it cannot be told from an outage.
bool LinkController::may_be_collapsed() const { return silent_time_ >= kOutageTime && stall_time_; }

bool LinkController::is_congested() const {
  return is_saturated() || (!has_spare_airtime() && predict_delay() > 4 * compute_target_delay());
}

Duration LinkController::get_min_period(Activity activity) const {
  // A shed robot must return within P4's limit once the overload has ended.
  Duration period = std::min(demand_.get_period(get_level(), activity),
                             kRecoveryTimeLimit - kMaxRecoveryStep -
                                 std::min(monitor_.get_base_delay(), kMaxProbeInterval));
  // A slow start must not delay the detection of a failed owner.
  if (recovery_progress_ >= kBusyProgress && newest_delay_ < kOverflowDelay &&
      !demand_.limits_large_requests(level_)) {
    period = std::min(period, kMaxProbeInterval);
  }
  return period > demand_.get_nominal_period() ? scale_duration(period, period_factor_) : 0ns;
}

// A robot that is alone on a slow link finds no queue until its requests overlap.
double LinkController::get_max_bytes() const {
  return kMaxTransferFraction * to_seconds(demand_.get_nominal_period()) *
         monitor_.get_bytes_per_second();
}

bool LinkController::is_stalled(RobotTime now) const {
  const bool is_large = has_limits_ ? monitor_.is_request_large()
                                    : get_observation_budget(activity_) > kLargeRequestBytes;
  return (is_large || monitor_.get_recent_delay() > horizon_ / 2) && stall_time_ &&
         now < *stall_time_ + kMemoryTime;
}

RobotTime LinkController::get_earliest_request_time(Activity activity) const {
  // A long route leaves less of P4's limit for the first request's delay.
  RobotTime time = start_time_ ? *start_time_ - monitor_.get_base_delay() : RobotTime{};
  if (probe_time_ && !has_spare_airtime() && monitor_.is_request_fragmented() &&
      monitor_.is_reply_awaited()) {
    time = std::max(time, *probe_time_ + 2 * kMaxProbeInterval);
  }
  // Behind a queue, retries must not raise the rate, and a long queue gets time to drain.
  Duration min_gap{};
  if (level_ > demand_.get_shedding_level()) {
    // P4 leaves a shed robot no time to wait another period after a lost or late chunk.
    const bool has_failed = monitor_.is_reply_awaited() || is_reply_delayed_;
    min_gap = monitor_.is_request_large() && (is_saturated() || !has_failed)
                  ? get_min_period(activity) * 3 / 4
                  : kMaxProbeInterval;
  } else if (is_congested()) {
    min_gap = std::max(std::min(get_min_period(Activity::kActive) * 3 / 4, kMaxRecoveryStep),
                       std::min(confirmed_delay_, kMaxProbeInterval));
  }
  return min_gap > 0ns ? std::max(time, monitor_.get_request_time() + min_gap) : time;
}

Duration LinkController::get_queueing_allowance() const {
  const Duration peak_delay = has_spare_airtime() ? 0ns : peak_delay_;
  return std::min(2 * std::max(predict_delay(), peak_delay), get_max_link_delay());
}

// A late start costs an idle robot nothing, and spares a retry when a cell stalls.
Duration LinkController::get_min_start_delay(Activity activity) const {
  const bool may_stall =
      monitor_.is_request_large() ? demand_.limits_large_requests(level_) : !has_spare_airtime();
  return activity == Activity::kIdle && may_stall ? std::min(horizon_, kMaxFailoverTime) * 2 / 5
                                                  : 0ns;
}

// A queue makes all robots' replies overdue at once, and their probes would triple the replies.
Duration LinkController::get_probe_delay() const {
  return has_spare_airtime() || can_yield_size() ? 0ns : kOutageTime;
}

Duration LinkController::get_min_probe_interval() const {
  // A long route leaves less of P4's limit for the wait between probes.
  const Duration base_delay = std::min(monitor_.get_base_delay(), kMaxProbeInterval * 3 / 4);
  if (is_saturated() || (may_be_collapsed() && !has_limits_)) {
    const Duration delay = has_limits_ ? monitor_.get_recent_delay() : kSaturatedProbeInterval;
    return std::clamp(2 * delay, kSaturatedProbeInterval / 2, kSaturatedProbeInterval) -
           base_delay * 3 / 4;
  }
  // A collapse lengthens the interval, slowly at a low level. A gap's end must show at once.
  const Duration collapse_interval =
      level_ > LinkDemand::kIdleLevel * 3 / 4 ? silent_time_ : silent_time_ / 6;
  const Duration outage_interval = may_be_collapsed() ? collapse_interval : kOutageTime;
  Duration interval = silent_time_ >= kOutageTime ? outage_interval : 0ns;
  // Frequent small requests show the end of an outage by themselves.
  if (monitor_.is_request_fragmented() ||
      (!may_be_collapsed() && monitor_.get_request_interval() > kOutageTime / 2)) {
    interval = std::min(interval, demand_.get_period(level_, activity_));
  }
  // A slow policy's period is no limit of the link.
  if (!may_be_collapsed() && !monitor_.is_request_fragmented() && activity_ == Activity::kActive &&
      monitor_.get_request_interval() > kOutageTime) {
    interval = std::min(interval, kOutageTime / 3);
  }
  // Without spare airtime, unanswered probes are more likely to be queued than lost.
  if (probe_time_ && !has_spare_airtime()) {
    // An active robot that has size left to yield loses more by waiting than its probes cost.
    const bool probes_sooner =
        activity_ == Activity::kActive && level_ < demand_.get_min_size_level();
    const double fraction =
        std::min(0.4 + level_ / LinkDemand::kIdleLevel, probes_sooner ? 0.3 : 1.0);
    interval = std::max(
        interval, scale_duration(kOutageTime, fraction) - base_delay - 2 * monitor_.get_jitter());
  }
  interval = std::max({interval, surge_delay_, 2 * std::min(newest_delay_, predict_delay())});
  // No chunk is of use after such a round trip, whether or not it has become the base delay.
  const Duration excess_round_trip =
      std::min(2 * monitor_.get_round_trip() - horizon_, kSaturatedProbeInterval);
  return std::max(std::min(interval, kMaxProbeInterval - base_delay), excess_round_trip);
}

std::size_t LinkController::get_max_seed_probe_count() const {
  if (is_saturated()) {
    return 1;
  }
  return !has_spare_airtime() || may_be_collapsed() ? 2 : SeedSelector::kMaxProbeCount;
}

// A power-on and the end of an outage change every robot's state, and so prompt a call from each.
Duration LinkController::get_min_call_interval(bool is_urgent) const {
  if (!is_full() && (is_urgent || has_spare_airtime() || surge_delay_ < kSurgeDelay / 6)) {
    return 0ns;
  }
  return scale_duration(is_urgent ? kSyncInterval / 2 : kSyncInterval, call_factor_);
}

Duration LinkController::get_pacing_time(std::size_t message_bytes) const {
  const Duration max_time =
      std::min(demand_.get_period(level_, Activity::kActive), get_max_link_delay());
  // A request that exceeds the queue never arrives, so its transfer time stays unknown.
  if (monitor_.get_consecutive_loss_count() > 2) {
    return max_time;
  }
  const double seconds = static_cast<double>(message_bytes) / monitor_.get_bytes_per_second();
  return std::clamp(from_seconds(seconds) - kMaxBurstTime, 0ns, max_time);
}

// While airtime is short, copies of small messages would multiply the traffic that causes the
// losses.
int LinkController::get_copy_count(bool is_loss_costly) const {
  const bool has_yielded =
      recovery_progress_ <= 0 && level_ > LinkDemand::kIdleLevel + kLevelStep &&
      (monitor_.get_jitter() < 4 * kTargetDelay || (mean_delay_ > 2 * monitor_.get_jitter()));
  if ((is_congested() || has_yielded) && !monitor_.is_request_large()) {
    return 1;
  }
  const double loss_rate = monitor_.get_loss_rate();
  // The first of two copies also has half the jitter.
  const bool is_copy_useful =
      has_spare_airtime() && surge_delay_ < kTargetDelay &&
      (monitor_.get_jitter() > horizon_ / 64 || (is_loss_costly && loss_rate > kRecentLossRate));
  return 1 + (is_copy_useful || loss_rate > kAcceptedLossRate ? 1 : 0) +
         (loss_rate > 3 * kAcceptedLossRate ? 1 : 0);
}

// A group repairs one loss, so it should expect a third of one.
std::uint8_t LinkController::get_parity_group_size() const {
  const double max_size = ChannelOptions{}.parity_group_size;
  const double loss_rate = has_spare_airtime() ? monitor_.get_loss_rate() : 0;
  return static_cast<std::uint8_t>(std::ceil(1 / std::max(3 * loss_rate, 1 / max_size)));
}

void LinkController::fill_report(proto::LinkReport& report) const {
  demand_.fill_report(get_level(), get_max_bytes(), report);
  report.set_queueing_delay_us(static_cast<std::uint32_t>(std::max(mean_delay_, 0ns) / 1us));
}

}  // namespace fleetbrain
