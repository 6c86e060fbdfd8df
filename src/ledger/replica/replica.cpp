#include "ledger/replica/replica.h"

#include <fmt/format.h>

#include "ledger/state/site_state.h"

namespace fleetbrain {
namespace {

// A command could not be synced before the current sync ends, so until then requests collect in
// one command. The limit keeps a slow disk from delaying reads.
constexpr Duration kMaxBatchDelay = 2ms;
constexpr Duration kMinStalledSyncDuration = 500ms;

raft::Options make_raft_options(const NodeContext& context, const SiteConfig& site) {
  return {.group_id = site.group_id, .member_id = context.brain_id, .seed_members = site.replicas};
}

bool is_in_home_zone(const NodeContext& context, const SiteConfig& site) {
  const BrainConfig* brain = context.config->find_brain(context.brain_id);
  return brain != nullptr && brain->zone == site.home_zone;
}

raft::StoredState load_raft_state(ReplicaStore& store, const raft::HardState& replacement_state) {
  raft::StoredState state = store.load_stored_state();
  if (state.hard_state.term() == 0 && replacement_state.term() != 0) {
    state.hard_state = replacement_state;
  }
  return state;
}

std::vector<BrainId> to_brain_ids(const google::protobuf::RepeatedField<std::uint32_t>& values) {
  std::vector<BrainId> brain_ids;
  brain_ids.reserve(values.size());
  for (const std::uint32_t value : values) {
    brain_ids.push_back(BrainId{value});
  }
  return brain_ids;
}

ReplicaRole to_replica_role(raft::Role role, bool is_serving) {
  if (role == raft::Role::kRecovering) {
    return ReplicaRole::kRecovering;
  }
  if (role == raft::Role::kFollower) {
    return ReplicaRole::kFollower;
  }
  return role == raft::Role::kLeader && is_serving ? ReplicaRole::kLeader : ReplicaRole::kCandidate;
}

}  // namespace

Replica::Replica(BrainTime now, NodeContext& context, const SiteConfig& site,
                 std::unique_ptr<KeyValueStore> store, const raft::HardState& replacement_state)
    : context_(context),
      site_id_(site.id),
      store_(std::move(store), site, context.options.max_ledger_version),
      raft_(now, make_raft_options(context, site), load_raft_state(store_, replacement_state),
            store_, context.random()),
      service_host_(std::make_unique<ServiceHost>(context, site.id, store_, raft_)),
      snapshot_sender_(context, store_),
      snapshot_receiver_(context, site.id, store_),
      interval_start_index_(store_.load_stored_state().compacted.index) {
  raft_.set_preferred_leader(is_in_home_zone(context, site));
}

void Replica::handle_item(BrainTime now, BrainId sender_id, proto::PeerItem& item) {
  // Both are requested again. Appends need no limit here, because max_inflight_bytes is one.
  if ((item.has_snapshot_chunk() || item.raft_message().has_fetch_reply()) &&
      store_.is_write_backlogged()) {
    return;
  }
  if (item.has_raft_message() && item.raft_message().sender_id() == sender_id.value) {
    // An empty replica may never apply the entry that clears the mark, and would pass it on later.
    if (item.is_reinstated() && !raft_.get_leader_id() &&
        raft_.get_status(now).last_position.index > 0 &&
        raft::get_generation(item.raft_message().term()) ==
            raft::get_generation(raft_.get_term())) {
      store_.mark_reinstated(item.has_reinstated_term() ? item.reinstated_term() : UINT64_MAX);
    }
    modify_raft().handle_message(now, std::move(*item.mutable_raft_message()));
  } else if (item.has_snapshot_request()) {
    snapshot_sender_.send_chunks(now, sender_id, site_id_, item.snapshot_request());
  } else if (item.has_snapshot_chunk()) {
    if (const auto metadata = snapshot_receiver_.handle_chunk(now, item.snapshot_chunk())) {
      install_snapshot(now, *metadata);
    }
  }
}

void Replica::handle_request(BrainTime now, const proto::LedgerRequest& request,
                             LedgerCallback callback) {
  service_host_->get_service().handle_request(now, request, std::move(callback));
}

void Replica::handle_sync_completion(BrainTime now, const SyncCompletion& completion) {
  if (!sync_ || sync_->id != completion.sync_id) {
    return;
  }
  if (!completion.error_message.empty()) {
    throw StorageFailure(completion.error_kind, completion.error_message);
  }
  ++context_.counters.sync_count;
  context_.counters.sync_time_ns += (now - sync_->start_time).count();
  modify_raft().handle_sync_completion(now, sync_->write_id);
  sync_.reset();
  sync_end_time_ = now;
  health_.record_sync_completion(now);
}

void Replica::update_config(BrainTime now) {
  modify_raft().set_seed_members(context_.config->find_site(site_id_)->replicas);
  raft_.set_preferred_leader(is_in_home_zone(context_, *context_.config->find_site(site_id_)));
  service_host_->update_config(now);
}

void Replica::handle_timeout(BrainTime now) {
  raft_.handle_timeout(now);
  snapshot_sender_.release_idle_snapshots(now);
  snapshot_receiver_.handle_timeout(now);
  if (now >= get_batch_deadline()) {
    service_host_->submit_work(now);
  }
  process_output(now);
}

BrainTime Replica::get_next_deadline() const {
  if (has_output_) {
    return BrainTime::min();
  }
  return std::min({raft_.get_next_deadline(),
                   std::max(service_host_->get_next_deadline(), get_batch_deadline()),
                   snapshot_receiver_.get_next_deadline()});
}

BrainTime Replica::get_batch_deadline() const {
  if (store_.is_write_backlogged()) {
    return BrainTime::max();  // Raft's timers poll for the end of the backlog.
  }
  return sync_ ? sync_->start_time + kMaxBatchDelay : BrainTime::min();
}

bool Replica::is_from_other_history(const raft::Message& message) const {
  return message.term() != 0 && has_data() && !message.has_restored_position() &&
         raft::get_generation(message.term()) != raft::get_generation(raft_.get_term());
}

void Replica::choose_history(BrainTime now, const proto::AdminRequest::ChooseHistory& choice) {
  raft::Node& raft = modify_raft();
  if (raft::get_generation(raft.get_term()) != choice.generation()) {
    raft.discard_log(now);
  } else if (choice.starts_generation() && has_data() &&
             raft.get_role() == raft::Role::kRecovering) {
    // The other history can have run tasks that are queued here.
    store_.mark_reinstated(raft.get_term());
  }
}

raft::Node& Replica::modify_raft() {
  has_output_ = true;
  return raft_;
}

ReplicaStatus Replica::get_status(BrainTime now) const {
  raft::Status status = raft_.get_status(now);
  std::string detail = snapshot_receiver_.describe_progress();
  const bool is_copying_snapshot = !detail.empty();
  for (const raft::MemberStatus& member : status.members) {
    const Result<> support =
        context_.peer_versions.check_support(now, member.id, get_ledger_version());
    if (!support && detail.empty()) {
      detail = support.error().message;
    }
  }
  if (detail.empty()) {
    detail = std::move(status.waiting_reason);
  }
  const std::string problem = health_.describe_problem(now, status.role == raft::Role::kLeader);
  if (!problem.empty()) {
    detail += (detail.empty() ? "" : "; ") + problem;
  }
  const proto::SiteRecord& record = get_state().get_history().get_record();
  const ReplicaRole role = to_replica_role(status.role, is_serving());
  const bool is_following =
      role == ReplicaRole::kFollower && status.leader_id && !is_copying_snapshot;
  return {.site_id = site_id_,
          .role = role,
          .is_healthy = (role == ReplicaRole::kLeader || is_following) && problem.empty(),
          .leader_id = status.leader_id,
          .members = to_brain_ids(status.configuration.voters()),
          .target_members = to_brain_ids(status.configuration.target_voters()),
          .is_changing_members = status.is_changing_membership,
          .voter_change_count = status.configuration.voter_change_count(),
          .term = status.term,
          .last_index = status.last_position.index,
          .commit_index = status.commit_index,
          .applied_index = status.applied_index,
          .task_count = record.submitted_count(),
          .pick_count = record.pick_count(),
          .is_replaced = status.is_replaced,
          .rival_id = status.rival_id,
          .ledger_version = get_ledger_version(),
          .detail = std::move(detail)};
}

void Replica::process_output(BrainTime now) {
  has_output_ = false;
  raft_.set_wall_time(context_.environment.get_wall_time());
  raft_.drain_output(now, output_);
  health_.record_progress(now, raft_.get_progress());
  for (raft::Message& message : output_.messages) {
    const BrainId receiver_id{message.receiver_id()};
    proto::PeerItem& item = context_.outbox.add_item(receiver_id, site_id_);
    *item.mutable_raft_message() = std::move(message);
    if (const std::optional<raft::Term> term = store_.get_reinstated_term()) {
      item.set_is_reinstated(true);
      item.set_reinstated_term(*term);
    }
  }
  if (output_.write) {
    store_.store_write(*output_.write);
    unsynced_write_id_ = output_.write->id;
    if (output_.write->snapshot) {
      service_host_.reset();
      service_host_ = std::make_unique<ServiceHost>(context_, site_id_, store_, raft_);
      interval_start_index_ = output_.write->snapshot->position().index();
    }
  }
  start_sync(now);
  if (const auto& transfer = output_.slow_leader_transfer) {
    context_.environment.log_event(
        LedgerEnvironment::Severity::kWarning, site_id_,
        fmt::format(
            "syncs and stalls take {} ms here and {} ms on brain {}, which is asked to lead",
            transfer->own_delay / 1ms, transfer->successor_delay / 1ms,
            transfer->successor_id.value));
  }
  if (output_.snapshot_source) {
    snapshot_receiver_.start_transfer(now, *output_.snapshot_source);
  }
  if (output_.write) {
    store_.prefetch_state(output_.write->entries);
  }
  if (!output_.committed_entries.empty()) {
    report_commit(now);
    context_.outbox.send_messages();  // The other members work while this one applies.
  }
  has_stalled_sync_ = sync_ && now - sync_->start_time >= kMinStalledSyncDuration;
  if (!has_stalled_sync_) {
    save_membership();
  }
  service_host_->apply_output(now, output_);
  compact_log(now);
}

void Replica::save_membership() {
  const MembershipRecord record = raft_.get_committed_membership();
  if ((raft_.is_removed() || service_host_->get_voter_change_count() > 0) &&
      std::exchange(saved_membership_, record) != record) {
    context_.environment.save_membership(site_id_, record);
  }
}

void Replica::start_sync(BrainTime now) {
  const std::optional<Duration> idle_interval = context_.options.idle_sync_interval;
  const bool is_idle_sync_due =
      idle_interval && raft_.get_leader_id() && now >= sync_end_time_ + *idle_interval;
  if ((unsynced_write_id_ || is_idle_sync_due) && !sync_) {
    // Random, so that a completion for an earlier store of this site cannot match.
    sync_ = Sync{SyncId{context_.random()},
                 std::exchange(unsynced_write_id_, std::nullopt).value_or(0), now};
    health_.record_sync_start(now);
    store_.start_sync(sync_->id);
  }
}

void Replica::install_snapshot(BrainTime now, const raft::SnapshotMetadata& metadata) {
  if (!raft_.install_snapshot(now, metadata)) {
    store_.discard_staged_records();
    return;
  }
  // Writes the switch before another transfer can touch the staged records.
  process_output(now);
  ++context_.counters.installed_snapshot_count;
  context_.environment.log_event(
      LedgerEnvironment::Severity::kInfo, site_id_,
      fmt::format("installed a snapshot at index {}", metadata.position().index()));
}

void Replica::report_commit(BrainTime now) {
  const raft::Entry& entry = output_.committed_entries.back();
  if (raft_.get_role() == raft::Role::kLeader && entry.term() == raft_.get_term()) {
    context_.environment.observe_commit(
        {.site_id = site_id_,
         .index = entry.index(),
         .term = entry.term(),
         .voters = to_brain_ids(raft_.get_status(now).configuration.voters())});
  }
}

void Replica::compact_log(BrainTime now) {
  for (const raft::Entry& entry : output_.committed_entries) {
    interval_byte_count_ += entry.command().size();
  }
  const raft::LogIndex applied_index = store_.get_applied().position().index();
  if (applied_index - interval_start_index_ >= context_.options.compaction_entry_count ||
      interval_byte_count_ >= context_.options.compaction_bytes) {
    modify_raft().compact_log(now, std::exchange(interval_start_index_, applied_index));
    interval_byte_count_ = 0;
  }
}

}  // namespace fleetbrain
