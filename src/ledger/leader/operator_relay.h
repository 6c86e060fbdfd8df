#pragma once

#include <map>

#include "ledger/leader/leader_context.h"

namespace fleetbrain {

// Passes observations from the robots that are taken over to their operators, and commands back. It
// holds only the newest of each. Safety rests on the robot's own checks of a command.
class OperatorRelay {
 public:
  explicit OperatorRelay(const LeaderContext& context) : context_(context) {}

  // `callback` gets a newer observation or, after one or two seconds, none.
  void handle_step(BrainTime now, const proto::TakeoverStep& step, LedgerCallback callback);
  // Requires a sync of the current boot that is newer than all earlier ones.
  void record_sync(BrainTime now, RobotId robot_id, const proto::SyncRequest& sync);
  void fill_sync_reply(RobotId robot_id, proto::SyncReply& reply) const;
  // Call it about once a second.
  void expire_steps(BrainTime now);
  // Ends the term.
  void fail_steps(BrainTime now);

 private:
  struct Relay {
    std::uint64_t epoch = 0;
    proto::OperatorObservation observation;
    BrainTime observation_time;
    std::optional<proto::OperatorCommand> command;
    LedgerCallback waiting_step;
    BrainTime step_time;

    void answer_step(BrainTime now, bool has_observation);
  };

  // Returns nullptr unless the robot is taken over. It drops what an earlier epoch has left.
  Relay* find_relay(BrainTime now, RobotId robot_id);

  const LeaderContext& context_;
  std::map<RobotId, Relay> relays_;
};

}  // namespace fleetbrain
