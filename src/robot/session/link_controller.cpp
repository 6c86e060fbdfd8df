#include "robot/session/link_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/channel_options.h"
#include "support/common/datagram.h"

namespace fleetbrain {
namespace {

// The queueing delay that counts as congestion. It is above the scheduling jitter of a host, and
// below the shortest queue of an access point.
constexpr Duration kCongestedQueueingDelay = 12ms;
// Below 0, so that one delayed packet costs no rate.
constexpr double kMinLevel = -0.25;
// The gains of the PI controller from the queueing delay to the level, with time in control
// periods.
constexpr double kProportionalGain = 0.6;
constexpr double kIntegralGain = 0.45;
// The queueing delay at which randomly timed camera requests use 85% of a fast access point. The
// target rises toward the minimum demand, so that a robot that has yielded more recovers sooner.
constexpr Duration kTargetDelay = 5ms;
constexpr double kMinTargetFraction = 0.35;  // With smaller observations.
constexpr Duration kMaxDelayError = 4 * kCongestedQueueingDelay;
// A link that loses a higher fraction of large requests is assumed to have a full queue.
constexpr double kMaxOverflowRate = 0.25;
// While the queue stays empty for longer than kSpareAirtimeDelay, the level falls at a speed that
// grows by kRecoveryAcceleration per second.
constexpr Duration kSpareAirtimeDelay = 1s;
constexpr double kRecoveryAcceleration = 0.1;
// Bounds the effect of one sample, and of one mean level from the leader.
constexpr double kMaxLevelStep = 0.5;
// A shed robot tries again after this time, because its probes cannot tell a queue from jitter.
constexpr Duration kMaxSheddingTime = 30s;
// Packets are sent as often as it takes to lose at most this fraction of the messages.
constexpr double kAcceptedLossRate = 0.02;
constexpr int kMaxCopyCount = 3;

static_assert(kIntegralGain < kProportionalGain, "the queue would oscillate");
static_assert(2 * kTargetDelay < kCongestedQueueingDelay);

double limit_step(double change) { return std::clamp(change, -kMaxLevelStep, kMaxLevelStep); }

}  // namespace

LinkController::LinkController(const RobotOptions& options, double shedding_rank)
    : demand_(options),
      horizon_(options.horizon),
      shedding_rank_(shedding_rank),
      level_(kMinLevel) {
  // Slow start: a site's robots power on together, and none has yet seen the empty queue.
  if (options.observation_bytes >= kLargeMessagePacketCount * kMaxPacketBytes) {
    start_slowly(LinkDemand::kIdleLevel);
  }
}

void LinkController::start_slowly(double level) {
  change_level(level - level_);
  empty_queue_time_ = 4 * kSpareAirtimeDelay;
}

void LinkController::record_uplink(RobotTime now, const Endpoint& destination,
                                   const proto::UplinkMessage& message) {
  monitor_.record_uplink(now, destination, message);
  if (message.has_chunk_request()) {
    const Activity activity = message.chunk_request().activity() == proto::ACTIVITY_IDLE
                                  ? Activity::kIdle
                                  : Activity::kActive;
    if (const double level = get_level(activity); level > level_) {
      start_slowly(level);
    }
    request_activity_ = activity;
  }
  if (message.has_probe()) {
    silence_time_ = silence_time_.value_or(now);
    // All robots of the access point will return at once, each with a request, probes and a sync.
    // That adds little to fragmented requests, so only their present congestion counts.
    const bool may_congest =
        has_been_congested_ && (level_ > 0 || !monitor_.is_request_fragmented());
    if (may_congest && now - *silence_time_ > horizon_ / 4 &&
        !std::exchange(is_after_outage_, true)) {
      change_level(std::clamp(demand_.get_min_size_level() - level_, 0.0, kMaxLevelStep));
    }
  }
}

void LinkController::record_downlink(RobotTime now, const Endpoint& source,
                                     const proto::DownlinkMessage& message) {
  silence_time_.reset();
  if (message.sync_reply().has_mean_congestion_level()) {
    follow_mean_level(now, message.sync_reply().mean_congestion_level());
  }
  if (const auto sample = monitor_.record_downlink(now, source, message)) {
    demand_.update_limits(message.has_chunk() ? message.chunk().schedule()
                                              : message.go_local().schedule());
    handle_queue_sample(now, *sample);
  }
  while (const auto delivery = monitor_.poll_delivery()) {
    handle_delivery(*delivery);
  }
  update_shedding(now);
}

// Requests that take more airtime need a longer queue to fill the link. The robot's own size cannot
// lower the target: the robot that has yielded most would yield more.
Duration LinkController::get_target_delay() const {
  const double size_fraction =
      std::max(std::pow(demand_.get_size_fraction(mean_level_), 1.5), kMinTargetFraction);
  const Duration transfer_delay =
      std::min(2 * (monitor_.get_transfer_time() - kTargetDelay), kMaxDelayError / 3);
  const double yielded_fraction = std::clamp(level_ / demand_.get_min_rate_level(), 0.0, 1.0);
  return scale_duration(std::max(kTargetDelay, transfer_delay),
                        size_fraction * (1 + std::pow(yielded_fraction, 3) / 2));
}

// The queueing delay that the controller acts on.
Duration LinkController::interpret_sample(RobotTime now,
                                          const LinkMonitor::QueueSample& sample) const {
  // A robot that has started behind a full queue takes its delay for the path's.
  if (sample.is_probe ? sample.follows_lost_probe && is_shed(now)
                      : overflow_rate_ > kMaxOverflowRate) {
    return std::max(sample.queueing_delay, kMaxDelayError);
  }
  if (!sample.is_probe || !is_shed(now)) {
    return sample.queueing_delay;
  }
  // A shed robot has only probes, to which a fluctuating queue looks like jitter. Real jitter has
  // lengthened the transfer of its large requests.
  const Duration jitter =
      std::clamp(monitor_.get_transfer_time() - kCongestedQueueingDelay, 0ns, kMaxDelayError);
  return std::max(monitor_.get_queue().get_excess_delay() - jitter, 0ns);
}

void LinkController::handle_queue_sample(RobotTime now, const LinkMonitor::QueueSample& sample) {
  queueing_delay_ = sample.queueing_delay;
  is_after_outage_ = is_after_outage_ && sample.is_probe;
  const Duration delay = interpret_sample(now, sample);
  const Duration target = get_target_delay();
  const double period_s = to_seconds(demand_.get_control_period(level_));

  const double previous_speed = get_recovery_speed();
  empty_queue_time_ = delay < target / 2 ? empty_queue_time_ + sample.elapsed : 0ns;
  // A queue shows about two periods after the recovery has passed the link's capacity.
  change_level(std::max(previous_speed - get_recovery_speed(), 0.0) * 2 * period_s);

  unapplied_time_ += sample.elapsed;
  // Probes follow a late reply, and the first to return has the least delay.
  if (sample.is_probe && !is_shed(now) && !is_congested()) {
    return;
  }
  const Duration growth = delay - std::exchange(applied_delay_, delay);
  // The integral must not wind up while a long queue drains.
  const Duration max_error = growth < -kCongestedQueueingDelay ? 0ns : kMaxDelayError;
  const double speed =
      kIntegralGain * to_seconds(std::min(delay - target, max_error)) / (period_s * period_s) -
      get_recovery_speed();
  const double change = (limit_step(speed * to_seconds(std::exchange(unapplied_time_, {})) +
                                    kProportionalGain * to_seconds(growth) / period_s));
  change_level(change);
  check_standing_delay(now, change);
  has_been_congested_ |= is_congested() && level_ > 0;
}

// A queue drains once its senders have yielded one unit of the level. A delay that remains constant
// is the path's, as after a change of route.
void LinkController::check_standing_delay(RobotTime now, double level_change) {
  QueueEstimator& queue = monitor_.get_queue();
  standing_level_change_ = std::max(standing_level_change_ + level_change, 0.0);
  if (standing_level_change_ == 0 || overflow_rate_ > kMaxOverflowRate ||
      !queue.is_delay_constant(kCongestedQueueingDelay, monitor_.is_request_large())) {
    queue.reset_standing_delay();
    standing_time_ = now;
  } else if (standing_level_change_ > 1 && now > standing_time_ + 2 * kSpareAirtimeDelay) {
    queue.accept_standing_delay();
    standing_level_change_ = 0;
  }
}

double LinkController::get_recovery_speed() const {
  const double speed = kRecoveryAcceleration * to_seconds(empty_queue_time_ - kSpareAirtimeDelay);
  return level_ > 0 ? std::max(speed, 0.0) : 0;
}

void LinkController::handle_delivery(const LinkMonitor::Delivery& delivery) {
  consecutive_loss_count_ = delivery.received_copy_count == 0 ? consecutive_loss_count_ + 1 : 0;
  const bool is_overflow = consecutive_loss_count_ > 0 && monitor_.is_request_large();
  overflow_rate_ += ((is_overflow ? 1 : 0) - overflow_rate_) / 8;
  // A full queue drops a fragment of almost every large request, and its delay no longer changes.
  // Halving the distance to the minimum demand also brings the robots' levels together.
  // A roaming gap also loses two requests, so a robot with spare airtime waits for a third.
  if (consecutive_loss_count_ > (has_spare_airtime() && !is_congested() ? 2 : 1) &&
      (monitor_.is_request_large() || (is_congested() && level_ > 0))) {
    const double min_step = consecutive_loss_count_ > 2 ? kMaxLevelStep : 0;
    change_level(std::max((demand_.get_min_rate_level() - level_) / 2, min_step));
    empty_queue_time_ = {};
  }
  if (!is_congested()) {
    // A single reply is also missing if its request was lost, so it stands for two packets.
    const double missing_count =
        std::max(delivery.expected_copy_count - delivery.received_copy_count, 0);
    loss_rate_ += (missing_count / std::max(delivery.expected_copy_count, 2) - loss_rate_) / 32;
  }
}

// The mean is about one sync old, so it is compared with the level at the previous sync. A robot
// that finds no queue is on another access point than its label says, and does not yield.
void LinkController::follow_mean_level(RobotTime now, double mean_level) {
  if (now < sync_time_ + 800ms || !std::isfinite(mean_level)) {
    return;
  }
  const double difference = mean_level - (now < sync_time_ + 2400ms ? sync_level_ : level_);
  if (difference < 0 || empty_queue_time_ < kSpareAirtimeDelay) {
    change_level(limit_step(difference / 2));
  }
  mean_level_ = mean_level;
  sync_time_ = now;
  sync_level_ = level_;
}

void LinkController::update_shedding(RobotTime now) {
  if (level_ < LinkDemand::kIdleLevel && !shedding_end_time_) {
    return;
  }
  const double min_rate_level = demand_.get_min_rate_level();
  if (empty_queue_time_ >= kSpareAirtimeDelay || now > shedding_end_time_.value_or(now)) {
    level_ = std::min(level_, min_rate_level);
  }
  // Probes would save little of the airtime of small requests.
  const double fraction = (level_ - min_rate_level) / LinkDemand::kSheddingRange;
  if (fraction <= shedding_rank_ * 3 / 4 || !monitor_.is_request_large()) {
    shedding_end_time_.reset();
  } else if (fraction > shedding_rank_ && !shedding_end_time_) {
    shedding_end_time_ = now + scale_duration(kMaxSheddingTime, 1 - shedding_rank_ / 2);
  }
}

void LinkController::change_level(double change) {
  level_ = std::clamp(level_ + change, kMinLevel, demand_.get_max_level());
}

bool LinkController::is_congested() const { return queueing_delay_ >= kCongestedQueueingDelay; }

// On a slow link, an idle robot finds no queue although its own active demand would not fit.
double LinkController::get_level(Activity activity) const {
  const bool is_activation = activity == Activity::kActive && request_activity_ == Activity::kIdle;
  return is_activation ? demand_.find_activation_level(level_, monitor_.get_transfer_time())
                       : level_;
}

bool LinkController::admits_request(RobotTime now, Activity activity) const {
  // An extra request must neither queue behind the previous one, nor retry into a full queue.
  const bool is_overflowing = consecutive_loss_count_ > (is_congested() ? 0 : 1);
  const Duration min_gap = is_overflowing
                               ? get_min_period(Activity::kActive)
                               : std::min(monitor_.get_transfer_time(), get_min_period(activity));
  if (level_ > LinkDemand::kIdleLevel && now < monitor_.get_request_time() + min_gap * 3 / 4) {
    return false;
  }
  // The request and its reply each wait in the queue.
  return 2 * queueing_delay_ < horizon_ && (activity == Activity::kActive || !is_shed(now));
}

Duration LinkController::predict_queueing_delay() const {
  const Duration delay =
      has_spare_airtime() ? queueing_delay_ : monitor_.get_queue().get_excess_delay();
  return is_after_outage_ ? std::max(delay, 3 * kCongestedQueueingDelay) : delay;
}

Duration LinkController::get_queueing_allowance() const {
  return std::min(3 * predict_queueing_delay(), horizon_ / 2);
}

// Probes are negligible beside fragmented requests, which wait for their replies after an outage.
Duration LinkController::get_min_probe_interval() const {
  const Duration delay =
      monitor_.is_request_fragmented() ? queueing_delay_ : 2 * get_queueing_allowance();
  return std::min<Duration>(delay, kSpareAirtimeDelay / 4);
}

bool LinkController::has_spare_airtime() const { return level_ < -kMinLevel; }

int LinkController::get_copy_count() const {
  int count = 1;
  for (double loss_rate = loss_rate_; loss_rate > kAcceptedLossRate && count < kMaxCopyCount;
       ++count) {
    loss_rate *= loss_rate_;
  }
  // Even 1% of lost chunks sets the 99th percentile of the plan's age.
  const bool is_copy_cheap = monitor_.is_request_fragmented() || !has_been_congested_;
  return std::max(count, is_copy_cheap && loss_rate_ > 0 ? 2 : 1);
}

int LinkController::get_request_copy_count() const {
  return has_spare_airtime() && !monitor_.is_request_fragmented() ? get_copy_count() : 1;
}

// A copy of the reply costs less airtime than the retry of a fragmented request.
int LinkController::get_reply_copy_count() const {
  return has_spare_airtime() || monitor_.is_request_fragmented() ? get_copy_count() : 1;
}

// A group repairs one loss, so it should expect a third of one.
std::uint8_t LinkController::get_parity_group_size() const {
  const double max_size = ChannelOptions{}.parity_group_size;
  const double size = has_spare_airtime() ? 1 / std::max(3 * loss_rate_, 1 / max_size) : max_size;
  return static_cast<std::uint8_t>(std::ceil(size));
}

void LinkController::fill_report(proto::LinkReport& report) const {
  demand_.fill_report(level_, report);
  report.set_queueing_delay_us(static_cast<std::uint32_t>(queueing_delay_ / 1us));
  report.set_congestion_level(static_cast<float>(std::max(level_, 0.0)));
}

}  // namespace fleetbrain
