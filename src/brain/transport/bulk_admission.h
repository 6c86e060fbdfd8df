#pragma once

#include <cstddef>
#include <optional>

#include "brain/transport/bulk_load.h"
#include "fleetbrain/time.h"

namespace fleetbrain {

enum class PacketOutcome : std::uint8_t {
  kOpened,
  kSkipped,  // Discarded without authentication, as part of a dropped message.
  kRejected,
};

// Measures how many bytes a second one thread can receive, and admits messages up to that limit
// with a leaky bucket. Performs no I/O and reads no clock.
class BulkAdmission {
 public:
  void record_packet(BrainTime now, std::size_t byte_count, PacketOutcome outcome);
  // The time that it took to read and handle one batch of packets.
  void record_busy_time(Duration duration);
  // `drop_count` is the number of the robot's messages dropped in a row. Each enlarges the bucket,
  // so robots take turns. `shed_admission_time` is set for a shed robot: the time of its newest
  // admitted message. Only a whole request states a robot's activity, so near the limit a shed
  // robot gets one a second, from a small share of the limit.
  bool admit_message(BrainTime now, std::size_t byte_count, int drop_count,
                     std::optional<BrainTime> shed_admission_time);

  // Call it at get_window_end_time(), which is BrainTime::max() without recent packets.
  void finish_window(BrainTime now);
  [[nodiscard]] BrainTime get_window_end_time() const { return window_end_time_; }
  [[nodiscard]] const BulkLoad& get_load() const { return load_; }

 private:
  struct Window {
    Duration busy_time{};
    double packet_count = 0;
    double rejected_packet_count = 0;
    double opened_packet_count = 0;
    double opened_byte_count = 0;
    double message_count = 0;
  };

  Window window_;
  BrainTime window_end_time_ = BrainTime::max();
  BulkLoad load_;
  bool is_near_limit_ = false;
  BrainTime bucket_empty_time_ = BrainTime::min();
  BrainTime shed_bucket_empty_time_ = BrainTime::min();
};

}  // namespace fleetbrain
