#pragma once

#include <optional>
#include <string>

#include "robot/session/session_context.h"
#include "robot/session/session_timing.h"

namespace fleetbrain {

// Judges the owner's path by the chunks that it delivers. The FailoverDetector finds a brain that
// answers nothing; this finds a path that passes probes, but loses or delays requests or chunks.
//
// The robot cannot tell a fault of one path from one of its own link, so it tries the standby.
// Moves that do not help back off, and a path that has failed gets no optional move for a time.
class DeliveryMonitor {
 public:
  DeliveryMonitor(const SessionContext& context, const SessionTiming& timing,
                  const ChunkPublisher& publisher)
      : context_(context), timing_(timing), publisher_(publisher) {}

  void record_request(RobotTime now);
  void record_overdue_request(RobotTime now, RobotTime send_time);
  // The owner has replied to a request. `is_late` means that the path made the reply useless.
  void handle_reply(RobotTime now, bool is_late);
  // Any brain has answered a probe. Call it before the FailoverDetector gets the reply.
  void handle_probe_reply(RobotTime now);
  // The owner has answered a probe. `was_silent` means that this has ended an outage.
  // `received_sequence` is that of the newest chunk that has arrived.
  void handle_owner_probe_reply(RobotTime now, const proto::ProbeReply& reply, bool was_silent,
                                PlanSequence received_sequence);
  // Whether the robot may move to the standby, which has sent `reply`.
  [[nodiscard]] bool accepts_standby(RobotTime now, const proto::ProbeReply& reply,
                                     bool has_unanswered_request) const;
  // Selects the new owner's path. Returns true if the previous one has failed.
  bool handle_owner_change(RobotTime now);
  // Forgets the evidence that the previous network interface has caused.
  void handle_interface_change(RobotTime now);
  void handle_timeout(RobotTime now);
  [[nodiscard]] RobotTime get_next_deadline() const { return std::min(offer_time_, check_time_); }

  // The standby's path has failed recently, so the ledger should name another brain.
  [[nodiscard]] bool needs_other_standby(RobotTime now) const;
  // PATH_FAULT_NONE unless the path has failed, and no queue explains that.
  [[nodiscard]] proto::PathFault get_fault() const;
  // For the operator; empty without a fault.
  [[nodiscard]] std::string describe_fault() const;

 private:
  void restart_wait();
  void forget_requests();
  // As loss_start_time_, but for the current owner.
  [[nodiscard]] RobotTime get_path_loss_time() const {
    return std::max(loss_start_time_, owner_change_time_);
  }
  [[nodiscard]] RobotTime get_move_deadline() const;
  void offer_move(RobotTime now);
  // The path loses packets that the standby's delivers.
  [[nodiscard]] bool is_lossy(RobotTime now) const { return now < lossy_end_time_; }
  [[nodiscard]] bool has_failed(RobotTime now) const;
  [[nodiscard]] bool has_standby_penalty(RobotTime now) const;
  [[nodiscard]] LinkController& get_link() const { return context_.message_sender.get_link(); }
  [[nodiscard]] DeliveryRecord& get_record() const {
    return get_link().get_paths().get_active_path().get_deliveries();
  }

  SessionContext context_;
  const SessionTiming& timing_;
  const ChunkPublisher& publisher_;
  // When a request became overdue. The reply to a later probe shows what happened to it.
  std::optional<RobotTime> overdue_time_;
  RobotTime wait_start_time_ = RobotTime::max();  // Of the first request since the newest reply.
  std::optional<RobotTime> second_request_time_;  // Of the one after it.
  RobotTime check_time_ = RobotTime::max();  // Of get_move_deadline, while that is in the future.
  bool has_wait_timed_out_ = false;
  // Of the oldest request that no owner is known to have received, since the newest that one has.
  RobotTime loss_start_time_ = RobotTime::max();
  RobotTime owner_change_time_ = RobotTime::min();
  RobotTime probe_reply_time_ = RobotTime::min();
  // Of the first request that has followed a probe's reply, if it is after get_path_loss_time().
  RobotTime retry_time_ = RobotTime::min();
  RobotTime outage_end_time_ = RobotTime::min();
  PlanSequence lost_sequence_;  // Of the newest chunk that has counted as a failure.
  RobotTime lossy_end_time_ = RobotTime::min();  // Of the newest evidence for is_lossy.
  RobotTime offer_time_ = RobotTime::max();
  int move_count_ = 0;  // From failed paths, since a path last worked.
  RobotTime move_time_ = RobotTime::min();
  Endpoint previous_brain_;
  proto::PathFault previous_fault_ = proto::PATH_FAULT_NONE;  // Applies until a reply arrives.
  int remaining_rejection_count_ = 0;
  Epoch rejected_epoch_;  // Of the standby.
  RobotTime rejection_end_time_ = RobotTime::min();
};

}  // namespace fleetbrain
