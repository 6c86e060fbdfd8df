#include "sim/fuzz/scenario_generator.h"

#include <array>
#include <string>

#include "sim/fuzz/bad_inputs.h"
#include "sim/fuzz/cellular_stage.h"
#include "sim/fuzz/contention_stage.h"
#include "sim/fuzz/decoding_stage.h"
#include "sim/fuzz/host_stall_stage.h"
#include "sim/fuzz/idle_stage.h"
#include "sim/fuzz/link_limit_stage.h"
#include "sim/fuzz/operator_faults.h"
#include "sim/fuzz/pool_stage.h"
#include "sim/fuzz/retention_stage.h"
#include "sim/fuzz/rollout_stage.h"
#include "sim/fuzz/scenario_draft.h"
#include "sim/fuzz/state_stage.h"
#include "sim/fuzz/takeover_stage.h"
#include "sim/fuzz/task_faults.h"
#include "sim/fuzz/timing_stage.h"
#include "sim/fuzz/upgrade_stage.h"
#include "sim/fuzz/video_stage.h"
#include "sim/fuzz/zone_stage.h"
#include "sim/world/fault_plan.h"

namespace fleetbrain::sim {
namespace {

using enum FaultKind;

constexpr double kMaxLoad = 0.7;

// Each seed enables a random subset of the disturbances (swarm testing), because one that is always
// present hides the states that the others can reach.
class BaseGenerator : private ScenarioDraft {
 public:
  explicit BaseGenerator(const ScenarioDraft& draft) : ScenarioDraft(draft) {}

  void draw_scenario() {
    scenario_.warmup = draw_choice<Duration>({0s, 500ms, 1500ms});
    scenario_.duration = draw_milliseconds(5'000, 12'000);
    scenario_.drain = 120s;
    draw_cluster();
    draw_policy();
    draw_workload();
    draw_virtual_settings();
    draw_faults();
    // The margin covers the clock drift.
    scenario_.expectations = {{"position_jump_ratio", true, 1.01},
                              {"acceleration_ratio", true, 1.01},
                              {"tasks_unfinished", true, 0},
                              {"tasks_refused", true, 0}};
  }

 private:
  void draw_cluster() {
    BrainSettings& brains = scenario_.brains;
    brains.replica_count = draw_choice({1, 2, 3, 3, 3, 3, 3, 3, 4, 5, 5, 5, 5});
    brains.count = brains.replica_count + draw_integer(0, 3);
    brains.rack_count = draw_integer(1, brains.count);
    brains.worker_count = draw_choice({1, 1, 1, 2});
    brains.peer_delay = draw_choice<Duration>({0ms, 0ms, 1ms, 5ms, 15ms});
    const std::uint32_t site_count = draw_choice({1, 1, 2});
    for (std::uint32_t site = 0; site < site_count; ++site) {
      scenario_.sites.push_back({"site" + std::to_string(site), draw_integer(1, 6 / site_count),
                                 draw_integer(1, 4),
                                 draw_choice<Duration>({2ms, 2ms, 10ms, 25ms})});
    }
  }

  // With short batches of one or two, a few robots load a brain and a few faults overload the pool.
  void draw_policy() {
    scenario_.control.horizon = draw_choice<Duration>({500ms, 800ms, 1000ms});
    scenario_.control.observation_bytes = draw_choice({64, 64, 64, 64, 256, 256, 256, 3000});
    PolicySettings& policy = scenario_.policy;
    policy.max_batch = draw_choice({1, 2, 8});
    policy.delay.batch_base = draw_choice<Duration>({2ms, 8ms, 25ms});
    policy.delay.jitter_sigma = draw_choice({0.0, 0.1, 0.3});
    policy.delay.stall_probability = draw_choice({0.0, 0.001, 0.02});
    const double demand_hz = static_cast<double>(list_robots(scenario_).size() + kMaxJoinCount) *
                             scenario_.control.rate_hz;
    while (demand_hz > kMaxLoad * scenario_.brains.count * get_brain_capacity_hz(scenario_)) {
      policy.delay.batch_base /= 2;
    }
  }

  void draw_workload() {
    WifiSettings& wifi = scenario_.wifi;
    wifi.jitter = draw_choice<Duration>({0ms, 2ms, 8ms});
    wifi.loss = draw_choice({0.0, 0.005, 0.05});
    wifi.duplicate = draw_choice({0.0, 0.02, 0.3});
    wifi.burst_interval = draw_choice<Duration>({0s, 60s, 5s});
    TaskSettings& tasks = scenario_.tasks;
    tasks.per_robot_hour = draw_choice({600.0, 1500.0, 2500.0});
    tasks.pinned_fraction = draw_choice({0.0, 0.1, 0.4});
    tasks.resubmit_fraction = draw_choice({0.0, 0.5});
    tasks.pick_duration = draw_choice<Duration>({500ms, 1s, 2s});
    tasks.failure_fraction = draw_choice({0.0, 0.1, 0.4});
    tasks.scene_changes_per_robot_hour = draw_choice({0.0, 30.0, 1800.0});
    tasks.preloaded_picks = draw_choice({0, 0, 0, 20});
  }

