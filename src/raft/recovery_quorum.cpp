#include "raft/recovery_quorum.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "raft/configuration.h"
#include "raft/history_conflict.h"

namespace fleetbrain::raft {
namespace {

struct VoterSummary {
  std::size_t voter_count = 0;
  std::size_t recovered_count = 0;
  std::size_t initialized_count = 0;
  std::vector<std::uint32_t> silent_ids;
  std::vector<std::uint32_t> empty_ids;
};

const Configuration& get_newest_configuration(const RecoveryReplies& replies) {
  return find_most_advanced(replies).second.configuration;
}

VoterSummary summarize_voters(const RecoveryReplies& replies) {
  const Configuration& configuration = get_newest_configuration(replies);
  VoterSummary summary{.voter_count = static_cast<std::size_t>(configuration.voters_size())};
  for (const MemberId member_id : get_members(configuration)) {
    const auto reply = replies.find(member_id);
    if (reply == replies.end()) {
      // Only the members that a sole voter was adding can tell it that its disk is old.
      if (is_voter(configuration, member_id) || summary.voter_count == 1) {
        summary.silent_ids.push_back(member_id.value);
      }
    } else if (is_voter(configuration, member_id)) {
      summary.recovered_count += reply->second.is_recovering ? 0 : 1;
      if (reply->second.is_initialized) {
        ++summary.initialized_count;
      } else {
        summary.empty_ids.push_back(member_id.value);
      }
    }
  }
  return summary;
}

bool has_too_many_empty_disks(const VoterSummary& summary) {
  return summary.empty_ids.size() > summary.voter_count / 2;
}

bool is_awaiting_seed(const RecoveryReplies& replies, const RecoveryScope& scope) {
  const auto has_replied = [&](MemberId id) { return replies.contains(id); };
  return scope.awaits_survey ||
         (scope.awaits_all_seeds && !std::ranges::all_of(scope.seed_members, has_replied));
}

// An incarnation number does not make a seed member known: a delayed message can supply it.
std::vector<std::uint32_t> list_unknown_seeds(const RecoveryReplies& replies,
                                              const RecoveryScope& scope) {
  std::vector<std::uint32_t> seed_ids;
  for (const MemberId seed_id : scope.seed_members) {
    if (!replies.contains(seed_id) && !scope.lost_members.contains(seed_id) &&
        !is_former_voter(get_newest_configuration(replies), seed_id)) {
      seed_ids.push_back(seed_id.value);
    }
  }
  return seed_ids;
}

bool has_too_many_unknown_seeds(const RecoveryReplies& replies, const RecoveryScope& scope) {
  const std::size_t unknown_count = list_unknown_seeds(replies, scope).size();
  return unknown_count > 0 && 2 * unknown_count >= scope.seed_members.size();
}

bool lacks_recorded_membership(const RecoveryReplies& replies, const RecoveryScope& scope) {
  return get_newest_configuration(replies).voter_change_count() < scope.min_voter_change_count;
}

// While a voter may still answer, the entry can be on its disk.
bool lacks_committed_entry(const RecoveryReplies& replies, const RecoveryScope& scope) {
  return find_most_advanced(replies).second.last_position < scope.known_commit_position &&
         std::ranges::all_of(summarize_voters(replies).silent_ids, [&](std::uint32_t member_id) {
           return scope.lost_members.contains(MemberId{member_id});
         });
}

// Returns why the records do not allow these logs to serve, or an empty string.
std::string describe_record_conflict(const RecoveryReplies& replies, const RecoveryScope& scope) {
  if (scope.has_committed_work &&
      find_most_advanced(replies).second.last_position.term <= get_first_term(0)) {
    return "this ledger is new, but revoked_keys/ holds records of an earlier ledger with this "
           "site's id; restore its backup, give a new site another id with `fleetbrain site add`, "
           "or move that id's files out of every revoked_keys/";
  }
  if (!scope.rival.empty()) {
    return scope.rival + "; both are kept until `fleetbrain ledger choose`";
  }
  for (const auto& [member_id, reply] : replies) {
    if (reply.replacing_generation > scope.covered_generation) {
      return fmt::format(
          "the records of member {} show that the site continued in generation={}, which these "
          "replicas lack; start a replica of that generation, or keep this history with "
          "`fleetbrain ledger choose`",
          member_id.value, reply.replacing_generation);
    }
  }
  // A majority has voted in that term, so intact disks of a majority would show it.
  if (scope.later_leader_witness) {
    return fmt::format(
        "brain {} has known a leader in a later term than these replicas, so their disks are old "
        "or they have been replaced; start the current replicas, or follow the recovery checklist "
        "with `fleetbrain ledger force-recover`",
        scope.later_leader_witness->value);
  }
  if (lacks_committed_entry(replies, scope)) {
    return fmt::format(
        "brain {} has known a commit at index={}, which these replicas lack, so their disks are "
        "old; start the current replicas, or follow the recovery checklist with `fleetbrain ledger "
        "force-recover`",
        scope.commit_witness.value, scope.known_commit_position.index);
  }
  return scope.read_error;
}

// Disks that were not rolled back need only Raft's own rule: a majority.
bool has_declared_majority(const VoterSummary& summary, const RecoveryScope& scope) {
  return summary.initialized_count >= get_majority_count(summary.voter_count) &&
         std::ranges::all_of(summary.silent_ids, [&](std::uint32_t member_id) {
           return scope.lost_members.contains(MemberId{member_id});
         });
}

}  // namespace

void erase_superseded_replies(RecoveryReplies& replies) {
  const Configuration latest = std::ranges::max_element(replies, {}, [](const auto& item) {
                                 return item.second.configuration.voter_change_count();
                               })->second.configuration;
  std::erase_if(replies, [&](const auto& item) {
    return is_superseded(item.first, item.second.configuration, latest);
  });
}

const RecoveryReplies::value_type& find_most_advanced(const RecoveryReplies& replies) {
  return *std::ranges::max_element(replies, {},
                                   [](const auto& item) { return item.second.last_position; });
}

bool has_recovery_quorum(const RecoveryReplies& replies, const RecoveryScope& scope) {
  const VoterSummary summary = summarize_voters(replies);
  if (summary.voter_count == 0) {
    return false;
  }
  const bool has_recovered_majority =
      summary.recovered_count >= get_majority_count(summary.voter_count);
  const bool has_all_voters = summary.silent_ids.empty() && !has_too_many_empty_disks(summary);
  return has_recovered_majority ||
         ((has_all_voters || has_declared_majority(summary, scope)) &&
          !is_awaiting_seed(replies, scope) && !has_too_many_unknown_seeds(replies, scope) &&
          !lacks_recorded_membership(replies, scope) &&
          describe_record_conflict(replies, scope).empty());
}

std::string describe_missing_quorum(const RecoveryReplies& replies, const RecoveryScope& scope) {
  const VoterSummary summary = summarize_voters(replies);
  if (summary.voter_count == 0) {
    return "the disk is empty, and no member that holds the group's log has answered";
  }
  if (has_too_many_empty_disks(summary)) {
    return fmt::format(
        "voters {} of voter_count={} have empty disks, so committed entries may be lost; only a "
        "forced recovery or a restore can proceed",
        summary.empty_ids, summary.voter_count);
  }
  if (std::string conflict = describe_record_conflict(replies, scope); !conflict.empty()) {
    return conflict;
  }
  if (lacks_recorded_membership(replies, scope)) {
    return fmt::format(
        "no answer from a current member: the voters {} have voter_change_count={}, and this brain "
        "has recorded {}",
        get_newest_configuration(replies).voters(),
        get_newest_configuration(replies).voter_change_count(), scope.min_voter_change_count);
  }
  if (summary.silent_ids.empty() && is_awaiting_seed(replies, scope)) {
    return "asking the configured brains that are not voters";
  }
  if (summary.silent_ids.empty()) {
    return fmt::format(
        "no answer from the configured replicas {}, which may have replaced the voters on this "
        "disk; start them, or correct the site's `replicas`",
        list_unknown_seeds(replies, scope));
  }
  return fmt::format(
      "no answer from members {}; recovery needs {} recovered voters (recovered_count={}) or all "
      "{} voters",
      summary.silent_ids, get_majority_count(summary.voter_count), summary.recovered_count,
      summary.voter_count);
}

}  // namespace fleetbrain::raft
