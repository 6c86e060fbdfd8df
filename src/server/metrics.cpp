#include <fstream>
#include <nlohmann/json.hpp>

#include "api/robot_names.h"
#include "ledger/numbering/generation.h"
#include "ledger/state/responses.h"
#include "server/metric_list.h"
#include "server/model_metrics.h"
#include "server/server_status.h"
#include "server/timing_metrics.h"
#include "support/common/text.h"
#include "support/common/timespec.h"

namespace fleetbrain {
namespace {

void add_bulk_metrics(const BulkLoad& load, MetricList& list) {
  list.add_metric("fleetbrain_bulk_utilization_ratio", "Traffic of large requests over its limit.",
                  load.get_utilization());
  list.add_metric("fleetbrain_bulk_bytes_per_second", "Received bytes of large requests.",
                  load.bytes_per_s);
  list.add_metric("fleetbrain_bulk_limit_bytes_per_second", "Measured byte limit; 0 if unknown.",
                  load.compute_limit(load.bytes_per_s));
  list.add_metric("fleetbrain_bulk_limit_packets_per_second",
                  "Measured packet limit; 0 if unknown.", load.compute_limit(load.packets_per_s));
  list.add_metric("fleetbrain_bulk_dropped_messages_total", "Requests dropped at the packet limit.",
                  load.dropped_message_count);
}

void add_brain_metrics(const BrainStatus& brain, MetricList& list) {
  list.add_metric("fleetbrain_can_serve", "1 if a policy worker is ready.", brain.can_serve);
  list.add_metric("fleetbrain_draining", "1 while robots are handed over.", brain.is_draining);
  list.add_metric("fleetbrain_robots", "Robots on this brain.", brain.robot_count);
  list.add_metric("fleetbrain_shed_robots", "Robots sent local for overload.",
                  brain.shed_robot_count);
  list.add_metric("fleetbrain_quarantined_robots", "Robots that this brain has quarantined.",
                  brain.quarantined_robot_count);
  list.add_metric("fleetbrain_capacity_hertz", "Measured chunks per second at full batches.",
                  brain.capacity_hz);
  list.add_metric("fleetbrain_stall_ratio", "Recent peak of the share of time lost in pauses.",
                  brain.stall_fraction);
  list.add_metric("fleetbrain_active_robots", "Served robots that hold a task or move.",
                  brain.active_robot_count);
  list.add_metric("fleetbrain_idle_robots", "Served robots that are idle.", brain.idle_robot_count);
  list.add_metric("fleetbrain_held_robots", "Idle robots that need no policy call.",
                  brain.held_robot_count);
  list.add_metric("fleetbrain_demand_hertz",
                  "Active robots at the nominal rate plus idle robots at their minimum rate.",
                  brain.demand_hz);
  list.add_metric("fleetbrain_load_ratio", "Demand over capacity.", brain.load);
  list.add_metric("fleetbrain_rate_hertz", "Measured chunk rate of an active robot.",
                  brain.measured_rate_hz);
  list.add_metric("fleetbrain_idle_rate_hertz", "Measured chunk rate of an idle robot.",
                  brain.measured_idle_rate_hz);
  list.add_metric("fleetbrain_max_rate_hertz",
                  "Rate limit of a slow policy; 0 if it allows rate_hz.", brain.max_rate_hz);
  list.add_metric("fleetbrain_required_horizon_seconds",
                  "Horizon that the policy needs; 0 if the configured one suffices.",
                  to_seconds(brain.required_horizon));
  list.add_metric("fleetbrain_hold_time_p99_seconds",
                  "Recent 99th percentile from a request's arrival to its chunk.",
                  to_seconds(brain.hold_time_p99));
  add_bulk_metrics(brain.bulk_load, list);
  list.add_metric("fleetbrain_decoding_time_seconds", "Recent mean time to decode a request.",
                  to_seconds(brain.decoding_time));
  list.add_metric("fleetbrain_decoding_capacity_hertz",
                  "Requests per second that the decoders allow; 0 without images.",
                  brain.decoding_capacity_hz);
  const BrainCounters& counters = brain.counters;
  list.add_metric("fleetbrain_chunk_requests_total", "Chunk requests.", counters.request_count);
  list.add_metric("fleetbrain_chunks_total", "Chunks of the policy.", counters.chunk_count);
  list.add_metric("fleetbrain_held_chunks_total", "Chunks sent without a policy call.",
                  counters.held_chunk_count);
  list.add_metric("fleetbrain_batches_total", "Policy batches.", counters.batch_count);
  list.add_metric("fleetbrain_go_local_total", "Requests answered with go_local.",
                  counters.go_local_count);
  list.add_metric("fleetbrain_late_results_total", "Chunks computed too late to send.",
                  counters.late_result_count);
  list.add_metric("fleetbrain_probes_total", "Probes from robots.", counters.probe_count);
  list.add_metric("fleetbrain_rejected_packets_total", "Malformed or unauthentic robot packets.",
                  counters.rejected_packet_count);
  list.add_metric("fleetbrain_policy_failures_total", "Batches that the policy failed.",
                  counters.policy_failure_count);
  list.add_metric("fleetbrain_refused_inputs_total",
                  "Inputs for which the policy had no valid chunk.", counters.refused_input_count);
}

void add_replica_metrics(const ReplicaStatus& replica, const Labels& labels, MetricList& list) {
  list.add_metric("fleetbrain_replica_leader", "1 if this replica leads its site.",
                  replica.role == ReplicaRole::kLeader, labels);
  list.add_metric("fleetbrain_replica_healthy", "1 if the replica can help to commit a write.",
                  replica.is_healthy, labels);
  list.add_metric("fleetbrain_replica_recovering", "1 until a restarted replica has caught up.",
                  replica.role == ReplicaRole::kRecovering, labels);
  list.add_metric("fleetbrain_replica_stopped", "1 if the replica has stopped.",
                  replica.role == ReplicaRole::kStopped, labels);
  list.add_metric("fleetbrain_replica_members", "Members of the site's ledger.",
                  replica.members.size(), labels);
  list.add_metric("fleetbrain_replica_ledger_version", "The site's active ledger version.",
                  replica.ledger_version, labels);
  list.add_metric("fleetbrain_replica_term", "Consensus term, counted within the generation.",
                  kTermSeries.get_offset_in_generation(replica.term), labels);
  list.add_metric("fleetbrain_replica_commit_index", "Newest committed log entry.",
                  replica.commit_index, labels);
  list.add_metric("fleetbrain_replica_applied_index", "Newest applied log entry.",
                  replica.applied_index, labels);
}

// A robot chooses its label, and one invalid byte would make Prometheus reject the whole response.
std::string replace_invalid_utf8(const std::string& text) {
  using nlohmann::json;
  return json::parse(json(text).dump(-1, ' ', false, json::error_handler_t::replace));
}

void add_link_metrics(const proto::AccessPointLink& link, const Labels& labels, MetricList& list) {
  list.add_metric("fleetbrain_access_point_degradation",
                  "0 none, 1 idle robots, 2 active size, 3 active rate, 4 shedding.",
                  link.degradation(), labels);
  list.add_metric("fleetbrain_access_point_bytes_per_second", "Its robots' traffic, both ways.",
                  link.bytes_per_s(), labels);
  list.add_metric("fleetbrain_access_point_queueing_delay_seconds", "Mean over its robots.",
                  link.queueing_delay_ms() / 1e3, labels);
  list.add_metric("fleetbrain_access_point_active_rate_ratio",
                  "Share of an active robot's rate that the link allows.",
                  link.active_rate_fraction(), labels);
  list.add_metric("fleetbrain_access_point_active_size_ratio",
                  "Share of an active robot's observation size that the link allows.",
                  link.active_size_fraction(), labels);
  list.add_metric("fleetbrain_access_point_backup_robots", "Its robots on a backup interface.",
                  link.backup_robot_count(), labels);
  list.add_metric("fleetbrain_access_point_unprotected_robots",
                  "Its robots that list other interfaces, of which none is ready.",
                  link.unprotected_robot_count(), labels);
  list.add_metric("fleetbrain_access_point_metered_bytes_per_second",
                  "The traffic of its robots on a metered interface, both ways.",
                  link.metered_bytes_per_s(), labels);
}

void add_zone_metrics(const proto::ZoneStatus& zone, const Labels& labels, MetricList& list) {
  list.add_metric("fleetbrain_site_zone_desired_brains",
                  "Joining brains that the site needs in the zone; sum it over the sites.",
                  zone.desired_brain_count(), labels);
  list.add_metric("fleetbrain_site_zone_brains", "Brains of the zone that can serve the site.",
                  zone.brain_count(), labels);
  list.add_metric("fleetbrain_site_zone_capacity_hertz", "Capacity of those brains.",
                  zone.capacity_hz(), labels);
  list.add_metric("fleetbrain_site_zone_demand_hertz", "The site's demand in the zone.",
                  zone.site_demand_hz(), labels);
  list.add_metric("fleetbrain_site_zone_round_trip_seconds",
                  "From the zone to the site's leader; 0 for the home zone.",
                  zone.round_trip_us() / 1e6, labels);
}

void add_recovery_metrics(const proto::SiteStatus& site, const std::string& name,
                          MetricList& list) {
  list.add_metric("fleetbrain_site_unreported_robots",
                  "Robots that have not reported their picks since a restore.",
                  site.unreported_robot_count(), {{"site", name}});
  list.add_metric("fleetbrain_site_awaiting_resume", "1 while the site waits for `ledger resume`.",
                  site.is_awaiting_resume() ? 1 : 0, {{"site", name}});
  constexpr int kMaxRobotSeriesCount = 100;
  for (int index = 0; index < std::min(site.unreported_robots_size(), kMaxRobotSeriesCount);
       ++index) {
    const proto::UnreportedRobot& robot = site.unreported_robots(index);
    list.add_metric("fleetbrain_site_unreported_robot",
                    "1 for each of the first unreported robots.", 1,
                    {{"site", name},
                     {"robot", std::to_string(robot.robot_id())},
                     {"reason", std::string(get_reason_name(robot))},
                     {"sdk_version", robot.sdk_version()}});
  }
  if (site.has_last_backup_time_ms()) {
    list.add_metric("fleetbrain_site_last_backup_timestamp_seconds",
                    "When the newest backup was complete; 0 for none.",
                    site.last_backup_time_ms() / 1000, {{"site", name}});
  }
}

void add_site_metrics(const proto::SiteStatus& site, const std::string& name, MetricList& list) {
  for (const proto::ZoneStatus& zone : site.zones()) {
    add_zone_metrics(
        zone, {{"site", name}, {"pool", format_pool_name(zone.pool())}, {"zone", zone.name()}},
        list);
  }
  int saturated_count = 0;
  int bypassed_count = 0;
  for (const proto::AccessPointStatus& access_point : site.access_points()) {
    saturated_count +=
        access_point.link().degradation() >= proto::LINK_DEGRADATION_ACTIVE_RATE ? 1 : 0;
    bypassed_count +=
        access_point.link().backup_robot_count() > 0 && access_point.link().bytes_per_s() == 0 ? 1
                                                                                               : 0;
    if (access_point.has_link()) {
      add_link_metrics(
          access_point.link(),
          {{"site", name}, {"access_point", replace_invalid_utf8(access_point.name())}}, list);
    }
  }
  list.add_metric("fleetbrain_site_bypassed_access_points",
                  "Access points whose robots are all on a backup interface.", bypassed_count,
                  {{"site", name}});
  list.add_metric("fleetbrain_site_saturated_access_points",
                  "Access points that limit the rate of active robots.", saturated_count,
                  {{"site", name}});
  for (int state = 0; state < std::ssize(kTaskStateNames); ++state) {
    list.add_metric("fleetbrain_site_tasks", "Tasks by state.",
                    state < site.task_counts_size() ? site.task_counts(state) : 0,
                    {{"site", name}, {"state", std::string(kTaskStateNames.at(state))}});
  }
  for (int mode = 0; mode < std::ssize(kRobotModeNames); ++mode) {
    list.add_metric("fleetbrain_site_robots", "Robots by mode.",
                    mode < site.robot_counts_size() ? site.robot_counts(mode) : 0,
                    {{"site", name}, {"mode", std::string(kRobotModeNames.at(mode))}});
  }
  list.add_metric("fleetbrain_site_retrying_tasks",
                  "Tasks queued after a failed or returned attempt.", site.retrying_task_count(),
                  {{"site", name}});
  list.add_metric("fleetbrain_site_unassignable_tasks", "Queued tasks that no robot can take.",
                  site.unassignable_task_count(), {{"site", name}});
  list.add_metric("fleetbrain_site_paused_robots", "Robots that an operator has paused.",
                  site.paused_robot_count(), {{"site", name}});
  list.add_metric("fleetbrain_site_robots_needing_help",
                  "Robots whose attempt is stuck, or whose policy has asked for help.",
                  site.help_robot_count(), {{"site", name}});
  list.add_metric("fleetbrain_site_suspended_robots", "Robots suspended for failed grasps.",
                  site.suspended_robot_count(), {{"site", name}});
  add_recovery_metrics(site, name, list);
  add_model_metrics(site, name, list);
  list.add_metric("fleetbrain_site_task_alarms", "Tasks with an alarm.", site.alarm_count(),
                  {{"site", name}});
  if (!site.history().empty() && site.history(0).tick_count() > 0) {
    const proto::FleetSample& sample = site.history(0);
    list.add_metric("fleetbrain_site_fallback_ratio", "Share of recent ticks in fallback.",
                    static_cast<double>(sample.fallback_tick_count()) /
                        static_cast<double>(sample.tick_count()),
                    {{"site", name}});
    list.add_metric("fleetbrain_site_turnaround_p99_seconds",
                    "99th percentile over robots of the time from observation to chunk.",
                    sample.turnaround_p99_us() / 1e6, {{"site", name}});
  }
}

void add_ledger_metrics(const LedgerStatus& ledger, MetricList& list) {
  const LedgerCounters& counters = ledger.counters;
  list.add_metric("fleetbrain_ledger_pending_requests", "Requests that wait for a leader's answer.",
                  ledger.pending_request_count);
  list.add_metric("fleetbrain_ledger_requests_total", "Ledger requests submitted on this brain.",
                  counters.request_count);
  list.add_metric("fleetbrain_ledger_unavailable_requests_total",
                  "Ledger requests that no leader answered in time.",
                  counters.unavailable_request_count);
  list.add_metric("fleetbrain_ledger_applied_commands_total", "Applied log entries.",
                  counters.applied_command_count);
  list.add_metric("fleetbrain_ledger_syncs_total", "Disk syncs.", counters.sync_count);
  list.add_metric("fleetbrain_ledger_sync_seconds_total", "Time spent in disk syncs.",
                  to_seconds(Duration(counters.sync_time_ns)));
  list.add_metric("fleetbrain_ledger_elections_won_total", "Elections won.",
                  counters.won_election_count);
  list.add_metric("fleetbrain_ledger_snapshots_sent_total", "Snapshots sent.",
                  counters.sent_snapshot_count);
  list.add_metric("fleetbrain_ledger_snapshots_installed_total", "Snapshots installed.",
                  counters.installed_snapshot_count);
  list.add_metric("fleetbrain_ledger_storage_failures_total", "Failed reads, writes and syncs.",
                  counters.storage_failure_count);
}

void add_network_metrics(const ServerStatus& status, MetricList& list) {
  for (const auto& [code, count] : status.http.response_counts) {
    list.add_metric("fleetbrain_http_responses_total", "API responses.", count,
                    {{"code", std::to_string(code)}});
  }
  list.add_metric("fleetbrain_http_connections", "Open API connections.",
                  status.http.connection_count);
  list.add_metric("fleetbrain_http_refused_connections_total",
                  "API connections closed at max_connections.",
                  status.http.refused_connection_count);
  list.add_metric("fleetbrain_peer_sent_bytes_total", "Bytes sent to other brains.",
                  status.peer_sender.sent_bytes);
  list.add_metric("fleetbrain_peer_received_bytes_total", "Bytes received from other brains.",
                  status.peer_receiver.received_bytes);
  list.add_metric("fleetbrain_peer_dropped_messages_total", "Messages dropped before sending.",
                  status.peer_sender.dropped_message_count);
  list.add_metric("fleetbrain_peer_connection_failures_total", "Failed connections to brains.",
                  status.peer_sender.connection_failure_count);
  list.add_metric("fleetbrain_peer_rejected_frames_total", "Malformed or unauthentic peer frames.",
                  status.peer_receiver.rejected_frame_count);
  list.add_metric(
      "fleetbrain_peer_version_mismatches_total",
      "Peer messages ignored for their or their sender's version.",
      status.peer_receiver.version_mismatch_count + status.ledger.counters.version_mismatch_count);
  list.add_metric("fleetbrain_packet_version_mismatches_total",
                  "Robot packets of an unsupported version.",
                  status.brain.version_mismatches.packet_count);
}

void add_process_metrics(const ServerStatus& status, MetricList& list) {
  list.add_metric(
      "fleetbrain_build_info", "Always 1.", 1,
      {{"version", FLEETBRAIN_VERSION}, {"brain", std::to_string(status.brain_id.value)}});
  list.add_metric("fleetbrain_uptime_seconds", "Time since the process started.",
                  to_seconds(status.uptime));
  list.add_metric("fleetbrain_config_reload_failed", "1 if the last reload was refused.",
                  status.has_failed_reload);
  for (const auto& [file_name, digest] : status.digests) {
    list.add_metric("fleetbrain_config_digest", "Digest of a loaded file.",
                    parse_integer<std::uint64_t>(digest, 16).value_or(0), {{"file", file_name}});
  }
  if (status.certificate_expiry_time) {
    list.add_metric("fleetbrain_certificate_expiry_timestamp_seconds",
                    "When the loaded tls.crt expires.",
                    status.certificate_expiry_time->time_since_epoch().count());
  }
  if (status.available_disk_bytes) {
    list.add_metric("fleetbrain_data_available_bytes", "Free space of the data directory.",
                    *status.available_disk_bytes);
  }
  timespec cpu_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
  list.add_metric("process_cpu_seconds_total", "User and system CPU time.",
                  to_seconds(to_duration(cpu_time)));
  long virtual_pages = 0;
  long resident_pages = 0;
  std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages;
  list.add_metric("process_resident_memory_bytes", "Resident memory.",
                  resident_pages * sysconf(_SC_PAGESIZE));
}

}  // namespace

HttpResponse render_metrics(const ServerStatus& status, const ClusterConfig& config) {
  MetricList list;
  add_brain_metrics(status.brain, list);
  for (const SiteConfig& site : config.sites) {
    list.add_metric("fleetbrain_configured_site", "1 for each site in the configuration.", 1,
                    {{"site", site.name}});
  }
  for (const ReplicaStatus& replica : status.ledger.replicas) {
    add_replica_metrics(replica, {{"site", get_site_label(config, replica.site_id)}}, list);
  }
  for (const auto& [site_id, site] : status.led_sites) {
    add_site_metrics(site, get_site_label(config, site_id), list);
  }
  add_timing_metrics(status, config, list);
  add_ledger_metrics(status.ledger, list);
  add_network_metrics(status, list);
  add_process_metrics(status, list);
  return {.headers = {{"Content-Type", "text/plain; version=0.0.4; charset=utf-8"}},
          .body = list.serialize_metrics()};
}

}  // namespace fleetbrain
