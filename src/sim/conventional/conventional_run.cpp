#include "sim/conventional/conventional_run.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>

#include "sim/conventional/fifo_brain.h"
#include "sim/conventional/unfenced_robot.h"
#include "sim/scenario/scenario_file.h"
#include "sim/world/fault_plan.h"
#include "sim/world/layout.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace conventional {
namespace {

// About the sizes of fleetbrain's packets, without the observation.
constexpr std::size_t kRequestBytes = 400;
constexpr std::size_t kChunkBytes = 400;
constexpr std::size_t kLeaseMessageBytes = 100;

bool is_modelled(FaultKind kind) {
  using enum FaultKind;
  constexpr std::array kKinds = {kApOutage,    kWifiDegrade, kBrainPause, kBrainKill, kBrainSlow,
                                 kBrainZombie, kClockJump,   kRobotJoin,  kTaskBurst};
  return std::ranges::count(kKinds, kind) > 0;
}

// The robots, the brains, and a lease service that never fails and has no queue.
class Cluster {
 public:
  explicit Cluster(ModelContext& context)
      : context_(context), scenario_(context.scenario), locations_(list_robots(scenario_)) {
    for (std::uint32_t brain = 0; brain < scenario_.brains.count; ++brain) {
      brains_.emplace_back(context, brain);
    }
    for (std::uint32_t robot = 0; robot < locations_.size(); ++robot) {
      context.links.add_link({}, robot, locations_[robot]);
      robots_.emplace_back(context, robot, locations_[robot]);
    }
    last_epochs_.resize(robots_.size());
    context.send_request = [this](const Request& request) { send_request(request); };
    context.send_reply = [this](const Request& reply) {
      context_.send_message(reply.robot, LinkDirection::kDownlink, kChunkBytes,
                            [this, reply] { robots_[reply.robot].handle_reply(reply); });
    };
    context.request_lease = [this](std::uint32_t robot) {
      context_.send_message(robot, LinkDirection::kUplink, kLeaseMessageBytes,
                            [this, robot] { grant_lease(robot); });
    };
  }

  void run_phases() {
    context_.history.record_event(PhaseEvent{{}, Phase::kWarmup});
    context_.history.record_event(PhaseEvent{scenario_.warmup, Phase::kMeasurement});
    const Duration end_time = scenario_.warmup + scenario_.duration;
    context_.history.record_event(PhaseEvent{end_time, Phase::kDrain});
    power_on_robots(std::nullopt);
    for (const FaultStep& step : plan_fault_steps(scenario_)) {
      context_.schedule_event(scenario_.warmup + step.at, [this, step] { apply_step(step); });
    }
    run_ticks();
    // The last requests get their replies.
    while (context_.events.get_next_time() < end_time + scenario_.control.horizon) {
      context_.now = context_.events.get_next_time();
      context_.events.pop_event()();
    }
    context_.links.flush_history(context_.now);
    for (UnfencedRobot& robot : robots_) {
      robot.power_off();
    }
  }

 private:
  void run_ticks() {
    context_.links.advance_cells(context_.now);
    for (UnfencedRobot& robot : robots_) {
      robot.run_tick();
    }
    context_.schedule_event(kTickPeriod, [this] { run_ticks(); });
  }

  std::vector<std::uint32_t> power_on_robots(std::optional<std::uint32_t> join_fault) {
    std::vector<std::uint32_t> robots;
    for (std::uint32_t robot = 0; robot < robots_.size(); ++robot) {
      if (locations_[robot].join_fault == join_fault) {
        robots_[robot].power_on();
        robots.push_back(robot);
      }
    }
    return robots;
  }

  void send_request(const Request& request) {
    context_.send_message(request.robot, LinkDirection::kUplink,
                          kRequestBytes + scenario_.control.observation_bytes, [this, request] {
                            brains_[request.lease.brain].handle_request(request);
                            reply_as_zombie(request);
                          });
  }

  // As the brain_zombie fault is defined: a timely reply to a pending sequence, under the old
  // lease.
  void reply_as_zombie(const Request& request) {
    const auto zombie = zombie_leases_.find(request.robot);
    if (zombie != zombie_leases_.end() && request.sequence != 0 &&
        context_.now >= zombie->second.start_time && context_.now < zombie->second.end_time &&
        request.lease.brain != zombie->second.lease.brain) {
      context_.send_reply({request.robot, zombie->second.lease, request.sequence});
    }
  }

