#include "ledger/leader/robot_knowledge.h"

#include <fmt/core.h>

#include <algorithm>

#include "ledger/leader/robot_reports.h"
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

// True if this history has served the robot since it saw `generation`. Release 0.3.0 did not
// replace the journal's membership then, unless the voters had changed.
bool has_returned_from_generation(const LeaderContext& context, const proto::RobotCall& call,
                                  std::uint32_t generation) {
  if (!call.has_boot_request()) {
    // Each sync reply moves the journal's saved outcomes to the generation of its sender.
    return call.sync_request().has_saved_generation() &&
           call.sync_request().saved_generation() == context.state.get_generation();
  }
  // A boot request lacks saved_generation. It yields no task, and the syncs after it are checked.
  const proto::RobotRecord& robot = context.state.get_robots().get_robot(RobotId{call.robot_id()});
  const std::uint32_t boot_count = call.boot_request().journal_boot_count();
  return boot_count != 0 && boot_count <= robot.boot_count() &&
         std::ranges::any_of(robot.events(), [&](const proto::RobotEvent& event) {
           return event.kind() == proto::RobotEvent::KIND_BOOTED &&
                  event.time_ms() > std::int64_t{generation} * 1000;
         });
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
  const proto::LedgerMembership own_membership = make_membership(context);
  if (is_older_membership(own_membership, membership)) {
    return Error{fmt::format("robot={} has seen voter_change_count={}, and this leader has less",
                             call.robot_id(), membership.voter_change_count())};
  }
  // In a hold, such a robot makes the site start another generation.
  if (membership.group_id() == own_membership.group_id() &&
      membership.generation() > own_membership.generation() &&
      !context.state.get_history().has_hold() &&
      !context.host.has_outlasted_generation(membership.generation(), RobotId{call.robot_id()}) &&
      !has_returned_from_generation(context, call, membership.generation())) {
    return Error{
        fmt::format("robot={} has seen generation={}, which has replaced this ledger's history",
                    call.robot_id(), membership.generation())};
  }
  // Unless the site starts a generation above the journal's, it cannot save that one's outcomes.
  const proto::RobotRecord& robot = context.state.get_robots().get_robot(RobotId{call.robot_id()});
  if (const BootCount boot_count{call.boot_request().journal_boot_count()};
      context.state.get_history().has_hold() &&
      is_later_boot_count(robot, boot_count, context.state.get_generation()) &&
      !find_later_generation(context, call)) {
    return Error{fmt::format(
        "robot={} has a journal from over a year ahead of the leader's clock; correct that clock, "
        "or repeat `ledger restore` with --generation {}",
        call.robot_id(), std::uint64_t{boot_count.value} + 1)};
  }
  return {};
}

void add_membership(const LeaderContext& context, const proto::SyncRequest& sync,
                    proto::SyncReply& reply) {
  proto::LedgerMembership membership = make_membership(context);
  const bool is_informative = membership.voter_change_count() > 0 || membership.generation() > 0 ||
                              sync.known_membership().generation() > 0;
  if (is_informative &&
      membership.SerializeAsString() != sync.known_membership().SerializeAsString()) {
    *reply.mutable_membership() = std::move(membership);
  }
}

}  // namespace fleetbrain
