#pragma once

#include <cstddef>
#include <cstdint>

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
  std::size_t robot_count = 0;
  std::size_t active_robot_count = 0;  // It includes robots that state no activity.
  std::size_t shed_robot_count = 0;
  std::size_t quarantined_robot_count = 0;  // By this brain. They are not in robot_count.
  double capacity_hz = 0;
  double capacity_error = 0;  // Relative standard error of capacity_hz.
  // Active robots at the nominal rate and idle ones at min_idle_rate_hz, shed ones included.
  double demand_hz = 0;
  double load = 0;  // demand_hz over capacity_hz.
  proto::Degradation degradation = proto::DEGRADATION_NONE;
  // The announced request rates of active and of idle robots, and their lower bounds.
  double rate_hz = 0;
  double idle_rate_hz = 0;
  double min_rate_hz = 0;
  double min_idle_rate_hz = 0;
  Duration hold_time_p99{};
  BrainCounters counters;
  VersionMismatches version_mismatches;
  BulkLoad bulk_load;
};

}  // namespace fleetbrain
