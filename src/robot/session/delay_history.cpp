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
// The queue of a cell that has just become full. It forms within two periods.
constexpr Duration kFullCellDelay = 90ms;
// A delay counts as that queue once it exceeds the jitter's tail by this many jitters.
constexpr double kFullCellJitterCount = 4;
constexpr Duration kMinJitter = 2ms;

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

// A margin that follows the queue is too short for as long as the queue grows. One that follows the
// peak stays long for seconds after each stall of a host.
Duration DelayHistory::predict_cell_queue(Duration jitter, bool is_video) const {
  // A queue enlarges video frames, so with them a short one that lasts is a warning too.
  const double fraction = to_seconds(std::max(newest_ - 3 * jitter, is_video ? 2 * mean_ : 0ns)) /
                          (kFullCellJitterCount * to_seconds(std::max(jitter, kMinJitter)));
  return scale_duration(kFullCellDelay, std::clamp(fraction, 0.0, 1.0));
}

Duration DelayHistory::get_noise_floor() const {
  return std::clamp(initial_sum_ / std::max(initial_count_, 1), 0ns, kMaxNoiseFloor);
}

}  // namespace fleetbrain
