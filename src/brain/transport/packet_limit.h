#pragma once

#include <vector>

#include "brain/brain_environment.h"
#include "brain/transport/bulk_load.h"

namespace fleetbrain {

// Converts the bulk loads of a brain's PacketShards into a limit on its request rate, for the
// current mix of request sizes, and combines it with the driver's limit for small packets. The
// result is what held and shed robots leave for the requests that need the policy.
class PacketLimit {
 public:
  void set_driver_limits(const DriverLimits& limits) { driver_limits_ = limits; }
  // For each chunk request that is not bulk.
  void count_small_request() { ++small_request_count_; }
  // `held_chunk_count` is the total since the start of the process.
  void update_rates(BrainTime now, std::uint64_t held_chunk_count);
  // Call it periodically. Adapts the shed robots' retry time to the driver's limit.
  void update_shed_count(BrainTime now, std::size_t shed_robot_count);
  void set_bulk_load(std::size_t shard_index, const BulkLoad& load);

  [[nodiscard]] bool is_at_limit() const { return window_start_time_ < limit_end_time_; }
  [[nodiscard]] DriverLimits get_limits() const;
  [[nodiscard]] const BulkLoad& get_total_load() const { return total_load_; }

 private:
  DriverLimits driver_limits_;
  std::vector<BulkLoad> loads_;
  BulkLoad total_load_;
  BrainTime window_start_time_;
  double small_request_count_ = 0;  // Since window_start_time_.
  double small_request_rate_hz_ = 0;
  std::uint64_t held_chunk_count_ = 0;           // At window_start_time_.
  BrainTime limit_end_time_ = BrainTime::min();  // Of is_at_packet_limit.
  double held_rate_hz_ = 0;
  double mean_held_rate_hz_ = 0;
  BrainTime shed_update_time_;
  Duration shed_retry_time_ = DriverLimits{}.shed_retry_time;
  double shed_rate_hz_ = 0;
};

}  // namespace fleetbrain
