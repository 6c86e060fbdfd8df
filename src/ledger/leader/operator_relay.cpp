#include "ledger/leader/operator_relay.h"

#include <fmt/format.h>

#include "ledger/state/responses.h"
#include "ledger/state/takeovers.h"

namespace fleetbrain {
namespace {

// Of a step's wait, and of an observation's age when an operator gets it.
constexpr Duration kStepTimeout = 1s;

}  // namespace

void OperatorRelay::Relay::answer_step(BrainTime now, bool has_observation) {
  if (const LedgerCallback callback = std::exchange(waiting_step, nullptr)) {
    proto::LedgerResponse response;
    if (has_observation) {
      *response.mutable_operator_observation() = observation;
    }
    callback(now, std::move(response));
  }
}

OperatorRelay::Relay* OperatorRelay::find_relay(BrainTime now, RobotId robot_id) {
  const std::uint64_t epoch = context_.state.get_robots().get_robot(robot_id).takeover().epoch();
  if (const auto entry = relays_.find(robot_id);
      entry != relays_.end() && entry->second.epoch != epoch) {
    relays_.extract(entry).mapped().answer_step(now, /*has_observation=*/false);
  }
  return epoch != 0 ? &relays_.try_emplace(robot_id, Relay{epoch}).first->second : nullptr;
}

void OperatorRelay::handle_step(BrainTime now, const proto::TakeoverStep& step,
                                LedgerCallback callback) {
  const RobotId robot_id{step.robot_id()};
  const proto::RobotRecord& robot = context_.state.get_robots().get_robot(robot_id);
  Relay* relay = find_relay(now, robot_id);
  if (relay == nullptr || step.session().empty() || robot.takeover().session() != step.session()) {
    return callback(now, make_takeover_conflict(robot_id, robot));
  }
  const auto& joint_names = relay->observation.joint_names();
  for (const proto::OperatorCommand::Value& position : step.command().positions()) {
    if (!joint_names.empty() && std::ranges::count(joint_names, position.name()) == 0) {
      return callback(now, make_error_response(
                               proto::LedgerResponse::STATUS_INVALID,
                               fmt::format("positions has the unknown joint \"{}\"; expected {}",
                                           position.name(), fmt::join(joint_names, ", "))));
    }
  }
  const std::uint64_t sequence = step.command().sequence();
  if (!step.only_observes() && (!relay->command || sequence > relay->command->sequence()) &&
      sequence <= relay->observation.request().sequence()) {
    relay->command = step.command();
    relay->command->set_epoch(relay->epoch);
  }
  const LedgerCallback previous_step = std::exchange(relay->waiting_step, std::move(callback));
  relay->step_time = now;
  if (relay->observation.request().sequence() > sequence &&
      now - relay->observation_time < kStepTimeout) {
    relay->answer_step(now, /*has_observation=*/true);
  }
  if (previous_step) {
    previous_step(now, {});
  }
}

void OperatorRelay::record_sync(BrainTime now, RobotId robot_id, const proto::SyncRequest& sync) {
  if (Relay* relay = sync.has_operator_observation() ? find_relay(now, robot_id) : nullptr;
      relay != nullptr && relay->epoch == sync.operator_observation().epoch()) {
    relay->observation = sync.operator_observation();
    relay->observation_time = now;
    relay->answer_step(now, /*has_observation=*/true);
  }
}

void OperatorRelay::fill_sync_reply(RobotId robot_id, proto::SyncReply& reply) const {
  reply.set_takeover_epoch(context_.state.get_robots().get_robot(robot_id).takeover().epoch());
  if (const auto entry = relays_.find(robot_id); entry != relays_.end() && entry->second.command &&
                                                 entry->second.epoch == reply.takeover_epoch()) {
    *reply.mutable_operator_command() = *entry->second.command;
  }
}

void OperatorRelay::expire_steps(BrainTime now) {
  std::vector<RobotId> robot_ids;  // A callback can change relays_.
  robot_ids.reserve(relays_.size());
  for (const auto& entry : relays_) {
    robot_ids.push_back(entry.first);
  }
  for (const RobotId robot_id : robot_ids) {
    if (Relay* relay = find_relay(now, robot_id);
        relay != nullptr && now - relay->step_time >= kStepTimeout) {
      relay->answer_step(now, /*has_observation=*/false);
    }
  }
}

void OperatorRelay::fail_steps(BrainTime now) {
  for (auto& [robot_id, relay] : std::exchange(relays_, {})) {
    if (relay.waiting_step) {
      relay.waiting_step(now, make_error_response(proto::LedgerResponse::STATUS_UNAVAILABLE,
                                                  "the site's leader has changed"));
    }
  }
}

}  // namespace fleetbrain
