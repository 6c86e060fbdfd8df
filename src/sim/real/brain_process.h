#pragma once

#include <map>
#include <optional>
#include <set>

#include "sim/history/events.h"
#include "sim/real/child_process.h"
#include "sim/real/deployment.h"
#include "sim/scenario/zones.h"

namespace fleetbrain::sim {

// One brain of this machine across its restarts: the process, its disk, and the faults on it. Use
// it only from the main thread; see ChildProcess.
class BrainProcess {
 public:
  // The references must outlive it.
  BrainProcess(const Scenario& scenario, const Deployment& deployment, std::uint32_t brain,
               const BrainLocation& location);

  // Also bootstraps the brain's replicas, unless the run is resumed. May run on any thread.
  [[nodiscard]] Result<> create_files() const;
  Result<> start_process();

  // `time` is on the run's timeline.
  void schedule_start(Duration time) { start_time_ = time; }
  // Sends SIGTERM, and SIGKILL after `notice`. The brain never returns.
  Result<> remove_brain(Duration time, Duration notice);
  Result<> start_fault(Duration time, std::uint32_t fault_index);
  Result<> end_fault(std::uint32_t fault_index);
  // Does the work that waits for a time or for an exit. Fails, once, if the process has exited
  // without being told to.
  Result<> poll_process(Duration now);
  // Does nothing while there is no process.
  void send_signal(int signal_number) const;

  // Also saves the disk for a later `disk = "stale"`.
  Result<> start_measurement();
  // Returns the CPU time since start_measurement, and the peak memory so far.
  ResourceUsage finish_measurement();
  // The failed batches and the exits of all processes that this object has started.
  [[nodiscard]] std::vector<Event> read_events(Duration now) const;

 private:
  [[nodiscard]] std::vector<std::string> make_arguments() const;
  Result<> kill_process(DiskState disk);
  void forget_process();
  void end_pause(std::uint32_t fault_index);
  Result<> write_slowed_config();
  void sample_usage();
  // Whether a fault for which `matches` holds can resolve to this brain.
  [[nodiscard]] bool may_suffer_fault(bool (*matches)(const Fault& fault)) const;

  const Scenario& scenario_;
  const Deployment& deployment_;
  std::uint32_t brain_;
  BrainLocation location_;
  bool is_listed_ = is_listed_brain(scenario_, brain_);
  std::filesystem::path config_path_;
  std::filesystem::path clock_offset_path_;
  std::filesystem::path data_directory_;
  std::filesystem::path stale_directory_;
  std::filesystem::path log_path_;
  std::filesystem::path failure_log_path_;
  std::filesystem::path picture_log_path_;

  std::optional<ChildProcess> process_;
  Duration process_start_time_{};  // On the local boot clock.
  // The faults that hold the process stopped, and when each stops doing so by itself.
  std::map<std::uint32_t, Duration> pauses_;
  std::set<std::uint32_t> slow_faults_;
  Duration clock_offset_{};
  Duration start_time_ = Duration::max();
  std::optional<Duration> kill_time_;  // Set once the brain has been removed.
  std::vector<Duration> exit_times_;   // On the local boot clock.
  bool is_draining_ = false;
  bool is_restart_due_ = false;
  bool is_reload_due_ = false;

  ResourceUsage usage_;
  Duration sampled_cpu_time_{};  // Of the current process.
};

}  // namespace fleetbrain::sim
