#pragma once

#include <string>

#include "robot/session/chunk_publisher.h"
#include "robot/session/delivery_monitor.h"
#include "robot/session/demand_tracker.h"
#include "robot/session/refusal_state.h"
#include "robot/session/request_cycle.h"
#include "robot/session/request_encoder.h"
#include "robot/session/result_tracker.h"
#include "robot/session/session_context.h"
#include "robot/session/session_timing.h"

namespace fleetbrain {

// Sends chunk requests to the owner, validates the replies, and passes chunks to the tick half.
class ChunkSession {
 public:
  explicit ChunkSession(const SessionContext& context);

  void handle_chunk(RobotTime now, const proto::Chunk& message);
  void handle_go_local(RobotTime now, const proto::GoLocal& message);
  void handle_invitation(RobotTime now, const proto::Invitation& message);
  void handle_probe_reply(RobotTime now, proto::ProbeReply message);
  void handle_lease_change(RobotTime now, GrantManager::Change change);
  // The robot has left a network interface that failed, so no request on it is awaited.
  void handle_interface_failover(RobotTime now);
  // Reports overdue requests to the FailoverDetector, and sends the request that is due.
  void handle_timeout(RobotTime now);
  [[nodiscard]] RobotTime get_next_deadline() const;

  // Never kBooting or kFenced.
  [[nodiscard]] SessionState get_state(RobotTime now) const;
  [[nodiscard]] proto::GoLocal::Reason get_refusal_reason() const { return refusal_.get_reason(); }
  // Empty unless the cause still applies in `state`.
  [[nodiscard]] std::string get_refusal(SessionState state) const;
  [[nodiscard]] const DeliveryMonitor& get_deliveries() const { return deliveries_; }
  // The robot's own input, and not its link, keeps it from sending requests.
  [[nodiscard]] bool lacks_input() const { return refusal_.has_send_error() && !is_link_stalled_; }
  [[nodiscard]] Duration get_min_round_trip() const {
    return get_round_trips().get_min_round_trip();
  }
  // High quantiles; 0 if unknown.
  [[nodiscard]] Duration get_round_trip() const { return timing_.get_round_trip(); }
  [[nodiscard]] Duration get_turnaround() const { return timing_.get_turnaround(); }
  // Of the newest request if it has no reply, and otherwise 0.
  [[nodiscard]] PlanSequence get_awaited_sequence(RobotTime now) const;
  // Of the newest chunk.
  [[nodiscard]] Duration get_start_delay() const { return start_delay_; }
  [[nodiscard]] RobotTime get_coverage_end() const { return publisher_.get_coverage_end(); }
  [[nodiscard]] RobotTime get_gap_end() const { return publisher_.get_gap_end(); }
  [[nodiscard]] const DemandTracker& get_demand() const { return demand_; }
  [[nodiscard]] Duration get_period() const { return cycle_.get_period(); }
  // True when the boot's 32-bit counter of sequences is nearly exhausted.
  [[nodiscard]] bool needs_new_boot() const;
  // For OperatorSession, whose chunks take their place in the same order.
  PlanSequence reserve_sequence() { return reserved_sequence_ = get_next_sequence(); }
  ChunkPublisher& get_publisher() { return publisher_; }
  void prefetch_buffers() const noexcept {
    cycle_.prefetch_buffers();
    publisher_.prefetch_buffers();
  }

 private:
  [[nodiscard]] PlanSequence get_next_sequence() const;
  bool prepare_observation(RobotTime now);
  Result<> send_request(RobotTime now);
  [[nodiscard]] RobotTime choose_earliest_start_time(RobotTime now) const;
  void encode_scheduling_fields(RobotTime now, PlanSequence sequence, proto::ChunkRequest& request);
  void clear_refusal();
  // `reply` is a Chunk or a GoLocal.
  std::optional<PendingRequest> claim_request(const auto& reply);
  // Returns false for a chunk that is valid and in time, but does not continue the plan.
  Result<bool> accept_chunk(RobotTime now, const ChunkHeader& header, const proto::Chunk& message);
  // Returns false for the reply of a previous owner, or one that a newer reply has overtaken.
  bool accept_schedule(RobotTime now, const PendingRequest& request,
                       const proto::RequestSchedule& schedule);
  void add_round_trip(RobotTime now, Duration round_trip);
  // A request has produced no chunk.
  void schedule_retry(RobotTime now);
  // The first request waits for a probe to measure the link, because the start time depends on it.
  [[nodiscard]] bool can_send_request() const {
    return context_.leases.get_active_grant() && get_round_trips().has_sample();
  }
  [[nodiscard]] bool omits_observation() const {
    return is_held_ && activity_ == Activity::kIdle && !context_.attempts.has_attempt();
  }
  [[nodiscard]] const RoundTripWindow& get_round_trips() const { return timing_.get_round_trips(); }
  [[nodiscard]] const LinkController& get_link() const {
    return context_.message_sender.get_link();
  }
  // Passes the current measurements to the detector, and returns it.
  FailoverDetector& update_detector();

  SessionContext context_;
  DemandTracker demand_;
  RequestCycle cycle_;
  ChunkPublisher publisher_;
  RequestEncoder encoder_;
  RefusalState refusal_;
  SessionTiming timing_;
  DeliveryMonitor deliveries_;
  ResultTracker results_;
  Duration active_period_;
  Duration start_delay_{};
  PlanSequence reserved_sequence_;
  PlanSequence newest_replied_sequence_;
  PlanSequence newest_received_sequence_;  // Of a chunk, accepted or not.
  RobotTime newest_reply_time_;
  Activity activity_ = Activity::kIdle;  // As last seen.
  AttemptNumber attempt_;
  // The start of this tick shows that the loop has completed the cycle that delivered the task.
  std::uint64_t task_tick_count_ = 0;
  RobotTime task_deadline_;  // Ends the wait for that tick.
  AttemptNumber permitted_attempt_;
  std::uint64_t scene_version_ = 0;
  bool is_held_ = false;  // The owner's newest reply was a held chunk.
  bool is_failover_ = false;
  bool is_request_fragmented_ = false;
  bool is_observation_ready_ = true;
  bool is_link_stalled_ = false;  // That stopped the newest request.
  bool is_waiting_for_tick_ = false;
};

}  // namespace fleetbrain
