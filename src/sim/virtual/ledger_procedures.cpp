#include "sim/virtual/ledger_procedures.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "api/ledger_status_order.h"
#include "ledger/replica/offline.h"
#include "ledger/replica/replica_store.h"
#include "proto/admin.pb.h"
#include "sim/virtual/key_revocation.h"
#include "support/http/url.h"

namespace fleetbrain::sim {
namespace {

using nlohmann::json;
using BrainList = std::vector<std::uint32_t>;

OperatorRequest make_status_request() { return {"/ledger"}; }

raft::LogPosition get_position(const proto::SnapshotChunk& chunk) {
  return raft::decode_position(chunk.metadata().position());
}

// Both lists are in ascending order.
BrainList unite_brains(const BrainList& left, const BrainList& right) {
  BrainList brains;
  std::ranges::set_union(left, right, std::back_inserter(brains));
  return brains;
}

ProcedureStep release_brains(OperatorContext& context, const BrainList& brains) {
  return [&context, brains] {
    context.brains.release_stopped(brains);
    return true;
  };
}

}  // namespace

Result<BrainList> LedgerProcedures::choose_stopped_brains(const Fault& fault) {
  BrainList members = get_members();
  if (fault.kind == FaultKind::kLedgerBackup) {
    return BrainList{};
  }
  if (context_.brains.has_damaged_disk()) {
    return Error{"a brain has lost its disk and has not caught up"};
  }
  if (fault.kind == FaultKind::kMemberChange) {
    return BrainList{};
  }
  if (fault.kind == FaultKind::kLedgerReinstate) {
    if (!discarded_) {
      return Error{"the site has discarded no history"};
    }
    members = unite_brains(members, discarded_->members);
  } else if (fault.kind != FaultKind::kForcedRecovery && fault.kind != FaultKind::kMemberLoss &&
             !backup_) {
    return Error{"no ledger_backup of the site is complete"};
  }
  if (fault.kind == FaultKind::kReplicaRestore) {
    BrainList brains = draw_brains(members, 1);
    if (members.size() < 3 || !context_.brains.try_record_disk_loss(brains.front())) {
      return Error{
          fmt::format("a site cannot tolerate the loss of brain={}'s disk", brains.front())};
    }
    return brains;
  }
  const std::uint32_t generation = context_.ledger.get_auditor().get_generation(SiteId{site_});
  for (const std::uint32_t brain : members) {
    if (brain < context_.scenario.virtual_time.outdated_brain_count &&
        !context_.ledger.get_context().upgraded_brains.contains(brain)) {
      return Error{fmt::format("brain={} is outdated", brain)};
    }
    if (to_unix_seconds(context_.ledger.get_wall_time(brain)) < generation) {
      return Error{fmt::format("the clock of brain={} is before generation={}", brain, generation)};
    }
  }
  if (fault.kind == FaultKind::kMemberLoss && 2 * std::size_t{fault.count} >= members.size()) {
    return Error{fmt::format("count={} is no minority of {} members", fault.count, members.size())};
  }
  if (fault.kind != FaultKind::kForcedRecovery) {
    return members;
  }
  if (2 * std::size_t{fault.count} > members.size()) {
    return Error{fmt::format("count={} survivors are a quorum of the {} members", fault.count,
                             members.size())};
  }
  return draw_brains(members, members.size() - fault.count);
}

Procedure LedgerProcedures::plan_member_change(std::size_t member_count) {
  const IndexRange home =
      get_zone_brains(context_.scenario, context_.scenario.sites[site_].home_zone);
  BrainList brains(home.count);
  std::iota(brains.begin(), brains.end(), home.first);
  const BrainList target_members = draw_brains(std::move(brains), member_count);
  context_.ledger.set_members(site_, unite_brains(get_members(), target_members),
                              std::min(get_members().size(), member_count));
  return {request_members(target_members), publish_members()};
}

ProcedureStep LedgerProcedures::request_members(const BrainList& members) {
  return context_.repeat_request(
      site_,
      [=] {
        return OperatorRequest{"/ledger/members",
                               {{"members", members}, {"accept_no_fault_tolerance", true}}};
      },
      [this](const HttpResponse& response) {
        if (response.status == 202) {
          accepted_change_ = json::parse(response.body);
        }
        return response.status == 202;
      });
}

Procedure LedgerProcedures::plan_member_loss(std::size_t lost_count, Duration outage) {
  const BrainList members = get_members();
  const BrainList lost_brains = draw_brains(members, lost_count);
  BrainList survivors;
  std::ranges::set_difference(members, lost_brains, std::back_inserter(survivors));
  context_.brains.hold_stopped(members);
  // The operator asserts that no disk is rolled back, so no other fault may damage one.
  context_.ledger.set_members(site_, members, /*min_voter_count=*/1);
  // A survivor that restarts forgets the declaration, so it repeats until the removal is complete.
  const ProcedureStep declare_lost = context_.repeat_request(
      site_,
      [=] {
        return OperatorRequest{"/ledger/declare-lost", {{"members", lost_brains}}};
      },
      [](const HttpResponse&) { return true; });
  auto remove_members =
      [declare_lost, removal = Procedure{request_members(survivors), publish_members()}]() mutable {
        const bool has_response = declare_lost();
        return advance_procedure(removal) && has_response;
      };
  return {context_.wait_for(outage), release_brains(context_, survivors), std::move(remove_members),
          release_brains(context_, lost_brains)};
}

Procedure LedgerProcedures::plan_backup() {
  download_ = {};
  return {context_.repeat_request(
      site_, [this] { return make_chunk_request(); },
      [this](const HttpResponse& response) { return handle_chunk_response(response); })};
}

Procedure LedgerProcedures::plan_restore(const BrainList& brains, Duration outage) {
  context_.brains.hold_stopped(brains);
  Procedure procedure;
  for (const std::uint32_t brain : brains) {
    procedure.push_back(context_.wait_for(outage / std::ssize(brains)));
    procedure.emplace_back([this, brain] { return restore_disk(brain); });
  }
  procedure.push_back(context_.wait_for(1s));  // The command returns when its generation begins.
  procedure.push_back(release_brains(context_, brains));
  if (brains == get_members()) {
    save_discarded_history(brains);
    context_.history.record_event(
        LedgerResetEvent{context_.get_time(), site_, backup_->start_time});
    context_.fleet.record_ledger_reset(context_.get_time(), site_);
    context_.ledger.set_members(site_, brains, /*min_voter_count=*/1);
    procedure.push_back(publish_members());
    procedure.push_back(repeat_enrollments(context_, site_));
  }
  return procedure;
}

Procedure LedgerProcedures::plan_forced_recovery(const BrainList& lost_brains, Duration outage) {
  BrainList survivors;
  std::ranges::set_difference(get_members(), lost_brains, std::back_inserter(survivors));
  context_.brains.hold_stopped(lost_brains);
  save_discarded_history(lost_brains);
  const Duration now = context_.get_time();
  const CommitAuditor& auditor = context_.ledger.get_auditor();
  context_.history.record_event(LedgerResetEvent{
      now, site_, auditor.find_first_missing_commit(SiteId{site_}, survivors).value_or(now)});
  context_.fleet.record_ledger_reset(now, site_);
  context_.ledger.set_members(site_, get_members(), /*min_voter_count=*/1);
  const auto generation = auditor.get_generation(SiteId{site_});
  const auto has_recovered = [=, this, &auditor] {
    return auditor.get_generation(SiteId{site_}) > generation;
  };
  return {context_.wait_for(outage), force_recovery(generation, 0s, has_recovered),
          publish_members(), repeat_enrollments(context_, site_),
          release_brains(context_, lost_brains)};
}

Procedure LedgerProcedures::plan_reinstatement(const BrainList& brains, Duration outage) {
  constexpr Duration kElectionWait = 5s;
  context_.brains.hold_stopped(brains);
  const DiscardedHistory history = *discarded_;
  const BrainList members = get_members();
  save_discarded_history(members);
  accepted_change_ = json::object();
  const Duration now = context_.get_time();
  context_.history.record_event(LedgerResetEvent{now, site_, history.retained_time});
  context_.fleet.record_ledger_reset(now, site_);
  context_.ledger.set_members(site_, brains, /*min_voter_count=*/1);
  context_.ledger.reinstate_generation(site_, history.generation);
  configure_replicas(history.members);
  Procedure procedure{context_.wait_for(outage)};
  BrainList reinstated_brains;
  for (const auto& entry : history.stores) {
    reinstated_brains.push_back(entry.first);
    procedure.emplace_back([this, entry] { return reinstate_store(entry.first, entry.second); });
  }
  BrainList other_brains;
  std::ranges::set_difference(brains, reinstated_brains, std::back_inserter(other_brains));
  // The checklist stops the replaced replicas for good. A minority may return with its stores.
  const auto is_returning = [&](std::uint32_t brain) { return !history.stores.contains(brain); };
  if (2 * std::ranges::count_if(members, is_returning) > std::ssize(members)) {
    for (const std::uint32_t brain : other_brains) {
      context_.ledger.get_disk(brain).erase_store(SiteId{site_});
    }
  }
  const auto get_commit_position = [this] {
    return context_.ledger.get_auditor().get_commit_position(SiteId{site_});
  };
  const auto has_committed = [=, position = get_commit_position()] {
    return get_commit_position() > position;
  };
  procedure.insert(
      procedure.end(),
      {release_brains(context_, reinstated_brains),
       force_recovery(history.generation, kElectionWait, has_committed), publish_members(),
       repeat_enrollments(context_, site_), release_brains(context_, other_brains)});
  return procedure;
}

void LedgerProcedures::save_discarded_history(const BrainList& brains) {
  const SiteId site_id{site_};
  const CommitAuditor& auditor = context_.ledger.get_auditor();
  discarded_ = {
      .members = get_members(),
      .generation = auditor.get_generation(site_id),
      .retained_time =
          auditor.find_first_missing_commit(site_id, brains).value_or(context_.get_time())};
  for (const std::uint32_t brain : brains) {
    discarded_->stores[brain] =
        context_.ledger.get_disk(brain).copy_durable_image().tables[site_id];
  }
}

bool LedgerProcedures::reinstate_store(std::uint32_t brain, const DiskImage::Table& store) {
  MemoryDisk& disk = context_.ledger.get_disk(brain);
  disk.replace_store(SiteId{site_}, store);
  try {
    ReplicaStore(disk.open_store(SiteId{site_}), context_.ledger.get_config(brain)->sites[site_])
        .mark_reinstated();
  } catch (const StorageFailure&) {
    return false;
  }
  return true;
}

ProcedureStep LedgerProcedures::force_recovery(std::uint32_t generation, Duration delay,
                                               std::function<bool()> is_complete) {
  // A survivor that restarts forgets the request, so the operator repeats it.
  const ProcedureStep request_recovery = context_.repeat_request(
      site_,
      [generation] {
        return OperatorRequest{"/ledger/force-recover",
                               {{"accept_data_loss", true}, {"generation", generation}}};
      },
      [this](const HttpResponse& response) {
        if (response.status != 202) {
          return false;
        }
        // A survivor that has missed a membership change continues with the members that it knows.
        const json status = json::parse(response.body);
        std::set<std::uint32_t> known_members = status.at("members");
        known_members.merge(status.at("target_members").get<std::set<std::uint32_t>>());
        BrainList possible_voters;
        std::ranges::set_union(get_members(), known_members, std::back_inserter(possible_voters));
        context_.ledger.set_members(site_, possible_voters, /*min_voter_count=*/1);
        return true;
      });
  return [=, this, is_complete = std::move(is_complete), has_waited = context_.wait_for(delay),
          retry_time = Duration{}]() mutable {
    constexpr Duration kRecoveryTimeout = 15s;
    if (has_waited() && context_.get_time() >= retry_time && request_recovery()) {
      retry_time = context_.get_time() + kRecoveryTimeout;
    }
    return is_complete();
  };
}

BrainList LedgerProcedures::get_members() const {
  BrainList members = context_.ledger.get_view().members[site_];
  std::ranges::sort(members);
  return members;
}

BrainList LedgerProcedures::draw_brains(BrainList candidates, std::size_t count) {
  while (candidates.size() > count) {
    candidates.erase(candidates.begin() +
                     static_cast<std::ptrdiff_t>(context_.random.draw_index(candidates.size())));
  }
  return candidates;
}

OperatorRequest LedgerProcedures::make_chunk_request() {
  if (download_.backup.chunks.empty()) {
    download_ = {
        .backup = {context_.get_time()},
        .transfer_id = context_.random.draw_index(UINT32_MAX),
        .committed_position = context_.ledger.get_auditor().get_commit_position(SiteId{site_})};
    return {fmt::format("/ledger/snapshot?transfer={}", download_.transfer_id)};
  }
  return {fmt::format("/ledger/snapshot?transfer={}&brain={}&key={}", download_.transfer_id,
                      download_.source_brain,
                      encode_url_component(download_.backup.chunks.back().next_key()))};
}

bool LedgerProcedures::handle_chunk_response(const HttpResponse& response) {
  std::vector<proto::SnapshotChunk>& chunks = download_.backup.chunks;
  proto::AdminReply reply;
  if (response.status != 200 || !reply.ParseFromString(response.body) ||
      reply.snapshot_chunk().is_unavailable() ||
      (!chunks.empty() && get_position(reply.snapshot_chunk()) != get_position(chunks.front()))) {
    chunks.clear();
    return false;
  }
  download_.source_brain = reply.report().brain_id();
  if (!chunks.emplace_back(reply.snapshot_chunk()).next_key().empty()) {
    return false;
  }
  if (const raft::LogPosition position = get_position(chunks.front());
      position < download_.committed_position) {
    context_.report_violation(
        "P3", fmt::format("a backup of site={} ends at term={} index={}, but term={} index={} was "
                          "committed before it began",
                          site_, position.term, position.index, download_.committed_position.term,
                          download_.committed_position.index));
  }
  backup_ = std::move(download_.backup);
  return true;
}

bool LedgerProcedures::restore_disk(std::uint32_t brain) {
  MemoryDisk& disk = context_.ledger.get_disk(brain);
  disk.erase_store(SiteId{site_});
  auto chunk = backup_->chunks.begin();
  const std::uint32_t generation = get_next_generation(
      raft::get_generation(get_position(*chunk).term), context_.ledger.get_wall_time(brain));
  return static_cast<bool>(restore_replica(disk, context_.ledger.get_config(brain)->sites[site_],
                                           generation, [&] { return *chunk++; }));
}

ProcedureStep LedgerProcedures::publish_members() {
  return context_.repeat_request(site_, make_status_request, [this](const HttpResponse& response) {
    if (response.status != 200) {
      return false;
    }
    const json status = json::parse(response.body);
    if (status.at("leader") != context_.ledger.get_view().leaders[site_].value_or(0) ||
        status.at("changing_members") == true || is_earlier_status(status, accepted_change_)) {
      return false;
    }
    const BrainList members = status.at("members");
    context_.ledger.set_members(site_, members, members.size());
    configure_replicas(members);
    return true;
  });
}

void LedgerProcedures::configure_replicas(const BrainList& members) {
  for (std::uint32_t brain = 0; brain < context_.ledger.get_context().network.get_brain_limit();
       ++brain) {
    context_.ledger.edit_config(brain, [&](ClusterConfig& config) {
      config.sites[site_].replicas.clear();
      for (const std::uint32_t member : members) {
        config.sites[site_].replicas.push_back(BrainId{member});
      }
    });
  }
}

}  // namespace fleetbrain::sim
