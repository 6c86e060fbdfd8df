#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>

#include "brain/sent_chunk.h"
#include "protocol/channel.h"

namespace fleetbrain {

// Estimates brain clock - robot clock + the minimum uplink delay, from the last 5 to 10 requests.
// It decides only which requests are worth computing; safety never depends on it.
class ClockOffsetEstimator {
 public:
  void record_sample(Duration offset) {
    if (++sample_count_ % kWindowSize == 0) {
      previous_minimum_ = std::exchange(current_minimum_, Duration::max());
    }
    current_minimum_ = std::min(current_minimum_, offset);
  }
  [[nodiscard]] Duration get_offset() const {
    return std::min(current_minimum_, previous_minimum_);
  }

 private:
  static constexpr unsigned kWindowSize = 5;
  unsigned sample_count_ = 0;
  Duration current_minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
};

// Site in the high half, robot in the low half.
using RobotKey = std::uint64_t;

constexpr RobotKey make_robot_key(SiteId site_id, RobotId robot_id) {
  return RobotKey{site_id.value} << 32 | robot_id.value;
}

constexpr SiteId get_site_id(RobotKey key) { return SiteId{static_cast<std::uint32_t>(key >> 32)}; }
constexpr RobotId get_robot_id(RobotKey key) { return RobotId{static_cast<std::uint32_t>(key)}; }

enum class ServiceState : std::uint8_t {
  kAbsent,  // No recent request.
  kServed,
  kShed,
};

// A lower rank is shed first.
enum class ShedRank : std::uint8_t { kIdle, kActive, kTask };

// What a robot's newest request asks of the brain.
struct RobotDemand {
  bool states_activity = false;  // False for the SDK of release 0.1.0.
  bool is_active = true;         // Also true if the robot states no activity.
  ShedRank shed_rank = ShedRank::kIdle;
  double max_rate_hz = std::numeric_limits<double>::infinity();  // What its link allows.
  Duration round_trip{};
};

// When a served robot sends, which RequestPlanner decides.
struct RobotTiming {
  std::optional<std::size_t> cycle_index;
  double phase = 0;                    // Position of the robot's requests in that cycle, in [0, 1).
  Duration request_gap{};              // The newest next_request_ns.
  Duration hold_time{};                // The newest expected_hold_time_ns.
  Duration delay_overhead{};           // What the robot adds to that for its start delay.
  std::optional<BrainTime> slot_time;  // Of the slot that is reserved for the next request.
};

// A robot's allocation of a brain's capacity, which Admission decides.
struct RobotService {
  RobotKey key = 0;
  SiteId site_id;
  ServiceState state = ServiceState::kAbsent;
  BrainTime state_time;
  BrainTime last_request_time;
  RobotDemand demand;
  RobotTiming timing;
  // From the observation of its newest chunk to the expiry, which a short trajectory advances.
  Duration chunk_horizon = Duration::max();
};

// What a brain keeps about a robot. All of it can be rebuilt from the next request.
struct RobotEntry {
  RobotIdentity identity;
  Channel channel;
  BrainTime last_packet_time;

  PlanSequence last_sequence;
  std::uint64_t scene_version = 0;
  Epoch verified_epoch;          // The newest grant whose MAC was checked.
  Epoch complete_request_epoch;  // Of the newest request that was not dropped.
  ClockOffsetEstimator clock;
  std::optional<BrainTime> last_reply_time;
  SentChunk sent_chunk;
  RobotService service;
};

}  // namespace fleetbrain
