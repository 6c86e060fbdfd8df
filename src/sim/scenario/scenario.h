#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "fleetbrain/result.h"
#include "fleetbrain/time.h"
#include "policy/simulated/input_effect.h"
#include "sim/scenario/task_defect.h"

// The content of a scenario file. docs/reference/scenarios.md defines each key.
namespace fleetbrain::sim {

// With zones, `count` and `rack_count` are their sums.
struct BrainSettings {
  std::uint32_t count = 150;
  std::uint32_t replica_count = 5;
  std::uint32_t rack_count = 5;
  std::uint32_t worker_count = 1;
  Duration peer_delay{};
};

// The link between a zone and the backbone.
struct WanSettings {
  Duration delay{};
  double mbit_s = 0;  // 0 for unlimited.
  double loss = 0;
  std::uint32_t max_packet_bytes = 0;  // Of a UDP payload; 0 for unlimited.
};

struct WanOverrides {
  std::optional<Duration> delay;
  std::optional<double> mbit_s;
  std::optional<double> loss;
  std::optional<std::uint32_t> max_packet_bytes;
};

struct ZoneSettings {
  std::string name;
  std::uint32_t brain_count = 0;  // At the start.
  std::uint32_t rack_count = 3;
  std::optional<std::uint32_t> worker_count;
  WanSettings wan;
  bool is_ephemeral = false;
  std::uint32_t max_brain_count = 0;
  Duration start_delay = 20s;
  std::string pool{};  // Of its brains that no PoolSettings lists. Empty for the default pool.

  [[nodiscard]] bool is_autoscaled() const { return max_brain_count > 0; }
};

struct PolicySettings {
  SimulatedPolicyConfig delay;
  std::uint32_t max_batch = 8;
  IdleMode idle_mode = IdleMode::kRun;
  std::uint32_t state_bytes = 0;
  std::optional<CacheConfig> cache{};

  // Of a batch whose robots send at `rate_hz`, with the refreshes that this implies.
  [[nodiscard]] Duration get_mean_batch_time(std::uint32_t size, double rate_hz) const {
    const double fraction = cache ? std::min(cache->refresh_rate_hz / rate_hz, 1.0) : 0;
    return delay.get_mean_batch_time(size) + delay.get_mean_refresh_time(fraction * size);
  }
};

enum class Codec : std::uint8_t { kJpeg, kVideo };

struct ControlSettings : ControlConfig {
  std::uint32_t observation_bytes = 256;
  std::optional<std::uint32_t> min_observation_bytes;
  Codec codec = Codec::kJpeg;
  double inter_frame_ratio = 0.25;
  double key_frame_ratio = 0.5;

  [[nodiscard]] std::uint32_t get_min_observation_bytes() const {
    return min_observation_bytes.value_or(observation_bytes);
  }
};

// A pool besides the default one, which Scenario::policy and Scenario::control describe.
struct PoolSettings {
  std::string name;
  std::vector<std::uint32_t> brains;  // Of those that run at the start.
  std::string joint_prefix;
  PolicySettings policy;
  ControlSettings control;
};

// The operator's rollout of a version of one pool's policy. Each pool starts with kFirstVersion.
struct RolloutSettings {
  Duration time{};  // From the start of the measurement. It also awaits the previous rollout.
  std::string version;
  std::string pool;
  std::uint32_t canary_percent = 10;  // Of the first stage. The second is the whole pool.
  Duration stage_duration = 2s;       // Whole seconds.
  std::uint32_t min_attempt_count = 5;
  std::optional<Duration> rollback_time;
  Duration warm_up_time = 200ms;
  double batch_time_factor = 1;
  std::optional<InputEffect> effect;  // Of each input with a task.
};
inline constexpr std::string_view kFirstVersion = "v1";

enum class WifiModel : std::uint8_t { kQueue, kContention };

struct WifiSettings {
  Duration base_delay = 3ms;
  Duration jitter = 2ms;
  double loss = 0.005;
  double duplicate = 0;
  Duration burst_interval = 60s;  // 0 for no roaming gaps.
  Duration burst = 120ms;
  double access_point_mbit_s = 0;  // 0 for unlimited.
  Duration queue = 100ms;
  std::uint32_t mtu = 1500;
  double packet_overhead_us = 0;  // Airtime of each packet, besides that of its bytes.
  double background_mbit_s = 0;   // Other traffic in the same queue, which never slows down.
  // kContention ignores the rate, the queue, the overhead and the background traffic above.
  WifiModel model = WifiModel::kQueue;
  std::uint32_t mcs = 7;
  std::uint32_t spatial_streams = 1;
  bool use_rts = false;
  double slow_station_fraction = 0;
  double policer_mbit_s = 0;  // Of each robot's uplink, in either model; 0 for none.
  std::uint32_t policer_burst_bytes = 15'000;

