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
  [[nodiscard]] proto::GoLocal::Reason get_refusal_reason() const { return refusal_.get_reason(); }
  // Empty unless the cause still applies in `state`.
  [[nodiscard]] std::string get_refusal(SessionState state) const {
    return refusal_.get_description(state);
  }
  [[nodiscard]] const DelayEstimator& get_delay_estimator() const { return delay_estimator_; }
  [[nodiscard]] const DemandTracker& get_demand() const { return demand_; }
  [[nodiscard]] Duration get_period() const { return pacer_.get_period(); }
  // True when the boot's 32-bit counter of sequences is nearly exhausted.
  [[nodiscard]] bool needs_new_boot() const;
  void prefetch_buffers() const noexcept {
    pending_requests_.prefetch_buffers();
    encoder_.prefetch_buffers();
  }

 private:
  void advance_next_request(const ChunkHeader& missed_request);
  Result<> send_request(RobotTime now);
  void encode_scheduling_fields(const ChunkHeader& header, proto::ChunkRequest& request) const;
  void clear_refusal();
  std::optional<ChunkHeader> claim_request(PlanSequence sequence, const Lease& claimed_lease);
  // Returns false for the answer of a previous owner, or one that a newer answer has overtaken.
  bool accept_schedule(RobotTime now, const ChunkHeader& request,
                       const proto::RequestSchedule& schedule, bool has_failed);
  [[nodiscard]] bool is_coverage_short(RobotTime now) const;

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
  PlanSequence advanced_sequence_;  // Of the newest request that advance_next_request moved.
  std::uint64_t scene_version_ = 0;
  RobotTime newest_reply_time_;
  bool is_failover_ = false;
  bool is_request_fragmented_ = false;
  bool is_waiting_for_tick_ = false;
};

}  // namespace fleetbrain
