#include "ledger/replica/admin_requests.h"

#include <fmt/format.h>

#include "ledger/state/responses.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

void encode_report(const NodeContext& context, const ReplicaStatus& status,
                   proto::ReplicaReport& report) {
  report.set_brain_id(context.brain_id.value);
  report.set_start_id(context.start_id);
  report.set_ledger_version(status.ledger_version);
  report.set_max_ledger_version(context.options.max_ledger_version);
  report.set_role(std::string(get_role_name(status.role)));
  report.set_is_healthy(status.is_healthy);
  if (status.leader_id) {
    report.set_leader_id(status.leader_id->value);
  }
  for (const BrainId member_id : status.members) {
    report.add_members(member_id.value);
  }
  for (const BrainId member_id : status.target_members) {
    report.add_target_members(member_id.value);
  }
  report.set_is_changing_members(status.is_changing_members);
  report.set_voter_change_count(status.voter_change_count);
  report.set_term(status.term);
  report.set_generation(raft::get_generation(status.term));
  report.set_last_index(status.last_index);
  report.set_commit_index(status.commit_index);
  report.set_applied_index(status.applied_index);
  report.set_task_count(status.task_count);
  report.set_pick_count(status.pick_count);
  report.set_is_replaced(status.is_replaced);
  if (status.rival_id) {
    report.set_rival_id(status.rival_id->value);
  }
  report.set_detail(status.detail);
  report.mutable_quarantined_stores()->Add(status.quarantined_stores.begin(),
                                           status.quarantined_stores.end());
}

Result<> change_members(BrainTime now, const NodeContext& context, Replica& replica,
                        const proto::AdminRequest::ChangeMembers& request) {
  std::vector<BrainId> member_ids;
  for (const std::uint32_t member_id : request.members()) {
    if (context.config->find_brain(BrainId{member_id}) == nullptr) {
      return Error{fmt::format("brain {} is not in the leader's configuration", member_id)};
    }
    RETURN_IF_ERROR(
        context.peer_versions.check_support(now, BrainId{member_id}, replica.get_ledger_version()));
    member_ids.push_back(BrainId{member_id});
  }
  const ReplicaStatus status = replica.get_status(now);
  const bool is_expected =
      request.expected_voter_change_count() == status.voter_change_count &&
      std::ranges::equal(status.target_members, request.expected_target_members(), {},
                         &BrainId::value);
  if (!is_expected && !request.expected_target_members().empty() &&
      !std::ranges::is_permutation(status.target_members, member_ids)) {
    return Error{"the members changed while the request was in flight; send it again"};
  }
  return replica.modify_raft().change_membership(now, member_ids);
}

Result<> force_recovery(BrainTime now, Replica& replica,
                        const proto::AdminRequest::ForceRecovery& request) {
  const std::uint32_t generation = raft::get_generation(replica.get_raft().get_term());
  if (generation > request.current_generation()) {
    return {};  // A repeated request.
  }
  return replica.modify_raft().force_recovery(now);
}

Result<> execute_on_replica(BrainTime now, const NodeContext& context, Replica& replica,
                            const proto::AdminRequest& request, proto::AdminReply& reply) {
  if (request.has_change_members()) {
    return change_members(now, context, replica, request.change_members());
  }
  if (request.has_declare_lost()) {
    std::vector<BrainId> member_ids;
    for (const std::uint32_t member_id : request.declare_lost().members()) {
      member_ids.push_back(BrainId{member_id});
    }
    replica.modify_raft().declare_lost_members(member_ids);
    return {};
  }
  if (request.has_force_recovery()) {
    replica.modify_raft().set_wall_time(context.environment.get_wall_time());
    return force_recovery(now, replica, request.force_recovery());
  }
  if (request.has_choose_history()) {
    replica.choose_history(now, request.choose_history());
    return {};
  }
  if (request.has_read_snapshot()) {
    *reply.mutable_snapshot_chunk() =
        replica.get_snapshot_sender().read_chunk(now, request.read_snapshot());
    return {};
  }
  return Error{"the replica does not know this type of request"};
}

}  // namespace

proto::LedgerResponse execute_admin_request(BrainTime now, const NodeContext& context,
                                            ReplicaSupervisor& supervisor,
                                            const proto::AdminRequest& request) {
  proto::LedgerResponse response;
  proto::AdminReply& reply = *response.mutable_admin_reply();
  if (request.has_get_status()) {
    supervisor.refresh_quarantined_stores();
  }
  Result<> result;
  if (!request.expected_start_ids().empty() &&
      std::ranges::count(request.expected_start_ids(), context.start_id) == 0) {
    result = Error{fmt::format("brain {} restarted while the request was in flight; send it again",
                               context.brain_id.value)};
  } else if (request.has_bootstrap()) {
    result = supervisor.bootstrap_group(now);
  } else if (!request.has_get_status() && !supervisor.access_replica(now, [&](Replica& replica) {
               result = execute_on_replica(now, context, replica, request, reply);
             })) {
    result = Error{fmt::format("the replica is stopped: {}", supervisor.get_status(now).detail)};
  }
  if (!result) {
    return make_error_response(proto::LedgerResponse::STATUS_CONFLICT, result.error().message);
  }
  encode_report(context, supervisor.get_status(now), *reply.mutable_report());
  return response;
}

}  // namespace fleetbrain
