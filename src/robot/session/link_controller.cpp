#include "robot/session/link_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/channel_options.h"
#include "support/common/datagram.h"

namespace fleetbrain {
namespace {

// Below 0, so that one delayed packet costs no rate.
constexpr double kMinLevel = -0.25;
// The gains of the PI controller from the queueing delay to the level, with time in control
// periods.
constexpr double kProportionalGain = 0.6;
constexpr double kIntegralGain = 0.06;
// The target delay, as a fraction of kCongestedQueueingDelay, rises from the first to the second
// between nominal and minimum demand. A robot that has yielded more therefore recovers sooner.
constexpr double kMinTargetFraction = 0.15;
constexpr double kMaxTargetFraction = 0.75;
// While the queue stays empty for longer than kSpareAirtimeDelay, the level falls at a speed that
// grows by kRecoveryAcceleration per second.
constexpr Duration kSpareAirtimeDelay = 1s;
constexpr double kRecoveryAcceleration = 0.1;
// Bounds the effect of one sample, and of one mean level from the leader.
constexpr double kMaxLevelStep = 0.5;
// A shed robot tries again after this time, because its probes cannot tell a queue from jitter.
constexpr Duration kMaxSheddingTime = 10s;
// Packets are sent as often as it takes to lose at most this fraction of the messages.
constexpr double kAcceptedLossRate = 0.02;
constexpr int kMaxCopyCount = 3;

static_assert(kIntegralGain < kProportionalGain * kProportionalGain, "the queue would oscillate");
static_assert(kMinTargetFraction < kMaxTargetFraction && kMaxTargetFraction < 1);

double limit_step(double change) { return std::clamp(change, -kMaxLevelStep, kMaxLevelStep); }

}  // namespace

LinkController::LinkController(const RobotOptions& options, double shedding_rank)
    : demand_(options),
      horizon_(options.horizon),
      shedding_rank_(shedding_rank),
      level_(kMinLevel) {
  // Slow start: a site's robots power on together, and none has yet seen the empty queue.
  if (options.observation_bytes > 4 * kMaxPacketBytes) {
    level_ = LinkDemand::kIdleLevel;
    empty_queue_time_ = 4 * kSpareAirtimeDelay;
  }
}

void LinkController::record_downlink(RobotTime now, const Endpoint& source,
                                     const proto::DownlinkMessage& message) {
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

void LinkController::handle_queue_sample(RobotTime now, const LinkMonitor::QueueSample& sample) {
  queueing_delay_ = sample.queueing_delay;
  const Duration delay = is_shed(now) ? monitor_.get_uplink_excess_delay() : queueing_delay_;
  const double yielded_fraction = std::clamp(level_ / demand_.get_min_rate_level(), 0.0, 1.0);
  const Duration target = scale_duration(
      kCongestedQueueingDelay, std::lerp(kMinTargetFraction, kMaxTargetFraction, yielded_fraction));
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
  const Duration max_error = growth < -kCongestedQueueingDelay ? 0ns : 4 * kCongestedQueueingDelay;
  const double speed =
      kIntegralGain * to_seconds(std::min(delay - target, max_error)) / (period_s * period_s) -
      get_recovery_speed();
  change_level(limit_step(speed * to_seconds(std::exchange(unapplied_time_, {})) +
                          kProportionalGain * to_seconds(growth) / period_s));
}

double LinkController::get_recovery_speed() const {
  const double speed = kRecoveryAcceleration * to_seconds(empty_queue_time_ - kSpareAirtimeDelay);
  return level_ > 0 ? std::max(speed, 0.0) : 0;
}

void LinkController::handle_delivery(const LinkMonitor::Delivery& delivery) {
  consecutive_loss_count_ = delivery.received_copy_count == 0 ? consecutive_loss_count_ + 1 : 0;
  // A full queue drops a fragment of almost every large request, and its delay no longer changes.
  // Halving the distance to the minimum demand also brings the robots' levels together.
  if (consecutive_loss_count_ > 1 && (monitor_.is_request_fragmented() || is_congested())) {
    change_level(
        std::max((demand_.get_min_rate_level() - level_) / 2, LinkDemand::kSheddingRange / 5));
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
  sync_time_ = now;
  sync_level_ = level_;
}

void LinkController::update_shedding(RobotTime now) {
  if (level_ < LinkDemand::kIdleLevel && !shedding_end_time_) {
    return;
  }
  const double min_rate_level = demand_.get_min_rate_level();
  if (empty_queue_time_ >= kSpareAirtimeDelay || now > shedding_end_time_.value_or(now) ||
      level_ < min_rate_level - LinkDemand::kSheddingRange / 2) {
    level_ = std::min(level_, min_rate_level);
    shedding_end_time_.reset();
  } else if (!shedding_end_time_ && monitor_.is_request_fragmented() &&
             level_ > min_rate_level + shedding_rank_ * LinkDemand::kSheddingRange) {
    shedding_end_time_ = now + kMaxSheddingTime;
  }
}

void LinkController::change_level(double change) {
  level_ = std::clamp(level_ + change, kMinLevel, demand_.get_max_level());
}

bool LinkController::admits_request(RobotTime now, Activity activity) const {
  // The request and its reply each wait in the queue.
  return 2 * queueing_delay_ < horizon_ && (activity == Activity::kActive || !is_shed(now));
}

Duration LinkController::get_queueing_allowance() const {
  return std::min(3 * queueing_delay_, horizon_ / 2);
}

Duration LinkController::get_min_probe_interval() const {
  return std::min<Duration>(4 * queueing_delay_, kSpareAirtimeDelay / 4);
}

bool LinkController::has_spare_airtime() const { return level_ < -kMinLevel; }

int LinkController::get_copy_count() const {
  int count = 1;
  for (double loss_rate = loss_rate_; loss_rate > kAcceptedLossRate && count < kMaxCopyCount;
       ++count) {
    loss_rate *= loss_rate_;
  }
  return count;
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
