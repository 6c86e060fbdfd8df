#include "sim/virtual/virtual_run.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <set>

#include "sim/scenario/scenario_file.h"
#include "sim/scenario/task_zones.h"
#include "sim/virtual/brain_pool.h"
#include "sim/virtual/fleet.h"
#include "sim/virtual/thread_pool.h"
#include "sim/virtual/virtual_operator.h"
#include "sim/virtual/virtual_warehouse.h"
#include "sim/world/layout.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

// With a shorter link delay than kMinWindow, a packet can take that long instead.
constexpr Duration kMinWindow = 500us;
constexpr Duration kMaxWindow = 5ms;
// In a smaller cluster, a step of the ledger lanes holds too few events to pay for its barrier.
constexpr std::uint32_t kMinBrainCountForLanes = 300;
constexpr std::size_t kLedgerLaneCount = 31;  // A prime, so that no rack size maps onto few lanes.
// An arm and its entry in a brain take about 10 KiB, and a core has about 1 MiB of cache.
constexpr std::size_t kMaxCachedRobotCount = 128;
constexpr Duration kElectionTimeout = 60s;
// Above the backoffs of the most retries that a task can get. Ledger version 1 retries for ever.
constexpr Duration kMaxDrainExtension = 30min;
// By docs/design/ledger.md, the longest wait of a zone whose robots are all suspended.
constexpr Duration kMaxTrialInterval = 5min;
constexpr const char* kOpenTaskDescription = "a task is still open";
constexpr Duration kDrainPollInterval = 100ms;

void create_cluster(VirtualContext& context) {
  const Scenario& scenario = context.scenario;
  ClusterConfig config = make_cluster_config(scenario);
  for (BrainConfig& brain : config.brains) {
    brain.robot_endpoint = make_virtual_endpoint(brain.id.value, kBrainPort);
  }
  // The tightest limit, so that a wait that is too short shows.
  config.tasks.max_permit_duration = config.tasks.permit_duration;
  for (const Fault& fault : scenario.faults) {
    config.tasks.max_permit_duration =
        std::max(*config.tasks.max_permit_duration, fault.tasks.permit_duration);
  }
  if (scenario.virtual_time.retention_days > 0) {
    config.tasks.retention = std::chrono::days(scenario.virtual_time.retention_days);
  }
  context.config = std::make_shared<const ClusterConfig>(std::move(config));
  context.cluster_secret = derive_key({}, "virtual cluster", std::to_string(scenario.seed));
  context.exceeds_cache = list_robots(scenario).size() > kMaxCachedRobotCount;
  const bool has_clones =
      std::ranges::count(scenario.faults, FaultKind::kBrainClone, &Fault::kind) > 0;
  context.network.brain_queues.resize(get_max_brain_count(scenario) * (has_clones ? 2 : 1));
  const bool is_large = scenario.brains.count >= kMinBrainCountForLanes;
  context.network.ledger_queues.resize(is_large ? kLedgerLaneCount : 1);
  context.network.has_clone.resize(get_max_brain_count(scenario));
}

// Advances the shards window by window, and applies the phases and the faults in between.
class Simulation {
 public:
  Simulation(VirtualContext& context, Fleet& fleet, HistoryWriter& history,
             std::size_t thread_count)
      : context_(context),
        scenario_(context.scenario),
        fleet_(fleet),
        history_(history),
        ledger_(context, history),
        brains_(context, ledger_, history),
        pool_(scenario_),
        warehouse_(ledger_, history),
        operator_(ledger_, brains_, fleet, warehouse_, history),
        threads_(thread_count),
        window_(std::clamp(get_min_link_delay(scenario_), kMinWindow, kMaxWindow)),
        wans_(ledger_.list_wans()) {
    for (RobotShard& shard : fleet.get_shards()) {
      wans_.push_back(&shard.get_wan());
    }
  }

