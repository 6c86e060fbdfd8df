#pragma once

#include <map>
#include <vector>

#include "sim/real/brain_process.h"
#include "sim/real/control_channel.h"
#include "sim/real/relay_pool.h"

namespace fleetbrain::sim {

// Owns this machine's brains, relays and robot hosts, and applies the director's faults to them.
// Its destruction kills every process. Use it only from the main thread; see ChildProcess.
class MachineAgent {
 public:
  // `scenario` and `deployment` must outlive the agent.
  MachineAgent(const Scenario& scenario, const Deployment& deployment, ControlSubscriber control)
      : scenario_(scenario),
        deployment_(deployment),
        control_(std::move(control)),
        relays_(scenario) {}

  // With `keeps_running`, the robot hosts continue after the end of the run.
  Result<> start_processes(bool keeps_running);
  // Handles the events of up to a few milliseconds. After an Error the run cannot continue.
  Result<> poll_events();
  // True once the run has ended and this machine's history is complete.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  void report_failure() { control_.report_status(SubscriberStatus::kFailed); }

 private:
  Result<> start_brains();
  Result<> start_robot_host(std::uint32_t partition_index);
  Result<> handle_event(const PhaseEvent& event);
  Result<> handle_event(const FaultStartEvent& event);
  Result<> handle_event(const FaultEndEvent& event);
  Result<> handle_event(const BrainStartEvent& event);
  Result<> handle_event(const BrainTerminationEvent& event);
  Result<> handle_event(const EndOfRunEvent& event);
  Result<> handle_event(const RunErrorEvent& event);
  static Result<> handle_event(const auto& /*event*/) { return {}; }
  Result<> poll_brains();
  Result<> poll_robot_hosts();
  Result<> write_history();
  [[nodiscard]] std::filesystem::path get_site_clock_path(std::uint32_t site) const;
  [[nodiscard]] std::filesystem::path get_robot_log_path(std::uint32_t partition_index) const;

  const Scenario& scenario_;
  const Deployment& deployment_;
  ControlSubscriber control_;
  RelayPool relays_;
  std::map<std::uint32_t, BrainProcess> brains_;
  std::map<std::uint32_t, ChildProcess> robot_hosts_;                 // By partition index.
  std::map<std::uint32_t, std::vector<std::uint32_t>> fault_brains_;  // Local; by fault index.
  std::map<std::uint32_t, Duration> site_clock_offsets_;
  // They are written at the end, so that a machine that loses power leaves no partial history.
  std::vector<Event> recorded_events_;
  Duration start_time_ = read_boot_clock();
  Duration next_poll_time_{};  // On the local boot clock, like start_time_.
  bool keeps_running_ = false;
  bool has_started_ = false;
  bool has_ended_ = false;
  bool is_finished_ = false;
};

}  // namespace fleetbrain::sim
