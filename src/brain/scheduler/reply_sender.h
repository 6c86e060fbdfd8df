#pragma once

#include <array>

#include "brain/scheduler/scheduler_state.h"

namespace fleetbrain {

// Encodes and sends chunks, refusals and probe replies.
class ReplySender {
 public:
  explicit ReplySender(SchedulerState& state) : state_(state) {}
  void update_config(const ClusterConfig& config);

  // Call it after PlanChain::stamp_chunk. The robot's next computation may start after it.
  void record_stamp(BrainTime now, const RequestContext& request_context,
                    const std::optional<ChunkStamp>& stamp);
  // Sends REASON_DEADLINE without a `stamp`. Requires RobotEntry::lock_plan.
  void send_chunk(BrainTime now, const RequestContext& request_context,
                  const Trajectory& trajectory, const std::optional<ChunkStamp>& stamp);
  void send_invitations(BrainTime now);
  void send_go_local(BrainTime now, const RequestContext& request_context,
                     proto::GoLocal::Reason reason, const std::string& detail = {},
                     Duration retry_after = {}, bool needs_policy_state = false);
  void refuse_expired_request(BrainTime now, const RequestContext& request_context);
  // Returns true if it has sent REASON_QUARANTINED.
  bool refuse_if_quarantined(BrainTime now, const RequestContext& request_context);
  void reply_to_probe(BrainTime now, BrainTime arrival_time, const Endpoint& source,
                      RobotEntry& robot, const proto::Probe& probe);
  [[nodiscard]] Duration compute_hold_time_p99() const;

 private:
  [[nodiscard]] IsolationState get_isolation_state(BrainTime now, RobotKey robot_key) const;
  [[nodiscard]] IsolationState get_handover_state(BrainTime now, RobotKey robot_key) const;
  [[nodiscard]] std::uint32_t limit_copy_count(std::uint32_t extra_count) const;
  bool may_offer_move(BrainTime now);
  void transmit_chunk(BrainTime now, const RequestContext& request_context,
                      const Trajectory& trajectory, const ChunkStamp& stamp);
  void fill_schedule(BrainTime now, const RequestContext& request_context,
                     proto::RequestSchedule& schedule);

  SchedulerState& state_;
  BrainTime next_offer_time_;
  std::vector<std::string> joint_descriptions_;
  proto::DownlinkMessage chunk_message_;    // Reused, so that its arrays are allocated once.
  std::array<Duration, 256> hold_times_{};  // Of the newest chunks, by chunk_count.
};

}  // namespace fleetbrain