  Result<> run_phases() {
    RETURN_IF_ERROR(brains_.start_cluster());
    while (!std::ranges::all_of(ledger_.get_view().leaders,
                                &std::optional<std::uint32_t>::has_value)) {
      if (get_time() > kElectionTimeout) {
        return Error{fmt::format("a site has no leader after {} s", to_seconds(kElectionTimeout))};
      }
      run_until(get_time() + window_);
    }
    start_phase(Phase::kWarmup);
    run_until(get_time() + scenario_.warmup);
    start_phase(Phase::kMeasurement);
    run_until(get_time() + scenario_.duration);
    operator_.stop_retrying_tasks();
    start_phase(Phase::kDrain);
    run_drain();
    operator_.stop_resolving_doubts();
    start_phase(Phase::kFinalRead);
    while (!warehouse_.is_finished()) {
      run_until(get_time() + window_);
    }
    record_picture_events();
    for (const BrainShard& shard : brains_.get_shards()) {
      for (const WorkerFailureEvent& failure : shard.get_worker_failures()) {
        history_.record_event(failure);
      }
    }
    ledger_.flush_history();
    return fleet_.finish_run(get_time());
  }

 private:
  [[nodiscard]] Duration get_time() const { return ledger_.get_time(); }

  void start_phase(Phase phase) {
    context_.write_trace(get_time(), fmt::format("phase={}", static_cast<int>(phase)));
    history_.record_event(PhaseEvent{get_time(), phase});
    is_autoscaler_running_ = phase != Phase::kFinalRead;
    context_.injects_errors = phase == Phase::kMeasurement;
    if (phase == Phase::kMeasurement) {
      brains_.save_stale_images();
      for (FaultStep step : plan_fault_steps(scenario_)) {
        step.at += get_time();
        steps_.push_back(step);
      }
    }
    fleet_.start_phase(get_time(), phase);
    warehouse_.start_phase(get_time(), phase);
  }

  void run_drain() {
    Duration end_time = get_time() + scenario_.drain;
    const Duration max_end_time = end_time + kMaxDrainExtension;
    const bool requires_recovery = scenario_.virtual_time.requires_full_recovery;
    const bool has_zones = find_zone(scenario_, /*site=*/0, /*robot_id=*/0).has_value();
    std::string unrecovered_part;
    // A robot that recovers can requeue a task, so only a later status shows the end of the drain.
    Duration unrecovered_time{};
    // The checker rejects such a wait unless a suspension explains it.
    Duration trial_wait{};
    const auto get_deadline = [&] { return end_time + trial_wait; };
    while (get_time() < get_deadline()) {
      run_until(std::min(get_time() + kDrainPollInterval, get_deadline()));
      // The checker bounds each task's wait, so the sum of the backoffs needs no bound.
      if (requires_recovery && fleet_.poll_new_attempts(get_time())) {
        end_time = std::min(get_time() + scenario_.drain, max_end_time);
        trial_wait = {};
      }
      unrecovered_part = requires_recovery ? describe_unrecovered_part() : "";
      if (has_zones && unrecovered_part == kOpenTaskDescription) {
        trial_wait = kMaxTrialInterval;
      }
      unrecovered_time =
          unrecovered_part.empty() ? unrecovered_time : get_time() + kDrainPollInterval;
      if (warehouse_.is_drained(unrecovered_time) && get_time() >= min_drain_end_time_) {
        return;
      }
    }
    if (!unrecovered_part.empty()) {
      history_.record_event(
          ViolationEvent{get_time(), "P4", "no recovery after the faults: " + unrecovered_part});
    }
  }

  std::string describe_unrecovered_part() {
    if (const std::optional<std::uint32_t> fault_index = operator_.find_running_fault()) {
      return describe_fault(scenario_, scenario_.faults[*fault_index]) + " has not ended; " +
             brains_.describe_unrecovered_replica();
    }
    if (!steps_.empty() || !delayed_ends_.empty()) {
      return "a fault has not ended";
    }
    if (operator_.is_resuming_site()) {
      return "a site has not resumed; " + brains_.describe_unrecovered_replica();
    }
    if (operator_.has_pending_write()) {
      return "a request of the operator has no response";
    }
    std::string description = brains_.describe_unrecovered_replica();
    if (description.empty()) {
      description = fleet_.describe_unrecovered_robot(get_time());
    }
    return description.empty() && !warehouse_.is_drained() ? kOpenTaskDescription : description;
  }

