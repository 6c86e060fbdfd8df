#pragma once

#include <string>
#include <vector>

#include "robot/picks/attempt_tracker.h"
#include "robot/session/delay_estimator.h"
#include "robot/session/demand_tracker.h"
#include "robot/session/grant_manager.h"
#include "robot/session/motion_predictor.h"
#include "robot/session/request_pacer.h"

namespace fleetbrain {

// The session's parts that the chunk path and the ledger path both use.
struct SessionContext {
  const RobotOptions& options;
  SharedState& shared;
  RobotEnvironment& environment;
  MessageSender& message_sender;
  GrantManager& leases;
  AttemptTracker& attempts;
  RobotCounters& counters;
};

// Sends chunk requests to the owner, validates the answers, and passes chunks to the tick half.
class ChunkSession {
 public:
  // `phase_fraction`, from 0 to 1, places the first grid of requests within the period.
  ChunkSession(const SessionContext& context, double phase_fraction);

  void handle_chunk(RobotTime now, const proto::Chunk& message);
  void handle_go_local(RobotTime now, const proto::GoLocal& message);
  void handle_lease_change(RobotTime now, GrantManager::Change change);
  // Reports overdue requests to the FailoverDetector, and sends the request that is due.
  void handle_timeout(RobotTime now);
  [[nodiscard]] RobotTime get_next_deadline() const;

  // Never kBooting or kFenced.
  [[nodiscard]] SessionState get_state(RobotTime now) const;
  [[nodiscard]] proto::GoLocal::Reason get_refusal_reason() const;
  // Empty unless the cause still applies in `state`.
  [[nodiscard]] std::string get_refusal(SessionState state) const;
  [[nodiscard]] const DelayEstimator& get_delay_estimator() const { return delay_estimator_; }
  [[nodiscard]] const DemandTracker& get_demand() const { return demand_; }
  [[nodiscard]] Duration get_period() const { return pacer_.get_period(); }
  // True when the boot's 32-bit counter of sequences is nearly exhausted.
  [[nodiscard]] bool needs_new_boot() const;
  void prefetch_buffers() const noexcept {
    prefetch_elements(pending_requests_);
    predictor_.prefetch_buffers();
  }

 private:
  struct PendingRequest {
    ChunkHeader header;
    RobotTime overdue_time;
    // Cleared once the request is overdue, or once a later answer shows that the owner is alive.
    bool is_awaited = true;
  };

  void advance_next_request(const ChunkHeader& missed_request);
  void send_request(RobotTime now);
  void clear_refusal();
  // Lowers the header's expiry time if the sensor data is older than the request.
  Result<> encode_request(ChunkHeader& header, const MotionSnapshot& snapshot,
                          proto::ChunkRequest& request);
  // Removes and returns the record of the request that an answer refers to, unless the answer is
  // unexpected or unauthorized.
  std::optional<ChunkHeader> claim_request(PlanSequence sequence, const Lease& claimed_lease);
  Result<> publish_chunk(const ChunkHeader& header, const proto::Trajectory& trajectory);
  // Returns false for the answer of a previous owner, or one that a newer answer has overtaken.
  bool accept_schedule(RobotTime now, const ChunkHeader& request,
                       const proto::RequestSchedule& schedule, bool has_failed);
  [[nodiscard]] bool is_coverage_short(RobotTime now) const;

  SessionContext context_;
  DemandTracker demand_;
  RequestPacer pacer_;
  DelayEstimator delay_estimator_;
  MotionPredictor predictor_;
  std::uint64_t joint_fingerprint_;
  std::vector<PendingRequest> pending_requests_;  // Oldest first.
  PlanSequence newest_sequence_;
  PlanSequence newest_replied_sequence_;
  PlanSequence newest_chunk_sequence_;
  PlanSequence advanced_sequence_;  // Of the newest request that advance_next_request moved.
  std::uint64_t scene_version_ = 0;
  RobotTime coverage_end_;  // The expiry of the newest chunk.
  RobotTime gap_end_;       // The start of the newest chunk that follows a time without one.
  RobotTime newest_reply_time_;
  bool is_failover_ = false;
  bool is_request_fragmented_ = false;
  bool is_waiting_for_tick_ = false;
  proto::GoLocal::Reason refusal_reason_ = proto::GoLocal::REASON_UNSPECIFIED;
  std::string refusal_;        // Why the owner's newest answer held no usable chunk.
  std::string request_error_;  // Why the newest request was not sent.
};

}  // namespace fleetbrain
