#pragma once

#include <map>
#include <vector>

#include "sim/checker/run_context.h"

namespace fleetbrain::sim {

// A restarted replica counts as caught up once it has had a quorum for this long.
inline constexpr Duration kCatchUpTime = 2s;

inline bool stops_brain(const Fault& fault) {
  return stops_processes(fault) || is_ledger_procedure(fault);
}

struct BrainState {
  bool is_stopped = false;
  bool is_paused = false;
  bool is_replica_stalled = false;
  bool is_replica_failed = false;  // Stalled, and it has to recover afterwards.
  bool is_cut_from_robots = false;
  double slow_factor = 1;
  // Two brains are connected if the same partitions include them.
  std::vector<const AppliedFault*> partitions;

  [[nodiscard]] bool is_running() const { return !is_stopped && !is_paused; }
  [[nodiscard]] bool is_reachable() const { return is_running() && !is_cut_from_robots; }
};

// Follows one ledger through time. It commits with a connected majority of members that have not
// restarted since they last caught up, or with all members if a majority of them kept its disk.
class QuorumModel {
 public:
  QuorumModel(const RunContext& context, std::uint32_t site) : context_(context), site_(site) {}

  // Requires consecutive intervals. Returns whether robots can reach a quorum.
  bool advance_through(const Interval& interval, std::vector<BrainState> brains) {
    stop_outdated_replicas(interval.start, brains);
    update_members(interval.start, brains);
    update_majority(interval.start);
    const std::vector<const AppliedFault*>* quorum_partitions = nullptr;
    for (const auto& [brain, member] : members_) {
      if (is_quorum(brains[brain].partitions, brains)) {
        quorum_partitions = &brains[brain].partitions;
      }
    }
    for (auto& [brain, member] : members_) {
      const bool is_in_quorum =
          quorum_partitions != nullptr && is_connected(brains[brain], *quorum_partitions);
      member.time_in_quorum =
          is_in_quorum ? member.time_in_quorum + std::min(interval.get_length(), kCatchUpTime) : 0s;
      if (member.time_in_quorum >= kCatchUpTime) {
        member = {};
      }
    }
    return members_.empty() ||
           (quorum_partitions != nullptr && std::ranges::any_of(brains, [&](const auto& brain) {
              return brain.is_reachable() && brain.partitions == *quorum_partitions;
            }));
  }

 private:
  struct Member {
    bool is_recovering = false;
    bool has_lost_disk = false;
    Duration time_in_quorum{};
  };

  static bool is_connected(const BrainState& brain,
                           const std::vector<const AppliedFault*>& partitions) {
    return brain.is_running() && !brain.is_replica_stalled && brain.partitions == partitions;
  }

  // Only a brain that the scenario declares outdated has this excuse, and only until it restarts.
  void stop_outdated_replicas(Duration time, std::vector<BrainState>& brains) const {
    const std::size_t outdated_count =
        std::min<std::size_t>(context_.scenario->virtual_time.outdated_brain_count, brains.size());
    for (const ReplicaOutdatedEvent& event : context_.outdated_replicas) {
      const auto ends_excuse = [&](const AppliedFault& applied) {
        return applied.includes_brain(event.brain) && applied.interval.start <= time &&
               (applied.fault->is_upgrade ||
                (stops_brain(*applied.fault) && applied.interval.start > event.time));
      };
      if (event.site == site_ && event.time <= time && event.brain < outdated_count &&
          std::ranges::none_of(context_.faults, ends_excuse)) {
        brains[event.brain].is_replica_failed = brains[event.brain].is_replica_stalled = true;
      }
    }
  }

  // nullptr if the history names no members.
  [[nodiscard]] const std::vector<std::uint32_t>* find_members(Duration time) const {
    const std::vector<std::uint32_t>* member_brains = nullptr;
    for (const ReplicasEvent& event : context_.replicas) {
      if (event.site == site_ && (event.time <= time || member_brains == nullptr)) {
        member_brains = &event.brains;
      }
    }
    return member_brains;
  }

  // Before a change that starts at `time`. The previous change can end at the same instant.
  [[nodiscard]] std::size_t count_previous_members(Duration time) const {
    std::size_t count = find_members(time - 1ns)->size();
    for (const ReplicasEvent& event : context_.replicas) {
      if (event.site == site_ && event.time == time) {
        count = std::min(count, event.brains.size());
      }
    }
    return count;
  }

  // During a membership change, members_ holds the old and the new members, and the voters are any
  // of them that number at least as many as the smaller of the two sets.
  void update_majority(Duration time) {
    std::size_t voter_count = members_.size();
    for (const AppliedFault& applied : context_.faults) {
      const Fault& fault = *applied.fault;
      if (fault.kind == FaultKind::kMemberChange && fault.site == site_ &&
          applied.interval.contains_time(time) && !members_.empty()) {
        voter_count =
            std::min<std::size_t>(fault.count, count_previous_members(applied.interval.start));
      }
    }
    majority_ = members_.size() - voter_count + voter_count / 2 + 1;
  }

  void update_members(Duration time, const std::vector<BrainState>& brains) {
    const std::vector<std::uint32_t>* member_brains = find_members(time);
    if (member_brains == nullptr) {
      return;
    }
    std::map<std::uint32_t, Member> members;
    for (const std::uint32_t brain : *member_brains) {
      if (brain < brains.size()) {
        Member& member = members[brain] = members_[brain];
        member.is_recovering |= brains[brain].is_stopped || brains[brain].is_replica_failed;
        member.has_lost_disk |= std::ranges::any_of(context_.faults, [&](const auto& applied) {
          const DiskState disk = applied.fault->disk;
          return (disk == DiskState::kEmpty || disk == DiskState::kCorrupt) &&
                 applied.interval.contains_time(time) && applied.includes_brain(brain);
        });
      }
    }
    members_ = std::move(members);
  }

  [[nodiscard]] bool is_quorum(const std::vector<const AppliedFault*>& partitions,
                               const std::vector<BrainState>& brains) const {
    std::size_t connected_count = 0;
    std::size_t current_count = 0;
    std::size_t disk_count = 0;
    for (const auto& [brain, member] : members_) {
      if (is_connected(brains[brain], partitions)) {
        ++connected_count;
        current_count += member.is_recovering ? 0 : 1;
        disk_count += member.has_lost_disk ? 0 : 1;
      }
    }
    return current_count >= majority_ ||
           (connected_count == members_.size() && disk_count >= majority_);
  }

  const RunContext& context_;
  std::uint32_t site_;
  std::map<std::uint32_t, Member> members_;
  std::size_t majority_ = 0;
};

}  // namespace fleetbrain::sim
