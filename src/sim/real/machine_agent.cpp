#include "sim/real/machine_agent.h"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <csignal>
#include <future>

#include "sim/history/history.h"
#include "sim/real/wall_clock_offset.h"
#include "support/common/check.h"
#include "support/common/process.h"
#include "support/common/text.h"

namespace fleetbrain::sim {
namespace {

std::string read_last_line(const std::filesystem::path& path) {
  const Result<std::string> content = read_file(path);
  const std::string_view text = content ? trim_text(*content) : "";
  return std::string(text.substr(text.rfind('\n') + 1));
}

}  // namespace
namespace {

constexpr std::chrono::milliseconds kPollInterval = 25ms;

}  // namespace

Result<> MachineAgent::start_processes(bool keeps_running) {
  keeps_running_ = keeps_running;
  RETURN_IF_ERROR(relays_.start_relays(deployment_));
  RETURN_IF_ERROR(start_brains());
  for (const Fault& fault : scenario_.faults) {
    if (fault.kind == FaultKind::kClockJump && fault.target.kind == TargetKind::kRobots) {
      site_clock_offsets_[fault.target.site] = 0ns;
      RETURN_IF_ERROR(write_wall_clock_offset(get_site_clock_path(fault.target.site), 0ns));
    }
  }
  for (const std::uint32_t partition_index : deployment_.local_partitions) {
    RETURN_IF_ERROR(start_robot_host(partition_index));
  }
  return {};
}

Result<> MachineAgent::start_brains() {
  // In parallel, because preloading a long history takes minutes for each replica.
  std::vector<std::future<Result<>>> file_results;
  const std::vector<BrainLocation> locations = list_initial_brains(scenario_);
  for (std::uint32_t brain = 0; brain < std::min(locations.size(), deployment_.brains.size());
       ++brain) {
    if (deployment_.brains[brain].is_local) {
      const auto entry =
          brains_.try_emplace(brain, scenario_, deployment_, brain, locations[brain]).first;
      file_results.push_back(
          std::async(std::launch::async, &BrainProcess::create_files, &entry->second));
    }
  }
  for (std::future<Result<>>& result : file_results) {
    RETURN_IF_ERROR(result.get());
  }
  for (auto& [brain, process] : brains_) {
    RETURN_IF_ERROR(process.start_process());
  }
  return {};
}

Result<> MachineAgent::start_robot_host(std::uint32_t partition_index) {
  ProcessOptions options{
      .arguments = {get_program_directory() / "fleetsim", "robot-host", "--output",
                    deployment_.output_directory, "--config", deployment_.config.path,
                    "--journal-directory", deployment_.disk_directory, "--director",
                    format_endpoint(deployment_.director_endpoint), "--share",
                    std::to_string(partition_index)},
      .log_path = get_robot_log_path(partition_index)};
  if (keeps_running_) {
    options.arguments.emplace_back("--keep-running");
  }
  if (const std::uint32_t site = deployment_.partitions[partition_index].site;
      site_clock_offsets_.contains(site)) {
    const auto environment = make_faketime_environment(get_site_clock_path(site));
    RETURN_IF_ERROR(environment);
    options.environment = *environment;
  }
  Result<ChildProcess> process = ChildProcess::start_process(options);
  RETURN_IF_ERROR(process);
  robot_hosts_.emplace(partition_index, *std::move(process));
  return {};
}

Result<> MachineAgent::poll_events() {
  pollfd descriptor{.fd = control_.get_descriptor(), .events = POLLIN};
  poll(&descriptor, 1, static_cast<int>(kPollInterval.count()));
  for (const Event& event : control_.receive_events()) {
    const auto dispatch_event = [this](const auto& value) { return this->handle_event(value); };
    RETURN_IF_ERROR(std::visit(dispatch_event, event));
    next_poll_time_ = 0ns;
  }
  if (read_boot_clock() < next_poll_time_) {
    return {};
  }
  next_poll_time_ = read_boot_clock() + kPollInterval;
  RETURN_IF_ERROR(poll_brains());
  RETURN_IF_ERROR(poll_robot_hosts());
  if (has_ended_ && !is_finished_ && (keeps_running_ || robot_hosts_.empty())) {
    RETURN_IF_ERROR(write_history());
    is_finished_ = true;
    control_.report_status(SubscriberStatus::kFinished);
  }
  relays_.share_wan_queues(control_);
  return control_.send_heartbeat();
}

Result<> MachineAgent::handle_event(const PhaseEvent& event) {
  has_started_ = true;
  for (auto& [brain, process] : brains_) {
    if (event.phase == Phase::kMeasurement && !deployment_.is_resuming) {
      RETURN_IF_ERROR(process.start_measurement());
    } else if (event.phase == Phase::kDrain) {
      const ResourceUsage usage = process.finish_measurement();
      recorded_events_.emplace_back(
          BrainUsageEvent{event.time, brain, usage.cpu_time, usage.peak_resident_bytes});
    }
  }
  return {};
}

Result<> MachineAgent::handle_event(const FaultStartEvent& event) {
  const Fault& fault = scenario_.faults[event.fault];
  const bool precedes_agent = control_.get_time() - event.time > read_boot_clock() - start_time_;
  if (fault.is_external) {
    return {};
  }
  relays_.start_fault(event);
  if (precedes_agent && fault.kind != FaultKind::kBrainPreempt) {
    return {};
  }
  if (fault.kind == FaultKind::kClockJump && fault.target.kind == TargetKind::kRobots) {
    return write_wall_clock_offset(get_site_clock_path(fault.target.site),
                                   site_clock_offsets_[fault.target.site] += fault.offset);
  }
  std::vector<std::uint32_t>& local_brains = fault_brains_[event.fault];
  std::ranges::copy_if(event.brains, std::back_inserter(local_brains),
                       [this](std::uint32_t brain) { return brains_.contains(brain); });
  // The targets of a kill die together, before any of them is waited for.
  for (const std::uint32_t brain : local_brains) {
    if (fault.kind == FaultKind::kBrainKill ||
        (fault.kind == FaultKind::kBrainPreempt && fault.notice == 0s)) {
      brains_.at(brain).send_signal(SIGSTOP);
    }
  }
  for (const std::uint32_t brain : local_brains) {
    RETURN_IF_ERROR(brains_.at(brain).start_fault(event.time, event.fault));
  }
  return {};
}

Result<> MachineAgent::handle_event(const FaultEndEvent& event) {
  relays_.end_fault(event.fault);
  for (const std::uint32_t brain : fault_brains_[event.fault]) {
    RETURN_IF_ERROR(brains_.at(brain).end_fault(event.fault));
  }
  return {};
}

Result<> MachineAgent::handle_event(const BrainStartEvent& event) {
  relays_.add_brain(event);
  if (!deployment_.brains[event.brain].is_local) {
    return {};
  }
  BrainProcess& process = brains_
                              .try_emplace(event.brain, scenario_, deployment_, event.brain,
                                           BrainLocation{event.zone, event.rack})
                              .first->second;
  process.schedule_start(event.time + scenario_.zones[event.zone].start_delay);
  return process.create_files();
}

Result<> MachineAgent::handle_event(const BrainTerminationEvent& event) {
  const auto entry = brains_.find(event.brain);
  return entry == brains_.end() ? Result<>()
                                : entry->second.remove_brain(event.time, kScaleDownNotice);
}

Result<> MachineAgent::handle_event(const EndOfRunEvent& /*event*/) {
  has_ended_ = true;
  return {};
}

Result<> MachineAgent::handle_event(const RunErrorEvent& event) { return Error{event.message}; }

Result<> MachineAgent::poll_brains() {
  for (auto& [brain, process] : brains_) {
    if (Result<> result = process.poll_process(control_.get_time()); !result) {
      if (!has_started_) {
        return result;
      }
      // The rest of the run can still show a violation.
      recorded_events_.emplace_back(RunErrorEvent{control_.get_time(), result.error().message});
    }
  }
  return {};
}

Result<> MachineAgent::poll_robot_hosts() {
  for (auto entry = robot_hosts_.begin(); entry != robot_hosts_.end();) {
    const std::optional<int> wait_status = entry->second.poll_exit();
    if (wait_status.value_or(0) != 0) {
      return Error{fmt::format("robot host {} ended with {} ({}); see {}", entry->first,
                               describe_wait_status(*wait_status),
                               read_last_line(get_robot_log_path(entry->first)),
                               get_robot_log_path(entry->first).string())};
    }
    entry = wait_status ? robot_hosts_.erase(entry) : std::next(entry);
  }
  return {};
}

Result<> MachineAgent::write_history() {
  const auto history = create_file_sink(deployment_.output_directory)
                           ->open_writer(fmt::format("machine-{}", deployment_.local_machine));
  RETURN_IF_ERROR(history);
  for (const Event& event : recorded_events_) {
    (*history)->record_event(event);
  }
  for (const auto& [brain, process] : brains_) {
    for (const Event& event : process.read_events(control_.get_time())) {
      (*history)->record_event(event);
    }
  }
  return (*history)->close_output();
}

std::filesystem::path MachineAgent::get_site_clock_path(std::uint32_t site) const {
  return deployment_.cluster_directory / fmt::format("site-{}.clock", site);
}

std::filesystem::path MachineAgent::get_robot_log_path(std::uint32_t partition_index) const {
  return deployment_.log_directory / fmt::format("robots-{}.log", partition_index);
}

}  // namespace fleetbrain::sim
