#pragma once

#include <deque>
#include <map>
#include <string>

#include "raft/simulated_member.h"

namespace fleetbrain::raft {

// Checks the group's safety properties from its disks and outputs, and keeps the first violation.
class SafetyChecker {
 public:
  explicit SafetyChecker(const std::deque<SimulatedMember>& members) : members_(members) {}

  // A vote must be synced, and must come from a member that has caught up.
  void check_message(const SimulatedMember& sender, const Message& message);
  // One leader per term, which holds all committed entries and commits only what a majority of
  // disks holds.
  void check_leader(SimulatedMember& leader, const Status& status);
  // All members reach the same state at the same index.
  void check_machine_state(const SimulatedMember& member);
  void check_read(const SimulatedMember& member, LogIndex required_index);

  [[nodiscard]] LogIndex get_max_applied_index() const { return max_applied_index_; }
  [[nodiscard]] const std::string& get_violation() const { return violation_; }

 private:
  void check_commit(const SimulatedMember& leader, const Status& status);
  [[nodiscard]] bool may_have_acknowledged(MemberId member_id, LogPosition position) const;
  void report_violation(std::string text);

  const std::deque<SimulatedMember>& members_;
  std::map<Term, MemberId> leaders_;
  std::map<std::pair<std::uint32_t, LogIndex>, std::uint64_t> hashes_;  // By generation and index.
  std::map<Term, LogIndex> commit_indices_;
  LogIndex max_applied_index_ = 0;
  std::string violation_;
};

}  // namespace fleetbrain::raft
