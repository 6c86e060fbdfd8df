#include "raft/configuration.h"

#include <array>

#include "support/common/check.h"

namespace fleetbrain::raft {
namespace {

using IdList = google::protobuf::RepeatedField<std::uint32_t>;

// During a change, the voters can be the old and the new members together.
constexpr std::size_t kMaxTransitionVoterCount = 2 * kMaxVoterCount;

std::vector<MemberId> decode_ids(const IdList& ids) {
  std::vector<MemberId> members;
  members.reserve(ids.size());
  for (const std::uint32_t id : ids) {
    members.push_back(MemberId{id});
  }
  return members;
}

void encode_sorted_ids(std::vector<MemberId> members, IdList& ids) {
  std::ranges::sort(members);
  for (const MemberId member : members) {
    ids.Add(member.value);
  }
}

bool is_valid_list(const IdList& ids, std::size_t max_count) {
  return !ids.empty() && static_cast<std::size_t>(ids.size()) <= max_count &&
         std::adjacent_find(ids.begin(), ids.end(), std::greater_equal{}) == ids.end();
}

}  // namespace

Configuration make_configuration(std::vector<MemberId> voters,
                                 std::vector<MemberId> target_voters) {
  Configuration configuration;
  encode_sorted_ids(std::move(voters), *configuration.mutable_voters());
  encode_sorted_ids(std::move(target_voters), *configuration.mutable_target_voters());
  return configuration;
}

Configuration make_next_configuration(const Configuration& current, std::vector<MemberId> voters,
                                      std::vector<MemberId> target_voters) {
  Configuration next = make_configuration(std::move(voters), std::move(target_voters));
  const bool changes_voters = !std::ranges::equal(next.voters(), current.voters());
  next.set_voter_change_count(current.voter_change_count() + (changes_voters ? 1 : 0));
  next.set_is_unconfirmed(current.is_unconfirmed() || changes_voters);
  if (current.has_origin()) {
    *next.mutable_origin() = current.origin();
  }
  std::vector<std::uint32_t> earlier_voters;
  std::ranges::set_union(current.former_voters(), current.voters(),
                         std::back_inserter(earlier_voters));
  std::set_difference(earlier_voters.begin(), earlier_voters.end(), next.voters().begin(),
                      next.voters().end(),
                      google::protobuf::RepeatedFieldBackInserter(next.mutable_former_voters()));
  return next;
}

bool is_valid_configuration(const Configuration& configuration) {
  return is_valid_list(configuration.voters(), kMaxTransitionVoterCount) &&
         is_valid_list(configuration.target_voters(), kMaxVoterCount) &&
         get_members(configuration).size() <= kMaxTransitionVoterCount;
}

std::vector<MemberId> get_voters(const Configuration& configuration) {
  return decode_ids(configuration.voters());
}

std::vector<MemberId> get_target_voters(const Configuration& configuration) {
  return decode_ids(configuration.target_voters());
}

std::vector<MemberId> get_members(const Configuration& configuration) {
  std::vector<MemberId> members;
  std::ranges::set_union(get_voters(configuration), get_target_voters(configuration),
                         std::back_inserter(members));
  return members;
}

bool is_voter(const Configuration& configuration, MemberId member_id) {
  return std::ranges::binary_search(configuration.voters(), member_id.value);
}

bool is_target_voter(const Configuration& configuration, MemberId member_id) {
  return std::ranges::binary_search(configuration.target_voters(), member_id.value);
}

bool is_former_voter(const Configuration& configuration, MemberId member_id) {
  return std::ranges::binary_search(configuration.former_voters(), member_id.value);
}

std::uint64_t find_majority_value(const Configuration& configuration,
                                  const std::function<std::uint64_t(MemberId)>& get_value) {
  std::array<std::uint64_t, kMaxTransitionVoterCount> values{};
  std::size_t voter_count = 0;
  for (const std::uint32_t id : configuration.voters()) {
    CHECK(voter_count < values.size());
    values[voter_count++] = get_value(MemberId{id});
  }
  if (voter_count == 0) {
    return 0;
  }
  const auto median = values.begin() + get_majority_count(voter_count) - 1;
  std::nth_element(values.begin(), median, values.begin() + voter_count, std::greater{});
  return *median;
}

}  // namespace fleetbrain::raft