  void run_until(Duration end_time) {
    const std::function<void(std::size_t)> run_brain = [this](std::size_t index) {
      brains_.get_shards()[index].run_window();
    };
    // A single ledger lane is the longest task, so it starts first; several need all threads.
    const bool has_one_lane = context_.network.ledger_queues.size() == 1;
    const std::function<void(std::size_t)> run_ledger_or_robots = [&](std::size_t index) {
      if (index > 0) {
        fleet_.get_shards()[index - 1].run_window();
      } else if (has_one_lane) {
        ledger_.run_window(threads_);
      }
    };
    while (get_time() < end_time) {
      apply_due_steps();
      update_pool();
      const Duration start_time = get_time();
      context_.network.window_end =
          std::min({get_time() + window_, end_time, steps_.empty() ? end_time : steps_.front().at});
      threads_.run_loop(brains_.count_used_shards(), run_brain);
      threads_.run_loop(fleet_.get_shards().size() + 1, run_ledger_or_robots);
      if (!has_one_lane) {
        ledger_.run_window(threads_);
      }
      if (has_limited_wan_) {
        share_wan_queues(start_time);
      }
      if (start_time / 1s != get_time() / 1s) {
        record_picture_events();
      }
      brains_.poll_processes();
      for (const std::uint32_t fault_index : operator_.advance_procedures()) {
        end_fault(fault_index);
        min_drain_end_time_ = get_time() + kHttpTimeout;
      }
    }
  }

  void record_picture_events() {
    for (BrainShard& shard : brains_.get_shards()) {
      for (const PictureEvent& picture : shard.take_picture_events()) {
        history_.record_event(picture);
      }
    }
  }

  void share_wan_queues(Duration window_start) {
    for (WanEmulator* wan : wans_) {
      wan_queues_.add_usage(window_start, wan->take_usage());
    }
    for (WanEmulator* wan : wans_) {
      wan->raise_idle_times(wan_queues_.get_idle_times());
    }
  }

  void update_pool() {
    if (is_autoscaler_running_) {
      warehouse_.read_demands(get_time(), pool_);
    }
    for (const Event& event : pool_.take_events()) {
      history_.record_event(event);
      if (const auto* start = std::get_if<BrainStartEvent>(&event)) {
        brains_.add_brain(*start);
        for (WanEmulator* wan : wans_) {
          wan->add_brain(start->zone);
        }
      } else if (const auto* termination = std::get_if<BrainTerminationEvent>(&event)) {
        brains_.remove_brain(termination->brain, kScaleDownNotice);
      }
    }
  }

  void apply_due_steps() {
    for (const std::uint32_t fault_index : std::exchange(delayed_ends_, {})) {
      end_fault(fault_index);
    }
    while (!steps_.empty() && steps_.front().at <= get_time()) {
      const FaultStep step = steps_.front();
      if (step.kind == FaultStep::Kind::kStart && is_blocked(step.fault)) {
        postpone_fault(step.fault);
        continue;
      }
      steps_.pop_front();
      if (step.kind == FaultStep::Kind::kStart) {
        start_fault(step.fault);
      } else if (!active_faults_.contains(step.fault) || operator_.is_running(step.fault)) {
        continue;
      } else if (step.kind == FaultStep::Kind::kResume) {
        brains_.end_pause(step.fault);
      } else {
        end_fault(step.fault);
      }
    }
  }

  static bool loses_members(const Fault& fault) {
    return fault.kind == FaultKind::kForcedRecovery || fault.kind == FaultKind::kMemberLoss ||
           fault.kind == FaultKind::kLedgerReinstate;
  }

  // A procedure has no fixed duration, so a later fault can find its ledger or its robot in use.
  [[nodiscard]] bool is_blocked(std::uint32_t fault_index) const {
    const Fault& fault = scenario_.faults[fault_index];
    const std::vector<std::uint32_t>& robots = fleet_.get_fault_robots(fault_index);
    return std::ranges::any_of(active_faults_, [&](std::uint32_t active_index) {
      const Fault& active = scenario_.faults[active_index];
      if (is_ledger_procedure(active)) {
        // One recovery could declare the survivors of another one lost.
        return (loses_members(fault) && loses_members(active)) ||
               ((is_ledger_procedure(fault) || fault.kind == FaultKind::kRobotRevoke) &&
                fault.site == active.site);
      }
      return active.kind != FaultKind::kRobotJoin &&
             std::ranges::any_of(fleet_.get_fault_robots(active_index), [&](std::uint32_t robot) {
               return std::ranges::binary_search(robots, robot);
             });
    });
  }

  void postpone_fault(std::uint32_t fault_index) {
    for (FaultStep& step : steps_) {
      step.at += step.fault == fault_index ? kMaxWindow : Duration{};
    }
    std::ranges::stable_sort(steps_, {}, &FaultStep::at);
  }

