#include "brain/transport/read_pacer.h"

#include <algorithm>

namespace fleetbrain {

void ReadPacer::record_read(BrainTime now, std::size_t packet_count, bool is_empty) {
  read_time_ = now;
  has_backlog_ = !is_empty;
  if (now >= window_end_time_) {
    window_end_time_ = now + kRateWindow;
    window_packet_count_ = 0;
  }
  window_packet_count_ += packet_count;
  if (window_packet_count_ > kHighRatePacketCount) {
    high_rate_end_time_ = now + kHighRateDuration;
  }
}

std::optional<BrainTime> ReadPacer::get_next_read_time(BrainTime now, bool are_workers_busy) const {
  if (has_backlog_ && !are_workers_busy) {
    return std::nullopt;
  }
  if (is_rate_high(now)) {
    return read_time_ + (are_workers_busy ? kRateWindow : kHighRateInterval);
  }
  return are_workers_busy ? std::optional(read_time_ + kMaxDeferral) : std::nullopt;
}

bool ReadPacer::should_read_after_batch(BrainTime now) const {
  return !is_rate_high(now) || has_backlog_ || now >= read_time_ + kHighRateInterval;
}

// Robots that get no chunk probe several times per request, which must not displace the requests.
ReadLimits ReadPacer::get_limits(BrainTime now) const {
  const std::size_t count = std::max(max_batch_size_, 2 * kHighRatePacketCount);
  return is_rate_high(now) ? ReadLimits{count / 4, count, kHighRateAgeLimit} : ReadLimits{};
}

}  // namespace fleetbrain
