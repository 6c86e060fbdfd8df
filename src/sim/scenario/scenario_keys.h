#pragma once

#include <string_view>
#include <vector>

#include "fleetbrain/policy_outputs.h"
#include "sim/scenario/phy_rate.h"
#include "sim/scenario/zones.h"

// The keys of each table with their inclusive ranges, shared by the parser and the renderer. The
// unit of a duration's range is the suffix of its key.
namespace fleetbrain::sim {

inline constexpr double kMaxSeconds = 604'800;
inline constexpr double kMaxRobotCount = 1'000'000;

// In the order of the enumerators.
inline const std::vector<std::string_view> kFaultNames = {
    "ap_outage",       "wifi_degrade",    "brain_pause",     "brain_kill",       "brain_slow",
    "brain_zombie",    "brain_drain",     "partition",       "clock_jump",       "robot_restart",
    "robot_join",      "task_burst",      "bad_input",       "bad_tasks",        "gripper_failure",
    "wan_outage",      "wan_degrade",     "brain_join",      "brain_preempt",    "zone_stockout",
    "load_change",     "cellular_outage", "disk_slow",       "disk_full",        "brain_clone",
    "robot_clone",     "config_change",   "member_change",   "ledger_backup",    "ledger_restore",
    "replica_restore", "member_loss",     "forced_recovery", "ledger_reinstate", "ledger_archive",
    "id_reuse",        "robot_revoke",    "task_cancel",     "robot_pause",      "robot_takeover"};
inline const std::vector<std::string_view> kDiskNames = {"keep", "empty", "stale", "corrupt"};
inline const std::vector<std::string_view> kPeerNames = {"brains", "robots", "all"};
inline const std::vector<std::string_view> kCodecNames = {"jpeg", "video"};
inline const std::vector<std::string_view> kWifiModelNames = {"queue", "contention"};

template <typename Keys>
void visit_keys(Keys& keys, Scenario& scenario) {
  keys.visit_string("name", scenario.name);
  keys.visit_seed("seed", scenario.seed);
  keys.visit_number("duration_s", scenario.duration, 0.1, kMaxSeconds);
  keys.visit_number("warmup_s", scenario.warmup, 0, kMaxSeconds);
  keys.visit_number("drain_s", scenario.drain, 0, kMaxSeconds);
}

template <typename Keys>
void visit_keys(Keys& keys, BrainSettings& brains) {
  if (!keys.has_zones()) {
    keys.visit_number("count", brains.count, 1, kMaxBrainCount);
  }
  keys.visit_number("replicas", brains.replica_count, 1, 9);
  if (!keys.has_zones()) {
    keys.visit_number("racks", brains.rack_count, 1, 10'000);
  }
  keys.visit_number("workers", brains.worker_count, 1, 256);
  keys.visit_number("peer_delay_ms", brains.peer_delay, 0, 10'000);
}

// `wan` is a WanSettings or a WanOverrides.
template <typename Keys>
void visit_wan_keys(Keys& keys, auto& wan) {
  keys.visit_number("wan_delay_ms", wan.delay, 0, 10'000);
  keys.visit_number("wan_mbit_s", wan.mbit_s, 0, 1e6);
  keys.visit_number("wan_loss", wan.loss, 0, 1);
}

template <typename Keys>
void visit_keys(Keys& keys, ZoneSettings& zone) {
  keys.require_key("name").visit_string("name", zone.name);
  keys.require_key("brains").visit_number("brains", zone.brain_count, 0, kMaxBrainCount);
  keys.visit_number("racks", zone.rack_count, 1, 10'000);
  keys.visit_number("workers", zone.worker_count, 1, 256);
  visit_wan_keys(keys, zone.wan);
  keys.visit_boolean("is_ephemeral", zone.is_ephemeral);
  keys.visit_number("max_brains", zone.max_brain_count, 0, kMaxBrainCount);
  keys.visit_number("start_delay_s", zone.start_delay, 0, kMaxSeconds);
  keys.visit_pool("pool", zone.pool);
}

template <typename Keys>
void visit_keys(Keys& keys, PoolSettings& pool) {
  keys.require_key("name").visit_string("name", pool.name);
  keys.visit_brains("brains", pool.brains);
  keys.visit_string("joint_prefix", pool.joint_prefix);
}

template <typename Keys>
void visit_keys(Keys& keys, RolloutSettings& rollout) {
  keys.require_key("at_s").visit_number("at_s", rollout.time, 0, kMaxSeconds);
  keys.require_key("version").visit_string("version", rollout.version);
  keys.visit_pool("pool", rollout.pool);
  keys.visit_number("canary_percent", rollout.canary_percent, 1, 100);
  keys.visit_number("stage_duration_s", rollout.stage_duration, 0, kMaxSeconds);
  keys.visit_number("min_attempts", rollout.min_attempt_count, 0, 1e9);
  keys.visit_number("rollback_at_s", rollout.rollback_time, 0, kMaxSeconds);
  keys.visit_number("warm_up_ms", rollout.warm_up_time, 0, 600'000);
  keys.visit_number("batch_time_factor", rollout.batch_time_factor, 0.01, 100);
  keys.visit_keyword("effect", rollout.effect, kEffectNames);
}

template <typename Keys>
void visit_keys(Keys& keys, CellularSettings& cellular) {
  keys.visit_number("base_delay_ms", cellular.base_delay, 0, 10'000);
  keys.visit_number("jitter_ms", cellular.jitter, 0, 10'000);
  keys.visit_number("loss", cellular.loss, 0, 1);
  keys.visit_number("site_mbit_s", cellular.site_mbit_s, 0, 1e6);
  keys.visit_number("budget_mb_per_day", cellular.budget_mb_per_day, 0, 1e9);
}

template <typename Keys>
void visit_keys(Keys& keys, PolicySettings& policy) {
  keys.visit_number("batch_base_ms", policy.delay.batch_base, 0, 60'000);
  keys.visit_number("per_robot_ms", policy.delay.per_robot, 0, 60'000);
  keys.visit_number("max_batch", policy.max_batch, 1, 1024);
  keys.visit_batch_times(policy);
  keys.visit_number("jitter_sigma", policy.delay.jitter_sigma, 0, 5);
  keys.visit_number("stall_probability", policy.delay.stall_probability, 0, 1);
  keys.visit_number("stall_ms", policy.delay.stall, 0, 60'000);
  keys.visit_keyword("idle", policy.idle_mode, kIdleModeNames);
  keys.visit_number("state_bytes", policy.state_bytes, 0, kMaxPolicyStateBytes);
  keys.visit_cache(policy);
  keys.visit_number("refresh_base_ms", policy.delay.refresh_base, 0, 60'000);
  keys.visit_number("refresh_per_robot_ms", policy.delay.refresh_per_robot, 0, 60'000);
}

template <typename Keys>
void visit_keys(Keys& keys, ControlSettings& control) {
  keys.visit_number("rate_hz", control.rate_hz, 0.1, 200);
  keys.visit_number("min_rate_hz", control.min_rate_hz, 0.1, 200);
  keys.visit_number("idle_rate_hz", control.idle_rate_hz, 0.1, 200);
  keys.visit_number("min_idle_rate_hz", control.min_idle_rate_hz, 0.1, 200);
  keys.visit_number("horizon_ms", control.horizon, 20, 60'000);
  keys.visit_number("observation_bytes", control.observation_bytes, 0, 1 << 20);
  keys.visit_number("min_observation_bytes", control.min_observation_bytes, 0,
                    control.observation_bytes);
  keys.visit_keyword("codec", control.codec, kCodecNames);
  keys.visit_number("inter_frame_ratio", control.inter_frame_ratio, 0, 1);
  keys.visit_number("key_frame_ratio", control.key_frame_ratio, 0, 10);
}

template <typename Keys>
void visit_keys(Keys& keys, WifiSettings& wifi) {
  keys.visit_number("base_delay_ms", wifi.base_delay, 0, 10'000);
  keys.visit_number("jitter_ms", wifi.jitter, 0, 10'000);
  keys.visit_number("loss", wifi.loss, 0, 1);
  keys.visit_number("duplicate", wifi.duplicate, 0, 1);
  keys.visit_number("burst_interval_s", wifi.burst_interval, 0, kMaxSeconds);
  keys.visit_number("burst_ms", wifi.burst, 0, 600'000);
  keys.visit_number("access_point_mbit_s", wifi.access_point_mbit_s, 0, 1e6);
  keys.visit_number("queue_ms", wifi.queue, 0, 60'000);
  keys.visit_number("mtu", wifi.mtu, 68, 65'535);
  keys.visit_number("packet_overhead_us", wifi.packet_overhead_us, 0, 1e6);
  keys.visit_number("background_mbit_s", wifi.background_mbit_s, 0, 1e6);
  keys.visit_keyword("model", wifi.model, kWifiModelNames);
  keys.visit_number("mcs", wifi.mcs, 0, kSubcarrierBits.size() - 1);
  keys.visit_number("spatial_streams", wifi.spatial_streams, 1, 8);
  keys.visit_boolean("use_rts", wifi.use_rts);
  keys.visit_number("slow_station_fraction", wifi.slow_station_fraction, 0, 1);
  keys.visit_number("policer_mbit_s", wifi.policer_mbit_s, 0, 1e6);
  keys.visit_number("policer_burst_bytes", wifi.policer_burst_bytes, 1, 1e9);
}

template <typename Keys>
void visit_keys(Keys& keys, TaskSettings& tasks) {
  keys.visit_number("per_robot_hour", tasks.per_robot_hour, 0, 1e6);
  keys.visit_number("pinned_fraction", tasks.pinned_fraction, 0, 1);
  keys.visit_number("zipf_exponent", tasks.zipf_exponent, 0, 10);
  keys.visit_number("resubmit_fraction", tasks.resubmit_fraction, 0, 1);
  keys.visit_number("pick_duration_s", tasks.pick_duration, 0.01, 3600);
  keys.visit_number("failure_fraction", tasks.failure_fraction, 0, 1);
  keys.visit_number("scene_changes_per_robot_hour", tasks.scene_changes_per_robot_hour, 0, 1e6);
  keys.visit_number("preloaded_picks", tasks.preloaded_picks, 0, 1e10);
  keys.visit_number("run_id", tasks.run_id, 0, 1e15);
  keys.visit_number("zones", tasks.zone_count, 0, 10'000);
  keys.visit_boolean("follows_events", tasks.follows_events);
  keys.visit_boolean("checks_traces", tasks.checks_traces);
}

template <typename Keys>
void visit_keys(Keys& keys, VirtualSettings& settings) {
  keys.visit_number("clock_drift_ppm", settings.clock_drift_ppm, 0, 10'000);
  keys.visit_number("receive_time_per_mib_ms", settings.receive_time_per_mib, 0, 10'000);
  keys.visit_number("decoders", settings.decoder_count, 0, 64);
  keys.visit_number("decoding_time_ms", settings.decoding_time, 0.001, 10'000);
  keys.visit_number("decoded_requests_per_worker", settings.decoded_requests_per_worker, 1, 1e6);
  keys.visit_number("pictures_per_brain", settings.pictures_per_brain, 0, 1e6);
  keys.visit_number("peer_loss", settings.peer_loss, 0, 1);
  keys.visit_number("peer_duplicate", settings.peer_duplicate, 0, 1);
  keys.visit_number("peer_straggler_fraction", settings.peer_straggler_fraction, 0, 1);
  keys.visit_number("peer_jitter_ms", settings.peer_jitter, 0, 10'000);
  keys.visit_number("replay_fraction", settings.replay_fraction, 0, 1);
  keys.visit_number("forgery_fraction", settings.forgery_fraction, 0, 1);
  keys.visit_number("journal_failure_fraction", settings.journal_failure_fraction, 0, 1);
  keys.visit_number("compaction_entry_count", settings.compaction_entry_count, 0, 1e9);
  keys.visit_number("snapshot_chunk_bytes", settings.snapshot_chunk_bytes, 0, 1 << 20);
  keys.visit_number("outdated_brains", settings.outdated_brain_count, 0, 1e6);
  keys.visit_boolean("reports_disconnects", settings.reports_disconnects);
  keys.visit_boolean("skips_infeasible_faults", settings.skips_infeasible_faults);
  keys.visit_boolean("requires_full_recovery", settings.requires_full_recovery);
  keys.visit_boolean("resolves_doubts", settings.resolves_doubts);
  keys.visit_boolean("retries_failed_tasks", settings.retries_failed_tasks);
  keys.visit_number("retention_days", settings.retention_days, 0, 36'500);
}

// Calls `visit(table_name, settings)` for each table that occurs once.
template <typename Visitor>
void visit_tables(Scenario& scenario, Visitor&& visit) {
  visit("brains", scenario.brains);
  visit("policy", scenario.policy);
  visit("control", scenario.control);
  visit("wifi", scenario.wifi);
  visit("tasks", scenario.tasks);
  visit("virtual", scenario.virtual_time);
}

template <typename Keys>
void visit_keys(Keys& keys, SiteSettings& site) {
  keys.require_key("name").visit_string("name", site.name);
  keys.require_key("robots").visit_number("robots", site.robot_count, 0, kMaxRobotCount);
  keys.visit_number("robots_per_access_point", site.robots_per_access_point, 1, kMaxRobotCount);
  keys.visit_number("wan_delay_ms", site.wan_delay, 0, 10'000);
  keys.visit_pool_counts("pool_robots", site.pool_robot_counts);
  if (keys.has_zones()) {
    keys.require_key("home_zone").visit_zone("home_zone", site.home_zone);
  }
}

template <typename... Kinds>
constexpr bool is_kind(const Fault& fault, Kinds... kinds) {
  return ((fault.kind == kinds) || ...);
}

inline bool has_site_key(const Fault& fault) {
  using enum FaultKind;
  return is_kind(fault, kApOutage, kWifiDegrade, kBadInput, kBadTasks, kGripperFailure,
                 kRobotRestart, kRobotJoin, kTaskBurst, kRobotClone, kRobotPause, kRobotRevoke,
                 kRobotTakeover, kTaskCancel, kCellularOutage) ||
         is_ledger_procedure(fault);
}

inline bool has_zone_key(const Fault& fault) {
  return is_wan_fault(fault) || is_kind(fault, FaultKind::kBrainJoin, FaultKind::kZoneStockout);
}

inline bool has_target_key(const Fault& fault) {
  return !has_site_key(fault) && !has_zone_key(fault) && fault.kind != FaultKind::kLoadChange;
}

inline bool has_count_key(const Fault& fault) {
  using enum FaultKind;
  return has_site_key(fault) &&
         !is_kind(fault, kApOutage, kWifiDegrade, kLedgerBackup, kLedgerRestore, kReplicaRestore,
                  kLedgerReinstate, kLedgerArchive, kRobotRevoke, kRobotTakeover, kCellularOutage);
}

template <typename Keys>
void visit_keys(Keys& keys, Fault& fault) {
  using enum FaultKind;
  keys.require_key("at_s").visit_number("at_s", fault.at, 0, kMaxSeconds);
  keys.require_key("kind").visit_keyword("kind", fault.kind, kFaultNames);
  if (has_site_key(fault)) {
    keys.require_key("site").visit_site("site", fault.site);
  } else if (has_zone_key(fault)) {
    keys.require_key("zone").visit_zone("zone", fault.zone);
  } else if (has_target_key(fault)) {
    keys.require_key("target").visit_target("target", fault.target);
  }
  if (is_kind(fault, kApOutage, kWifiDegrade)) {
    keys.require_key("access_point")
        .visit_number("access_point", fault.access_point, 0, kMaxRobotCount);
  } else if (is_kind(fault, kMemberChange, kMemberLoss, kForcedRecovery)) {
    keys.require_key("count").visit_number("count", fault.count, 1, 9);
  } else if (fault.kind == kBrainJoin) {
    keys.require_key("count").visit_number("count", fault.count, 1, kMaxBrainCount);
  } else if (has_count_key(fault)) {
    keys.require_key("count").visit_number("count", fault.count, 1, 10'000'000);
  }
  if (is_kind(fault, kBrainKill, kBrainDrain)) {
    keys.visit_number("restart_after_s", fault.restart_after, 0, kMaxSeconds);
    keys.visit_boolean("upgrade", fault.is_upgrade);
  } else if (!is_kind(fault, kBadTasks, kClockJump, kConfigChange, kMemberChange, kLedgerBackup,
                      kLedgerArchive, kIdReuse, kRobotJoin, kTaskBurst, kTaskCancel, kBrainJoin,
                      kBrainPreempt, kLoadChange)) {
    keys.require_key("duration_s").visit_number("duration_s", fault.duration, 0, kMaxSeconds);
  }
  if (is_kind(fault, kBrainKill, kPartition)) {
    keys.visit_boolean("external", fault.is_external);
  }
  if (is_kind(fault, kBrainKill, kRobotRestart)) {
    keys.visit_keyword("disk", fault.disk, kDiskNames);
  } else if (is_kind(fault, kBrainSlow, kDiskSlow)) {
    keys.require_key("factor").visit_number("factor", fault.factor, 0.001, 1e6);
  } else if (fault.kind == kPartition) {
    keys.require_key("peers").visit_keyword("peers", fault.peers, kPeerNames);
    keys.visit_boolean("one_way", fault.one_way);
  } else if (fault.kind == kBadInput) {
    keys.require_key("effect").visit_keyword("effect", fault.effect, kEffectNames);
  } else if (fault.kind == kBadTasks) {
    keys.require_key("defect").visit_keyword("defect", fault.defect, kDefectNames);
  } else if (fault.kind == kClockJump) {
    keys.require_key("offset_ms").visit_number("offset_ms", fault.offset, -1e12, 1e12);
  } else if (fault.kind == kLedgerArchive) {
    keys.visit_number("offset_ms", fault.offset, 0, 1e10);
  } else if (fault.kind == kConfigChange) {
    keys.visit_number("permit_duration_s", fault.tasks.permit_duration, 0.1, 3600);
    keys.visit_number("max_attempts", fault.tasks.max_attempts, 1, 100);
  } else if (fault.kind == kTaskBurst) {
    keys.visit_number("duration_s", fault.duration, 0, kMaxSeconds);
  } else if (fault.kind == kWifiDegrade) {
    visit_keys(keys, fault.wifi);
  } else if (fault.kind == kWanDegrade) {
    visit_wan_keys(keys, fault.wan);
    keys.visit_number("max_packet_bytes", fault.wan.max_packet_bytes, 0, 65'535);
  } else if (fault.kind == kBrainPreempt) {
    keys.require_key("notice_s").visit_number("notice_s", fault.notice, 0, kMaxSeconds);
  } else if (fault.kind == kLoadChange) {
    keys.require_key("factor").visit_number("factor", fault.factor, 0, 1e6);
    keys.visit_site("site", fault.load_site);
    keys.visit_number("ramp_s", fault.ramp, 0, kMaxSeconds);
  }
}

}  // namespace fleetbrain::sim
