#include "sim/real/director.h"

#include <fmt/format.h>

#include "config/secrets.h"
#include "sim/real/fault_driver.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

// Counted from the start time, if there is one.
constexpr Duration kStartupTimeout = 120s;
// For the other processes to write their histories.
constexpr Duration kShutdownTimeout = 30s;
// A robot host is never the target of a fault, so its silence means that its history is lost.
constexpr Duration kRobotHostTimeout = 30s;

class Director {
 public:
  Director(const DirectorContext& context, std::vector<std::vector<std::uint32_t>> fault_robots,
           Duration earliest_start_time)
      : context_(context),
        control_(context.control),
        monitor_(context),
        warehouse_(context),
        faults_(context, std::move(fault_robots), monitor_, warehouse_),
        control_watcher_(context.loop, dup(control_.get_descriptor())),
        timer_(context.loop, [this](BrainTime) { poll_run(); }),
        phase_end_time_(earliest_start_time) {}

  Result<> run_phases(const std::stop_token& stop_token) {
    const std::stop_callback stop_callback(stop_token, [this] { context_.loop.stop(); });
    reply_to_heartbeats();
    timer_.schedule_by(read_brain_clock());
    context_.loop.run();
    return result_;
  }

 private:
  void reply_to_heartbeats() {
    control_watcher_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                                [this](ErrorCode /*error*/) { reply_to_heartbeats(); });
    control_.reply_to_heartbeats();
  }

  void poll_run() {
    const Duration now = control_.get_time();
    if (now - std::exchange(poll_time_, now) > kRobotHostTimeout / 2) {
      pause_end_time_ = now;
    }
    if (Result<> result = check_subscribers(now); !result) {
      finish_run(std::move(result));
    } else if (!phase_) {
      wait_for_cluster(now);
    } else if (has_ended_) {
      wait_for_histories(now);
    } else {
      advance_phase(now);
      faults_.poll_cluster();
      print_status(now);
    }
    timer_.schedule_by(control_.to_local_time(
        phase_end_time_ > now ? std::min(phase_end_time_, now + kHeartbeatInterval)
                              : now + kHeartbeatInterval));
  }

  void wait_for_cluster(Duration now) {
    std::string unready_part = describe_subscriber_without(SubscriberStatus::kRunning);
    if (unready_part.empty()) {
      monitor_.poll_unready_brains();
      unready_part = monitor_.describe_unready_part();
    } else {
      unready_part += " has not reported";
    }
    if (unready_part.empty() && now >= phase_end_time_) {
      for (std::uint32_t site = 0; site < monitor_.get_members().size(); ++site) {
        context_.history.record_event(ReplicasEvent{now, site, monitor_.get_members()[site]});
      }
      print_address();
      start_phase(now, Phase::kWarmup, context_.scenario.warmup);
      faults_.expect_measurement(phase_end_time_);
    } else if (now > phase_end_time_ + get_startup_timeout()) {
      finish_run(Error{fmt::format("the cluster did not start within {} s: {}; see {}",
                                   get_startup_timeout() / 1s, unready_part,
                                   context_.deployment.log_directory.string())});
    }
  }

  // The brains' machines write the preloaded picks before they report.
  [[nodiscard]] Duration get_startup_timeout() const {
    const Scenario& scenario = context_.scenario;
    return kStartupTimeout +
           100us * static_cast<std::int64_t>(scenario.tasks.preloaded_picks *
                                             scenario.sites.size() * scenario.brains.replica_count);
  }

  void advance_phase(Duration now) {
    const bool is_due = now >= phase_end_time_;
    if (phase_ == Phase::kWarmup && is_due) {
      start_phase(phase_end_time_, Phase::kMeasurement, context_.scenario.duration);
      faults_.fire_due_steps();
    } else if (phase_ == Phase::kMeasurement && is_due) {
      start_phase(phase_end_time_, Phase::kDrain, context_.scenario.drain);
    } else if (phase_ == Phase::kDrain &&
               (is_due || (warehouse_.is_drained() && faults_.has_fired_all_steps()))) {
      faults_.stop_faults();
      start_phase(now, Phase::kFinalRead, 0ns);
    } else if (phase_ == Phase::kFinalRead && warehouse_.is_finished()) {
      control_.publish_event(EndOfRunEvent{now});
      has_ended_ = true;
      phase_end_time_ = now + kShutdownTimeout;
    }
  }

  void start_phase(Duration time, Phase phase, Duration duration) {
    phase_ = phase;
    phase_end_time_ = time + duration;
    if (phase == Phase::kWarmup) {
      measurement_start_time_ = phase_end_time_;
      last_status_time_ = phase_end_time_ - std::chrono::ceil<std::chrono::seconds>(duration);
    }
    control_.publish_event(PhaseEvent{time, phase});
    context_.history.record_event(PhaseEvent{time, phase});
    if (phase == Phase::kMeasurement) {
      context_.history.record_event(RealTimeEvent{time});
    }
    warehouse_.start_phase(control_.get_time(), phase);
  }

  // A machine that an external fault has taken away permanently has no history to write.
  void wait_for_histories(Duration now) {
    const std::string unfinished = describe_subscriber_without(SubscriberStatus::kFinished);
    if (unfinished.empty()) {
      finish_run({});
    } else if (now >= phase_end_time_) {
      finish_run(Error{unfinished + " did not finish its history"});
    }
  }

  // Returns the name of a process that has another status or has never reported, or "".
  [[nodiscard]] std::string describe_subscriber_without(SubscriberStatus status) const {
    const auto has_status = [&](std::uint32_t subscriber_id) {
      const auto entry = control_.get_subscribers().find(subscriber_id);
      return entry != control_.get_subscribers().end() && entry->second.status == status;
    };
    const Deployment& deployment = context_.deployment;
    for (std::uint32_t machine = 0; machine < deployment.machine_names.size(); ++machine) {
      if (!has_status(get_machine_subscriber_id(machine)) && !faults_.is_machine_down(machine)) {
        return "machine " + deployment.machine_names[machine];
      }
    }
    for (std::uint32_t partition_index = 0; partition_index < deployment.partitions.size();
         ++partition_index) {
      if (!has_status(partition_index)) {
        return fmt::format("robot host {}", partition_index);
      }
    }
    return "";
  }

  [[nodiscard]] Result<> check_subscribers(Duration now) const {
    const std::vector<std::string>& machine_names = context_.deployment.machine_names;
    for (const auto& [subscriber_id, state] : control_.get_subscribers()) {
      const std::uint32_t machine = subscriber_id - get_machine_subscriber_id(0);
      if (machine < machine_names.size() && state.status == SubscriberStatus::kFailed) {
        return Error{fmt::format("the run failed on machine {}", machine_names[machine])};
      }
      if (subscriber_id < context_.deployment.partitions.size() && !has_ended_ &&
          now - std::max(state.last_heartbeat_time, pause_end_time_) > kRobotHostTimeout) {
        return Error{fmt::format("robot host {} has been silent for {} s", subscriber_id,
                                 kRobotHostTimeout / 1s)};
      }
    }
    return {};
  }

  void print_address() const {
    const ConfigFile& config = context_.deployment.config;
    context_.print_progress(fmt::format(
        "API and dashboard: {}/ (token in {})", format_api_url(config.cluster.brains.back()),
        (config.get_secrets_directory() / kAdminTokenFileName).string()));
  }

  void print_status(Duration now) {
    if (now < last_status_time_ + 1s) {
      return;
    }
    last_status_time_ += 1s;
    ArmCounts total;
    for (const auto& [subscriber_id, state] : control_.get_subscribers()) {
      total.powered_count += state.arms.powered_count;
      total.cloud_count += state.arms.cloud_count;
      total.placed_item_count += state.arms.placed_item_count;
    }
    constexpr std::array kPhaseNames = {"warmup", "measuring", "draining", "final read"};
    context_.print_progress(
        fmt::format("{:>4.0f} s  {:<10}  {}/{} arms under cloud control, {} picks",
                    to_seconds(last_status_time_ - measurement_start_time_),
                    kPhaseNames.at(static_cast<std::size_t>(*phase_)), total.cloud_count,
                    total.powered_count, total.placed_item_count));
  }

  void finish_run(Result<> result) {
    if (!result && !has_ended_) {
      // Lets the other machines exit now, instead of after their timeout.
      control_.publish_event(RunErrorEvent{control_.get_time(), result.error().message});
    }
    result_ = std::move(result);
    context_.loop.stop();
  }

  const DirectorContext& context_;
  ControlPublisher& control_;
  ClusterMonitor monitor_;
  RealWarehouse warehouse_;
  FaultDriver faults_;
  boost::asio::posix::stream_descriptor control_watcher_;
  LoopTimer timer_;
  std::optional<Phase> phase_;  // None until the cluster is ready.
  Duration phase_end_time_;
  Duration poll_time_{};
  Duration pause_end_time_{};  // Of this process. It receives no heartbeat while it is stopped.
  Duration measurement_start_time_{};
  Duration last_status_time_{};
  bool has_ended_ = false;
  Result<> result_ = Error{"the run was interrupted"};
};

}  // namespace

Result<> run_director(const Scenario& scenario, const Deployment& deployment,
                      const RealOptions& options, std::unique_ptr<DatagramSocket> control_socket,
                      const std::stop_token& stop_token) {
  auto fault_robots = plan_fault_robots(scenario);
  RETURN_IF_ERROR(fault_robots);
  const auto history = create_file_sink(deployment.output_directory)->open_writer("director");
  RETURN_IF_ERROR(history);
  EventLoop loop;
  AsyncHttpClient api(loop, deployment.config.get_secrets_directory() / kCertificateFileName);
  ControlPublisher control(std::move(control_socket), deployment.cluster_secret);
  const Duration start_delay =
      options.start_time ? *options.start_time - std::chrono::system_clock::now() : 0ns;
  const DirectorContext context{
      scenario, deployment, loop, api, control, **history, options.print_progress};
  Director director(context, *std::move(fault_robots), std::max(start_delay, 0ns));
  RETURN_IF_ERROR(director.run_phases(stop_token));
  return (*history)->close_output();
}

}  // namespace fleetbrain::sim
