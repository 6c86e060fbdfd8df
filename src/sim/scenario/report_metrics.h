#pragma once

#include <boost/describe.hpp>
#include <boost/mp11.hpp>
#include <cstdint>
#include <optional>

namespace fleetbrain::sim {

// The keys of report.json that need activities or sizes. A history of version 1 has neither.
struct ActivityMetrics {
  std::optional<double> active_fraction;
  std::optional<double> active_avoidable_fallback_ppm;
  std::optional<double> active_fallback_ppm;
  std::optional<double> active_chunk_rate_hz;
  std::optional<double> idle_chunk_rate_hz;
  std::optional<double> active_plan_age_p99_ms;
  std::optional<double> active_observation_bytes_mean;
  std::optional<double> active_observation_bytes_p10;
  std::optional<double> observation_bytes_mean;
  std::optional<double> task_wait_p99_ms;
  std::optional<double> worst_site_active_avoidable_fallback_ppm;
  std::optional<double> worst_site_active_chunk_rate_hz;
  std::optional<double> home_zone_fraction;
};
BOOST_DESCRIBE_STRUCT(ActivityMetrics, (),
                      (active_fraction, active_avoidable_fallback_ppm, active_fallback_ppm,
                       active_chunk_rate_hz, idle_chunk_rate_hz, active_plan_age_p99_ms,
                       active_observation_bytes_mean, active_observation_bytes_p10,
                       observation_bytes_mean, task_wait_p99_ms,
                       worst_site_active_avoidable_fallback_ppm, worst_site_active_chunk_rate_hz,
                       home_zone_fraction))

// The keys on the time that robots take to regain cloud control.
struct RecoveryMetrics {
  double scene_hold_p50_ms = 0;
  double scene_hold_p99_ms = 0;
  double p4_suspended_fraction = 0;
  double failover_p50_ms = 0;
  double failover_p99_ms = 0;
};
BOOST_DESCRIBE_STRUCT(RecoveryMetrics, (),
                      (scene_hold_p50_ms, scene_hold_p99_ms, p4_suspended_fraction, failover_p50_ms,
                       failover_p99_ms))

// The keys on what the ticks ran, beyond cloud control or fallback.
struct PlanMetrics {
  std::optional<double> off_plan_ppm;  // Absent below history version 3.
  double quarantined_ppm = 0;
  double held_chunk_fraction = 0;
};
BOOST_DESCRIBE_STRUCT(PlanMetrics, (), (off_plan_ppm, quarantined_ppm, held_chunk_fraction))

// The keys on single sites, on where the chunks come from, and on the size of the pool.
struct ZoneMetrics {
  double worst_site_pick_rate_fraction = 0;
  double mean_brain_count = 0;
  double mean_worker_count = 0;
  double cellular_bytes_fraction = 0;
};
BOOST_DESCRIBE_STRUCT(ZoneMetrics, (),
                      (worst_site_pick_rate_fraction, mean_brain_count, mean_worker_count,
                       cellular_bytes_fraction))

// The keys on rollouts. Each is a sum over the rollouts and the sites.
struct RolloutMetrics {
  std::uint64_t rollouts_completed = 0;
  std::uint64_t rollouts_stopped = 0;
  std::uint64_t rollouts_rolled_back = 0;
  std::uint64_t new_version_attempts = 0;
  std::uint64_t mixed_version_attempts = 0;
};
BOOST_DESCRIBE_STRUCT(RolloutMetrics, (),
                      (rollouts_completed, rollouts_stopped, rollouts_rolled_back,
                       new_version_attempts, mixed_version_attempts))

// The numeric keys of report.json, which [expect] may limit. docs/reference/scenarios.md defines
// each. A quantile or ratio without samples is 0. BOOST_DESCRIBE_STRUCT takes at most 52 members.
struct ReportMetrics : ActivityMetrics, RecoveryMetrics, PlanMetrics, ZoneMetrics, RolloutMetrics {
  std::uint64_t violation_count = 0;
  double load = 0;
  std::uint64_t robot_count = 0;
  std::uint64_t brain_count = 0;
  std::uint64_t tick_count = 0;
  double avoidable_fallback_ppm = 0;
  double fallback_ppm = 0;
  double link_fallback_ppm = 0;
  double scene_fallback_ppm = 0;
  double power_on_fallback_ppm = 0;
  double worst_robot_avoidable_ms = 0;
  double mode_switches_per_robot_minute = 0;
  double chunk_rate_hz = 0;
  double goodput_fraction = 0;
  double plan_age_p99_ms = 0;
  double latency_p50_ms = 0;
  double latency_p99_ms = 0;
  double latency_p999_ms = 0;
  double late_chunk_fraction = 0;
  double unanswered_fraction = 0;
  std::uint64_t go_local_count = 0;
  double late_tick_fraction = 0;
  double recovery_max_ms = 0;
  double bystander_p99_ratio = 0;
  double owner_changes_per_robot = 0;
  std::uint64_t fenced_chunk_count = 0;
  std::uint64_t tasks_accepted = 0;
  std::uint64_t tasks_refused = 0;
  std::uint64_t tasks_lost = 0;
  double task_completion_fraction = 0;
  std::uint64_t picks_physical = 0;
  std::uint64_t picks_saved = 0;
  std::uint64_t picks_in_doubt = 0;
  double pick_save_p99_ms = 0;
  double uplink_bytes_per_robot_s = 0;
  double downlink_bytes_per_robot_s = 0;
  // Present in real runs only.
  std::optional<double> brain_cpu_us_per_chunk;
  std::optional<double> brain_rss_max_mib;

