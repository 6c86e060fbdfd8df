#pragma once

#include <cstddef>
#include <cstdint>

#include "brain/brain_environment.h"

namespace fleetbrain {

// Estimates how many requests a second the decoders can prepare, and how many fit in a batch.
class DecodingMeter {
 public:
  // Of the decoders' time. The rest absorbs bursts.
  static constexpr double kTargetBusyFraction = 0.9;

  explicit DecodingMeter(const DecodingLimits& limits = {}) : limits_(limits) {}

  // Call it for each request that needs a worker. `duration` is the time for which it has occupied
  // a decoder, which includes waits for a core. Both are 0 for a request that needs no decoding.
  // `excluded_count` decoders are running jobs that are not recorded.
  void record_request(Duration duration, std::size_t decoded_bytes, std::size_t excluded_count);

  [[nodiscard]] Duration get_mean_time() const { return from_seconds(mean_seconds_); }
  // 0 while the decoders are no limit.
  [[nodiscard]] double compute_capacity_hz() const;
  [[nodiscard]] DriverLimits restrict_limits(DriverLimits limits) const;

 private:
  DecodingLimits limits_;
  double sample_count_ = 0;
  double mean_seconds_ = 0;
  double mean_bytes_ = 0;
  double mean_excluded_count_ = 0;
};

}  // namespace fleetbrain
