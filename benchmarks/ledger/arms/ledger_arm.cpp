#include "ledger_arm.h"

#include "support/common/bytes.h"

namespace fleetbrain {
namespace {

constexpr Duration kRetryInterval = 150ms;
constexpr std::uint32_t kRobotsPerAccessPoint = 300;

Channel make_channel(ArmGroup& group, RobotId robot_id) {
  const RobotIdentity identity{group.config.sites.at(0).id, robot_id};
  return {ChannelRole::kRobot, identity, derive_robot_key(group.cluster_secret, identity),
          group.secure_random, group.sink};
}

}  // namespace

LedgerArm::LedgerArm(RobotTime now, ArmGroup& group, RobotId robot_id)
    : group_(group),
      robot_id_(robot_id),
      channel_(make_channel(group, robot_id)),
      brain_index_(robot_id.value),
      call_time_(now),
      wait_start_time_(now) {
  append_fields(*message_.mutable_boot_request()->mutable_nonce(), group.random(), group.random());
}

void LedgerArm::handle_packet(RobotTime now, const Endpoint& source, std::string_view packet) {
  proto::DownlinkMessage reply;
  channel_.receive_packet(now.time_since_epoch(), source, packet, reply);
  if (reply.has_boot_reply() && message_.has_boot_request()) {
    handle_boot_reply(now, reply.boot_reply());
  } else if (reply.has_sync_reply() && reply.sync_reply().sync_id() > replied_sync_id_ &&
             reply.sync_reply().leader_term() >= message_.sync_request().leader_term()) {
    handle_sync_reply(now, reply.sync_reply());
  }
}

void LedgerArm::handle_timeout(RobotTime now) {
  if (now >= step_time_) {
    advance_pick(now);
  }
  if (now < call_time_) {
    return;
  }
  if (std::exchange(is_unanswered_, true)) {
    ++brain_index_;
  } else {
    sync_start_time_ = now;
  }
  if (message_.has_sync_request()) {
    proto::SyncRequest& sync = *message_.mutable_sync_request();
    sync.set_sync_id(sync.sync_id() + 1);
    sync.set_accepts_task(!sync.has_current_attempt());
  }
  const auto& brains = group_.config.brains;
  channel_.send_message(now.time_since_epoch(), brains[brain_index_ % brains.size()].robot_endpoint,
                        message_);
  call_time_ = now + group_.random.draw_duration(kRetryInterval, 2 * kRetryInterval);
}

void LedgerArm::advance_pick(RobotTime now) {
  step_time_ = RobotTime::max();
  if (has_permit_) {
    report_outcome(now, proto::Outcome::KIND_PICKED);
  } else {
    message_.mutable_sync_request()->set_requests_permit(true);
    wait_start_time_ = call_time_ = now;
  }
}

void LedgerArm::handle_boot_reply(RobotTime now, const proto::BootReply& reply) {
  is_unanswered_ = false;
  if (!reply.accepted()) {
    message_.mutable_boot_request()->set_expected_boot_count(reply.boot_count());
    call_time_ = now;
    return;
  }
  group_.records.push_back({"boot", wait_start_time_, now});
  message_.clear_boot_request();
  proto::SyncRequest& sync = *message_.mutable_sync_request();
  sync.set_sync_id(make_plan_sequence(BootCount{reply.boot_count()}, 0).value);
  sync.set_leader_term(reply.leader_term());
  sync.set_access_point("ap" + std::to_string(robot_id_.value / kRobotsPerAccessPoint));
  accept_grants(reply);
}

void LedgerArm::handle_sync_reply(RobotTime now, const proto::SyncReply& reply) {
  proto::SyncRequest& sync = *message_.mutable_sync_request();
  replied_sync_id_ = reply.sync_id();
  if (std::exchange(is_unanswered_, false)) {
    group_.records.push_back({"sync", sync_start_time_, now});
  }
  const bool has_new_leader = reply.leader_term() != sync.leader_term();
  sync.set_leader_term(reply.leader_term());
  accept_grants(reply);
  if (sync.outcomes_size() > 0 && reply.saved_outcomes_size() > 0 &&
      reply.saved_outcomes(0).task_id() == sync.outcomes(0).key().task_id()) {
    if (sync.outcomes(0).kind() == proto::Outcome::KIND_PICKED) {
      group_.records.push_back({"pick", wait_start_time_, now, sync.outcomes(0).key().task_id()});
    }
    sync.clear_outcomes();
  }
  if (has_new_leader) {
    call_time_ = now;
  } else if (sync.outcomes().empty() && !sync.requests_permit()) {
    call_time_ = now + group_.random.draw_duration(750ms, 1250ms);
  }
  update_attempt(now, reply);
}

void LedgerArm::update_attempt(RobotTime now, const proto::SyncReply& reply) {
  proto::SyncRequest& sync = *message_.mutable_sync_request();
  if (!sync.has_current_attempt()) {
    if (reply.has_assignment() && sync.outcomes().empty()) {
      *sync.mutable_current_attempt() = reply.assignment().key();
      step_time_ = now + group_.pick_duration / 2;
      call_time_ = now;
    }
  } else if (has_permit_) {
    return;
  } else if (reply.permit_duration_ns() > 0) {
    group_.records.push_back({"permit", wait_start_time_, now});
    has_permit_ = true;
    sync.set_requests_permit(false);
    step_time_ = now + group_.pick_duration / 2;
    call_time_ = now + 1s;
  } else if (!reply.has_assignment()) {
    report_outcome(now, proto::Outcome::KIND_PERMIT_UNUSED);
  }
}

void LedgerArm::report_outcome(RobotTime now, proto::Outcome::Kind kind) {
  proto::SyncRequest& sync = *message_.mutable_sync_request();
  proto::Outcome& outcome = *sync.add_outcomes();
  outcome.set_allocated_key(sync.release_current_attempt());
  outcome.set_kind(kind);
  sync.set_requests_permit(false);
  has_permit_ = false;
  step_time_ = RobotTime::max();
  wait_start_time_ = call_time_ = now;
}

template <typename Reply>
void LedgerArm::accept_grants(const Reply& reply) {
  proto::SyncRequest& sync = *message_.mutable_sync_request();
  sync.set_active_epoch(std::max(sync.active_epoch(), reply.active_grant().epoch()));
  sync.set_adopted_epoch(sync.active_epoch());
  sync.set_standby_epoch(std::max(sync.standby_epoch(), reply.standby_grant().epoch()));
}

}  // namespace fleetbrain