  // Motion, relative to the arm's limits.
  double position_jump_ratio = 0;
  double acceleration_ratio = 0;
  double chunk_boundary_position_jump_ratio = 0;
  double chunk_boundary_acceleration_ratio = 0;
  double handover_position_jump_ratio = 0;
  double handover_acceleration_ratio = 0;
  double fallback_entry_position_jump_ratio = 0;
  double fallback_entry_acceleration_ratio = 0;
  // From the start of the warmup until the last initial robot has run a chunk.
  double cold_start_ms = 0;
  // The longest recovery without the time in which P4 was suspended. P4 limits it to 2 s.
  double promised_recovery_max_ms = 0;
  // The longest fallback during which P4 was not suspended and the link was up.
  double unexcused_fallback_max_ms = 0;
  // Queued, assigned or started at the final read.
  std::uint64_t tasks_unfinished = 0;
};
BOOST_DESCRIBE_STRUCT(
    ReportMetrics, (),
    (violation_count, load, robot_count, brain_count, tick_count, avoidable_fallback_ppm,
     fallback_ppm, link_fallback_ppm, scene_fallback_ppm, power_on_fallback_ppm,
     worst_robot_avoidable_ms, mode_switches_per_robot_minute, chunk_rate_hz, goodput_fraction,
     plan_age_p99_ms, latency_p50_ms, latency_p99_ms, latency_p999_ms, late_chunk_fraction,
     unanswered_fraction, go_local_count, late_tick_fraction, recovery_max_ms, bystander_p99_ratio,
     owner_changes_per_robot, fenced_chunk_count, tasks_accepted, tasks_refused, tasks_lost,
     task_completion_fraction, picks_physical, picks_saved, picks_in_doubt, pick_save_p99_ms,
     uplink_bytes_per_robot_s, downlink_bytes_per_robot_s, brain_cpu_us_per_chunk,
     brain_rss_max_mib, position_jump_ratio, acceleration_ratio, chunk_boundary_position_jump_ratio,
     chunk_boundary_acceleration_ratio, handover_position_jump_ratio, handover_acceleration_ratio,
     fallback_entry_position_jump_ratio, fallback_entry_acceleration_ratio, cold_start_ms,
     promised_recovery_max_ms, unexcused_fallback_max_ms, tasks_unfinished))

// Calls `visit(key, value)` for each member, in order.
template <typename Visitor>
void visit_metrics(const ReportMetrics& metrics, Visitor&& visit) {
  using boost::describe::describe_members, boost::describe::mod_public;
  using Members = boost::mp11::mp_append<
      describe_members<ReportMetrics, mod_public>, describe_members<ActivityMetrics, mod_public>,
      describe_members<RecoveryMetrics, mod_public>, describe_members<PlanMetrics, mod_public>,
      describe_members<ZoneMetrics, mod_public>, describe_members<RolloutMetrics, mod_public>>;
  boost::mp11::mp_for_each<Members>(
      [&](auto member) { visit(member.name, metrics.*member.pointer); });
}

}  // namespace fleetbrain::sim
