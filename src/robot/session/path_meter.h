#pragma once

#include <cstdint>
#include <optional>

#include "fleetbrain/time.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

// Counts the bytes of one network interface against its budget, which is a token bucket.
class PathMeter {
 public:
  explicit PathMeter(std::optional<std::uint64_t> budget_bytes_per_day)
      : capacity_(budget_bytes_per_day), remaining_bytes_(capacity_.value_or(0)) {}

  // Refills the budget up to `now`.
  void advance_time(RobotTime now);
  // Adds the IP and UDP headers of a packet to or from `peer`.
  void record_packet(const Endpoint& peer, std::size_t payload_bytes);

  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] std::optional<std::uint64_t> get_remaining_bytes() const;
  // From the last byte of the budget until enough has accumulated to be of use.
  [[nodiscard]] bool is_exhausted() const { return is_exhausted_; }
  // 0 while half of the budget remains, rising to 1 shortly before its end.
  [[nodiscard]] double get_pressure() const;

 private:
  std::optional<double> capacity_;
  double remaining_bytes_;
  std::optional<RobotTime> refill_time_;
  std::uint64_t byte_count_ = 0;
  bool is_exhausted_ = false;
};

}  // namespace fleetbrain
