#pragma once

#include <cstddef>
#include <optional>

#include "fleetbrain/time.h"

namespace fleetbrain {

// What one read of a socket has found.
struct ReadResult {
  std::size_t small_packet_count = 0;
  std::size_t expired_count = 0;     // Further small packets, older than kHighRateAgeLimit.
  bool has_bulk_packet = false;      // See is_bulk_packet.
  bool has_partial_message = false;  // More bulk packets are about to arrive.
  bool has_backlog = false;          // The read has not reached the end of the socket's queue.
};

// Decides when a brain reads one of its sockets, because a wake-up costs more CPU time than a chunk
// does (journal/decisions/brain/brain_wakeups.md). Performs no I/O and reads no clock.
//
// Light traffic can wait while every worker is busy, because no batch can start. At a high packet
// rate, and during a large message, reads are spaced out instead.
class ReadPacer {
 public:
  // The longest that a request waits for a worker to finish.
  static constexpr Duration kMaxDeferral = 40ms;
  // The rate is high above this many small packets in a window.
  static constexpr std::size_t kHighRatePacketCount = 64;
  static constexpr Duration kRateWindow = 20ms;
  static constexpr Duration kHighRateInterval = 4ms;
  // At a high rate, older small packets are discarded without decrypting them.
  static constexpr Duration kHighRateAgeLimit = 40ms;
  // Robots must allow for this delay at a sustained high rate. Otherwise a backlog stays at an age
  // at which each request is decrypted and refused, and is followed by probes.
  static constexpr Duration kHighRateReadDelay = kHighRateAgeLimit + kRateWindow;
  // Bridges the gaps in which other threads have the CPU.
  static constexpr Duration kHighRateDuration = 200ms;
  // After a bulk packet, reads are not deferred for this long. It exceeds an idle robot's period.
  static constexpr Duration kBulkDuration = 10s;

  // `bulk_interval` is the time between reads while a large message is incomplete.
  explicit ReadPacer(Duration bulk_interval) : bulk_interval_(bulk_interval) {}

  // `now` is the start of the read.
  void record_read(BrainTime now, const ReadResult& result);

  // Returns std::nullopt if an arriving packet should cause a read.
  [[nodiscard]] std::optional<BrainTime> get_next_read_time(BrainTime now) const;
  // Whether the next read can wait for a worker to finish.
  [[nodiscard]] bool is_deferrable(BrainTime now) const {
    return !is_rate_high(now) && now >= bulk_end_time_ && !result_.has_backlog;
  }
  [[nodiscard]] bool is_rate_high(BrainTime now) const { return now < high_rate_end_time_; }

 private:
  Duration bulk_interval_;
  BrainTime read_time_;
  ReadResult result_;
  BrainTime window_end_time_;
  std::size_t window_packet_count_ = 0;
  BrainTime high_rate_end_time_;
  BrainTime bulk_end_time_;
};

}  // namespace fleetbrain
