#pragma once

#include <string>

#include "robot/session/chunk_publisher.h"
#include "robot/session/delay_estimator.h"
#include "robot/session/demand_tracker.h"
#include "robot/session/pending_requests.h"
#include "robot/session/refusal_state.h"
#include "robot/session/request_encoder.h"
#include "robot/session/request_pacer.h"
#include "robot/session/session_context.h"

namespace fleetbrain {

// Sends chunk requests to the owner, validates the replies, and passes chunks to the tick half.
class ChunkSession {
 public:
  // `phase_fraction`, from 0 to 1, places the first grid of requests within the period.
  ChunkSession(const SessionContext& context, double phase_fraction);

  void handle_chunk(RobotTime now, const proto::Chunk& message);
  void handle_go_local(RobotTime now, const proto::GoLocal& message);
  void handle_probe_reply(RobotTime now, const proto::ProbeReply& message);
  void handle_lease_change(RobotTime now, GrantManager::Change change);
  // Reports overdue requests to the FailoverDetector, and sends the request that is due.
  void handle_timeout(RobotTime now);
  [[nodiscard]] RobotTime get_next_deadline() const;

  // Never kBooting or kFenced.
  [[nodiscard]] SessionState get_state(RobotTime now) const;
  [[nodiscard]] proto::GoLocal::Reason get_refusal_reason() const { return refusal_.get_reason(); }
  // Empty unless the cause still applies in `state`.
  [[nodiscard]] std::string get_refusal(SessionState state) const {
    return refusal_.get_description(state);
  }
  [[nodiscard]] const DelayEstimator& get_delay_estimator() const { return delay_estimator_; }
  [[nodiscard]] RobotTime get_gap_end() const { return publisher_.get_gap_end(); }
  [[nodiscard]] const DemandTracker& get_demand() const { return demand_; }
  [[nodiscard]] Duration get_period() const { return pacer_.get_period(); }
  // True when the boot's 32-bit counter of sequences is nearly exhausted.
  [[nodiscard]] bool needs_new_boot() const;
  void prefetch_buffers() const noexcept {
    pending_requests_.prefetch_buffers();
    encoder_.prefetch_buffers();
  }

 private:
  void handle_scene_change(RobotTime now);
  void handle_activation(RobotTime now);
  bool prepare_observation(RobotTime now);
  Result<> send_request(RobotTime now);
  PendingRequest create_request(RobotTime now, const MotionSnapshot& snapshot, bool is_scheduled);
  void encode_scheduling_fields(const PendingRequest& pending, proto::ChunkRequest& request) const;
  void clear_refusal();
  // `reply` is a Chunk or a GoLocal.
  std::optional<PendingRequest> claim_request(const auto& reply);
  Result<> accept_chunk(RobotTime now, const PendingRequest& request,
                        const proto::Trajectory& trajectory);
  // Returns false for the reply of a previous owner, or one that a newer reply has overtaken.
  bool accept_schedule(RobotTime now, const PendingRequest& request,
                       const proto::RequestSchedule& schedule);
  void schedule_retry(RobotTime now);
  // Of a request that is sent at `now`.
  [[nodiscard]] Duration get_hold_time(RobotTime now, bool is_scheduled) const;
  // The first request waits for a probe to measure the link, because a brain needs the round trip
  // to withhold a late chunk.
  [[nodiscard]] bool can_send_request() const {
    return context_.leases.get_active_grant() && !delay_estimator_.get_round_trips().is_empty();
  }
  [[nodiscard]] bool is_coverage_short() const;
  [[nodiscard]] const LinkController& get_link() const {
    return context_.message_sender.get_link();
  }
  // Passes the current measurements to the detector, and returns it.
  FailoverDetector& update_detector(RobotTime now);

  SessionContext context_;
  DemandTracker demand_;
  RequestPacer pacer_;
  DelayEstimator delay_estimator_;
  RequestEncoder encoder_;
  PendingRequests pending_requests_;
  ChunkPublisher publisher_;
  RefusalState refusal_;
  PlanSequence newest_sequence_;
  PlanSequence newest_replied_sequence_;
  Duration active_period_;
  Activity activity_ = Activity::kIdle;  // As last seen.
  RobotTime probe_reply_time_;
  Duration probed_hold_time_{};  // Applies to a request that is sent at probe_reply_time_.
  std::uint64_t scene_version_ = 0;
  RobotTime newest_reply_time_;
  std::optional<RobotTime> failure_time_;  // Of the first refusal by a brain's fault since a chunk.
  bool is_failover_ = false;
  bool is_request_fragmented_ = false;
  bool is_observation_ready_ = true;
  bool is_waiting_for_tick_ = false;
};

}  // namespace fleetbrain
