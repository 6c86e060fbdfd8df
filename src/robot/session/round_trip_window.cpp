#include "robot/session/round_trip_window.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "protocol/recovery_limit.h"

namespace fleetbrain {
namespace {

constexpr Duration kSampleLifetime = 30s;
// Each estimate exceeds the samples of the last kRecentTime by at most this much for each of its
// jitter counts, so a disturbance that has ended cannot delay the recovery.
constexpr Duration kRecentTime = 500ms;
constexpr Duration kMaxJitter = 30ms;
// Assumed for each sample that the window lacks.
constexpr Duration kInitialJitter = 3ms;
// Mean jitters above the mean round trip. For an exponential tail, n of them leave exp(-n - 1).
constexpr double kLikelyJitterCount = 4;
constexpr double kSafeJitterCount = 8;
// Covers late timers and thread wake-ups, which are too rare for a window of samples.
constexpr Duration kSchedulingSlack = 3ms;

}  // namespace

void RoundTripWindow::expect_round_trip(Duration round_trip) {
  if (!has_sample()) {
    return;
  }
  shift_samples(-std::exchange(unconfirmed_rise_, 0ns));
  if (round_trip > likely_round_trip_) {
    unconfirmed_rise_ =
        round_trip - std::midpoint(min_round_trip_.count(), likely_round_trip_.count()) * 1ns;
    shift_samples(unconfirmed_rise_);
  } else if (round_trip + jitter_ < min_round_trip_) {
    shift_samples(round_trip - min_round_trip_);
  }
}

void RoundTripWindow::shift_samples(Duration offset) {
  for (Sample& sample : samples_) {
    sample.round_trip = std::max(sample.round_trip + offset, 0ns);
  }
  for (Duration* value :
       {&measured_round_trip_, &min_round_trip_, &likely_round_trip_, &safe_round_trip_}) {
    *value += offset;
  }
}

// The jitter is the mean difference between consecutive samples. Unlike a deviation from the mean,
// it does not grow with a queue or with a change of the path.
void RoundTripWindow::add_sample(RobotTime now, Duration round_trip, bool is_in_fallback) {
  if (const Duration rise = std::exchange(unconfirmed_rise_, 0ns); rise > 0ns) {
    shift_samples(-std::clamp(min_round_trip_ - round_trip, 0ns, rise));
  }
  // One sample can measure a pause of the process, so a large rise needs a second one.
  const Duration previous = std::exchange(measured_round_trip_, round_trip);
  if (has_sample()) {
    round_trip = std::min(round_trip, previous + scale_duration(kMaxJitter, kSafeJitterCount));
  }
  samples_[sample_count_++ % samples_.size()] = {now, round_trip};
  Duration total = round_trip;
  Duration total_difference{};
  Duration recent_maximum = min_round_trip_ = round_trip;
  std::int64_t count = 1;
  for (; count < std::ssize(samples_) && get_sample(count).time > now - kSampleLifetime; ++count) {
    const Sample& sample = get_sample(count);
    // Consecutive samples far above the recent ones are from a disturbance that has ended.
    if (sample.time <= now - kRecentTime &&
        std::min(sample.round_trip, get_sample(count + 1).round_trip) >
            recent_maximum + scale_duration(kMaxJitter, kSafeJitterCount)) {
      break;
    }
    total += sample.round_trip;
    total_difference += std::chrono::abs(sample.round_trip - get_sample(count - 1).round_trip);
    min_round_trip_ = std::min(min_round_trip_, sample.round_trip);
    if (sample.time > now - kRecentTime) {
      recent_maximum = std::max(recent_maximum, sample.round_trip);
    }
  }
  const Duration jitter = total_difference / std::max<std::int64_t>(count - 1, 1) +
                          kInitialJitter * (std::ssize(samples_) - count) / std::ssize(samples_);
  jitter_ = std::min(jitter, kMaxJitter);
  if (is_in_fallback) {
    recent_maximum = std::min(recent_maximum, std::max(round_trip, kMaxRecoveryStep));
  }
  const auto estimate = [&](double jitter_count) {
    return std::clamp(total / count + scale_duration(jitter, jitter_count), round_trip + jitter_,
                      recent_maximum + scale_duration(kMaxJitter, jitter_count));
  };
  likely_round_trip_ = estimate(kLikelyJitterCount) + 1ms;
  safe_round_trip_ = estimate(kSafeJitterCount) + kSchedulingSlack;
}

}  // namespace fleetbrain
