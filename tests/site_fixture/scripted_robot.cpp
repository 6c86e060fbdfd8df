#include "site_fixture/scripted_robot.h"

#include "common/check.h"

namespace fleetbrain {

proto::LedgerRequest ScriptedRobot::make_boot_request(char nonce_byte,
                                                      std::uint32_t expected_boot_count) const {
  proto::LedgerRequest request = make_request();
  proto::BootRequest& boot = *request.mutable_robot_call()->mutable_boot_request();
  boot.set_nonce(std::string(12, nonce_byte) + std::to_string(1000 + expected_boot_count % 9000));
  boot.set_expected_boot_count(expected_boot_count);
  return request;
}

proto::BootReply ScriptedRobot::boot_robot() {
  proto::BootReply reply = site_.call_ledger(make_boot_request('?', ~0U)).boot_reply();
  reply = site_.call_ledger(make_boot_request('a', reply.boot_count())).boot_reply();
  CHECK(reply.accepted());
  state.Clear();
  state.set_sync_id(make_plan_sequence(BootCount{reply.boot_count()}, 0).value);
  state.set_leader_term(reply.leader_term());
  state.set_active_epoch(reply.active_grant().epoch());
  state.set_adopted_epoch(reply.active_grant().epoch());
  state.set_standby_epoch(reply.standby_grant().epoch());
  return reply;
}

proto::LedgerRequest ScriptedRobot::make_sync_request() {
  state.set_sync_id(state.sync_id() + 1);
  proto::LedgerRequest request = make_request();
  *request.mutable_robot_call()->mutable_sync_request() = state;
  return request;
}

proto::SyncReply ScriptedRobot::send_sync() {
  proto::SyncReply reply = site_.call_ledger(make_sync_request()).sync_reply();
  if (reply.leader_term() > state.leader_term()) {
    state.set_leader_term(reply.leader_term());
    reply = site_.call_ledger(make_sync_request()).sync_reply();
  }
  apply_reply(reply);
  return reply;
}

proto::AttemptKey ScriptedRobot::take_task() {
  state.set_accepts_task(true);
  send_sync();
  state.set_accepts_task(false);
  return state.current_attempt();
}

proto::AttemptKey ScriptedRobot::wait_for_task() {
  const BrainTime deadline = site_.now + 60s;
  while (take_task().task_id().empty() && site_.now < deadline) {
    site_.advance_time(1s);
  }
  return state.current_attempt();
}

proto::AttemptKey ScriptedRobot::start_task() {
  proto::AttemptKey key = wait_for_task();
  state.set_requests_permit(true);
  CHECK(send_sync().permit_duration_ns() > 0);
  return key;
}

void ScriptedRobot::add_outcome(const proto::AttemptKey& key, proto::Outcome::Kind kind) {
  proto::Outcome& outcome = *state.add_outcomes();
  *outcome.mutable_key() = key;
  outcome.set_kind(kind);
  if (state.current_attempt().SerializeAsString() == key.SerializeAsString()) {
    end_attempt();
  }
}

proto::SyncReply ScriptedRobot::report_outcome(const proto::AttemptKey& key,
                                               proto::Outcome::Kind kind) {
  add_outcome(key, kind);
  return send_sync();
}

std::string ScriptedRobot::pick_task() {
  const proto::AttemptKey key = start_task();
  report_outcome(key, proto::Outcome::KIND_PICKED);
  return key.task_id();
}

proto::LedgerRequest ScriptedRobot::make_request() const {
  proto::LedgerRequest request;
  request.mutable_robot_call()->set_robot_id(robot_id_);
  request.mutable_robot_call()->set_key_generation(key_generation);
  return request;
}

void ScriptedRobot::end_attempt() {
  state.clear_current_attempt();
  state.clear_requests_permit();
}

void ScriptedRobot::apply_reply(const proto::SyncReply& reply) {
  if (reply.saved_outcomes_size() == state.outcomes_size()) {
    state.clear_outcomes();
  }
  if (reply.has_active_grant()) {
    state.set_active_epoch(reply.active_grant().epoch());
    state.clear_standby_epoch();
  }
  if (reply.has_standby_grant()) {
    state.set_standby_epoch(reply.standby_grant().epoch());
  }
  if (reply.has_assignment()) {
    *state.mutable_current_attempt() = reply.assignment().key();
  } else {
    end_attempt();
  }
}

}  // namespace fleetbrain
