#include "sim/world/rollout_client.h"

#include <nlohmann/json.hpp>

#include "config/pools.h"
#include "protocol/rollout_order.h"

namespace fleetbrain::sim {
namespace {

constexpr Duration kRolloutPollInterval = 250ms;

// A rollback of a complete rollout takes an id too.
std::uint32_t get_rollout_id(std::uint32_t index) { return 2 * index + 1; }

std::string render_start(const RolloutSettings& rollout, std::uint32_t index) {
  nlohmann::json stages = nlohmann::json::array();
  for (const std::uint32_t percent : std::set{rollout.canary_percent, 100U}) {
    stages.push_back({{"percent", percent}});
  }
  return nlohmann::json{{"version", rollout.version},
                        {"id", get_rollout_id(index)},
                        {"stages", stages},
                        {"stage_duration_s", rollout.stage_duration / 1s},
                        {"min_attempts", rollout.min_attempt_count}}
      .dump();
}

}  // namespace

RolloutClient::RolloutClient(const Scenario& scenario, std::uint32_t site, ApiCaller& caller,
                             HistoryWriter& history)
    : scenario_(scenario), caller_(caller), history_(history) {
  for (std::uint32_t index = 0; index < scenario.rollouts.size(); ++index) {
    rollouts_.push_back({{.site = site, .rollout = index}});
  }
}

void RolloutClient::start_phase(Duration now, Phase phase) {
  is_finished_ = phase == Phase::kFinalRead;
  if (phase == Phase::kMeasurement) {
    measurement_start_ = now;
    for (std::size_t index = 0; index < rollouts_.size(); ++index) {
      rollouts_[index].next_request_time = now + scenario_.rollouts[index].time;
    }
  }
}

void RolloutClient::handle_timeout(Duration now) {
  for (std::uint32_t index = 0; index < rollouts_.size() && !is_finished_; ++index) {
    if (rollouts_[index].next_request_time <= now) {
      send_request(now, index);
    }
  }
}

Duration RolloutClient::get_next_deadline() const {
  return rollouts_.empty() || is_finished_
             ? Duration::max()
             : std::ranges::min_element(rollouts_, {}, &Progress::next_request_time)
                   ->next_request_time;
}

// A site refuses an id below its newest, so a rollout that overtook another would displace it.
bool RolloutClient::has_unstarted_predecessor(std::uint32_t index) const {
  for (std::uint32_t other = 0; other < index; ++other) {
    if (scenario_.rollouts[other].pool == scenario_.rollouts[index].pool &&
        rollouts_[other].account.state.empty()) {
      return true;
    }
  }
  return false;
}

void RolloutClient::send_request(Duration now, std::uint32_t index) {
  if (has_unstarted_predecessor(index)) {
    rollouts_[index].next_request_time = now + kRolloutPollInterval;
    return;
  }
  const RolloutSettings& rollout = scenario_.rollouts[index];
  const std::string& state = rollouts_[index].account.state;
  std::string path = "/pools/" + std::string(format_pool_name(rollout.pool)) + "/model";
  std::string body;
  if (state.empty()) {
    path += "/rollout";
    body = render_start(rollout, index);
  } else if (rollout.rollback_time && now >= measurement_start_ + *rollout.rollback_time &&
             (state == "running" || state == "complete")) {
    path += "/rollback";
    body = nlohmann::json{{"version", rollout.version}}.dump();
  }
  rollouts_[index].next_request_time = Duration::max();
  caller_.call_api(now, path, std::move(body), [this, index](const ApiReply& reply) {
    rollouts_[index].next_request_time = reply.get_time() + kRolloutPollInterval;
    if (reply.status == 200) {
      record_status(reply, index);
    }
  });
}

void RolloutClient::record_status(const ApiReply& reply, std::uint32_t index) {
  RolloutEvent& account = rollouts_[index].account;
  const nlohmann::json& rollout = reply.body.at("rollout");
  const std::string& version = scenario_.rollouts[index].version;
  // A site whose ledger was restored can have forgotten it, and learns it from the brains.
  if (rollout.is_null() || rollout.at("new_version") != version) {
    if (!rollout.is_null() && rollout.at("id") > get_rollout_id(index)) {
      rollouts_[index].next_request_time = Duration::max();
    }
    return;
  }
  const auto get_values = [&] {
    return std::tuple(account.state, account.stage, account.new_version_attempt_count,
                      account.mixed_attempt_count);
  };
  const auto previous_values = get_values();
  rollout.at("state").get_to(account.state);
  rollout.at("stage").get_to(account.stage);
  if (const nlohmann::json& reason = rollout.at("stop_reason");
      reason.is_string() && reason != kManualStopReason) {
    reason.get_to(account.stop_reason);
  }
  reply.body.at("mixed_attempts").get_to(account.mixed_attempt_count);
  for (const nlohmann::json& counts : reply.body.at("versions")) {
    if (counts.at("version") == version) {
      account.new_version_attempt_count =
          counts.at("picked").get<std::uint64_t>() + counts.at("failed").get<std::uint64_t>();
    }
  }
  if (get_values() != previous_values) {
    account.time = reply.get_time();
    history_.record_event(account);
  }
}

}  // namespace fleetbrain::sim
