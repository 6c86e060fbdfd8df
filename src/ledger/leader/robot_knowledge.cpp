#include "ledger/leader/robot_knowledge.h"

#include <fmt/core.h>

#include "protocol/ledger_membership.h"

namespace fleetbrain {
namespace {

proto::LedgerMembership make_membership(const LeaderContext& context) {
  proto::LedgerMembership membership;
  membership.set_group_id(context.config->find_site(context.site_id)->group_id);
  membership.set_generation(context.state.get_generation());
  membership.set_voter_change_count(context.host.get_voter_change_count());
  return membership;
}

}  // namespace

Result<> check_robot_knowledge(const LeaderContext& context, const proto::RobotCall& call) {
  const proto::LedgerPosition& position = call.sync_request().known_position();
  if (position.generation() == context.state.get_generation() &&
      position.pick_count() > context.state.get_history().get_record().pick_count()) {
    return Error{fmt::format("robot={} has seen pick_count={}, and this leader has less",
                             call.robot_id(), position.pick_count())};
  }
  const proto::LedgerMembership& membership = call.has_boot_request()
                                                  ? call.boot_request().known_membership()
                                                  : call.sync_request().known_membership();
  if (is_older_membership(make_membership(context), membership)) {
    return Error{fmt::format("robot={} has seen voter_change_count={}, and this leader has less",
                             call.robot_id(), membership.voter_change_count())};
  }
  return {};
}

void add_membership(const LeaderContext& context, const proto::SyncRequest& sync,
                    proto::SyncReply& reply) {
  proto::LedgerMembership membership = make_membership(context);
  if (membership.voter_change_count() > 0 &&
      membership.SerializeAsString() != sync.known_membership().SerializeAsString()) {
    *reply.mutable_membership() = std::move(membership);
  }
}

}  // namespace fleetbrain
