#include "ledger/leader/lease_planning.h"

#include "protocol/refusal.h"

namespace fleetbrain {
namespace {

std::optional<BrainId> get_brain_id(const proto::Lease& lease) {
  return lease.epoch() != 0 ? std::optional(BrainId{lease.brain_id()}) : std::nullopt;
}

std::uint64_t get_active_epoch(const proto::SyncRequest& sync) {
  return std::max(sync.active_epoch(), sync.adopted_epoch());
}

// The lease's brain if the robot needs a grant for it. A brain that has left the configuration has
// no address, and so no grant.
const BrainConfig* find_missing_brain(const LeaderContext& context, const proto::Lease& lease,
                                      std::uint64_t reported_epoch) {
  const BrainConfig* brain = lease.epoch() > reported_epoch
                                 ? context.config->find_brain(BrainId{lease.brain_id()})
                                 : nullptr;
  return brain != nullptr && !brain->lacks_robot_endpoint() ? brain : nullptr;
}

void copy_decision(const PlacementDecision& decision, proto::LeaseChange& change) {
  if (decision.new_owner) {
    change.set_new_owner_id(decision.new_owner->value);
  }
  if (decision.new_standby) {
    change.set_new_standby_id(decision.new_standby->value);
  }
}

template <typename Reply>
void add_missing_grants(const LeaderContext& context, RobotId robot_id, std::uint64_t active_epoch,
                        std::uint64_t standby_epoch, Reply& reply) {
  const proto::RobotRecord& robot = context.state.get_robots().get_robot(robot_id);
  const auto issue_grant = [&](const proto::Lease& lease, const BrainConfig& brain) {
    return context.grant_authority.issue_grant(context.site_id, robot_id,
                                               BootCount{robot.boot_count()}, Epoch{lease.epoch()},
                                               brain.id, brain.robot_endpoint);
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
  context.placement.set_robot_brains(now, robot_id,
                                     {get_brain_id(robot.owner()), get_brain_id(robot.standby())});
}

proto::LeaseChange plan_boot_leases(BrainTime now, LeaderContext& context, RobotId robot_id) {
  context.placement.set_robot_brains(now, robot_id, {});
  proto::LeaseChange change;
  copy_decision(context.placement.decide_placement(now, robot_id, {}), change);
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
  const bool has_input_fault = is_input_fault(sync.go_local_reason());
  const PlacementDecision decision = context.placement.decide_placement(
      now, robot_id,
      {.owner_unusable = sync.owner_unusable(),
       .standby_unusable = sync.standby_unusable(),
       .is_unanswered = sync.control_state() == proto::SyncRequest::CONTROL_STATE_NO_REPLY ||
                        sync.control_state() == proto::SyncRequest::CONTROL_STATE_STARTING,
       .is_refused =
           sync.control_state() == proto::SyncRequest::CONTROL_STATE_REFUSED && !has_input_fault,
       .forwarding_brain =
           call.has_brain_id() ? std::optional(BrainId{call.brain_id()}) : std::nullopt});
  if (decision.new_owner || decision.new_standby) {
    copy_decision(decision, *operation.mutable_lease_change());
  }
  return decision.move_to_standby && !has_input_fault;
}

void add_grants(const LeaderContext& context, RobotId robot_id, proto::BootReply& reply) {
  add_missing_grants(context, robot_id, 0, 0, reply);
}

void add_grants(const LeaderContext& context, RobotId robot_id, const proto::SyncRequest& sync,
                proto::SyncReply& reply) {
  add_missing_grants(context, robot_id, get_active_epoch(sync), sync.standby_epoch(), reply);
}

}  // namespace fleetbrain
