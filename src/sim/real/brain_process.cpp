#include "sim/real/brain_process.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <sstream>

#include "policy/simulated/batch_delay.h"
#include "policy/simulated/simulated_video.h"
#include "sim/real/brain_disk.h"
#include "sim/real/wall_clock_offset.h"
#include "sim/world/fault_plan.h"
#include "sim/world/layout.h"
#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/process.h"

namespace fleetbrain::sim {
namespace {

namespace fs = std::filesystem;

// SIGHUP would end a process that has not installed its handler yet.
constexpr Duration kMinAgeForReload = 500ms;

// The peer endpoints of a few ledger hosts, of as many sites as possible.
std::string list_join_addresses(const ClusterConfig& config) {
  constexpr std::size_t kMaxAddressCount = 9;
  std::vector<std::string> addresses;
  for (std::size_t rank = 0; rank < kMaxAddressCount; ++rank) {
    for (const SiteConfig& site : config.sites) {
      const BrainId host = site.replicas[rank % site.replicas.size()];
      const std::string address = format_endpoint(config.find_brain(host)->peer_endpoint);
      if (addresses.size() < kMaxAddressCount && std::ranges::count(addresses, address) == 0) {
        addresses.push_back(address);
      }
    }
  }
  return fmt::format("{}", fmt::join(addresses, ","));
}

}  // namespace

BrainProcess::BrainProcess(const Scenario& scenario, const Deployment& deployment,
                           std::uint32_t brain, const BrainLocation& location)
    : scenario_(scenario),
      deployment_(deployment),
      brain_(brain),
      location_(location),
      config_path_(deployment.cluster_directory / fmt::format("brain-{}.toml", brain)),
      clock_offset_path_(deployment.cluster_directory / fmt::format("brain-{}.clock", brain)),
      data_directory_(deployment.disk_directory / fmt::format("brain-{}", brain)),
      stale_directory_(deployment.disk_directory / fmt::format("brain-{}-stale", brain)),
      log_path_(deployment.log_directory / fmt::format("brain-{}.log", brain)),
      failure_log_path_(deployment.log_directory / fmt::format("brain-{}.failures", brain)),
      picture_log_path_(deployment.log_directory / fmt::format("brain-{}.pictures", brain)) {}

Result<> BrainProcess::create_files() const {
  // brain_slow replaces the link with a file of the brain's own.
  if (symlink(deployment_.config.path.filename().c_str(), config_path_.c_str()) != 0) {
    return make_system_error("cannot create " + config_path_.string());
  }
  if (may_suffer_fault([](const Fault& fault) { return fault.kind == FaultKind::kClockJump; })) {
    RETURN_IF_ERROR(write_wall_clock_offset(clock_offset_path_, 0ns));
  }
  if (deployment_.is_resuming || !is_listed_) {
    return {};
  }
  return bootstrap_disk(deployment_.config.cluster, BrainId{brain_},
                        scenario_.tasks.preloaded_picks, data_directory_);
}

std::vector<std::string> BrainProcess::make_arguments() const {
  const BrainPlacement& placement = deployment_.brains[brain_];
  std::map<std::string, std::string> options = {
      {"--config", config_path_},
      {"--id", std::to_string(brain_)},
      {"--listen-peer", format_endpoint(placement.peer_listen_endpoint)}};
  if (is_listed_) {
    options.emplace("--data-directory", data_directory_);
  } else {
    const BrainConfig brain = make_brain_config(scenario_, brain_, location_);
    options.insert({{"--join", list_join_addresses(deployment_.config.cluster)},
                    {"--zone", brain.zone},
                    {"--pool", format_pool_name(brain.pool)},
                    {"--rack", std::to_string(brain.rack)},
                    {"--workers", std::to_string(brain.worker_count)},
                    {"--robot-address", format_endpoint(placement.robot_endpoint)},
                    {"--peer-address", format_endpoint(placement.peer_endpoint)},
                    {"--listen-robot", format_endpoint(placement.robot_endpoint)},
                    {"--listen-api", format_endpoint(placement.api_endpoint)}});
  }
  std::vector<std::string> arguments = {get_program_directory() / "fleetbrain", "brain"};
  for (const auto& [name, value] : options) {
    arguments.insert(arguments.end(), {name, value});
  }
  return arguments;
}

Result<> BrainProcess::start_process() {
  start_time_ = Duration::max();
  if (kill_time_) {
    return {};
  }
  ProcessOptions options{.arguments = make_arguments(), .log_path = log_path_};
  if (fs::exists(clock_offset_path_)) {
    const auto environment = make_faketime_environment(clock_offset_path_);
    RETURN_IF_ERROR(environment);
    options.environment = *environment;
  }
  options.environment.push_back(
      fmt::format("{}={}", kFailureLogVariable, failure_log_path_.string()));
  if (scenario_.control.codec == Codec::kVideo) {
    options.environment.push_back(
        fmt::format("{}={}", kPictureLogVariable, picture_log_path_.string()));
  }
  Result<ChildProcess> process = ChildProcess::start_process(options);
  RETURN_IF_ERROR(process);
  process_ = *std::move(process);
  process_start_time_ = read_boot_clock();
  is_restart_due_ = false;
  is_reload_due_ = false;
  return {};
}

Result<> BrainProcess::remove_brain(Duration time, Duration notice) {
  kill_time_ = std::min(kill_time_.value_or(Duration::max()), time + notice);
  is_draining_ = true;
  if (notice == 0s || !process_) {
    return kill_process(DiskState::kKeep);
  }
  send_signal(SIGTERM);
  return {};
}

Result<> BrainProcess::start_fault(Duration time, std::uint32_t fault_index) {
  const Fault& fault = scenario_.faults[fault_index];
  switch (fault.kind) {
    case FaultKind::kBrainPause:
    case FaultKind::kBrainZombie:
      pauses_[fault_index] =
          fault.kind == FaultKind::kBrainZombie ? time + kZombiePause : Duration::max();
      send_signal(SIGSTOP);
      return {};
    case FaultKind::kBrainKill:
      return kill_process(is_listed_ ? fault.disk : DiskState::kKeep);
    case FaultKind::kBrainPreempt:
      return remove_brain(time, fault.notice);
    case FaultKind::kBrainDrain:
      is_draining_ = process_.has_value();
      is_restart_due_ = false;
      send_signal(SIGTERM);
      return {};
    case FaultKind::kBrainSlow:
      slow_faults_.insert(fault_index);
      return write_slowed_config();
    case FaultKind::kClockJump:
      clock_offset_ += fault.offset;
      return write_wall_clock_offset(clock_offset_path_, clock_offset_);
    default:
      return {};
  }
}

Result<> BrainProcess::end_fault(std::uint32_t fault_index) {
  const FaultKind kind = scenario_.faults[fault_index].kind;
  end_pause(fault_index);
  if (slow_faults_.erase(fault_index) > 0) {
    return write_slowed_config();
  }
  if (kind == FaultKind::kBrainKill || kind == FaultKind::kBrainDrain) {
    is_restart_due_ = !process_ || is_draining_;
    return process_ ? Result<>() : start_process();
  }
  return {};
}

Result<> BrainProcess::poll_process(Duration now) {
  if (start_time_ <= now) {
    return start_process();
  }
  if (process_ && kill_time_ && *kill_time_ <= now) {
    return kill_process(DiskState::kKeep);
  }
  for (const auto& [fault_index, end_time] : std::map(pauses_)) {
    if (end_time <= now) {
      end_pause(fault_index);
    }
  }
  if (is_reload_due_ && read_boot_clock() - process_start_time_ >= kMinAgeForReload) {
    is_reload_due_ = false;
    send_signal(SIGHUP);
  }
  if (is_draining_) {
    sample_usage();
  }
  const std::optional<int> wait_status = process_ ? process_->poll_exit() : std::nullopt;
  if (!wait_status) {
    return {};
  }
  // SIGTERM itself ends a process that is still starting.
  const bool is_expected = is_draining_ && (*wait_status == 0 || *wait_status == SIGTERM);
  forget_process();
  if (!is_expected) {
    return Error{fmt::format("brain={} ended unexpectedly with {}; see {}", brain_,
                             describe_wait_status(*wait_status), log_path_.string())};
  }
  return is_restart_due_ ? start_process() : Result<>();
}

Result<> BrainProcess::start_measurement() {
  sample_usage();
  usage_.cpu_time = 0ns;
  if (!process_ || !is_listed_ || !may_suffer_fault([](const Fault& fault) {
        return fault.kind == FaultKind::kBrainKill && fault.disk == DiskState::kStale;
      })) {
    return {};
  }
  // The copy of a stopped process's files is a state that a crash could have left.
  process_->stop_and_wait();
  Result<> result = copy_disk(data_directory_, stale_directory_);
  send_signal(SIGCONT);
  return result;
}

ResourceUsage BrainProcess::finish_measurement() {
  sample_usage();
  return usage_;
}

std::vector<Event> BrainProcess::read_events(Duration now) const {
  const Duration timeline_origin = read_boot_clock() - now;
  std::vector<Event> events;
  events.reserve(exit_times_.size());
  for (const Duration time : exit_times_) {
    events.emplace_back(BrainExitEvent{time - timeline_origin, brain_});
  }
  std::ifstream file(failure_log_path_);
  for (std::string line; std::getline(file, line);) {
    std::istringstream fields(line);
    std::int64_t start_time_ns = 0;
    std::int64_t duration_ns = 0;
    fields >> start_time_ns >> duration_ns;
    std::vector<std::pair<SiteId, RobotId>> robots;
    for (std::pair<SiteId, RobotId> robot; fields >> robot.first.value >> robot.second.value;) {
      robots.push_back(robot);
    }
    events.emplace_back(WorkerFailureEvent{Duration{start_time_ns} - timeline_origin, brain_,
                                           Duration{duration_ns},
                                           find_robot_indices(scenario_, robots)});
  }
  std::ifstream pictures(picture_log_path_);
  PictureEvent picture{.brain = brain_};
  for (std::int64_t time_ns = 0; pictures >> time_ns >> picture.process >> picture.robot >>
                                 picture.sequence >> picture.reference_sequence;) {
    picture.time = Duration{time_ns} - timeline_origin;
    events.emplace_back(picture);
  }
  return events;
}

Result<> BrainProcess::kill_process(DiskState disk) {
  sample_usage();
  forget_process();
  start_time_ = Duration::max();
  is_restart_due_ = false;
  if (disk == DiskState::kKeep) {
    return {};
  }
  RETURN_IF_ERROR(erase_disk(data_directory_));
  if (disk != DiskState::kStale) {
    return {};
  }
  return restore_disk(stale_directory_, data_directory_);
}

void BrainProcess::forget_process() {
  process_.reset();
  pauses_.clear();
  if (std::exchange(is_draining_, false)) {
    exit_times_.push_back(read_boot_clock());
  }
  sampled_cpu_time_ = 0ns;
}

void BrainProcess::send_signal(int signal_number) const {
  if (process_) {
    process_->send_signal(signal_number);
  }
}

void BrainProcess::end_pause(std::uint32_t fault_index) {
  if (pauses_.erase(fault_index) > 0 && pauses_.empty()) {
    send_signal(SIGCONT);
  }
}

Result<> BrainProcess::write_slowed_config() {
  ConfigFile config = deployment_.config;
  config.select_pool(make_brain_config(scenario_, brain_, location_).pool);
  SimulatedPolicyConfig& delay = config.cluster.policy.simulated;
  for (const std::uint32_t fault_index : slow_faults_) {
    delay = scale_batch_delay(delay, scenario_.faults[fault_index].factor);
    for (auto& [version, model] : config.cluster.policy.versions) {
      model = scale_batch_delay(model, scenario_.faults[fault_index].factor);
    }
  }
  is_reload_due_ = true;
  return replace_file(config_path_, render_config_file(config));
}

void BrainProcess::sample_usage() {
  if (const auto usage = process_ ? process_->read_usage() : std::nullopt) {
    usage_.cpu_time += usage->cpu_time - std::exchange(sampled_cpu_time_, usage->cpu_time);
    usage_.peak_resident_bytes = std::max(usage_.peak_resident_bytes, usage->peak_resident_bytes);
  }
}

bool BrainProcess::may_suffer_fault(bool (*matches)(const Fault& fault)) const {
  const auto members = get_replica_indices(deployment_.config.cluster);
  return std::ranges::any_of(scenario_.faults, [&](const Fault& fault) {
    return matches(fault) && may_target_brain(fault.target, members, brain_, location_);
  });
}

}  // namespace fleetbrain::sim
