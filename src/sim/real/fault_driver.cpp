#include "sim/real/fault_driver.h"

#include <fmt/format.h>

#include <algorithm>

#include "sim/scenario/scenario_file.h"

namespace fleetbrain::sim {
namespace {

// Leaders are polled only shortly before a fault needs one, to keep that load out of the figures.
constexpr Duration kLeaderPollLeadTime = 500ms;
// The outage is dated back to the last heartbeat, so a long threshold costs no accuracy.
constexpr Duration kMachineSilenceThreshold = 1s;

bool needs_leader(const Fault& fault) {
  return targets_brains(fault) &&
         (fault.target.kind == TargetKind::kLeader || fault.target.kind == TargetKind::kFollowers);
}

}  // namespace

FaultDriver::FaultDriver(const DirectorContext& context,
                         std::vector<std::vector<std::uint32_t>> fault_robots,
                         ClusterMonitor& monitor, RealWarehouse& warehouse)
    : context_(context),
      monitor_(monitor),
      warehouse_(warehouse),
      steps_(plan_fault_steps(context.scenario)),
      fault_robots_(std::move(fault_robots)),
      pool_(context.scenario),
      is_live_(context.scenario.brains.count, true),
      ready_times_(is_live_.size()),
      has_started_(context.scenario.faults.size()),
      timer_(context.loop, [this](BrainTime) { fire_due_steps(); }) {}

void FaultDriver::poll_cluster() {
  if (!measurement_start_time_) {
    return;
  }
  const Duration poll_end =
      context_.control.get_time() - *measurement_start_time_ + kLeaderPollLeadTime;
  for (auto index = next_step_index_; index < steps_.size() && steps_[index].at < poll_end;
       ++index) {
    const Fault& fault = context_.scenario.faults[steps_[index].fault];
    if (steps_[index].kind == FaultStep::Kind::kStart && needs_leader(fault)) {
      monitor_.poll_replicas(fault.target.site);
    }
  }
  for (const auto& [fault_index, fault] : external_faults_) {
    for (const std::uint32_t machine : fault.machines) {
      machine_states_.try_emplace(
          machine, context_.control.get_subscribers().at(get_machine_subscriber_id(machine)));
    }
  }
  for (const auto& [machine, state] : machine_states_) {
    poll_machine(machine);
  }
  if (is_autoscaler_running_) {
    warehouse_.read_demands(context_.control.get_time(), pool_);
    publish_pool_events();
  }
  context_.control.flush_events();
}

void FaultDriver::stop_faults() {
  next_step_index_ = steps_.size();
  is_autoscaler_running_ = false;
  for (std::uint32_t index = 0; index < has_started_.size(); ++index) {
    if (!has_started_[index]) {
      record_error(fmt::format("faults[{}] ({}) had not started by the final read", index,
                               describe_fault(context_.scenario, context_.scenario.faults[index])));
    }
  }
}

void FaultDriver::fire_due_steps() {
  for (; next_step_index_ < steps_.size(); ++next_step_index_) {
    const Duration time = *measurement_start_time_ + steps_[next_step_index_].at;
    if (time > context_.control.get_time()) {
      timer_.schedule_by(context_.control.to_local_time(time));
      break;
    }
    fire_step(steps_[next_step_index_]);
  }
  context_.control.flush_events();
}

void FaultDriver::fire_step(const FaultStep& step) {
  const Fault& fault = context_.scenario.faults[step.fault];
  const Duration now = context_.control.get_time();
  if (step.kind == FaultStep::Kind::kEnd && !fault.is_external) {
    end_fault(now, step.fault);
  }
  if (step.kind != FaultStep::Kind::kStart) {
    return;
  }
  Result<std::vector<std::uint32_t>> brains = std::vector<std::uint32_t>();
  if (targets_brains(fault)) {
    publish_pool_events();
    brains = resolve_target(context_.scenario, step.fault, make_view(fault));
  }
  if (!brains) {
    has_started_[step.fault] = true;
    record_error(brains.error().message);
  } else if (fault.is_external) {
    ExternalFault& external_fault = external_faults_[step.fault] = {*brains};
    for (const std::uint32_t brain : *brains) {
      external_fault.machines.insert(context_.deployment.brains[brain].machine_index);
    }
  } else {
    start_fault(now, step.fault, *std::move(brains));
  }
}

void FaultDriver::start_fault(Duration time, std::uint32_t fault_index,
                              std::vector<std::uint32_t> brains) {
  const Fault& fault = context_.scenario.faults[fault_index];
  const FaultStartEvent event{time, fault_index, brains, fault_robots_[fault_index]};
  context_.control.queue_event(event);
  context_.history.record_event(event);
  warehouse_.start_fault(context_.control.get_time(), fault);
  context_.print_progress(fmt::format(
      "fault begins: {}{}", describe_fault(context_.scenario, fault),
      brains.empty() || brains.size() > 8 ? ""
                                          : fmt::format(" (brain {})", fmt::join(brains, ", "))));
  for (const std::uint32_t brain : brains) {
    is_live_[brain] = is_live_[brain] && !stops_processes(fault);
    ready_times_[brain] = removes_brains(fault) ? Duration::max() : ready_times_[brain];
  }
  pool_.start_fault(time, fault, brains);
  publish_pool_events();
  has_started_[fault_index] = true;
  active_faults_[fault_index] = std::move(brains);
}

void FaultDriver::end_fault(Duration time, std::uint32_t fault_index) {
  const auto entry = active_faults_.extract(fault_index);
  if (!entry) {
    return;
  }
  const Fault& fault = context_.scenario.faults[fault_index];
  context_.control.queue_event(FaultEndEvent{time, fault_index});
  context_.history.record_event(FaultEndEvent{time, fault_index});
  pool_.end_fault(fault);
  context_.print_progress("fault ends: " + describe_fault(context_.scenario, fault));
  for (const std::uint32_t brain : entry.mapped()) {
    is_live_[brain] = is_live_[brain] || stops_processes(fault);
  }
}

void FaultDriver::publish_pool_events() {
  for (const Event& event : pool_.take_events()) {
    if (const auto* error = std::get_if<RunErrorEvent>(&event)) {
      record_error(error->message);
      continue;
    }
    context_.control.queue_event(event);
    context_.history.record_event(event);
    if (const auto* start = std::get_if<BrainStartEvent>(&event)) {
      const ZoneSettings& zone = context_.scenario.zones[start->zone];
      is_live_.push_back(true);
      ready_times_.push_back(start->time + zone.start_delay);
      context_.print_progress(fmt::format("brain {} starts in {}", start->brain, zone.name));
    } else if (const auto* termination = std::get_if<BrainTerminationEvent>(&event)) {
      ready_times_[termination->brain] = Duration::max();
      context_.print_progress(fmt::format("the autoscaler ends brain {}", termination->brain));
    }
  }
}

ClusterView FaultDriver::make_view(const Fault& fault) const {
  const std::vector<BrainLocation>& locations = pool_.get_locations();
  ClusterView view{{},
                   monitor_.get_members(),
                   monitor_.get_leaders(),
                   {locations.begin() + context_.scenario.brains.count, locations.end()}};
  for (std::size_t brain = 0; brain < locations.size(); ++brain) {
    view.is_live.push_back(fault.is_external ||
                           (is_live_[brain] && ready_times_[brain] <= context_.control.get_time()));
  }
  return view;
}

void FaultDriver::poll_machine(std::uint32_t machine) {
  const SubscriberState& state =
      context_.control.get_subscribers().at(get_machine_subscriber_id(machine));
  const SubscriberState previous = std::exchange(machine_states_.at(machine), state);
  const bool is_silent =
      context_.control.get_time() - state.last_heartbeat_time > kMachineSilenceThreshold;
  if (!outages_.contains(machine) && (is_silent || state.incarnation != previous.incarnation)) {
    start_outage(machine, previous.last_heartbeat_time);
  }
  if (outages_.contains(machine) && !is_silent) {
    end_outage(machine, state.last_heartbeat_time);
  }
}

// The outage belongs to the first external fault that still expects one of this machine.
void FaultDriver::start_outage(std::uint32_t machine, Duration start_time) {
  MachineOutage& outage = outages_[machine];
  for (auto& [fault_index, fault] : external_faults_) {
    if (fault.machines.erase(machine) > 0) {
      outage = fault_index;
      if (!has_started_[fault_index]) {
        start_fault(start_time, fault_index, fault.brains);
      }
      return;
    }
  }
}

void FaultDriver::end_outage(std::uint32_t machine, Duration end_time) {
  const MachineOutage outage = outages_.extract(machine).mapped();
  if (outage && external_faults_.at(*outage).machines.empty() &&
      std::ranges::none_of(outages_, [&](const auto& other) { return other.second == outage; })) {
    external_faults_.erase(*outage);
    end_fault(end_time, *outage);
  }
}

void FaultDriver::record_error(std::string message) {
  context_.print_progress(message);
  context_.history.record_event(RunErrorEvent{context_.control.get_time(), std::move(message)});
}

}  // namespace fleetbrain::sim
