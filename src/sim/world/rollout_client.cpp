#include "sim/world/rollout_client.h"

#include <nlohmann/json.hpp>
#include <set>

#include "sim/scenario/scenario_pools.h"

namespace fleetbrain::sim {
namespace {

constexpr Duration kRolloutPollInterval = 200ms;

}  // namespace

void RolloutClient::schedule_rollouts(Duration now) {
  std::uint32_t id = 0;
  for (const RolloutSettings& rollout : scenario_.rollouts) {
    const nlohmann::json body = {
        {"version", rollout.version},
        {"id", ++id},
        {"stages", std::set{rollout.canary_percent, std::max(rollout.canary_percent, 50U), 100U}},
        {"stage_duration_s", rollout.stage_duration_s},
        {"min_attempts", rollout.min_attempt_count}};
    commands_.insert({now + rollout.at, {rollout.pool, "/rollout", body.dump()}});
    if (rollout.rollback_after) {
      commands_.insert(
          {now + rollout.at + *rollout.rollback_after,
           {rollout.pool, "/rollback", nlohmann::json{{"version", rollout.version}}.dump()}});
    }
    next_call_time_ = std::min(next_call_time_, now + rollout.at);
  }
}

void RolloutClient::handle_timeout(Duration now) {
  if (now < next_call_time_) {
    return;
  }
  next_call_time_ = Duration::max();
  const bool has_command = !commands_.empty() && commands_.begin()->first <= now;
  const Command command =
      has_command ? commands_.begin()->second
                  : Command{scenario_.rollouts[poll_count_++ % scenario_.rollouts.size()].pool};
  caller_.call_api(now,
                   "/pools/" + get_pool_name(scenario_, command.pool) + "/model" + command.path,
                   command.body, [this, has_command, pool = command.pool](const ApiReply& reply) {
                     next_call_time_ = reply.get_time() + kRolloutPollInterval;
                     // A conflict, such as another rollout in progress, ends the command too.
                     if (has_command && (reply.status == 200 || reply.status == 409)) {
                       commands_.erase(commands_.begin());
                     }
                     record_status(pool, reply);
                   });
}

void RolloutClient::record_status(std::uint32_t pool, const ApiReply& reply) {
  if (reply.status != 200 || reply.body.at("rollout").is_null()) {
    return;
  }
  const nlohmann::json& rollout = reply.body.at("rollout");
  const nlohmann::json& reason = rollout.at("stop_reason");
  const nlohmann::json& percent = rollout.at("stage_percent");
  RolloutEvent& newest_event = newest_events_[pool];
  const RolloutEvent event{newest_event.time,
                           site_,
                           rollout.at("new").at("version"),
                           rollout.at("state"),
                           percent.is_null() ? 0 : percent.get<std::uint32_t>(),
                           reason.is_null() ? "" : reason.get<std::string>()};
  if (event != newest_event) {
    newest_event = event;
    newest_event.time = reply.get_time();
    history_.record_event(newest_event);
  }
}

}  // namespace fleetbrain::sim
