#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "fleetbrain/time.h"

namespace fleetbrain {

// The limits of one read.
struct ReadLimits {
  std::size_t urgent_packet_count = SIZE_MAX;
  std::size_t deferrable_packet_count = SIZE_MAX;
  Duration age = Duration::max();  // Older packets are discarded.
};

// Decides when a brain reads its requests, because a wake-up costs more CPU time than a chunk does
// (journal/decisions/brain/brain_wakeups.md). Performs no I/O and reads no clock.
//
// While every worker is busy no batch can start, so the next worker to finish does the reading. At
// a high packet rate the CPU, not the policy, can be the limit. Then reads are also spaced out,
// take about one batch at a time, and discard a stale backlog without decrypting it.
class ReadPacer {
 public:
  // The longest that a request waits for a worker to finish.
  static constexpr Duration kMaxDeferral = 40ms;
  // The rate is high above this many packets in a window.
  static constexpr std::size_t kHighRatePacketCount = 64;
  static constexpr Duration kRateWindow = 20ms;
  static constexpr Duration kHighRateInterval = 4ms;
  static constexpr Duration kHighRateAgeLimit = 40ms;
  // Robots must allow for this delay at a sustained high rate. Otherwise a backlog stays at an age
  // at which each request is decrypted and refused, and is followed by probes.
  static constexpr Duration kHighRateReadDelay = kHighRateAgeLimit + kRateWindow;
  // Bridges the gaps in which other threads have the CPU.
  static constexpr Duration kHighRateDuration = 200ms;

  explicit ReadPacer(std::size_t max_batch_size) : max_batch_size_(max_batch_size) {}

  void set_max_batch_size(std::size_t max_batch_size) { max_batch_size_ = max_batch_size; }
  // `is_empty` says whether the read has reached the end of the socket's queue.
  void record_read(BrainTime now, std::size_t packet_count, bool is_empty);

  // Returns std::nullopt if each arriving packet should cause a read.
  [[nodiscard]] std::optional<BrainTime> get_next_read_time(BrainTime now,
                                                            bool are_workers_busy) const;
  [[nodiscard]] bool should_read_after_batch(BrainTime now) const;
  [[nodiscard]] ReadLimits get_limits(BrainTime now) const;
  [[nodiscard]] bool is_rate_high(BrainTime now) const { return now < high_rate_end_time_; }

 private:
  std::size_t max_batch_size_;
  BrainTime read_time_;
  bool has_backlog_ = false;
  BrainTime window_end_time_;
  std::size_t window_packet_count_ = 0;
  BrainTime high_rate_end_time_;
};

}  // namespace fleetbrain
