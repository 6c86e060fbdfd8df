#include "brain/transport/packet_capacity_meter.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// Of the time of a request (journal/decisions/brain/receive_shards.md).
constexpr double kLedgerCallCost = 0.5;
constexpr double kDiscardCost = 0.07;
// Of the requests. A single stall of the process loses less.
constexpr double kMaxExpiredFraction = 0.25;

}  // namespace

bool PacketCapacityMeter::record_busy_interval(BrainTime start_time, BrainTime end_time) {
  busy_time_ += std::min(end_time - start_time, kMaxBusyInterval);
  return end_time - window_start_time_ >= kWindow;
}

void PacketCapacityMeter::finish_window(BrainTime now, const PacketCounts& counts,
                                        double utilization) {
  const double window_s = to_seconds(now - window_start_time_);
  const auto compute_rate_hz = [&](std::uint64_t PacketCounts::*count) {
    return static_cast<double>(counts.*count - window_start_counts_.*count) / window_s;
  };
  const double request_hz = compute_rate_hz(&PacketCounts::request_count);
  is_rate_high_ = request_hz >= kMinRateHz;
  const double probe_hz = is_rate_high_ ? compute_rate_hz(&PacketCounts::probe_count) : 0;
  probe_rate_hz_ += kWindowWeight * (probe_hz - probe_rate_hz_);
  const double total_hz = request_hz + probe_hz +
                          kLedgerCallCost * compute_rate_hz(&PacketCounts::ledger_call_count) +
                          kDiscardCost * compute_rate_hz(&PacketCounts::discarded_count);
  // Threads that wait for a CPU or for the core are not busy, and still cannot keep up.
  if (compute_rate_hz(&PacketCounts::expired_count) > kMaxExpiredFraction * request_hz) {
    utilization = 1;
  }
  const double sample =
      is_rate_high_ ? std::max(to_seconds(busy_time_) / window_s, utilization) / total_hz : 0;
  seconds_per_request_ += kWindowWeight * (sample - seconds_per_request_);
  capacity_hz_ = seconds_per_request_ > 0
                     ? std::max(kMaxBusyFraction / seconds_per_request_, kMinRateHz)
                     : std::numeric_limits<double>::infinity();
  window_start_time_ = now;
  busy_time_ = {};
  window_start_counts_ = counts;
}

}  // namespace fleetbrain