  void draw_virtual_settings() {
    VirtualSettings& settings = scenario_.virtual_time;
    settings.clock_drift_ppm = draw_choice({0.0, 100.0, 2000.0});
    settings.peer_loss = draw_choice({0.0, 0.0, 0.02, 0.2});
    settings.peer_duplicate = draw_choice({0.0, 0.0, 0.2});
    settings.peer_straggler_fraction = draw_choice({0.0, 0.0, 0.02, 0.15});
    settings.peer_jitter = draw_choice<Duration>({0ms, 0ms, 1ms, 20ms});
    settings.replay_fraction = draw_choice({0.0, 0.0, 0.02, 0.2});
    settings.forgery_fraction = draw_choice({0.0, 0.0, 0.05});
    settings.journal_failure_fraction = draw_choice({0.0, 0.0, 0.3});
    settings.compaction_entry_count = draw_choice({2, 8, 40, 10'000});
    settings.snapshot_chunk_bytes = draw_choice({200, 2000, 256 << 10});
    settings.reports_disconnects = random_.draw_bernoulli(0.5);
    settings.skips_infeasible_faults = true;
    settings.requires_full_recovery = true;
  }

  void draw_faults() {
    std::vector<FaultKind> kinds = {kBrainKill};
    for (const FaultKind kind :
         {kApOutage,  kWifiDegrade, kBrainPause,   kBrainPause,   kBrainKill, kBrainKill,
          kBrainKill, kBrainSlow,   kBrainZombie,  kBrainDrain,   kPartition, kPartition,
          kPartition, kClockJump,   kRobotRestart, kRobotRestart, kRobotJoin, kTaskBurst,
          kDiskSlow,  kDiskFull,    kBrainClone,   kRobotClone,   kRobotPause}) {
      if (random_.draw_bernoulli(0.4)) {
        kinds.push_back(kind);
      }
    }
    const std::uint32_t fault_count = draw_integer(2, draw_choice({6, 14, 30}));
    std::uint32_t join_count = 0;
    for (std::uint32_t index = 0; index < fault_count; ++index) {
      scenario_.faults.push_back(draw_fault(kinds[random_.draw_index(kinds.size())]));
      const bool is_join = scenario_.faults.back().kind == kRobotJoin;
      if ((is_join && ++join_count > kMaxJoinCount) || !plan_fault_robots(scenario_)) {
        scenario_.faults.pop_back();
      }
    }
  }

  Fault draw_fault(FaultKind kind) {
    Fault fault{.at = draw_fault_time(), .kind = kind, .wifi = scenario_.wifi};
    const Duration length = draw_milliseconds(1, draw_choice({30, 400, 1500, 4000}));
    if (kind == kBrainKill || kind == kBrainDrain) {
      fault.restart_after = length;
    } else if (kind != kClockJump && kind != kRobotJoin && kind != kTaskBurst) {
      fault.duration = length;
    }
    if (targets_brains(fault)) {
      fault.target = draw_target(kind);
    } else {
      fault.site = draw_integer(0, scenario_.sites.size() - 1);
    }
    draw_parameters(fault);
    return fault;
  }

  void draw_parameters(Fault& fault) {
    using enum DiskState;
    const SiteSettings& site = scenario_.sites[fault.site];
    const FaultKind kind = fault.kind;
    if (kind == kApOutage || kind == kWifiDegrade) {
      fault.access_point = draw_integer(0, (site.robot_count - 1) / site.robots_per_access_point);
    } else if (kind == kRobotRestart || kind == kRobotClone || kind == kRobotPause) {
      fault.count = draw_integer(1, site.robot_count);
    } else if (kind == kRobotJoin || kind == kTaskBurst) {
      fault.count = kind == kRobotJoin ? 1 : draw_integer(2, 2 + site.robot_count);
    }
    if (kind == kBrainKill || kind == kRobotRestart) {
      fault.disk = draw_choice({kKeep, kKeep, kEmpty, kStale, kCorrupt});
    } else if (kind == kBrainSlow) {
      fault.factor = draw_choice({2.0, 5.0, 30.0, 300.0});
    } else if (kind == kDiskSlow) {
      fault.factor = draw_choice({10.0, 100.0, 2000.0});
    } else if (kind == kPartition) {
      fault.peers = draw_choice({PartitionPeers::kBrains, PartitionPeers::kBrains,
                                 PartitionPeers::kRobots, PartitionPeers::kAll});
      fault.one_way = random_.draw_bernoulli(0.4);
    } else if (kind == kClockJump) {
      fault.offset = draw_choice<Duration>({-8760h, -1h, -2s, 2s, 1h, 8760h});
    } else if (kind == kWifiDegrade) {
      fault.wifi.base_delay = draw_choice<Duration>({3ms, 60ms, 400ms});
      fault.wifi.jitter = draw_choice<Duration>({2ms, 50ms, 300ms});
      fault.wifi.loss = draw_choice({0.0, 0.3, 0.8});
      fault.wifi.access_point_mbit_s = draw_choice({0.0, 0.0, 0.1});
    }
  }

  static constexpr std::uint32_t kMaxJoinCount = 2;
};

void draw_base_scenario(ScenarioDraft& draft) { BaseGenerator(draft).draw_scenario(); }

// Each stage has its own random stream, so a stage that is appended changes no earlier draw.
constexpr std::array kStages = {
    &draw_base_scenario, &draw_upgrades,    &draw_operator_faults,
    &draw_bad_inputs,    &draw_task_faults, &draw_timing,
    &draw_idle_mode,     &draw_contention,  &draw_task_features,
    &draw_retention,     &draw_zones,       &draw_link_limits,
    &draw_decoding,      &draw_video,       &draw_pool,
    &draw_policy_state,  &draw_host_stalls, &draw_rollouts,
    &draw_takeovers,     &draw_cellular,    &draw_slow_machines,
};

}  // namespace

Scenario generate_scenario(std::uint64_t seed) {
  Scenario scenario{.name = "fuzz", .seed = seed};
  std::uint64_t stream = 0x66757a7a;
  for (const auto draw_stage : kStages) {
    ScenarioDraft draft(scenario, stream++);
    draw_stage(draft);
  }
  return scenario;
}

}  // namespace fleetbrain::sim
