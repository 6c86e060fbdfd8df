#pragma once

#include <vector>

#include "robot/session/chunk_session.h"
#include "robot/session/interface_selector.h"
#include "robot/session/ledger_router.h"
#include "robot/session/operator_session.h"
#include "support/common/random.h"

namespace fleetbrain {

// Talks to the site's ledger through any brain: boots, then reports the robot's whole state at
// once after each change and about once a second, and applies the replies.
class LedgerSession {
 public:
  LedgerSession(const SessionContext& context, ChunkSession& chunks, OutcomeJournal& journal,
                std::vector<Endpoint> seed_endpoints, SecureRandom& secure_random);

  void handle_boot_reply(RobotTime now, const Endpoint& source, const proto::BootReply& reply);
  void handle_sync_reply(RobotTime now, const Endpoint& source, const proto::SyncReply& reply);
  void handle_sync_prompt(RobotTime now, const proto::SyncPrompt& prompt);
  // Calls at once, so that the ledger's replies and prompts take the new network interface.
  void handle_interface_change(RobotTime now);
  // Sends the call that is due, or a sync if the state has changed.
  void handle_timeout(RobotTime now);
  [[nodiscard]] RobotTime get_next_deadline() const {
    return std::min(get_call_time(/*shares_access=*/false),
                    is_booting() || is_fenced() ? RobotTime::max() : operator_.get_next_deadline());
  }
  [[nodiscard]] SessionState get_state(RobotTime now) const;
  LedgerRouter& get_router() { return router_; }
  // It probes the seeds of the router, and each sync reports its choice.
  InterfaceSelector& get_interfaces() { return interfaces_; }
  [[nodiscard]] const InterfaceSelector& get_interfaces() const { return interfaces_; }

 private:
  // The parts of a SyncRequest whose change the ledger must learn at once.
  struct ReportedState {
    Epoch active_epoch;
    Epoch adopted_epoch;
    std::uint32_t attempt_revision = 0;
    SessionState session_state = SessionState::kBooting;
    bool is_owner_unusable = false;
    bool is_standby_unusable = false;
    bool accepts_task = false;
    friend bool operator==(const ReportedState&, const ReportedState&) = default;
  };

  void start_boot(RobotTime now, BootCount expected_boot_count);
  void stop_boot();
  void schedule_call(RobotTime time, Duration max_deferral = {});
  // `shares_access` is true at the time of another message of the robot.
  [[nodiscard]] RobotTime get_call_time(bool shares_access) const;
  [[nodiscard]] bool is_booting() const { return !boot_nonce_.empty(); }
  [[nodiscard]] bool is_fenced() const;
  [[nodiscard]] ReportedState collect_state(RobotTime now) const;
  void encode_sync_request(RobotTime now, proto::SyncRequest& request);
  // True if the robot is waiting for the ledger to do something.
  [[nodiscard]] bool has_pending_work() const;
  Duration choose_sync_interval();
  Duration draw_retry_interval();

  SessionContext context_;
  ChunkSession& chunks_;
  OutcomeJournal& journal_;
  SecureRandom& secure_random_;
  Random random_;
  LedgerRouter router_;
  OperatorSession operator_{context_, chunks_, journal_};
  InterfaceSelector interfaces_{context_, chunks_, router_, secure_random_};

  std::string boot_nonce_;  // Empty unless a boot request is in progress.
  BootCount expected_boot_count_;
  std::uint64_t newest_sync_id_ = 0;
  std::uint64_t replied_sync_id_ = 0;
  std::uint64_t attempt_sync_id_ = 0;    // Of the newest sync that reported an open attempt.
  std::uint64_t declining_sync_id_ = 0;  // Of the newest other sync that accepted no task.
  std::uint64_t leader_term_ = 0;
  ReportedState reported_state_;

  RobotTime next_call_time_;
  Duration max_deferral_{};  // For which the call then waits for another message of the robot.
  std::optional<RobotTime> unanswered_call_time_;  // Set if the next call is a retry.
  bool has_started_ = false;
  bool is_next_call_periodic_ = false;
  int retry_count_ = 0;         // Since the last change or progress.
  int refused_sync_count_ = 0;  // Since the last sync under cloud control.
};

}  // namespace fleetbrain
