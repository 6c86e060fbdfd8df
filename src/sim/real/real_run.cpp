#include "sim/real/real_run.h"

#include <fmt/format.h>

#include <atomic>
#include <csignal>
#include <future>
#include <thread>

#include "sim/real/director.h"
#include "sim/real/machine_agent.h"
#include "sim/real/site_guard.h"
#include "sim/scenario/scenario_file.h"
#include "support/common/check.h"
#include "support/common/process.h"

namespace fleetbrain::sim {
namespace {

std::atomic<bool> is_interrupted = false;

// Turns the termination signals into `is_interrupted` while it exists.
class InterruptScope {
 public:
  InterruptScope() {
    is_interrupted = false;
    for (auto& [signal_number, previous_handler] : handlers_) {
      previous_handler = std::signal(signal_number, [](int) { is_interrupted = true; });
    }
  }
  InterruptScope(const InterruptScope&) = delete;
  InterruptScope& operator=(const InterruptScope&) = delete;
  ~InterruptScope() {
    for (const auto& [signal_number, previous_handler] : handlers_) {
      std::signal(signal_number, previous_handler);
    }
  }

 private:
  std::map<int, sighandler_t> handlers_ = {{SIGINT, nullptr}, {SIGTERM, nullptr}};
};

Result<> validate_faults(const Scenario& scenario, const RealOptions& options) {
  for (std::size_t index = 0; index < scenario.faults.size(); ++index) {
    const Fault& fault = scenario.faults[index];
    const std::string name = fmt::format("faults[{}] ({})", index, describe_fault(scenario, fault));
    if (requires_virtual_time(fault)) {
      return Error{name + " needs --virtual"};
    }
    if (fault.is_external && !options.hosts) {
      return Error{name + " has external=true, which needs a run on several machines"};
    }
  }
  return {};
}

// The director on a thread of its own. Destruction stops it.
class DirectorThread {
 public:
  void start_director(const Scenario& scenario, const Deployment& deployment,
                      const RealOptions& options, std::unique_ptr<DatagramSocket> socket) {
    std::packaged_task<Result<>(std::stop_token)> task(
        [&, socket = std::move(socket)](const std::stop_token& stop_token) mutable {
          return run_director(scenario, deployment, options, std::move(socket), stop_token);
        });
    result_ = task.get_future();
    thread_ = std::jthread(std::move(task));
  }

  [[nodiscard]] bool is_running() const { return result_.valid(); }

  // Returns the director's error once, after it has ended.
  Result<> poll_result() {
    const bool is_ready = result_.valid() && result_.wait_for(0s) == std::future_status::ready;
    return is_ready ? result_.get() : Result<>();
  }

 private:
  std::future<Result<>> result_;
  std::jthread thread_;
};

Result<> run_machine(const Scenario& scenario, const Deployment& deployment,
                     const RealOptions& options, MachineAgent& agent) {
  DirectorThread director;
  if (deployment.is_director) {
    auto socket = DatagramSocket::open_socket(deployment.director_endpoint);
    RETURN_IF_ERROR(socket);
    director.start_director(scenario, deployment, options, *std::move(socket));
  }
  RETURN_IF_ERROR(agent.start_processes(static_cast<bool>(options.keep_running)));
  while (!agent.is_finished() || director.is_running()) {
    if (is_interrupted) {
      return Error{"the run was interrupted"};
    }
    RETURN_IF_ERROR(director.poll_result());
    RETURN_IF_ERROR(agent.poll_events());
  }
  if (options.keep_running) {
    options.keep_running(deployment.config);
    while (!is_interrupted) {
      RETURN_IF_ERROR(agent.poll_events());
    }
  }
  return {};
}

}  // namespace

Result<> run_real(const Scenario& scenario, const RealOptions& options) {
  RETURN_IF_ERROR(validate_faults(scenario, options));
  raise_open_file_limit();
  const Result<Deployment> deployment = prepare_deployment(scenario, options);
  RETURN_IF_ERROR(deployment);
  if (!options.cluster_config_path.empty()) {
    RETURN_IF_ERROR(check_simulated_sites(scenario, *deployment));
  }
  const InterruptScope interrupt_scope;
  Result<ControlSubscriber> control =
      ControlSubscriber::open_subscriber(get_machine_subscriber_id(deployment->local_machine),
                                         deployment->director_endpoint, deployment->cluster_secret);
  RETURN_IF_ERROR(control);
  MachineAgent agent(scenario, *deployment, *std::move(control));
  Result<> result = run_machine(scenario, *deployment, options, agent);
  if (!result) {
    agent.report_failure();
  }
  return result;
}

}  // namespace fleetbrain::sim
