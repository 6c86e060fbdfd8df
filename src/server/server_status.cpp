#include "server/server_status.h"

#include <nlohmann/json.hpp>

#include "ledger/numbering/generation.h"

namespace fleetbrain {
namespace {

using Json = nlohmann::ordered_json;

// Returns an empty string if the brain is ready.
std::string_view get_unready_reason(const ServerStatus& status) {
  if (status.brain.is_draining) {
    return "the brain is draining";
  }
  if (!status.brain.can_serve) {
    const std::string_view description = status.brain.policy_fault_description;
    return description.empty() ? "no policy worker is ready" : description;
  }
  if (status.brain.starting_worker_count > 0) {
    return "a policy worker is still warming up";
  }
  return status.ledger.is_ready ? ""
                                : "a ledger replica has not caught up, has no leader or is "
                                  "stalled; see `fleetbrain ledger status`";
}

Json render_brain_ids(const auto& brain_ids) {
  Json values = Json::array();
  for (const BrainId brain_id : brain_ids) {
    values.push_back(brain_id.value);
  }
  return values;
}

Json render_replica(const ReplicaStatus& replica, const ClusterConfig& config) {
  return {{"site", get_site_label(config, replica.site_id)},
          {"role", get_role_name(replica.role)},
          {"healthy", replica.is_healthy},
          {"leader", replica.leader_id ? Json(replica.leader_id->value) : Json()},
          {"members", render_brain_ids(replica.members)},
          {"generation", kTermSeries.get_generation(replica.term)},
          {"term", kTermSeries.get_offset_in_generation(replica.term)},
          {"commit_index", replica.commit_index},
          {"applied_index", replica.applied_index},
          {"detail", replica.detail}};
}

}  // namespace

std::string get_site_label(const ClusterConfig& config, SiteId site_id) {
  const SiteConfig* site = config.find_site(site_id);
  return site != nullptr ? site->name : std::to_string(site_id.value);
}

HttpResponse render_readiness(const ServerStatus& status) {
  const std::string_view reason = get_unready_reason(status);
  return reason.empty() ? make_json_response(200, R"({"status":"ready"})")
                        : make_problem_response(503, reason);
}

HttpResponse render_server_status(const ServerStatus& status, const ClusterConfig& config) {
  Json replicas = Json::array();
  for (const ReplicaStatus& replica : status.ledger.replicas) {
    replicas.push_back(render_replica(replica, config));
  }
  const BrainStatus& brain = status.brain;
  const std::string_view reason = get_unready_reason(status);
  const Json body = {
      {"id", status.brain_id.value},
      {"version", FLEETBRAIN_VERSION},
      {"pool", format_pool_name(config.pool_name)},
      {"model_version", brain.model_version.empty() ? Json() : Json(brain.model_version)},
      {"digests", status.digests},
      {"uptime_s", status.uptime / 1s},
      {"ready", reason.empty()},
      {"draining", status.brain.is_draining},
      {"stopping", status.is_stopping},
      {"detail", reason.empty() ? brain.policy_fault_description : std::string(reason)},
      {"workers", brain.worker_count},
      {"usable_workers", brain.usable_worker_count},
      {"robots", brain.robot_count},
      {"active_robots", brain.active_robot_count},
      {"idle_robots", brain.idle_robot_count},
      {"shed_robots", brain.shed_robot_count},
      {"held_robots", brain.held_robot_count},
      {"demand_hz", brain.demand_hz},
      {"capacity_hz", brain.capacity_hz},
      {"load", brain.load},
      {"rate_hz", brain.measured_rate_hz},
      {"idle_rate_hz", brain.measured_idle_rate_hz},
      {"max_rate_hz", brain.max_rate_hz > 0 ? Json(brain.max_rate_hz) : Json()},
      {"required_horizon_ms",
       brain.required_horizon > 0ns ? Json(brain.required_horizon / 1ms) : Json()},
      {"hold_time_p99_ms", to_milliseconds(brain.hold_time_p99)},
      {"chunks", brain.counters.chunk_count},
      {"held_chunks", brain.counters.held_chunk_count},
      {"connected_members", render_brain_ids(status.connected_member_ids)},
      {"replicas", replicas}};
  return make_json_response(200, body.dump(-1, ' ', false, Json::error_handler_t::replace));
}

}  // namespace fleetbrain
