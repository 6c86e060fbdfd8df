#include "brain/transport/read_pacer.h"

namespace fleetbrain {

void ReadPacer::record_read(BrainTime now, const ReadResult& result) {
  read_time_ = now;
  result_ = result;
  if (result.has_bulk_packet) {
    bulk_end_time_ = now + kBulkDuration;
  }
  if (now >= window_end_time_) {
    window_end_time_ = now + kRateWindow;
    window_packet_count_ = 0;
  }
  window_packet_count_ += result.small_packet_count + result.expired_count;
  if (window_packet_count_ > kHighRatePacketCount) {
    high_rate_end_time_ = now + kHighRateDuration;
  }
}

std::optional<BrainTime> ReadPacer::get_next_read_time(BrainTime now) const {
  if (result_.has_backlog || !(result_.has_partial_message || is_rate_high(now))) {
    return std::nullopt;
  }
  return read_time_ + (now < bulk_end_time_ ? bulk_interval_ : kHighRateInterval);
}

}  // namespace fleetbrain
