#include "raft/node.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "raft/configuration.h"
#include "raft/incarnation_vector.h"
#include "raft/node_implementation.h"
#include "support/common/check.h"

namespace fleetbrain::raft {
namespace {

Error make_not_leader_error(Role role) {
  return Error{fmt::format("this member is not the leader: role={}", get_role_name(role))};
}

StoredState make_initial_state(const std::vector<MemberId>& voters, LogPosition position,
                               std::uint32_t generation) {
  StoredState state;
  state.compacted = position;
  state.last_index = position.index;
  state.hard_state.set_term(get_first_term(generation));
  state.hard_state.set_is_initialized(true);
  encode_position(state.compacted, *state.applied.mutable_position());
  *state.applied.mutable_configuration() = make_configuration(voters, voters);
  CHECK(position.index > 0 && is_valid_configuration(state.applied.configuration()));
  return state;
}

}  // namespace

StoredState make_bootstrap_state(const std::vector<MemberId>& voters) {
  return make_initial_state(voters, {get_first_term(0), 1}, 0);
}

StoredState make_restored_state(const std::vector<MemberId>& voters, const SnapshotMetadata& backup,
                                std::uint32_t generation) {
  StoredState state = make_initial_state(voters, decode_position(backup.position()), generation);
  *state.applied.mutable_configuration()->mutable_origin() = backup.position();
  // A leader announces itself to every former member that has an incarnation.
  for (const MemberId member_id : get_members(backup.configuration())) {
    raise_incarnation(*state.hard_state.mutable_incarnations(), member_id, 1);
  }
  return state;
}

Message make_absence_reply(const Message& request, Term known_leader_term,
                           LogPosition known_commit_position) {
  Message reply;
  reply.set_group_id(request.group_id());
  reply.set_sender_id(request.receiver_id());
  reply.set_receiver_id(request.sender_id());
  reply.set_is_sender_absent(true);
  reply.set_known_leader_term(known_leader_term);
  encode_position(known_commit_position, *reply.mutable_known_commit_position());
  return reply;
}

std::string_view get_role_name(Role role) {
  switch (role) {
    case Role::kRecovering:
      return "recovering";
    case Role::kFollower:
      return "follower";
    case Role::kPreCandidate:
      return "pre_candidate";
    case Role::kCandidate:
      return "candidate";
    case Role::kLeader:
      return "leader";
  }
  return "unknown";
}

Node::Node(BrainTime now, Options options, const StoredState& stored_state, LogReader& log_reader,
           std::uint64_t random_seed) {
  CHECK(options.heartbeat_interval > Duration{} &&
        options.heartbeat_interval < options.min_election_timeout &&
        options.min_election_timeout <= options.max_election_timeout);
  implementation_ = std::make_unique<Implementation>(now, std::move(options), stored_state,
                                                     log_reader, random_seed);
}

Node::~Node() = default;

Node::Implementation& Node::begin_input(BrainTime now) {
  implementation_->detect_stall(now);
  return *implementation_;
}

void Node::set_wall_time(WallTime time) { implementation_->wall_time = time; }

void Node::set_seed_members(std::vector<MemberId> member_ids) {
  implementation_->state.seed_members = std::move(member_ids);
}

void Node::set_preferred_leader(bool is_preferred) {
  implementation_->state.is_preferred_leader = is_preferred;
}

void Node::set_possible_members(std::vector<MemberId> member_ids) {
  implementation_->state.possible_members = std::move(member_ids);
}

void Node::set_external_records(const ExternalRecords& records) {
  implementation_->state.records = records;
}

void Node::set_state_generation(std::uint32_t generation) {
  implementation_->state.state_generation = generation;
}

void Node::discard_log(BrainTime now) { begin_input(now).discard_log(now); }

void Node::handle_message(BrainTime now, Message message) {
  begin_input(now).handle_message(now, message);
}

void Node::handle_sync_completion(BrainTime now, WriteId write_id) {
  begin_input(now).state.complete_writes(now, write_id);
}

void Node::handle_timeout(BrainTime now) { begin_input(now).handle_timeout(now); }

void Node::handle_disconnection(BrainTime now, MemberId member_id) {
  begin_input(now).handle_disconnection(now, member_id);
}

void Node::suspend_timeout(BrainTime now, MemberId member_id, Duration duration) {
  Implementation& implementation = begin_input(now);
  if (implementation.leader) {
    implementation.leader->suspend_timeout(member_id, now + duration);
  } else if (implementation.election.get_leader_id() == member_id) {
    implementation.election.suspend_timeout(now, duration);
  }
}

void Node::drain_output(BrainTime now, Output& output) {
  begin_input(now).drain_output(now, output);
}

BrainTime Node::get_next_deadline() const { return implementation_->get_next_deadline(); }

Result<LogPosition> Node::propose_command(std::string command) {
  if (!implementation_->leader) {
    return make_not_leader_error(get_role());
  }
  return implementation_->leader->propose_command(std::move(command));
}

Result<ReadId> Node::request_read() {
  if (!implementation_->leader) {
    return make_not_leader_error(get_role());
  }
  const std::size_t max_count = implementation_->state.options.max_pending_read_count;
  if (implementation_->reads.get_pending_count() >= max_count) {
    return Error{fmt::format("pending reads exceed max_pending_read_count={}", max_count)};
  }
  return implementation_->reads.add_read();
}

void Node::compact_log(BrainTime now, LogIndex index) {
  const std::optional<Leader>& leader = begin_input(now).leader;
  implementation_->state.log.compact_entries(leader ? leader->limit_compaction_index(now, index)
                                                    : index);
}

bool Node::install_snapshot(BrainTime now, const SnapshotMetadata& metadata) {
  return begin_input(now).install_snapshot(now, metadata);
}

Result<> Node::transfer_leadership(BrainTime now, std::optional<MemberId> successor_id) {
  if (!begin_input(now).leader) {
    return make_not_leader_error(get_role());
  }
  return implementation_->leader->transfer_leadership(now, successor_id);
}

Result<> Node::change_membership(BrainTime now, const std::vector<MemberId>& target_voters) {
  if (!begin_input(now).leader) {
    return make_not_leader_error(get_role());
  }
  return implementation_->leader->change_membership(target_voters);
}

Result<> Node::force_recovery(BrainTime now) { return begin_input(now).force_recovery(now); }

void Node::declare_lost_members(const std::vector<MemberId>& member_ids) {
  if (implementation_->recovery) {
    implementation_->recovery->declare_lost_members(member_ids);
  }
}

Role Node::get_role() const {
  if (implementation_->recovery) {
    return Role::kRecovering;
  }
  return implementation_->leader ? Role::kLeader : implementation_->election.get_role();
}

Term Node::get_term() const { return implementation_->state.get_term(); }

std::optional<MemberId> Node::get_leader_id() const {
  return implementation_->leader ? implementation_->state.get_id()
                                 : implementation_->election.get_leader_id();
}

bool Node::is_ready_leader() const {
  return implementation_->leader && implementation_->leader->is_ready();
}

bool Node::is_removed() const { return implementation_->removal_configuration.has_value(); }

MembershipRecord Node::get_committed_membership() const {
  const Configuration& configuration =
      is_removed() ? *implementation_->removal_configuration
                   : implementation_->state.log.get_committed_configuration();
  return {get_generation(get_term()), configuration.voter_change_count()};
}

bool Node::has_outlasted_generation(std::uint32_t generation) const {
  const MemberState& state = implementation_->state;
  return generation <= state.records.covered_generation ||
         (state.quorum_start_time_s && *state.quorum_start_time_s <= generation);
}

bool Node::is_obsolete() const { return implementation_->replacement_state.has_value(); }

HardState Node::get_replacement_state() const {
  return implementation_->replacement_state.value_or(HardState{});
}

ReplicationProgress Node::get_progress() const {
  const Implementation& node = *implementation_;
  const Log& log = node.state.log;
  if (node.leader) {
    return {log.get_commit_index(), log.get_last_index()};
  }
  return node.follower ? node.follower->get_progress()
                       : ReplicationProgress{log.get_commit_index()};
}

Status Node::get_status(BrainTime now) const {
  const Implementation& node = *implementation_;
  const Log& log = node.state.log;
  const Configuration& configuration = log.get_configuration();
  Status status{.role = get_role(),
                .term = get_term(),
                .leader_id = get_leader_id(),
                .last_position = log.get_last_position(),
                .compacted_index = log.get_compacted_index(),
                .commit_index = log.get_commit_index(),
                .applied_index = log.get_applied_index(),
                .configuration = configuration,
                .is_changing_membership =
                    !log.is_configuration_committed() || configuration.is_unconfirmed() ||
                    get_voters(configuration) != get_target_voters(configuration),
                .election_timeout = node.state.timing.get_election_timeout(now),
                .waiting_reason = node.recovery ? node.recovery->describe_progress()
                                                : node.state.records.read_error};
  status.is_replaced = node.state.rival || node.state.records.get_replacing_generation() != 0;
  if (node.state.rival) {
    status.rival_id = node.state.rival->member_id;
  }
  if (node.leader && status.is_changing_membership) {
    if (const auto member_ids = node.leader->list_lagging_targets(); !member_ids.empty()) {
      status.waiting_reason = fmt::format("the member change waits for members {}", member_ids);
    }
  }
  for (const MemberId member_id : get_members(configuration)) {
    MemberStatus& member = status.members.emplace_back();
    member.id = member_id;
    member.is_voter = is_voter(configuration, member_id);
    if (node.leader) {
      node.leader->fill_member_status(member);
    }
  }
  return status;
}

}  // namespace fleetbrain::raft
