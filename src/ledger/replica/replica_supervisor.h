#pragma once

#include <map>
#include <memory>

#include "ledger/replica/replica.h"
#include "ledger/replica/router.h"

namespace fleetbrain {

// This brain's membership of one site. Opens the Replica, stops it on a storage failure, reopens
// it later, and announces its changes of leader.
class ReplicaSupervisor {
 public:
  ReplicaSupervisor(BrainTime now, NodeContext& context, Disk& disk, Router& router,
                    SiteConfig site);

  // Calls `function` with the Replica. Returns false if that is stopped or its storage fails.
  template <typename Function>
  bool access_replica(BrainTime now, Function&& function) {
    if (!replica_) {
      return false;
    }
    try {
      function(*replica_);
      return true;
    } catch (const StorageFailure& failure) {
      handle_failure(now, failure);
      return false;
    }
  }

  // Creates the group, unless this replica holds data or has learned of an election.
  Result<> bootstrap_group(BrainTime now);
  // Sends LeaderInfo to `client_id` now, and again if this replica is elected soon.
  void reply_to_leader_query(BrainTime now, BrainId client_id);
  // From now on, hands over any leadership that this replica has or gains.
  void begin_handover(BrainTime now);
  void update_config(BrainTime now);
  // Reads ReplicaStatus::quarantined_stores from the disk again.
  void refresh_quarantined_stores() {
    quarantined_stores_ = disk_.list_quarantined_stores(site_.id);
  }
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;

  [[nodiscard]] bool is_serving() const { return replica_ && replica_->is_serving(); }
  // Empty unless this replica leads and has committed an entry of its term.
  [[nodiscard]] std::optional<raft::LogPosition> find_commit_position() const {
    if (!replica_ || !replica_->get_raft().is_ready_leader()) {
      return std::nullopt;
    }
    const raft::Node& raft = replica_->get_raft();
    return raft::LogPosition{raft.get_term(), raft.get_progress().commit_index};
  }
  // True while this replica leads and another member could.
  [[nodiscard]] bool needs_handover(BrainTime now) const;
  // True once the group's leader has reported that this brain is not a member.
  [[nodiscard]] bool is_removed() const {
    return can_close_replica() && replica_->get_raft().is_removed();
  }
  [[nodiscard]] ReplicaStatus get_status(BrainTime now) const;

 private:
  // The part of the status whose changes are logged and given to the router.
  struct Announcement {
    raft::Role role = raft::Role::kRecovering;
    bool is_serving = false;
    std::optional<BrainId> leader_id;
    friend bool operator==(const Announcement&, const Announcement&) = default;
  };

  [[nodiscard]] bool can_close_replica() const { return replica_ && !replica_->has_stalled_sync(); }
  void open_replica(BrainTime now);
  void handle_failure(BrainTime now, const StorageFailure& failure);
  void stop_replica(BrainTime now, const std::string& reason, bool quarantines_store);
  void announce_changes(BrainTime now);
  [[nodiscard]] proto::LeaderInfo make_leader_info(BrainTime now) const;

  NodeContext& context_;
  Disk& disk_;
  Router& router_;
  SiteConfig site_;
  std::unique_ptr<Replica> replica_;
  std::string stop_reason_;
  std::vector<std::uint32_t> quarantined_stores_;
  raft::HardState replacement_state_;  // For the store that replaces an obsolete one.
  BrainTime reopen_time_;
  std::optional<BrainTime> first_failure_time_;  // Of the newest series of storage failures.
  BrainTime handover_time_ = BrainTime::max();
  Announcement announcement_;
  raft::Term announced_term_ = 0;
  std::map<BrainId, BrainTime> query_times_;  // The last LeaderQuery of each brain.
};

}  // namespace fleetbrain
