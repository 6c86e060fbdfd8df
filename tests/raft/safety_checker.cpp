#include "raft/safety_checker.h"

#include <fmt/format.h>

#include <algorithm>

namespace fleetbrain::raft {

void SafetyChecker::report_violation(std::string text) {
  if (violation_.empty()) {
    violation_ = std::move(text);
  }
}

void SafetyChecker::check_message(const SimulatedMember& sender, const Message& message) {
  if (!message.has_vote_reply() && !message.has_vote_request()) {
    return;
  }
  if (sender.has_lost_state) {
    report_violation(fmt::format("vote before catch-up: member_id={}", sender.id.value));
  }
  const HardState& hard_state = sender.disk.get_synced_image().hard_state;
  const bool is_synced = hard_state.term() > message.term() ||
                         (hard_state.term() == message.term() && hard_state.has_voted_for());
  if (message.has_vote_reply() && !message.vote_reply().is_pre_vote() && !is_synced) {
    report_violation(fmt::format("vote before sync: member_id={}", sender.id.value));
  }
}

void SafetyChecker::check_leader(SimulatedMember& leader, const Status& status) {
  const auto [known_leader, is_new_term] = leaders_.emplace(status.term, leader.id);
  if (known_leader->second != leader.id) {
    report_violation(fmt::format("two leaders: term={}", status.term));
  }
  if (is_new_term) {
    leader.checked_commit_index = status.commit_index;
    for (const auto& [term, index] : commit_indices_) {
      if (term < status.term && get_generation(term) == get_generation(status.term) &&
          !leader.disk.get_submitted_image().contains_entry({term, index})) {
        report_violation(
            fmt::format("leader lacks a committed entry: term={} index={}", status.term, index));
      }
    }
  }
  if (status.commit_index > leader.checked_commit_index) {
    leader.checked_commit_index = status.commit_index;
    check_commit(leader, status);
  }
}

void SafetyChecker::check_commit(const SimulatedMember& leader, const Status& status) {
  const LogPosition position{status.term, status.commit_index};
  commit_indices_[position.term] = position.index;
  if (!leader.disk.get_submitted_image().contains_entry(position)) {
    report_violation(
        fmt::format("commit of an earlier term's entry by counting: index={}", position.index));
  }
  const auto& voters = status.configuration.voters();
  const auto holder_count = std::count_if(voters.begin(), voters.end(), [&](std::uint32_t id) {
    return may_have_acknowledged(MemberId{id}, position);
  });
  if (2 * holder_count <= voters.size()) {
    report_violation(fmt::format("commit without a majority of disks: index={} holder_count={}",
                                 position.index, holder_count));
  }
}

// A member that lost its disk after its acknowledgement counts until it has recovered.
bool SafetyChecker::may_have_acknowledged(MemberId member_id, LogPosition position) const {
  return std::ranges::any_of(members_, [&](const SimulatedMember& member) {
    return member.id == member_id &&
           (member.has_lost_state || member.disk.get_synced_image().contains_entry(position));
  });
}

void SafetyChecker::check_machine_state(const SimulatedMember& member) {
  const LogPosition position = decode_position(member.machine.metadata.position());
  const auto known = hashes_.emplace(std::pair(get_generation(position.term), position.index),
                                     member.machine.hash);
  if (known.first->second != member.machine.hash) {
    report_violation(fmt::format("state machines diverge: index={}", position.index));
  }
  max_applied_index_ = std::max(max_applied_index_, position.index);
}

void SafetyChecker::check_read(const SimulatedMember& member, LogIndex required_index) {
  if (member.machine.get_index() < required_index) {
    report_violation(fmt::format("stale read: applied_index={} required_index={}",
                                 member.machine.get_index(), required_index));
  }
}

}  // namespace fleetbrain::raft
