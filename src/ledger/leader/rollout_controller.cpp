#include "ledger/leader/rollout_controller.h"

#include <fmt/core.h>

#include "ledger/leader/robot_reports.h"
#include "ledger/state/responses.h"

namespace fleetbrain {

void RolloutController::add_pools() {
  for (const PoolConfig& pool : context_.config->list_pools()) {
    const std::string key(encode_default_name(pool.name));
    pools_.try_emplace(key, context_, key);
  }
}

void RolloutController::handle_request(BrainTime now, const proto::ModelRequest& request,
                                       proto::Operation operation, LedgerCallback callback) {
  using proto::LedgerResponse;
  const auto entry = pools_.find(request.pool());
  if (entry == pools_.end() || !context_.config->has_pool(decode_default_name(request.pool()))) {
    return callback(now,
                    make_error_response(LedgerResponse::STATUS_NOT_FOUND,
                                        fmt::format("pool={} is not configured", request.pool())));
  }
  PoolRollout& pool = entry->second;
  const Result<std::optional<proto::Rollout>> plan = pool.plan_request(now, request);
  if (!plan) {
    return callback(now, make_error_response(static_cast<LedgerResponse::Status>(plan.error().code),
                                             plan.error().message));
  }
  const std::optional<proto::Rollout>& rollout = *plan;
  if (rollout && context_.commands.get_ledger_version() < kLedgerVersion3) {
    return callback(
        now,
        make_error_response(LedgerResponse::STATUS_CONFLICT,
                            "a rollout needs ledger_version=3; upgrade every replica of the site"));
  }
  LedgerCallback send_status = [&pool, callback = std::move(callback)](BrainTime time,
                                                                       LedgerResponse response) {
    if (is_ok(response)) {
      *response.mutable_model_status() = pool.get_status(time);
    }
    callback(time, std::move(response));
  };
  if (!rollout) {
    return context_.commands.confirm_read(std::move(send_status));
  }
  *operation.mutable_set_rollout() = *rollout;
  pool.commit_rollout(operation, std::move(send_status));
}

void RolloutController::handle_load_report(BrainTime now, const proto::LoadReport& report,
                                           proto::LoadReportReply& reply) {
  // A brain changes its pool only when it restarts, so the configuration can be ahead of it.
  if (const auto pool = pools_.find(report.pool());
      pool != pools_.end() && context_.config->find_brain(BrainId{report.brain_id()}) != nullptr) {
    *reply.mutable_models() = pool->second.handle_load_report(now, report);
  }
}

void RolloutController::handle_sync(const proto::SyncRequest& sync,
                                    proto::RobotOperation& operation) {
  const RobotId robot_id{operation.robot_id()};
  const proto::RobotRecord& robot = context_.state.get_robots().get_robot(robot_id);
  const auto pool = pools_.find(robot.pool());
  if (pool == pools_.end()) {
    return;
  }
  if (sync.control_state() == proto::SyncRequest::CONTROL_STATE_REFUSED &&
      sync.go_local_reason() == proto::GoLocal::REASON_UNSPECIFIED) {
    pool->second.record_invalid_chunk(robot_id);
  }
  // An operation has an sdk_version only for a released SDK.
  if (operation.claims_task() && context_.commands.get_ledger_version() >= kLedgerVersion3 &&
      operation.sdk_version().empty() && !has_released_sdk(robot)) {
    operation.set_model_version(pool->second.choose_version(robot_id));
  }
}

void RolloutController::advance_rollouts(BrainTime now) {
  for (auto& entry : pools_) {
    entry.second.advance_rollout(now);
  }
}

std::optional<std::string> RolloutController::find_robot_version(RobotId robot_id) const {
  const proto::RobotRecord& robot = context_.state.get_robots().get_robot(robot_id);
  const auto pool = pools_.find(robot.pool());
  return pool != pools_.end() && !has_released_sdk(robot)
             ? std::optional(pool->second.get_robot_version(robot_id))
             : std::nullopt;
}

void RolloutController::annotate_response(BrainTime now, proto::LedgerResponse& response) const {
  const auto annotate_robot = [this](proto::RobotStatus& robot) {
    if (const std::optional<std::string> version = find_robot_version(RobotId{robot.robot_id()});
        version && robot.mode() < proto::ROBOT_MODE_OFFLINE) {
      robot.set_model_version(*version);
    }
  };
  if (response.has_robot()) {
    annotate_robot(*response.mutable_robot());
  } else if (response.has_robot_page()) {
    std::ranges::for_each(*response.mutable_robot_page()->mutable_robots(), annotate_robot);
  } else if (response.has_site_status()) {
    for (const auto& [key, pool] : pools_) {
      if (context_.config->count_brains(decode_default_name(key)) > 0) {
        *response.mutable_site_status()->add_models() = pool.get_status(now);
      }
    }
  }
}

}  // namespace fleetbrain