  // Rendezvous hashing over the registered brains.
  void grant_lease(std::uint32_t robot) {
    std::optional<std::pair<std::uint64_t, std::uint32_t>> best;
    for (std::uint32_t brain = 0; brain < brains_.size(); ++brain) {
      const std::pair score(Random(scenario_.seed, std::uint64_t{robot} << 32 | brain)(), brain);
      if (brains_[brain].is_registered() && score > best) {
        best = score;
      }
    }
    if (best) {
      context_.send_message(robot, LinkDirection::kDownlink, kLeaseMessageBytes,
                            [this, robot, lease = Lease{++last_epochs_[robot], best->second}] {
                              robots_[robot].handle_lease(lease);
                            });
    }
  }

  // The first of a site's replicas stands for its leader.
  Result<std::vector<std::uint32_t>> resolve_brains(std::uint32_t fault_index) const {
    if (!targets_brains(scenario_.faults[fault_index])) {
      return std::vector<std::uint32_t>{};
    }
    ClusterView view{.members = get_replica_indices(make_cluster_config(scenario_))};
    for (const FifoBrain& brain : brains_) {
      view.is_live.push_back(!brain.is_killed());
    }
    for (const std::vector<std::uint32_t>& members : view.members) {
      view.leaders.emplace_back(members.front());
    }
    return resolve_target(scenario_, fault_index, view);
  }

  void apply_step(const FaultStep& step) {
    const Fault& fault = scenario_.faults[step.fault];
    const bool is_start = step.kind == FaultStep::Kind::kStart;
    if (is_start) {
      const auto brains = resolve_brains(step.fault);
      if (!brains) {
        context_.history.record_event(RunErrorEvent{context_.now, brains.error().message});
        return;
      }
      fault_brains_[step.fault] = *brains;
      context_.links.start_fault(context_.now, step.fault, *brains);
      context_.history.record_event(
          FaultStartEvent{context_.now, step.fault, *brains, power_on_robots(step.fault)});
    } else if (step.kind == FaultStep::Kind::kEnd) {
      context_.links.end_fault(context_.now, step.fault);
      context_.history.record_event(FaultEndEvent{context_.now, step.fault});
    }
    for (const std::uint32_t brain : fault_brains_[step.fault]) {
      change_brain(fault, brain, is_start);
    }
  }

  void change_brain(const Fault& fault, std::uint32_t brain, bool is_start) {
    if (fault.kind == FaultKind::kBrainKill) {
      brains_[brain].set_killed(is_start);
    } else if (fault.kind == FaultKind::kBrainSlow) {
      brains_[brain].set_batch_time_factor(is_start ? fault.factor : 1);
    } else if (fault.kind == FaultKind::kBrainPause || fault.kind == FaultKind::kBrainZombie) {
      brains_[brain].set_paused(is_start);
    }
    if (fault.kind != FaultKind::kBrainZombie || !is_start) {
      return;
    }
    const Duration start_time = context_.now + kZombiePause;
    for (std::uint32_t robot = 0; robot < robots_.size(); ++robot) {
      if (const Lease& lease = robots_[robot].get_lease();
          lease.epoch != 0 && lease.brain == brain) {
        zombie_leases_[robot] = {lease, start_time, start_time + fault.duration};
      }
    }
  }

  struct ZombieLease {
    Lease lease;
    Duration start_time;
    Duration end_time;
  };

  ModelContext& context_;
  const Scenario& scenario_;
  std::vector<RobotLocation> locations_;
  std::deque<FifoBrain> brains_;
  std::deque<UnfencedRobot> robots_;
  std::vector<std::uint64_t> last_epochs_;
  std::map<std::uint32_t, std::vector<std::uint32_t>> fault_brains_;
  std::map<std::uint32_t, ZombieLease> zombie_leases_;  // By robot.
};

}  // namespace
}  // namespace conventional

Result<> run_conventional(const Scenario& scenario, const ConventionalSettings& settings,
                          HistorySink& history) {
  if (scenario.cellular) {
    return Error{"[cellular] cannot run: the conventional design has one network path"};
  }
  if (!scenario.zones.empty() || !scenario.pools.empty() || !scenario.rollouts.empty()) {
    return Error{"the conventional design does not model [[zones]], [[pools]] or [[rollouts]]"};
  }
  for (const Fault& fault : scenario.faults) {
    if (!conventional::is_modelled(fault.kind)) {
      return Error{fmt::format("the conventional design does not model the fault {}",
                               describe_fault(scenario, fault))};
    }
  }
  auto writer = history.open_writer("conventional");
  RETURN_IF_ERROR(writer);
  conventional::ModelContext context{scenario, settings, **writer};
  conventional::Cluster(context).run_phases();
  return (*writer)->close_output();
}

}  // namespace fleetbrain::sim