  [[nodiscard]] bool has_limited_airtime() const {
    return model == WifiModel::kContention || access_point_mbit_s > 0;
  }
};

struct CellularSettings {
  Duration base_delay = 20ms;
  Duration jitter = 8ms;
  double loss = 0.005;
  double site_mbit_s = 200;
  double budget_mb_per_day = 0;  // Of each robot; 0 for no limit.
};

struct TaskSettings {
  double per_robot_hour = 200;
  double pinned_fraction = 0.1;
  double zipf_exponent = 0.5;
  double resubmit_fraction = 0.05;
  Duration pick_duration = 4s;
  double failure_fraction = 0;
  double scene_changes_per_robot_hour = 30;
  std::uint64_t preloaded_picks = 0;
  // Unless 0, it is part of each task id, and the sites may hold other clients' tasks.
  std::uint64_t run_id = 0;
  std::uint32_t zone_count = 0;  // See task_zones.h.
  bool follows_events = false;
  bool checks_traces = false;
};

inline constexpr Duration kMaxOutlierDelay = 3s;
inline constexpr Duration kMaxReplayDelay = 8s;

// The [virtual] table: conditions that only virtual time can produce.
struct VirtualSettings {
  Duration receive_time_per_mib{};  // A brain's CPU time for large requests.
  // Each brain's decoding pool; see DecodingLimits.
  std::uint32_t decoder_count = 0;
  Duration decoding_time = 1ms;  // The mean of one request.
  std::uint32_t decoded_requests_per_worker = 1024;
  std::uint32_t pictures_per_brain = 1'000'000;  // With 0, the brains do not announce video.
  double clock_drift_ppm = 0;  // Each monotonic clock's rate is off by at most this much.
  // Per message between brains, until the measured time ends.
  double peer_loss = 0;
  double peer_duplicate = 0;
  double peer_straggler_fraction = 0;  // Delayed by up to kMaxOutlierDelay.
  Duration peer_jitter{};              // Mean of an exponential extra delay.
  // Per packet between a robot and a brain.
  double replay_fraction = 0;
  double forgery_fraction = 0;
  double journal_failure_fraction = 0;  // Per write to a robot's journal.
  // As in LedgerOptions, whose defaults apply for 0.
  std::uint32_t compaction_entry_count = 0;
  std::uint32_t snapshot_chunk_bytes = 0;
  // The brains with lower ids support only ledger version 1, until a fault upgrades them.
  std::uint32_t outdated_brain_count = 0;
  bool reports_disconnects = true;  // Otherwise a killed brain's peers get no TCP reset.
  // Skip a fault without a live target, and keep a disk whose loss would exceed a site's tolerance.
  bool skips_infeasible_faults = false;
  // It is a violation unless every robot, replica and queue has recovered by the end of the drain.
  bool requires_full_recovery = false;
  // An operator resolves each task in doubt according to where its item is.
  bool resolves_doubts = false;
  bool retries_failed_tasks = false;
  std::uint32_t retention_days = 0;  // 0 keeps every task.
};

struct SiteSettings {
  std::string name;
  std::uint32_t robot_count = 0;
  std::uint32_t robots_per_access_point = 300;
  Duration wan_delay = 2ms;
  std::uint32_t home_zone = 0;  // Index into Scenario::zones.
  // By the name of a pool. The lowest robot ids fill them in order.
  std::map<std::string, std::uint32_t> pool_robot_counts{};
};

enum class FaultKind : std::uint8_t {
  kApOutage,
  kWifiDegrade,
  kBrainPause,
  kBrainKill,
  kBrainSlow,
  kBrainZombie,
  kBrainDrain,
  kPartition,
  kClockJump,
  kRobotRestart,
  kRobotJoin,
  kTaskBurst,
  kBadInput,
  kBadTasks,
  kGripperFailure,
  kWanOutage,
  kWanDegrade,
  kBrainJoin,
  kBrainPreempt,
  kZoneStockout,
  kLoadChange,
  kCellularOutage,
  // The remaining kinds need virtual time.
  kDiskSlow,         // target, factor, duration: multiplies the sync time.
  kDiskFull,         // target, duration: writes fail.
  kBrainClone,       // target, duration: a second copy runs from a copy of the disk.
  kRobotClone,       // site, count, duration: second copies boot with the same keys.
  kConfigChange,     // target, tasks: the configuration file changes and is reloaded.
  kMemberChange,     // site, count: the ledger moves to that many random brains.
  kLedgerBackup,     // site.
  kLedgerRestore,    // site, duration: all replicas stop, and restart from the newest backup.
  kReplicaRestore,   // site, duration: by mistake, only one replica does so.
  kMemberLoss,       // site, count, duration: all replicas stop, and `count` are declared lost.
  kForcedRecovery,   // site, count, duration: all but `count` replicas stop until it has ended.
  kLedgerReinstate,  // site, duration: the site returns to the history that it last discarded.
  kLedgerArchive,    // site, offset: all wall clocks advance, and the expired tasks are purged.
  kIdReuse,          // site, count: the client submits purged tasks again.
  kRobotRevoke,      // site, duration: one robot is disabled, and then enrolled with a new key.
  kTaskCancel,       // site, count: a client tries to cancel that many open tasks in turn.
  kRobotPause,       // site, count, duration: the robots' processes are suspended.
  kRobotTakeover,    // site, duration: operators hold one robot, and then release it.
};

enum class TargetKind : std::uint8_t {
  kBrains,     // brain:7 and brains:0-29; uses `first` and `last`.
  kRack,       // Uses `first`.
  kLeader,     // Uses `site`.
  kFollowers,  // Uses `site` and `count`.
  kReplicas,   // Uses `site`.
  kRandom,     // Uses `count`.
  kRobots,     // Uses `site`; only for clock_jump.
  kZone,       // Uses `first`, and `count` or `percentage` unless it means all of its brains.
};

struct FaultTarget {
  TargetKind kind = TargetKind::kBrains;
  std::uint32_t first = 0;
  std::uint32_t last = 0;  // Inclusive.
  std::uint32_t site = 0;  // Index into Scenario::sites.
  std::uint32_t count = 0;
  std::optional<double> percentage;
};

enum class DiskState : std::uint8_t { kKeep, kEmpty, kStale, kCorrupt };
enum class PartitionPeers : std::uint8_t { kBrains, kRobots, kAll };

// Each kind uses only the fields of its keys.
struct Fault {
  Duration at{};  // From the start of the measured time.
  FaultKind kind = FaultKind::kApOutage;
  FaultTarget target;
  std::uint32_t site = 0;  // Index into Scenario::sites.
  std::uint32_t access_point = 0;
  std::uint32_t count = 0;
  Duration duration{};
  std::optional<Duration> restart_after;
  bool is_upgrade = false;  // The targets restart with the newest ledger version.
  DiskState disk = DiskState::kKeep;
  InputEffect effect = InputEffect::kRefuse;
  TaskDefect defect = TaskDefect::kGivenBack;
  double factor = 1;
  PartitionPeers peers = PartitionPeers::kAll;
  bool one_way = false;
  Duration offset{};
  WifiSettings wifi;  // Scenario::wifi with the fault's overrides applied.
  // Someone else cuts the power or the network of the targets' machines, at `at` or later. A run on
  // several machines records when they fall silent and return; virtual time applies it as usual.
  bool is_external = false;
  TaskConfig tasks;
  std::uint32_t zone = 0;  // Index into Scenario::zones.
  WanOverrides wan;
  Duration notice{};
  Duration ramp{};
  std::optional<std::uint32_t> load_site;  // Of a load_change; absent for all sites.
};

// A limit on a numeric key of report.json.
struct Expectation {
  std::string report_key;
  bool is_maximum = true;
  double limit = 0;
};

struct Scenario {
  std::string name = "example";
  std::uint64_t seed = 1;  // At most 2^63 - 1, the largest TOML integer.
  Duration duration = 40s;
  Duration warmup = 5s;
  Duration drain = 15s;
  BrainSettings brains;
  PolicySettings policy;
  ControlSettings control;
  WifiSettings wifi;
  TaskSettings tasks;
  VirtualSettings virtual_time;
  std::optional<CellularSettings> cellular;
  std::vector<ZoneSettings> zones;
  std::vector<PoolSettings> pools;
  std::vector<RolloutSettings> rollouts;
  std::vector<SiteSettings> sites;
  std::vector<Fault> faults;  // In file order, which need not be time order.
  std::vector<Expectation> expectations;
};

// The pause with which a brain_zombie fault begins; Fault::duration follows it.
inline constexpr Duration kZombiePause = 2s;

struct RobotLocation {
  std::uint32_t site = 0;
  std::uint32_t robot_id = 0;  // Within the site, from 0.
  std::uint32_t access_point = 0;
  std::optional<std::uint32_t> join_fault;  // Index of the robot_join that powers it on.
  std::string pool{};
};

// Returns the initial robots site by site, then those of each robot_join in file order. A robot's
// index in this list is its `robot` in the history.
std::vector<RobotLocation> list_robots(const Scenario& scenario);

// The range that holds `index`, if `count` indices form `range_count` equal contiguous ranges.
std::uint32_t get_range_index(std::uint32_t index, std::uint32_t count, std::uint32_t range_count);

// Chunks per second of one of the zone's brains at its most efficient batch size.
double get_brain_capacity_hz(const Scenario& scenario, std::uint32_t zone = 0);

// Returns Scenario::wifi, then the settings of each wifi_degrade fault.
std::vector<const WifiSettings*> list_wifi_settings(const Scenario& scenario);

// Whether the robots of an access point compete for airtime at any time of the run.
bool has_limited_airtime(const Scenario& scenario);

// The id of each task that the run submits starts with the result.
std::string get_task_id_prefix(const TaskSettings& tasks);

bool requires_virtual_time(const Fault& fault);

// A fault that changes how a running arm behaves.
inline bool is_arm_fault(const Fault& fault) {
  return fault.kind == FaultKind::kBadInput || fault.kind == FaultKind::kGripperFailure;
}

// A kill, a drain or a preemption.
bool stops_processes(const Fault& fault);

// Whether it stops its targets for good.
inline bool removes_brains(const Fault& fault) {
  return stops_processes(fault) && !fault.restart_after;
}

// The kinds from kMemberChange to kIdReuse. Each ends when it is complete.
bool is_ledger_procedure(const Fault& fault);

// Whether the site continues in a new generation, which may lack committed entries.
bool is_ledger_reset(const Fault& fault);

}  // namespace fleetbrain::sim
