#include "ledger/replica/replica_supervisor.h"

#include <fmt/format.h>

#include "ledger/replica/offline.h"

namespace fleetbrain {
namespace {

using Severity = LedgerEnvironment::Severity;

// Longer than the longest interval between a waiting router's queries.
constexpr Duration kQueryLifetime = 1s;
constexpr Duration kHandoverRetryInterval = 300ms;
constexpr int kFaultDurationPerReopenDelay = 20;

}  // namespace

ReplicaSupervisor::ReplicaSupervisor(BrainTime now, NodeContext& context, Disk& disk,
                                     Router& router, SiteConfig site)
    : context_(context), disk_(disk), router_(router), site_(std::move(site)) {
  open_replica(now);
}

Result<> ReplicaSupervisor::bootstrap_group(BrainTime now) {
  if (!replica_) {
    return Error{fmt::format("the replica is stopped: {}", stop_reason_)};
  }
  if (replica_->has_data() || replica_->get_raft().get_term() > raft::get_first_term(0)) {
    return {};
  }
  if (std::ranges::find(site_.replicas, context_.brain_id) == site_.replicas.end()) {
    return Error{fmt::format("brain {} is not in the replicas of site {}", context_.brain_id.value,
                             site_.name)};
  }
  replica_.reset();
  Result<> result = bootstrap_replica(disk_, site_);
  open_replica(now);
  return result;
}

void ReplicaSupervisor::reply_to_leader_query(BrainTime now, BrainId client_id) {
  const auto [entry, is_new] = query_times_.try_emplace(client_id, now);
  if (is_new) {
    std::erase_if(query_times_,
                  [&](const auto& query) { return now - query.second >= kQueryLifetime; });
  }
  // One reply is enough for all the refused requests of one message.
  if (is_new || std::exchange(entry->second, now) != now) {
    *context_.outbox.add_item(client_id, site_.id).mutable_leader_info() = make_leader_info(now);
  }
}

void ReplicaSupervisor::begin_handover(BrainTime now) {
  handover_time_ = std::min(handover_time_, now);
}

void ReplicaSupervisor::update_config(BrainTime now) {
  site_ = *context_.config->find_site(site_.id);
  access_replica(now, [&](Replica& replica) { replica.update_config(now); });
}

void ReplicaSupervisor::handle_timeout(BrainTime now) {
  if (!replica_ && now >= reopen_time_) {
    open_replica(now);
  }
  if (is_serving() && now >= handover_time_) {
    handover_time_ = now + kHandoverRetryInterval;
    if (const Result<> result = replica_->modify_raft().transfer_leadership(now); !result) {
      context_.environment.log_event(Severity::kWarning, site_.id, result.error().message);
    }
  }
  access_replica(now, [&](Replica& replica) { replica.handle_timeout(now); });
  if (can_close_replica() && replica_->get_raft().is_obsolete()) {
    replacement_state_ = replica_->get_raft().get_replacement_state();
    stop_replica(now, "the site's ledger has continued in another history",
                 /*quarantines_store=*/true);
  }
  announce_changes(now);
}

BrainTime ReplicaSupervisor::get_next_deadline() const {
  if (!replica_) {
    return reopen_time_;
  }
  return std::min(replica_->get_next_deadline(), is_serving() ? handover_time_ : BrainTime::max());
}

bool ReplicaSupervisor::needs_handover(BrainTime now) const {
  return replica_ && replica_->get_raft().get_role() == raft::Role::kLeader &&
         get_status(now).members.size() > 1;
}

ReplicaStatus ReplicaSupervisor::get_status(BrainTime now) const {
  ReplicaStatus status = replica_ ? replica_->get_status(now)
                                  : ReplicaStatus{.site_id = site_.id, .detail = stop_reason_};
  status.quarantined_stores = quarantined_stores_;
  return status;
}

void ReplicaSupervisor::open_replica(BrainTime now) {
  refresh_quarantined_stores();
  try {
    replica_ = std::make_unique<Replica>(now, context_, site_, disk_.open_store(site_.id),
                                         std::exchange(replacement_state_, {}));
  } catch (const StorageFailure& failure) {
    handle_failure(now, failure);
  }
}

void ReplicaSupervisor::handle_failure(BrainTime now, const StorageFailure& failure) {
  ++context_.counters.storage_failure_count;
  stop_replica(now, failure.what(), failure.get_kind() == StorageFailure::Kind::kCorruption);
  if (failure.get_kind() == StorageFailure::Kind::kNewerVersion) {
    reopen_time_ = BrainTime::max();
  }
}

void ReplicaSupervisor::stop_replica(BrainTime now, const std::string& reason,
                                     bool quarantines_store) {
  replica_.reset();
  stop_reason_ = reason;
  // Reopening is a restart: the replica recovers before it votes or acknowledges again. The delay
  // grows with the duration of the fault, so that a short fault is followed by a short outage.
  const Duration max_delay = context_.options.max_reopen_delay;
  if (!first_failure_time_ || now > reopen_time_ + max_delay) {
    first_failure_time_ = now;
  }
  reopen_time_ = now + std::clamp((now - *first_failure_time_) / kFaultDurationPerReopenDelay,
                                  max_delay / 10, max_delay);
  if (quarantines_store) {
    try {
      disk_.quarantine_store(site_.id);
      stop_reason_ += "; the store was moved aside and the replica restarts empty";
      reopen_time_ = now + max_delay / 10;  // The cause of the failure is gone.
    } catch (const StorageFailure& failure) {
      stop_reason_ += fmt::format("; {}", failure.what());
    }
  }
  context_.environment.log_event(Severity::kError, site_.id,
                                 fmt::format("replica stopped: {}", stop_reason_));
  announce_changes(now);
}

void ReplicaSupervisor::announce_changes(BrainTime now) {
  Announcement announcement;
  raft::Term term = announced_term_;
  if (replica_) {
    const raft::Node& raft = replica_->get_raft();
    announcement = {raft.get_role(), is_serving(), raft.get_leader_id()};
    term = raft.get_term();
  }
  if (announcement == announcement_ && (term == announced_term_ || !announcement.leader_id)) {
    return;
  }
  announcement_ = announcement;
  announced_term_ = term;
  const proto::LeaderInfo info = make_leader_info(now);
  router_.handle_leader_info(now, context_.brain_id, site_.id, info);
  if (info.has_leader_id()) {
    context_.environment.log_event(
        Severity::kInfo, site_.id,
        fmt::format("role={} term={} leader={}", raft::get_role_name(announcement.role), term,
                    info.leader_id()));
  }
  if (announcement.is_serving) {
    for (const auto& [client_id, query_time] : std::exchange(query_times_, {})) {
      if (now - query_time < kQueryLifetime) {
        *context_.outbox.add_item(client_id, site_.id).mutable_leader_info() = info;
      }
    }
  }
}

proto::LeaderInfo ReplicaSupervisor::make_leader_info(BrainTime now) const {
  const ReplicaStatus status = get_status(now);
  proto::LeaderInfo info;
  info.set_term(status.term);
  if (status.leader_id && (status.leader_id != context_.brain_id || is_serving())) {
    info.set_leader_id(status.leader_id->value);
  }
  for (const BrainId member_id : status.members) {
    info.add_members(member_id.value);
  }
  return info;
}

}  // namespace fleetbrain
