#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

#include "ledger/leader/attempt_timers.h"
#include "ledger/leader/attempt_watchdog.h"
#include "ledger/leader/fleet_monitor.h"
#include "ledger/leader/leader_context.h"
#include "ledger/leader/operator_relay.h"
#include "ledger/leader/rollout_controller.h"
#include "ledger/leader/task_dispatcher.h"

namespace fleetbrain {

// Answers robots' boot and sync calls during one term. A reply holds committed state only.
//
// Apart from its outcomes, which are idempotent, a sync takes effect only if it echoes this term
// and has a higher sync_id than all earlier ones. A replayed or reordered sync therefore changes
// nothing, although no sync_id is stored.
class RobotCallHandler {
 public:
  RobotCallHandler(LeaderContext& context, AttemptTimers& timers, FleetMonitor& monitor,
                   TaskDispatcher& dispatcher, RolloutController& rollouts);

  void handle_call(BrainTime now, const proto::RobotCall& call, LedgerCallback callback);
  OperatorRelay& get_relay() { return relay_; }

 private:
  struct WaitingCall {
    proto::RobotCall call;
    LedgerCallback callback;
  };
  // The parts of a SyncReply that are not committed state.
  struct Advice {
    bool moves_to_standby = false;
    bool has_waiting_task = false;
  };
  struct Session {
    std::uint64_t sync_id = 0;
    // A call awaits its commit. Later calls wait, so that each is planned on committed state.
    bool is_busy = false;
    std::vector<WaitingCall> waiting_calls;
  };

  void handle_boot(BrainTime now, const proto::RobotCall& call, LedgerCallback callback);
  void handle_sync(BrainTime now, const proto::RobotCall& call, LedgerCallback callback);
  // Measures the pick, if `plan` ends the robot's current attempt with one.
  void record_pick(BrainTime now, const proto::RobotOperation& plan);
  void plan_attempt(BrainTime now, const proto::SyncRequest& sync, bool is_moving,
                    proto::RobotOperation& operation);
  [[nodiscard]] bool accepts_outcomes(const proto::RobotCall& call) const;
  void plan_outcomes(const proto::SyncRequest& sync, bool is_current_boot,
                     proto::RobotOperation& operation) const;
  // For a robot that reports `task`'s attempt as its current one.
  void plan_progress(BrainTime now, const proto::SyncRequest& sync, const proto::Task& task,
                     proto::RobotOperation& operation);
  // Blocks the robot's session. The returned callback replies to `call`, and unblocks it.
  LedgerCallback defer_reply(BrainTime start_time, const proto::RobotCall& call,
                             const proto::RobotOperation& plan, Advice advice,
                             LedgerCallback callback);
  void resume_session(BrainTime now, RobotId robot_id, const proto::LedgerResponse& result);

  [[nodiscard]] proto::SyncReply::BootStatus get_boot_status(const proto::RobotCall& call) const;
  [[nodiscard]] proto::LedgerResponse make_boot_response(const proto::RobotCall& call) const;
  // Acknowledges the call's outcomes, so these must have been committed.
  [[nodiscard]] proto::LedgerResponse make_sync_response(const proto::RobotCall& call,
                                                         Advice advice) const;

  LeaderContext& context_;
  AttemptTimers& timers_;
  FleetMonitor& monitor_;
  TaskDispatcher& dispatcher_;
  RolloutController& rollouts_;
  AttemptWatchdog watchdog_{context_};
  OperatorRelay relay_{context_};
  std::unordered_map<RobotId, Session> sessions_;
};

}  // namespace fleetbrain
