#include "brain/transport/bulk_admission.h"

#include <algorithm>

#include "brain/transport/packet_capacity_meter.h"

namespace fleetbrain {
namespace {

// One nominal request period, so that a window sees every phase.
constexpr Duration kBulkWindow = 100ms;
// The bucket's size, as receive time: the robots of one batch send together.
constexpr Duration kBucketDuration = kBulkWindow / 2;
constexpr Duration kShedAdmissionInterval = 1s;
// Of the limit. It fits between kTargetBusyFraction and kMaxBusyFraction.
constexpr double kMaxShedByteFraction = 0.1;

}  // namespace

void BulkAdmission::record_packet(BrainTime now, std::size_t byte_count, PacketOutcome outcome) {
  if (window_end_time_ == BrainTime::max()) {
    window_end_time_ = now + kBulkWindow;
  }
  ++window_.packet_count;
  if (outcome == PacketOutcome::kOpened) {
    ++window_.opened_packet_count;
    window_.opened_byte_count += static_cast<double>(byte_count);
  } else if (outcome == PacketOutcome::kRejected) {
    ++window_.rejected_packet_count;
  }
}

void BulkAdmission::record_busy_time(Duration duration) {
  window_.busy_time += std::min(duration, PacketCapacityMeter::kMaxBusyInterval);
}

bool BulkAdmission::admit_message(BrainTime now, std::size_t byte_count, int drop_count,
                                  std::optional<BrainTime> shed_admission_time) {
  if (is_near_limit_) {
    const BrainTime max_empty_time = now + (drop_count + 1) * kBucketDuration;
    if (bucket_empty_time_ > max_empty_time ||
        (shed_admission_time && (now < *shed_admission_time + kShedAdmissionInterval ||
                                 shed_bucket_empty_time_ > max_empty_time))) {
      ++load_.dropped_message_count;
      return false;
    }
    const double max_bytes_per_s =
        load_.bytes_per_s * BulkLoad::kMaxBusyFraction / load_.busy_fraction;
    const double receive_time_s = static_cast<double>(byte_count) / max_bytes_per_s;
    bucket_empty_time_ = std::max(bucket_empty_time_, now) + from_seconds(receive_time_s);
    if (shed_admission_time) {
      shed_bucket_empty_time_ = std::max(shed_bucket_empty_time_, now) +
                                from_seconds(receive_time_s / kMaxShedByteFraction);
    }
  } else {
    bucket_empty_time_ = now;
  }
  ++window_.message_count;
  return true;
}

void BulkAdmission::finish_window(BrainTime now) {
  const double duration_s = to_seconds(now - window_end_time_ + kBulkWindow);
  // A flood of forged packets must not lower the limit for robots.
  const double busy_s = to_seconds(window_.busy_time) *
                        (1 - window_.rejected_packet_count / std::max(window_.packet_count, 1.0));
  const auto update_average = [&](double& rate, double total) {
    rate += PacketCapacityMeter::kWindowWeight * (total / duration_s - rate);
  };
  update_average(load_.busy_fraction, busy_s);
  update_average(load_.bytes_per_s, window_.opened_byte_count);
  update_average(load_.packets_per_s, window_.opened_packet_count);
  update_average(load_.messages_per_s, window_.message_count);
  // A mostly idle thread's time per byte is that of wake-ups and cold caches, not of its limit.
  is_near_limit_ = load_.bytes_per_s > 0 && std::max(busy_s / duration_s, load_.busy_fraction) >
                                                BulkLoad::kMaxBusyFraction / 2;
  window_end_time_ = now + kBulkWindow;
  if (window_.packet_count == 0 && load_.packets_per_s < 1) {
    load_ = {.dropped_message_count = load_.dropped_message_count};
    is_near_limit_ = false;
    window_end_time_ = BrainTime::max();
  }
  window_ = {};
}

}  // namespace fleetbrain
