#pragma once

#include <map>
#include <set>
#include <vector>

#include "sim/real/cluster_monitor.h"
#include "sim/real/real_warehouse.h"
#include "sim/world/fault_plan.h"

namespace fleetbrain::sim {

// Fires the scenario's faults: resolves each target once, records it, and publishes it to the
// processes that apply it, like the PoolController's decisions. For an external fault it records
// what the machines' heartbeats show.
class FaultDriver {
 public:
  // `fault_robots` is the result of plan_fault_robots.
  FaultDriver(const DirectorContext& context, std::vector<std::vector<std::uint32_t>> fault_robots,
              ClusterMonitor& monitor, RealWarehouse& warehouse);

  // Call it when the warmup starts.
  void expect_measurement(Duration start_time) { measurement_start_time_ = start_time; }
  // Call it when the measurement starts. From then on the driver calls it itself.
  void fire_due_steps();
  // Call it about every kHeartbeatInterval.
  void poll_cluster();
  // Fires no further step, and records an error for each fault that has not started.
  void stop_faults();
  [[nodiscard]] bool has_fired_all_steps() const { return next_step_index_ == steps_.size(); }
  // True while an external fault keeps the machine silent.
  [[nodiscard]] bool is_machine_down(std::uint32_t machine) const {
    return outages_.contains(machine) && outages_.at(machine).has_value();
  }

 private:
  // An external fault whose `at` has passed, and that has not ended.
  struct ExternalFault {
    std::vector<std::uint32_t> brains;
    std::set<std::uint32_t> machines;  // Those that have not fallen silent yet.
  };
  // The index of the external fault that explains a machine's silence, if any.
  using MachineOutage = std::optional<std::uint32_t>;

  void fire_step(const FaultStep& step);
  void start_fault(Duration time, std::uint32_t fault_index, std::vector<std::uint32_t> brains);
  void end_fault(Duration time, std::uint32_t fault_index);
  void publish_pool_events();
  [[nodiscard]] ClusterView make_view(const Fault& fault) const;
  void poll_machine(std::uint32_t machine);
  void start_outage(std::uint32_t machine, Duration start_time);
  void end_outage(std::uint32_t machine, Duration end_time);
  void record_error(std::string message);

  const DirectorContext& context_;
  ClusterMonitor& monitor_;
  RealWarehouse& warehouse_;
  std::vector<FaultStep> steps_;
  std::size_t next_step_index_ = 0;
  std::vector<std::vector<std::uint32_t>> fault_robots_;
  std::optional<Duration> measurement_start_time_;
  PoolController pool_;
  bool is_autoscaler_running_ = true;
  std::vector<bool> is_live_;
  // Per brain: the end of its start delay, or Duration::max() once it has been removed.
  std::vector<Duration> ready_times_;
  std::vector<bool> has_started_;
  std::map<std::uint32_t, std::vector<std::uint32_t>> active_faults_;  // The brains of each.
  std::map<std::uint32_t, ExternalFault> external_faults_;
  std::map<std::uint32_t, SubscriberState> machine_states_;  // As of the last poll.
  std::map<std::uint32_t, MachineOutage> outages_;
  LoopTimer timer_;
};

}  // namespace fleetbrain::sim
