#pragma once

#include <deque>

#include "robot/picks/outcome_journal.h"
#include "robot/session/chunk_session.h"

namespace fleetbrain {

// While an operator holds the robot: shows it to the operator through the ledger's leader, and
// turns each command into a chunk. That has the epoch of the takeover, and expires with its
// observation.
class OperatorSession {
 public:
  OperatorSession(const SessionContext& context, ChunkSession& chunks, OutcomeJournal& journal)
      : context_(context), chunks_(chunks), journal_(journal) {}

  // Call it with each BootReply and SyncReply of the current boot, after its grants.
  void handle_takeover(RobotTime now, Epoch epoch);
  void handle_command(RobotTime now, const proto::OperatorCommand& command);

  // Returns true if a sync with an observation is due.
  bool prepare_observation(RobotTime now);
  // Adds the observation, if one is due.
  void fill_sync_request(RobotTime now, proto::SyncRequest& request);
  [[nodiscard]] RobotTime get_next_deadline() const {
    return is_journaled() && is_observation_ready_ ? next_observation_time_ : RobotTime::max();
  }
  [[nodiscard]] bool is_active() const { return context_.leases.get_takeover_epoch() != Epoch{}; }

 private:
  Result<> capture_tensors(RobotTime now, ChunkHeader& header, proto::ChunkRequest& state);
  // The operator sees the robot once a restart would keep the takeover, or the disk has failed.
  [[nodiscard]] bool is_journaled() const;
  Result<> publish_command(RobotTime now, ChunkHeader header,
                           const proto::OperatorCommand& command);
  Result<> update_targets(const proto::OperatorCommand& command);

  SessionContext context_;
  ChunkSession& chunks_;
  OutcomeJournal& journal_;
  bool was_journaled_ = false;
  RobotTime next_observation_time_;
  RobotTime unanswered_time_ = RobotTime::max();  // Of the first observation since a reply.
  bool is_observation_ready_ = true;
  std::uint64_t scene_version_ = 0;       // Of the prepared observation.
  std::deque<ChunkHeader> observations_;  // Those that a command can still answer, oldest first.
  PlanSequence command_sequence_;
  std::vector<double> targets_;
  std::string refusal_;
};

}  // namespace fleetbrain
