#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "raft/types.h"

namespace fleetbrain::raft {

// Sorts both lists.
Configuration make_configuration(std::vector<MemberId> voters, std::vector<MemberId> target_voters);
// As make_configuration, for the entry that replaces `current`.
Configuration make_next_configuration(const Configuration& current, std::vector<MemberId> voters,
                                      std::vector<MemberId> target_voters);
// True if both lists are non-empty, strictly ascending and within their size limits.
bool is_valid_configuration(const Configuration& configuration);

std::vector<MemberId> get_voters(const Configuration& configuration);
std::vector<MemberId> get_target_voters(const Configuration& configuration);
// The voters and the target voters, sorted.
std::vector<MemberId> get_members(const Configuration& configuration);

bool is_voter(const Configuration& configuration, MemberId member_id);
bool is_target_voter(const Configuration& configuration, MemberId member_id);
bool is_former_voter(const Configuration& configuration, MemberId member_id);

constexpr std::size_t get_majority_count(std::size_t voter_count) { return voter_count / 2 + 1; }

// Returns the greatest value that `get_value` reaches on a majority of the voters.
std::uint64_t find_majority_value(const Configuration& configuration,
                                  const std::function<std::uint64_t(MemberId)>& get_value);

inline bool has_majority(const Configuration& configuration,
                         const std::function<bool(MemberId)>& predicate) {
  return find_majority_value(configuration, predicate) != 0;
}

}  // namespace fleetbrain::raft
