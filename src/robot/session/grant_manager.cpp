#include "robot/session/grant_manager.h"

#include "protocol/grant.h"

namespace fleetbrain {

void GrantManager::start_boot(BootCount boot_count) {
  boot_count_ = boot_count;
  drop_grants();
}

void GrantManager::drop_grants() {
  active_.reset();
  standby_.reset();
  detector_.reset_owner();
  detector_.reset_standby();
}

void GrantManager::handle_interface_change() {
  probe_losses_ = {};
  detector_.reset_owner();
  detector_.reset_standby();
}

bool GrantManager::start_takeover(Epoch epoch) {
  if (epoch <= highest_active_epoch_) {
    return false;
  }
  drop_grants();
  highest_active_epoch_ = takeover_epoch_ = epoch;
  return true;
}

std::optional<HeldGrant> GrantManager::parse_grant(const proto::Grant& grant) const {
  if (grant.boot_count() != boot_count_.value || Epoch{grant.epoch()} <= highest_active_epoch_) {
    return std::nullopt;
  }
  const std::optional<Endpoint> endpoint = get_brain_endpoint(grant);
  if (!endpoint) {
    return std::nullopt;
  }
  HeldGrant held{{Epoch{grant.epoch()}, BrainId{grant.brain_id()}}, *endpoint, grant};
  held.message.clear_brain_address();
  held.message.clear_brain_port();
  return held;
}

void GrantManager::activate_grant(HeldGrant grant) {
  highest_active_epoch_ = grant.lease.epoch;
  takeover_epoch_ = {};
  active_ = std::move(grant);
  probe_losses_ = {};
  detector_.reset_owner();
  if (get_standby_epoch() <= highest_active_epoch_) {
    standby_.reset();
    detector_.reset_standby();
  }
}

GrantManager::Change GrantManager::accept_grants(const proto::Grant& active_grant,
                                                 const proto::Grant& standby_grant) {
  Change change = Change::kNone;
  if (std::optional<HeldGrant> grant = parse_grant(active_grant)) {
    change = active_ ? Change::kNewOwnerAfterFailover : Change::kNewOwner;
    activate_grant(*std::move(grant));
  }
  if (std::optional<HeldGrant> grant = parse_grant(standby_grant);
      grant && grant->lease.epoch > get_standby_epoch()) {
    standby_ = std::move(grant);
    detector_.reset_standby();
  }
  return change;
}

// A probe id is boot_count << 32 | round << 1 | is_for_standby. The last bit tells the two replies
// apart when both grants name one brain.
bool GrantManager::send_due_probes(RobotTime now, Duration round_trip,
                                   PlanSequence awaited_sequence) {
  if (now < detector_.get_next_round_time()) {
    return false;
  }
  const std::uint32_t round = detector_.start_round(now);
  probe_losses_.record_round(round, active_ && standby_ && detector_.should_probe_owner());
  proto::UplinkMessage message;
  proto::Probe& probe = *message.mutable_probe();
  probe.set_probe_id(make_plan_sequence(boot_count_, round << 1).value);
  probe.set_send_time_ns(to_nanoseconds(now));
  probe.set_awaited_sequence(awaited_sequence.value);
  if (active_ && detector_.should_probe_owner()) {
    message_sender_.send_message(now, active_->endpoint, message, round_trip);
  }
  if (standby_) {
    probe.set_probe_id(probe.probe_id() | 1);
    if (const std::optional<float> load = detector_.get_offered_load()) {
      probe.set_owner_load(*load);
    }
    message_sender_.send_message(now, standby_->endpoint, message, round_trip);
  }
  detector_.set_min_round_interval(message_sender_.get_link().get_min_round_interval());
  return true;
}

GrantManager::Change GrantManager::handle_probe_reply(RobotTime now,
                                                      const proto::ProbeReply& reply) {
  using Decision = FailoverDetector::Decision;
  const bool is_from_standby = (reply.probe_id() & 1) != 0;
  const std::optional<HeldGrant>& grant = is_from_standby ? standby_ : active_;
  if (reply.probe_id() >> 32 != boot_count_.value || !grant ||
      grant->lease.brain_id.value != reply.brain_id()) {
    return Change::kNone;
  }
  const std::uint32_t round = static_cast<std::uint32_t>(reply.probe_id()) >> 1;
  probe_losses_.record_reply(round, is_from_standby);
  const Decision decision = is_from_standby ? detector_.handle_standby_reply(now, round, reply)
                                            : detector_.handle_owner_reply(now, round, reply);
  if (decision == Decision::kStay || decision == Decision::kOwnerReplied) {
    return decision == Decision::kStay ? Change::kNone : Change::kOwnerReplied;
  }
  activate_grant(*standby_);
  return decision == Decision::kMove ? Change::kNewOwner : Change::kNewOwnerAfterFailover;
}

}  // namespace fleetbrain
