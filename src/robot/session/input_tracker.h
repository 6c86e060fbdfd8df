#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "protocol/isolation_state.h"
#include "robot/session/grant_manager.h"

namespace fleetbrain {

// The robot's part of fault isolation. Only the robot knows every brain process that has received
// its input, so it collects their results, and lets one process at a time run that input. See
// journal/fault_isolation.md.
class InputTracker {
 public:
  InputTracker(Duration horizon, MessageSender& message_sender, GrantManager& leases)
      : horizon_(horizon), message_sender_(message_sender), leases_(leases) {}

  // Call it before the other parts of the session get `message`, which can change the owner.
  void handle_message(RobotTime now, const proto::DownlinkMessage& message);
  // Detects a change of owner, and probes the previous owners whose result is unknown.
  void handle_timeout(RobotTime now, Duration round_trip);
  [[nodiscard]] RobotTime get_next_deadline() const;

  void encode_request(RobotTime now, proto::ChunkRequest& request) const;
  // A probe that is sent after `delivery_time` cannot overtake the request.
  void record_request(PlanSequence sequence, RobotTime delivery_time);

  // True once after a previous owner has reported a failure, which the owner must learn at once.
  bool poll_new_failure() { return std::exchange(has_new_failure_, false); }
  // A previous owner that still replies is about to have a result. No request may be sent.
  [[nodiscard]] bool is_waiting() const;
  // A brain has reported a failed or late batch, and no trial has cleared the robot since.
  [[nodiscard]] bool is_suspect() const {
    return owner_state_.bits != 0 || relayed_state_.bits != 0;
  }

 private:
  // An encoded IsolationState, and the time from which its remaining_time counts.
  struct TimedState {
    std::uint32_t bits = 0;
    RobotTime time;

    [[nodiscard]] IsolationState decode_state(RobotTime now) const;
  };
  // One process of a brain, and the newest request that it was sent.
  struct Owner {
    BrainId brain_id;
    Endpoint endpoint;
    std::uint32_t process_id = 0;        // 0 if unknown.
    std::uint32_t other_process_id = 0;  // Of the same brain.
    PlanSequence request_sequence;
    RobotTime min_probe_time = RobotTime::min();  // The reply to an earlier probe is outdated.
    proto::InputStatus::Progress progress = proto::InputStatus::PROGRESS_FINISHED;
    bool runs_trial = false;  // By its newest report.
    // The quarantine that its overdue trial would start. It applies only if no result follows.
    TimedState provisional_state;
    bool is_silent = false;
    RobotTime reply_time;
    // These apply to a previous owner.
    RobotTime departure_time;
    bool is_awaited = false;
    bool is_probed = false;
    bool has_failed = false;

    [[nodiscard]] bool is_process(BrainId sender_id, std::uint32_t sender_process_id) const {
      return brain_id == sender_id &&
             (process_id == sender_process_id || process_id == 0 || sender_process_id == 0);
    }
  };
  // What a Chunk, a GoLocal or a ProbeReply says about the robot's input.
  struct Report {
    BrainId brain_id;
    const proto::InputStatus& status;
    std::uint32_t state_bits = 0;
    PlanSequence sequence;                    // Of the request, or 0.
    RobotTime probe_time = RobotTime::min();  // Of the probe.
    bool has_policy_run = false;

    // Without a provisional quarantine.
    [[nodiscard]] IsolationState decode_final_state() const;
  };

  [[nodiscard]] bool is_other_copy(RobotTime now, std::uint32_t process_id) const;
  void handle_report(RobotTime now, const Report& report);
  void handle_owner_report(RobotTime now, Owner& owner, const Report& report);
  void handle_previous_report(RobotTime now, Owner& owner, const Report& report);
  // Returns false if `report` predates the owner's newest request.
  static bool update_progress(RobotTime now, Owner& owner, const Report& report);
  void update_owner(RobotTime now);
  void add_previous_owner(RobotTime now, Owner owner);
  // The owner must learn of another process's failure even if its own state is as strict.
  void relay_state(RobotTime now, const IsolationState& state, bool is_new_failure = false);
  void send_probes(RobotTime now);
  [[nodiscard]] bool needs_probes() const;
  [[nodiscard]] Duration get_reply_timeout() const;
  [[nodiscard]] RobotTime get_wait_end(const Owner& owner) const;
  [[nodiscard]] IsolationState get_state(RobotTime now) const;

  Duration horizon_;
  MessageSender& message_sender_;
  GrantManager& leases_;
  Duration round_trip_{};
  std::optional<Owner> owner_;
  // Those that may have run an input since the newest computed chunk, with an unknown result.
  std::vector<Owner> previous_owners_;
  std::pair<BrainId, std::uint32_t> standby_process_;  // The brain and its process id.
  PlanSequence request_sequence_;                      // Of the newest request.
  PlanSequence replied_sequence_;                      // Of the owner's newest reply.
  RobotTime replied_probe_time_ = RobotTime::min();
  TimedState owner_state_;
  // From other processes. The owner has it once it answers a request after relay_sequence_.
  TimedState relayed_state_;
  PlanSequence relay_sequence_;
  std::uint32_t relay_count_ = 0;
  bool has_new_failure_ = false;
  bool has_policy_run_ = false;      // On any input of this process.
  std::uint32_t failure_count_ = 0;  // As in ChunkRequest.
  RobotTime next_probe_time_ = RobotTime::min();
};

}  // namespace fleetbrain
