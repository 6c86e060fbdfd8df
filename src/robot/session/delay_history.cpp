#include "robot/session/delay_history.h"

#include <algorithm>
#include <utility>

namespace fleetbrain {
namespace {

constexpr Duration kSmoothingTime = 400ms;
constexpr double kEnvelopeDecayFactor = 0.7;
constexpr Duration kNoiseFloorTime = 3s;
// A cell that is full at the minimum demand must not pass for a noisy path.
constexpr Duration kMaxNoiseFloor = 4ms;

double compute_smoothing_weight(Duration elapsed, Duration time_constant) {
  return to_seconds(elapsed) / to_seconds(elapsed + time_constant);
}

}  // namespace

double DelayHistory::compute_weight(Duration elapsed) {
  return compute_smoothing_weight(elapsed, kSmoothingTime);
}

void DelayHistory::record_reply(Duration delay) {
  standing_ = std::min(std::exchange(newest_, delay), delay);
}

Duration DelayHistory::limit_rise(Duration delay, Duration max_rise) {
  const Duration limited_delay = std::min(delay, envelope_ + max_rise);
  envelope_ = std::max(limited_delay, scale_duration(envelope_, kEnvelopeDecayFactor));
  return limited_delay;
}

void DelayHistory::add_sample(Duration elapsed, Duration delay, Duration jitter) {
  sampled_time_ += elapsed;
  if (sampled_time_ < kNoiseFloorTime) {
    initial_sum_ += delay;
    ++initial_count_;
  }
  mean_ += scale_duration(delay - mean_, compute_weight(elapsed));
  long_term_mean_ +=
      scale_duration(delay - long_term_mean_, compute_smoothing_weight(elapsed, kMemoryTime / 2));
  peak_ = std::max(delay - 3 * jitter,
                   scale_duration(peak_, 1 - compute_smoothing_weight(elapsed, kMemoryTime)));
}

Duration DelayHistory::get_noise_floor() const {
  return std::clamp(initial_sum_ / std::max(initial_count_, 1), 0ns, kMaxNoiseFloor);
}

}  // namespace fleetbrain
