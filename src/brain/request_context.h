#pragma once

#include <algorithm>
#include <optional>

#include "brain/robot_limits.h"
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
  kUnsupported,  // A released SDK, which takes neither a state nor outputs.
  kRequest,      // In the request, if there is one.
  kOwner,
};

// A model version in the brain's ModelTable.
using ModelIndex = std::uint32_t;
inline constexpr ModelIndex kUnknownModel = UINT32_MAX;

// Where and by when a request must be answered. Every delay counts from observation_time.
struct RequestContext {
  RobotKey robot_key = 0;
  Endpoint source;
  PlanSequence sequence;
  Epoch epoch;
  std::uint64_t scene_version = 0;
  std::uint64_t task_hash = 0;  // Of the task's id; 0 without a task.
  StateSource state_source = StateSource::kUnsupported;
  std::uint64_t state_fingerprint = 0;  // Of the model that wrote the state in the request.
  PlanSequence plan_sequence;           // Of the newest chunk that the robot had accepted.
  PlanSequence dropped_sequence;        // Of the newest later chunk that it had dropped, or 0.
  std::uint32_t motion_lag_us = 0;      // Wraps around.
  // As in ChunkRequest.
  std::optional<std::uint32_t> trial_process_id;
  bool has_unknown_result = false;
  std::uint32_t failure_count = 0;
  RobotTime observation_time;
  // The window of the chunk's start. The released SDKs fix the start, so theirs has no width.
  Duration min_delay{};
  Duration max_delay{};
  Duration horizon{};
  Duration coverage{};  // The expiry of the plan that the chunk continues.
  // The link's part of a start delay, with a few percent of the chunks late, and with almost none.
  Duration min_margin{};
  Duration margin{};
  BrainTime origin_time;  // When the first packet would have arrived without any queueing.
  BrainTime first_packet_time;
  BrainTime arrival_time;
  std::uint32_t extra_reply_count = 0;  // Copies of the chunk, for a lossy link.
  bool is_recorded = false;
  ModelIndex named_model = 0;
  ModelIndex model = 0;  // The one that computes the chunk.
  RobotLimits limits{};

  // The start delay of a chunk that is probably sent by `likely_time`, and almost certainly by
  // `safe_time`. Time beyond the coverage is fallback, so there only the likely case counts.
  [[nodiscard]] Duration choose_delay(BrainTime likely_time, BrainTime safe_time) const {
    const Duration delay = std::max(likely_time - origin_time + min_margin,
                                    std::min(safe_time - origin_time + margin, coverage));
    return std::clamp(delay, min_delay, max_delay);
  }
  // The last time at which a chunk can be sent, and at which it prevents fallback.
  [[nodiscard]] BrainTime get_deadline() const { return origin_time + max_delay - min_margin; }
  [[nodiscard]] BrainTime get_coverage_deadline() const {
    return origin_time + coverage - min_margin;
  }
};

}  // namespace fleetbrain
