#include "ledger/leader/lease_planning.h"

#include "ledger/leader/grant_addresses.h"
#include "protocol/refusal.h"

namespace fleetbrain {
namespace {

std::optional<BrainId> get_brain_id(const proto::Lease& lease) {
  return lease.epoch() != 0 ? std::optional(BrainId{lease.brain_id()}) : std::nullopt;
}

std::uint64_t get_active_epoch(const proto::SyncRequest& sync) {
  return std::max(sync.active_epoch(), sync.adopted_epoch());
}

bool is_unanswered(const proto::SyncRequest& sync) {
  return sync.control_state() == proto::SyncRequest::CONTROL_STATE_NO_REPLY ||
         sync.control_state() == proto::SyncRequest::CONTROL_STATE_STARTING;
}

// A brain that has left the configuration, or whose name has not resolved, can have no grant.
const BrainConfig* find_addressable_brain(const LeaderContext& context, BrainId brain_id) {
  const BrainConfig* brain = context.placement.find_brain(brain_id);
  return brain != nullptr && !brain->lacks_robot_endpoint() ? brain : nullptr;
}

// The lease's brain if the robot needs a grant for it.
const BrainConfig* find_missing_brain(const LeaderContext& context, const proto::Lease& lease,
                                      std::uint64_t reported_epoch) {
  return lease.epoch() > reported_epoch ? find_addressable_brain(context, BrainId{lease.brain_id()})
                                        : nullptr;
}

// Which of their addresses new grants name; see choose_grant_endpoint.
struct AddressChoice {
  std::optional<Endpoint> reference;
  std::size_t skipped_count = 0;
};

// 0 if the brain can have no grant, or if the ledger stores no fingerprints yet.
std::uint32_t compute_grant_fingerprint(const LeaderContext& context, BrainId brain_id,
                                        const AddressChoice& choice) {
  const BrainConfig* brain = find_addressable_brain(context, brain_id);
  return brain != nullptr ? context.grant_authority.compute_fingerprint(choose_grant_endpoint(
                                *brain, choice.reference, choice.skipped_count))
                          : 0;
}

std::optional<Endpoint> find_granted_endpoint(const LeaderContext& context,
                                              const proto::Lease& lease) {
  const BrainConfig* brain = find_addressable_brain(context, BrainId{lease.brain_id()});
  return brain != nullptr ? find_lease_endpoint(context.grant_authority, *brain, lease)
                          : std::nullopt;
}

bool has_stale_grant(const LeaderContext& context, const proto::Lease& lease) {
  return lease.epoch() != 0 &&
         find_addressable_brain(context, BrainId{lease.brain_id()}) != nullptr &&
         !find_granted_endpoint(context, lease);
}

// New grants use the network of the owner's, unless the robot reports that it cannot use a grant
// and that network may be the cause. The networks of two brains need not correspond, so every
// second replacement of an unusable standby tries another one too.
AddressChoice choose_addresses(const LeaderContext& context, const proto::SyncRequest& sync,
                               const proto::Lease& owner, const proto::Lease& standby) {
  if (sync.adopted_epoch() != owner.epoch() && sync.owner_unusable()) {
    return {find_granted_endpoint(context, owner), 1};
  }
  if (sync.standby_unusable() && !sync.owner_unusable() && standby.epoch() % 2 == 0) {
    return {find_granted_endpoint(context, owner), 1 + standby.epoch() / 2};
  }
  return {find_granted_endpoint(context, owner)};
}

bool lacks_usable_grant(const proto::SyncRequest& sync) {
  return (sync.standby_epoch() == 0 || sync.standby_unusable()) &&
         (sync.owner_unusable() || is_unanswered(sync) ||
          sync.go_local_reason() == proto::GoLocal::REASON_INVALID_GRANT);
}

// A robot accepts only a higher epoch, so a stale grant needs a new lease on the same brain. A new
// owner counts as a failover, so the owner's is renewed only when the robot has no alternative.
void renew_stale_leases(const LeaderContext& context, const proto::SyncRequest& sync,
                        const proto::Lease& owner, const proto::Lease& standby,
                        PlacementDecision& decision) {
  if (decision.new_owner) {
    return;
  }
  if (lacks_usable_grant(sync) && has_stale_grant(context, owner)) {
    decision.new_owner = get_brain_id(owner);
  }
  if (!decision.new_standby && (decision.new_owner || has_stale_grant(context, standby))) {
    decision.new_standby = get_brain_id(standby);
  }
}

void copy_decision(const LeaderContext& context, const PlacementDecision& decision,
                   const AddressChoice& choice, proto::LeaseChange& change) {
  if (decision.new_owner) {
    change.set_new_owner_id(decision.new_owner->value);
    change.set_owner_fingerprint(compute_grant_fingerprint(context, *decision.new_owner, choice));
  }
  if (decision.new_standby) {
    change.set_new_standby_id(decision.new_standby->value);
    change.set_standby_fingerprint(
        compute_grant_fingerprint(context, *decision.new_standby, choice));
  }
}

template <typename Reply>
void add_missing_grants(const LeaderContext& context, RobotId robot_id, std::uint64_t active_epoch,
                        std::uint64_t standby_epoch, Reply& reply) {
  const proto::RobotRecord& robot = context.state.get_robots().get_robot(robot_id);
  const auto issue_grant = [&](const proto::Lease& lease, const BrainConfig& brain) {
    return context.grant_authority.issue_grant(
        context.site_id, robot_id, BootCount{robot.boot_count()}, Epoch{lease.epoch()}, brain.id,
        find_granted_endpoint(context, lease).value_or(brain.robot_endpoint));
  };
  if (const BrainConfig* brain = find_missing_brain(context, robot.owner(), active_epoch)) {
    *reply.mutable_active_grant() = issue_grant(robot.owner(), *brain);
  }
  if (const BrainConfig* brain =
          find_missing_brain(context, robot.standby(), std::max(active_epoch, standby_epoch))) {
    *reply.mutable_standby_grant() = issue_grant(robot.standby(), *brain);
  }
}

}  // namespace

void mirror_leases(BrainTime now, LeaderContext& context, RobotId robot_id) {
  const proto::RobotRecord& robot = context.state.get_robots().get_robot(robot_id);
  context.placement.set_robot_pool(now, robot_id, robot.pool());
  context.placement.set_robot_brains(now, robot_id,
                                     {get_brain_id(robot.owner()), get_brain_id(robot.standby())});
}

proto::LeaseChange plan_boot_leases(BrainTime now, LeaderContext& context, RobotId robot_id) {
  context.placement.set_robot_brains(now, robot_id, {});
  proto::LeaseChange change;
  const proto::Lease& previous_owner = context.state.get_robots().get_robot(robot_id).owner();
  copy_decision(context, context.placement.decide_placement(now, robot_id, {}),
                {find_granted_endpoint(context, previous_owner)}, change);
  return change;
}

bool plan_sync_leases(BrainTime now, LeaderContext& context, const proto::RobotCall& call,
                      proto::RobotOperation& operation) {
  const proto::SyncRequest& sync = call.sync_request();
  const RobotId robot_id{operation.robot_id()};
  const proto::RobotRecord& robot = context.state.get_robots().get_robot(robot_id);
  const std::uint64_t active_epoch = get_active_epoch(sync);
  const proto::Lease* owner = &robot.owner();
  const proto::Lease* standby = &robot.standby();
  if (const proto::Lease* adopted = find_standby_lease(robot, active_epoch)) {
    operation.mutable_lease_change()->set_adopted_epoch(active_epoch);
    owner = adopted;
    standby = adopted == standby ? &proto::Lease::default_instance() : standby;
    context.placement.set_robot_brains(now, robot_id,
                                       {get_brain_id(*owner), get_brain_id(*standby)});
  }
  // Until the robot holds the newest grants, its complaints are about other brains. Waiting also
  // ensures that it holds no standby older than RobotRecord.replaced_standby.
  if (find_missing_brain(context, *owner, active_epoch) != nullptr ||
      find_missing_brain(context, *standby, sync.standby_epoch()) != nullptr) {
    return false;
  }
  // The owner's brain can have no grant, and a robot fails over only from an owner that it holds.
  if (owner->epoch() > active_epoch) {
    context.placement.set_robot_brains(now, robot_id, {});
  }
  const bool has_input_fault = is_input_fault(sync.go_local_reason());
  PlacementDecision decision = context.placement.decide_placement(
      now, robot_id,
      {.owner_unusable = sync.owner_unusable(),
       .standby_unusable = sync.standby_unusable(),
       .is_unanswered = is_unanswered(sync),
       .is_refused =
           sync.control_state() == proto::SyncRequest::CONTROL_STATE_REFUSED && !has_input_fault,
       .has_joint_mismatch = sync.go_local_reason() == proto::GoLocal::REASON_JOINT_MISMATCH,
       .is_served = sync.control_state() == proto::SyncRequest::CONTROL_STATE_CLOUD &&
                    sync.adopted_epoch() == owner->epoch(),
       .has_path_fault = sync.link().path_fault() != proto::PATH_FAULT_NONE,
       .has_attempt = sync.has_current_attempt(),
       .forwarding_brain =
           call.has_brain_id() ? std::optional(BrainId{call.brain_id()}) : std::nullopt});
  renew_stale_leases(context, sync, *owner, *standby, decision);
  if (decision.new_owner || decision.new_standby) {
    copy_decision(context, decision, choose_addresses(context, sync, *owner, *standby),
                  *operation.mutable_lease_change());
  }
  // A quarantine applies on every brain, but another version can accept a refused input.
  return decision.move_to_standby &&
         (!has_input_fault || (decision.changes_version &&
                               sync.go_local_reason() == proto::GoLocal::REASON_INPUT_REFUSED));
}

void add_grants(const LeaderContext& context, RobotId robot_id, proto::BootReply& reply) {
  add_missing_grants(context, robot_id, 0, 0, reply);
}

void add_grants(const LeaderContext& context, RobotId robot_id, const proto::SyncRequest& sync,
                proto::SyncReply& reply) {
  add_missing_grants(context, robot_id, get_active_epoch(sync), sync.standby_epoch(), reply);
  // Its seeds and both of its brains can be in the home zone, and all be unreachable at once.
  constexpr std::uint64_t kRemoteSeedSyncCount = 4;
  if (const BrainConfig* brain = context.placement.find_remote_brain(robot_id);
      brain != nullptr && sync.sync_id() % kRemoteSeedSyncCount == 1) {
    set_brain_endpoint(brain->robot_endpoint, *reply.mutable_remote_seed());
  }
}

}  // namespace fleetbrain
