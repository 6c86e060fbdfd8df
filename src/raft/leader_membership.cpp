#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <tuple>

#include "raft/configuration.h"
#include "raft/leader.h"

namespace fleetbrain::raft {

void Leader::update_streams(LogIndex next_index) {
  const std::vector<MemberId> members = get_members(state_.log.get_configuration());
  std::erase_if(streams_,
                [&](const auto& item) { return !std::ranges::binary_search(members, item.first); });
  for (const MemberId member_id : members) {
    if (member_id != state_.get_id()) {
      streams_.try_emplace(member_id, state_, member_id, next_index);
    }
  }
}

void Leader::append_configuration(Configuration configuration) {
  Entry entry;
  *entry.mutable_configuration() = std::move(configuration);
  update_streams(append_entry(std::move(entry)).index);
}

Result<> Leader::change_membership(const std::vector<MemberId>& target_voters) {
  const Configuration& current = state_.log.get_configuration();
  Configuration changed = make_next_configuration(current, get_voters(current), target_voters);
  if (!is_valid_configuration(changed)) {
    return Error{fmt::format("target_voters={} must name 1 to {} distinct members",
                             changed.target_voters(), kMaxVoterCount)};
  }
  if (get_target_voters(changed) != get_target_voters(current)) {
    append_configuration(std::move(changed));
  }
  return {};
}

void Leader::advance_membership(BrainTime now) {
  // Two configurations that differ by one voter have no disjoint majorities. The commit in this
  // term rules out a competing change by an earlier leader.
  const Log& log = state_.log;
  if (log.get_commit_index() < no_op_index_ || !log.is_configuration_committed() || transfer_) {
    return;
  }
  const Configuration& configuration = log.get_configuration();
  if (!is_voter(configuration, state_.get_id())) {
    start_automatic_transfer(now);  // It cannot add itself, and additions precede removals.
  } else if (!std::ranges::equal(configuration.voters(), configuration.target_voters())) {
    if (!promote_member(now)) {
      remove_voter(now);
    }
  } else if (configuration.is_unconfirmed() && list_lagging_targets().empty()) {
    Configuration confirmed = configuration;
    confirmed.clear_is_unconfirmed();
    append_configuration(std::move(confirmed));
  }
}

std::vector<std::uint32_t> Leader::list_lagging_targets() const {
  std::vector<std::uint32_t> member_ids;
  for (const MemberId member_id : get_target_voters(state_.log.get_configuration())) {
    if (get_counted_index(member_id) < state_.log.get_configuration_index()) {
      member_ids.push_back(member_id.value);
    }
  }
  return member_ids;
}

// A member that keeps up at a constant delay never holds the newest commit index of a busy group.
void Leader::update_catch_up_round(BrainTime now) {
  const bool has_new_member = std::ranges::any_of(streams_, [this](const auto& entry) {
    return !is_voter(state_.log.get_configuration(), entry.first);
  });
  if (!has_new_member || now >= catch_up_deadline_) {
    catch_up_index_ = std::max(no_op_index_, state_.log.get_commit_index());
    catch_up_deadline_ = now + state_.options.max_election_timeout;
  }
}

// Returns false if every target voter is a voter already.
bool Leader::promote_member(BrainTime now) {
  const Configuration& configuration = state_.log.get_configuration();
  bool has_new_member = false;
  for (const auto& [member_id, stream] : streams_) {
    if (is_voter(configuration, member_id)) {
      continue;
    }
    has_new_member = true;
    if (stream.is_active(now) && stream.get_counted_index() >= catch_up_index_) {
      std::vector<MemberId> voters = get_voters(configuration);
      voters.push_back(member_id);
      append_configuration(
          make_next_configuration(configuration, voters, get_target_voters(configuration)));
      break;
    }
  }
  return has_new_member;
}

void Leader::remove_voter(BrainTime now) {
  const Configuration& configuration = state_.log.get_configuration();
  for (const MemberId member_id : get_voters(configuration)) {
    if (member_id == state_.get_id() || is_target_voter(configuration, member_id)) {
      continue;
    }
    std::vector<MemberId> voters = get_voters(configuration);
    std::erase(voters, member_id);
    Configuration reduced =
        make_next_configuration(configuration, voters, get_target_voters(configuration));
    if (has_majority(reduced, [&](MemberId id) { return is_active(now, id); })) {
      append_configuration(std::move(reduced));
      return;
    }
  }
  if (!is_target_voter(configuration, state_.get_id())) {
    start_automatic_transfer(now);
  }
}

void Leader::notify_if_removed(MemberId member_id) {
  if (!streams_.contains(member_id) && is_ready() && state_.log.is_configuration_committed()) {
    Message message = state_.make_message(member_id);
    message.mutable_removal_notice()->set_commit_index(state_.log.get_commit_index());
    state_.send_message(std::move(message));
  }
}

std::optional<MemberId> Leader::choose_successor(BrainTime now) const {
  const Configuration& configuration = state_.log.get_configuration();
  std::optional<MemberId> successor_id;
  std::tuple<bool, LogIndex, std::uint64_t> best_rank;
  for (const auto& [member_id, stream] : streams_) {
    // The sequence shows who answered last. A member that has just stopped still counts as active.
    const std::tuple rank(is_target_voter(configuration, member_id), stream.get_counted_index(),
                          stream.get_counted_sequence());
    if (is_voter(configuration, member_id) && stream.is_active(now) && rank > best_rank) {
      successor_id = member_id;
      best_rank = rank;
    }
  }
  return successor_id;
}

Result<> Leader::transfer_leadership(BrainTime now, std::optional<MemberId> successor_id) {
  if (!successor_id) {
    successor_id = choose_successor(now);
  }
  if (!successor_id) {
    return Error{"no other voter is responsive and recovered"};
  }
  if (*successor_id == state_.get_id() || !is_active(now, *successor_id) ||
      !is_voter(state_.log.get_configuration(), *successor_id)) {
    return Error{fmt::format("successor_id={} is not another responsive, recovered voter",
                             successor_id->value)};
  }
  const Duration timeout =
      state_.timing.get_election_timeout(now) + 2 * state_.timing.get_synced_round_trip(now);
  transfer_ = Transfer{*successor_id, now + timeout};
  // Leaves time for proposals between failing attempts.
  next_automatic_transfer_time_ = now + 3 * timeout;
  return {};
}

void Leader::start_automatic_transfer(BrainTime now) {
  if (now >= next_automatic_transfer_time_) {
    std::ignore = transfer_leadership(now, std::nullopt);  // A later heartbeat tries again.
  }
}

// A leader applies only what its own disk holds, so a stalled disk would stall the group.
void Leader::check_own_disk(BrainTime now) {
  const LogIndex synced_index = state_.log.get_synced_index();
  if (synced_index != disk_progress_index_ || synced_index >= state_.log.get_commit_index()) {
    disk_progress_index_ = synced_index;
    disk_progress_time_ = now;
  } else if (now - disk_progress_time_ > state_.options.max_sync_delay) {
    start_automatic_transfer(now);
  }
}

// Hands over to the fastest follower, if this member's syncs and stalls take much longer.
void Leader::check_own_delay(BrainTime now) {
  constexpr int kMinDelayRatio = 3;
  // A follower's timers are further apart, so it can underestimate a stall by this much.
  const Duration resolution = 2 * state_.options.heartbeat_interval;
  Duration max_delay = (state_.delay_meter.get_typical_delay(now) - resolution) / kMinDelayRatio;
  std::optional<MemberId> successor_id;
  for (const auto& [member_id, stream] : streams_) {
    if (stream.get_successor_delay().value_or(Duration::max()) < max_delay &&
        stream.is_active(now) && stream.get_counted_index() >= state_.log.get_applied_index() &&
        is_voter(state_.log.get_configuration(), member_id) &&
        is_target_voter(state_.log.get_configuration(), member_id)) {
      successor_id = member_id;
      max_delay = *stream.get_successor_delay();
    }
  }
  if (successor_id && now >= next_automatic_transfer_time_ &&
      transfer_leadership(now, successor_id)) {
    state_.delay_meter.record_handover(now);
    state_.slow_leader_transfer = {*successor_id, state_.delay_meter.get_typical_delay(now),
                                   max_delay};
  }
}

void Leader::advance_transfer(BrainTime now) {
  if (!transfer_) {
    return;
  }
  const auto stream = streams_.find(transfer_->successor_id);
  if (now >= transfer_->deadline || stream == streams_.end()) {
    transfer_.reset();
  } else if (transfer_->is_order_due &&
             stream->second.get_counted_index() == state_.log.get_last_index()) {
    transfer_->is_order_due = false;
    Message message = state_.make_message(transfer_->successor_id);
    message.mutable_timeout_now();
    state_.send_message(std::move(message));
  }
}

}  // namespace fleetbrain::raft
