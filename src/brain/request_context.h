#pragma once

#include <algorithm>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/time.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

// Site in the high half, robot in the low half.
using RobotKey = std::uint64_t;

constexpr RobotKey make_robot_key(SiteId site_id, RobotId robot_id) {
  return RobotKey{site_id.value} << 32 | robot_id.value;
}

constexpr SiteId get_site_id(RobotKey key) { return SiteId{static_cast<std::uint32_t>(key >> 32)}; }
constexpr RobotId get_robot_id(RobotKey key) { return RobotId{static_cast<std::uint32_t>(key)}; }

// Where the policy state of the robot's newest accepted chunk is.
enum class StateSource : std::uint8_t {
  kUnstated,  // The chunk had none, or the robot's SDK keeps none.
  kRequest,
  kOwner,
};

// Where and by when a request must be answered. Every delay counts from observation_time.
struct RequestContext {
  RobotKey robot_key = 0;
  Endpoint source;
  PlanSequence sequence;
  Epoch epoch;
  std::uint64_t scene_version = 0;
  std::uint64_t task_hash = 0;    // Of the task's id; 0 without a task.
  PlanSequence plan_sequence;     // Of the newest chunk that the robot had accepted.
  PlanSequence dropped_sequence;  // Of a later chunk that has reached the robot, and does not run.
  std::uint32_t motion_lag_us = 0;  // Wraps around.
  RobotTime observation_time;
  // The window of the chunk's start.
  Duration min_delay{};
  Duration max_delay{};
  Duration horizon{};
  Duration coverage{};  // The expiry of the plan that the chunk continues.
  // The link's part of a start delay, with a few percent of the chunks late, and with almost none.
  Duration min_margin{};
  Duration margin{};
  BrainTime origin_time;  // When the first packet would have arrived without any queueing.
  BrainTime first_packet_time;
  BrainTime arrival_time;               // In the queue.
  Duration decoding_time{};             // From the last packet to arrival_time.
  std::uint32_t extra_reply_count = 0;  // Copies of the chunk, for a lossy link.
  StateSource state_source = StateSource::kUnstated;
  std::uint64_t attempt = 0;                    // Of the task.
  std::optional<std::uint32_t> worker_index{};  // Of the robot's cache; see CacheTable.

  // For TimingMeter.
  std::uint32_t model_version_hash = 0;
  std::uint32_t state_version_hash = 0;  // Of the model that wrote the state in the request.
  Duration queue_time{};
  Duration model_time{};

  std::uint32_t isolation_bits = 0;  // The IsolationState that the robot carries.
  bool is_recorded = false;

  // The start delay of a chunk that is probably sent by `likely_time`, and almost certainly by
  // `safe_time`. Time beyond the coverage is fallback, so there only the likely case counts.
  [[nodiscard]] Duration choose_delay(BrainTime likely_time, BrainTime safe_time) const {
    const Duration delay = std::max(likely_time - origin_time + min_margin,
                                    std::min(safe_time - origin_time + margin, coverage));
    return std::clamp(delay, min_delay, max_delay);
  }
  [[nodiscard]] BrainTime get_last_packet_time() const { return arrival_time - decoding_time; }
  // An earlier request of this boot has had no accepted chunk, and neither has a later one.
  [[nodiscard]] bool follows_unserved_request() const {
    return sequence.value >
           std::max(plan_sequence, make_plan_sequence(get_boot_count(sequence), 0)).value + 1;
  }
  // The last time at which a chunk can be sent, and at which it prevents fallback.
  [[nodiscard]] BrainTime get_deadline() const { return origin_time + max_delay - min_margin; }
  [[nodiscard]] BrainTime get_coverage_deadline() const {
    return origin_time + coverage - min_margin;
  }
};

}  // namespace fleetbrain
