#pragma once

#include <cstdint>
#include <unordered_map>
#include <vector>

#include "ledger/attempt_timers.h"
#include "ledger/fleet_monitor.h"
#include "ledger/leader_context.h"

namespace fleetbrain {

// Answers robots' boot and sync calls during one term. A reply holds committed state only.
//
// Apart from its outcomes, which are idempotent, a sync takes effect only if it echoes this term
// and has a higher sync_id than all earlier ones. A replayed or reordered sync therefore changes
// nothing, although no sync_id is stored.
class RobotCallHandler {
 public:
  RobotCallHandler(LeaderContext& context, AttemptTimers& timers, FleetMonitor& monitor);

  void handle_call(BrainTime now, const proto::RobotCall& call, LedgerCallback callback);

 private:
  struct WaitingCall {
    proto::RobotCall call;
    LedgerCallback callback;
  };
  struct Session {
    std::uint64_t sync_id = 0;
    // A call awaits its commit. Later calls wait, so that each is planned on committed state.
    bool is_busy = false;
    std::vector<WaitingCall> waiting_calls;
  };

  void handle_boot(BrainTime now, const proto::RobotCall& call, LedgerCallback callback);
  void handle_sync(BrainTime now, const proto::RobotCall& call, LedgerCallback callback);
  void plan_attempt(BrainTime now, const proto::SyncRequest& sync,
                    proto::RobotOperation& operation);
  [[nodiscard]] bool has_unclaimed_task(RobotId robot_id) const;
  // Blocks the robot's session. The returned callback replies to `call`, and unblocks it.
  LedgerCallback defer_reply(const proto::RobotCall& call, const proto::RobotOperation& plan,
                             bool moves_to_standby, LedgerCallback callback);
  void resume_session(BrainTime now, RobotId robot_id, const proto::LedgerResponse& result);

  [[nodiscard]] proto::SyncReply::BootStatus get_boot_status(const proto::RobotCall& call) const;
  [[nodiscard]] proto::LedgerResponse make_boot_response(const proto::RobotCall& call) const;
  // Acknowledges the call's outcomes, so these must have been committed.
  [[nodiscard]] proto::LedgerResponse make_sync_response(const proto::RobotCall& call,
                                                         bool moves_to_standby) const;

  LeaderContext& context_;
  AttemptTimers& timers_;
  FleetMonitor& monitor_;
  std::unordered_map<RobotId, Session> sessions_;
  // Claims that await their commit. Without this count, every idle robot that syncs during one
  // commit would claim the same task.
  std::size_t pending_claim_count_ = 0;
};

}  // namespace fleetbrain