  void start_fault(std::uint32_t fault_index) {
    const Fault& fault = scenario_.faults[fault_index];
    // A package is installed on a named host whether or not its brain is running.
    if (fault.is_upgrade && fault.target.kind == TargetKind::kBrains) {
      for (std::uint32_t brain = fault.target.first; brain <= fault.target.last; ++brain) {
        context_.upgraded_brains.insert(brain);
      }
    }
    const auto brains = targets_brains(fault)
                            ? resolve_target(scenario_, fault_index, ledger_.get_view())
                            : operator_.start_fault(fault_index);
    if (!brains) {
      if (!scenario_.virtual_time.skips_infeasible_faults) {
        history_.record_event(RunErrorEvent{get_time(), brains.error().message});
      }
      return;
    }
    const std::vector<std::uint32_t>& robots = fleet_.get_fault_robots(fault_index);
    context_.write_trace(get_time(), fmt::format("fault={} starts: {} brains=[{}] robots=[{}]",
                                                 fault_index, describe_fault(scenario_, fault),
                                                 fmt::join(*brains, ","), fmt::join(robots, ",")));
    history_.record_event(FaultStartEvent{get_time(), fault_index, *brains, robots});
    active_faults_.insert(fault_index);
    brains_.start_fault(fault_index, *brains);
    pool_.start_fault(get_time(), fault, *brains);
    fleet_.start_fault(get_time(), fault_index, *brains);
    warehouse_.start_fault(get_time(), fault);
  }

  void end_fault(std::uint32_t fault_index) {
    if (!brains_.end_fault(fault_index)) {
      delayed_ends_.push_back(fault_index);
      return;
    }
    context_.write_trace(get_time(), fmt::format("fault={} ends", fault_index));
    history_.record_event(FaultEndEvent{get_time(), fault_index});
    active_faults_.erase(fault_index);
    pool_.end_fault(scenario_.faults[fault_index]);
    fleet_.end_fault(get_time(), fault_index);
    // A robot that returns reports its erased picks only after its first chunk and sync.
    if (const Fault& fault = scenario_.faults[fault_index];
        fault.kind == FaultKind::kRobotRestart && fleet_.has_had_ledger_reset(fault.site)) {
      min_drain_end_time_ = get_time() + kHttpTimeout;
    }
  }

  VirtualContext& context_;
  const Scenario& scenario_;
  Fleet& fleet_;
  HistoryWriter& history_;
  LedgerShard ledger_;
  BrainPool brains_;
  PoolController pool_;
  VirtualWarehouse warehouse_;
  VirtualOperator operator_;
  ThreadPool threads_;
  Duration window_;
  std::vector<WanEmulator*> wans_;  // Of the ledger lanes and the robot shards.
  SharedWanQueues wan_queues_;
  bool has_limited_wan_ = has_limited_wan(scenario_);
  bool is_autoscaler_running_ = false;
  // A restore can reopen tasks, so the warehouse must read the status again after a procedure.
  Duration min_drain_end_time_{};
  std::deque<FaultStep> steps_;  // Their times are on the run's timeline.
  std::vector<std::uint32_t> delayed_ends_;
  std::set<std::uint32_t> active_faults_;
};

}  // namespace

Result<> run_virtual(const Scenario& scenario, HistorySink& history, unsigned thread_count,
                     std::FILE* trace, const WifiCellFactory& cell_factory) {
  auto fault_robots = plan_fault_robots(scenario);
  RETURN_IF_ERROR(fault_robots);
  auto writer = history.open_writer("cluster");
  RETURN_IF_ERROR(writer);
  VirtualContext context{.scenario = scenario, .trace = trace, .cell_factory = cell_factory};
  create_cluster(context);
  Fleet fleet(context, *std::move(fault_robots));
  RETURN_IF_ERROR(fleet.create_shards(history));
  // A thread pays for its synchronization only if it has a few shards to run.
  constexpr std::size_t kMinShardsPerThread = 4;
  Simulation simulation(
      context, fleet, **writer,
      std::min<std::size_t>(thread_count, fleet.get_shards().size() / kMinShardsPerThread));
  RETURN_IF_ERROR(simulation.run_phases());
  return (*writer)->close_output();
}

}  // namespace fleetbrain::sim
