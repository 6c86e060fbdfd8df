#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "brain/brain_timings.h"
#include "brain/transport/bulk_load.h"
#include "fleetbrain/time.h"
#include "proto/load.pb.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

// Robot packets of a version that this build does not read.
struct VersionMismatches {
  std::uint64_t packet_count = 0;
  std::uint8_t last_version = 0;
  Endpoint last_source;
};

// Totals since the start of the process.
struct BrainCounters {
  std::uint64_t request_count = 0;
  std::uint64_t chunk_count = 0;       // Of the policy.
  std::uint64_t held_chunk_count = 0;  // For idle arms, without the policy.
  std::uint64_t batch_count = 0;
  std::uint64_t go_local_count = 0;
  std::uint64_t late_result_count = 0;  // Computed, but too late to send.
  std::uint64_t probe_count = 0;
  std::uint64_t rejected_packet_count = 0;
  std::uint64_t policy_failure_count = 0;
  std::uint64_t refused_input_count = 0;  // The policy had no valid chunk for them.
};

struct BrainStatus {
  bool can_serve = false;
  bool is_draining = false;
  std::string model_version{};
  std::size_t worker_count = 0;
  std::size_t usable_worker_count = 0;
  std::size_t starting_worker_count = 0;  // Their first warm-up has not ended.
  std::size_t robot_count = 0;
  // These three sum to robot_count. A robot that states no activity is active unless it is held.
  std::size_t active_robot_count = 0;
  std::size_t idle_robot_count = 0;
  std::size_t shed_robot_count = 0;
  std::size_t held_robot_count = 0;         // Of idle_robot_count.
  std::size_t quarantined_robot_count = 0;  // By this brain. They are not in robot_count.
  std::size_t task_robot_count = 0;         // See LoadReport.
  Duration call_time{};                     // See LoadReport.
  double capacity_hz = 0;
  double capacity_error = 0;      // Relative standard error of capacity_hz.
  double proven_capacity_hz = 0;  // See LoadReport.
  bool is_batch_size_growing = false;
  double demand_hz = 0;  // See LoadReport.
  double load = 0;       // demand_hz over capacity_hz.
  proto::Degradation degradation = proto::DEGRADATION_NONE;
  // The announced request rates of active and of idle robots, and their lower bounds.
  double rate_hz = 0;
  double idle_rate_hz = 0;
  double min_rate_hz = 0;
  double min_idle_rate_hz = 0;
  // See ChunkRateMeter.
  double measured_rate_hz = 0;
  double measured_idle_rate_hz = 0;
  double max_rate_hz = 0;  // See LoadReport.
  bool keeps_caches = false;
  Duration required_horizon{};           // 0 unless the policy is too slow for the horizon.
  std::string policy_fault_description;  // Of that, or of a corrupt worker; otherwise empty.
  Duration hold_time_p99{};
  double stall_fraction = 0;  // See PauseMeter.
  // See DecodingMeter.
  Duration decoding_time{};
  double decoding_capacity_hz = 0;
  BrainCounters counters;
  BrainTimings timings;
  VersionMismatches version_mismatches;
  BulkLoad bulk_load;
};

}  // namespace fleetbrain
