#include "sim/real/robot_host.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <thread>

#include "config/config_file.h"
#include "config/secrets.h"
#include "sim/real/deployment.h"
#include "sim/real/hosted_arm.h"
#include "sim/real/robot_partitions.h"
#include "sim/real/site_guard.h"
#include "sim/scenario/scenario_file.h"
#include "sim/world/fault_plan.h"
#include "sim/world/layout.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

// The loop wakes once per slot, not once per event: a wake-up costs as much as a hundred ticks.
// Each arm ticks in one slot of the period. Link delays are rounded to the nearest slot.
constexpr std::int64_t kSlotCount = 10;
constexpr Duration kSlotDuration = kTickPeriod / kSlotCount;

class DiscardingSink final : public BlockSink {
  Result<> write_block(std::uint32_t /*shard*/, std::string_view /*block*/) override { return {}; }
  Result<> finish_output() override { return {}; }
};

class RobotHost final : private ArmNetwork::Receiver {
 public:
  RobotHost(const Scenario& scenario, const ClusterConfig& config,
            std::map<std::uint32_t, Endpoint> brain_endpoints, const SecretKey& cluster_secret,
            ControlSubscriber& control, HistoryWriter& history)
      : scenario_(scenario),
        config_(config),
        cluster_secret_(cluster_secret),
        control_(control),
        history_(history),
        network_(scenario, std::move(brain_endpoints), cluster_secret, history, *this),
        context_{{scenario, history, secure_random_}, control, network_, journal_writer_} {}

  Result<> add_arms(const RobotPartition& partition,
                    const std::filesystem::path& journal_directory) {
    robots_ = partition.robots;
    locations_ = list_robots(scenario_);
    for (const std::uint32_t robot : robots_) {
      // In a cluster that the run did not start, the site's id need not be its index.
      RobotLocation enrolled = locations_[robot];
      enrolled.site = config_.find_site(scenario_.sites[partition.site].name)->id.value;
      RETURN_IF_ERROR(network_.add_arm(robot, locations_[robot], get_identity(enrolled)));
      arms_.emplace_back(context_,
                         HostedArm::Options{arms_.size(), robot, locations_[robot],
                                            make_credentials(config_, cluster_secret_, enrolled),
                                            journal_directory / fmt::format("{}.journal", robot)});
    }
    return {};
  }

  Result<> run_until_end() {
    has_ended_ = false;
    while (!has_ended_) {
      if (has_started_) {
        run_slot();
        RETURN_IF_ERROR(check_assignments());
      }
      RETURN_IF_ERROR(poll_director());
      const Duration next_slot_time = (last_slot_ + 1) * kSlotDuration;
      std::this_thread::sleep_for(has_started_ ? next_slot_time - control_.get_time() : 2ms);
    }
    for (HostedArm& arm : arms_) {
      arm.power_off();
    }
    network_.flush_history(control_.get_time());
    return history_.close_output();
  }

  Result<> run_unrecorded() {
    history_ = HistoryWriter(std::make_unique<DiscardingSink>());
    for (std::size_t index = 0; index < arms_.size(); ++index) {
      schedule_power_on(index, control_.get_time(), DiskState::kKeep);
    }
    return run_until_end();
  }

 private:
  void run_slot() {
    network_.receive_packets([this] { return control_.get_time(); }, /*age=*/kSlotDuration / 2);
    network_.release_packets(control_.get_time() + kSlotDuration / 2);
    run_due_ticks();
    for (const auto& [arm_index, is_synced] : journal_writer_.take_completions()) {
      arms_[arm_index].handle_journal_completion(is_synced);
    }
    const Duration timer_time = control_.get_time();
    for (HostedArm& arm : arms_) {
      if (arm.get_next_deadline() <= timer_time) {
        arm.handle_timeout();
      }
    }
  }

  Result<> check_assignments() {
    for (HostedArm& arm : arms_) {
      if (const std::string& task_id = arm.get_real_task_id(); !task_id.empty()) {
        return check_simulated_task(task_id);
      }
    }
    return {};
  }

  // After a stall each arm runs only its newest tick.
  void run_due_ticks() {
    const std::int64_t current_slot = control_.get_time() / kSlotDuration;
    for (auto slot = std::max(last_slot_, current_slot - kSlotCount) + 1; slot <= current_slot;
         ++slot) {
      for (std::size_t index = slot % kSlotCount; index < arms_.size(); index += kSlotCount) {
        arms_[index].run_tick(slot * kSlotDuration);
      }
    }
    last_slot_ = current_slot;
  }

  Result<> poll_director() {
    for (const Event& event : control_.receive_events()) {
      std::visit([this](const auto& alternative) { handle_event(alternative); }, event);
    }
    network_.get_wan().raise_idle_times(control_.get_wan_idle_times());
    const Duration now = read_boot_clock();
    if (now < next_heartbeat_time_) {
      return {};
    }
    next_heartbeat_time_ = now + kHeartbeatInterval;
    ArmCounts counts;
    for (HostedArm& arm : arms_) {
      counts.powered_count += arm.get_arm().is_powered_on() ? 1 : 0;
      counts.cloud_count += arm.get_arm().is_under_cloud_control() ? 1 : 0;
      counts.placed_item_count += arm.get_arm().get_placed_item_count();
    }
    control_.add_wan_usage(network_.get_wan().take_usage());
    return control_.send_heartbeat(counts);
  }

  void handle_event(const PhaseEvent& event) {
    if (event.phase == Phase::kWarmup) {
      has_started_ = true;
      network_.start_links(control_.get_time());
      for (std::size_t index = 0; index < arms_.size(); ++index) {
        if (!locations_[robots_[index]].join_fault) {
          schedule_power_on(index, event.time, DiskState::kKeep);
        }
      }
    } else if (event.phase == Phase::kMeasurement) {
      save_stale_disks();
    }
  }

  void handle_event(const FaultStartEvent& event) {
    const Fault& fault = scenario_.faults[event.fault];
    if (!fault.is_external) {
      network_.start_fault(control_.get_time(), event);
    }
    for (const std::size_t index : find_arms(event.robots)) {
      if (fault.kind == FaultKind::kRobotJoin) {
        schedule_power_on(index, event.time, DiskState::kKeep);
        continue;
      }
      fault_arms_[event.fault].push_back(index);
      if (is_arm_fault(fault)) {
        arms_[index].get_arm().set_fault(&fault);
      } else {
        arms_[index].power_off();
      }
    }
  }

  void handle_event(const FaultEndEvent& event) {
    network_.end_fault(control_.get_time(), event.fault);
    const Fault& fault = scenario_.faults[event.fault];
    for (const std::size_t index : fault_arms_[event.fault]) {
      if (is_arm_fault(fault)) {
        arms_[index].get_arm().set_fault(nullptr);
      } else {
        schedule_power_on(index, event.time, fault.disk);
      }
    }
  }

  void handle_event(const BrainStartEvent& event) { network_.get_wan().add_brain(event.zone); }
  void handle_event(const EndOfRunEvent& /*event*/) { has_ended_ = true; }
  void handle_event(const auto& /*event*/) {}

  // Boots take different times, so the arms' request periods begin at different phases.
  void schedule_power_on(std::size_t index, Duration time, DiskState disk) {
    const Duration period = from_seconds(1 / scenario_.control.rate_hz);
    Random random(scenario_.seed, robots_[index]);
    arms_[index].schedule_power_on(time + random.draw_duration(0ns, period), disk);
  }

  void save_stale_disks() {
    // The director has checked the same plan.
    const auto fault_robots = *plan_fault_robots(scenario_);
    for (std::size_t fault = 0; fault < fault_robots.size(); ++fault) {
      if (scenario_.faults[fault].disk == DiskState::kStale) {
        for (const std::size_t index : find_arms(fault_robots[fault])) {
          arms_[index].save_stale_disk();
        }
      }
    }
  }

  [[nodiscard]] std::vector<std::size_t> find_arms(const std::vector<std::uint32_t>& robots) const {
    std::vector<std::size_t> indices;
    for (const std::uint32_t robot : robots) {
      if (const auto match = std::ranges::lower_bound(robots_, robot);
          match != robots_.end() && *match == robot) {
        indices.push_back(match - robots_.begin());
      }
    }
    return indices;
  }

  void count_packet(std::size_t arm_index, Radio radio, std::size_t size) override {
    arms_[arm_index].get_arm().count_downlink_bytes(radio, size);
  }

  void deliver_packet(std::size_t arm_index, Radio radio, const Endpoint& source,
                      std::string_view packet) override {
    arms_[arm_index].handle_datagram(radio, source, packet);
  }

  const Scenario& scenario_;
  const ClusterConfig& config_;
  SecretKey cluster_secret_;
  ControlSubscriber& control_;
  HistoryWriter& history_;
  SecureRandom secure_random_{generate_secret_key()};
  JournalWriter journal_writer_;
  ArmNetwork network_;
  HostContext context_;
  std::vector<RobotLocation> locations_;  // Of all robots.
  std::vector<std::uint32_t> robots_;     // Of arms_, ascending.
  std::deque<HostedArm> arms_;
  std::map<std::uint32_t, std::vector<std::size_t>> fault_arms_;  // By fault index.
  std::int64_t last_slot_ = 0;
  Duration next_heartbeat_time_{};  // On the local boot clock.
  bool has_started_ = false;
  bool has_ended_ = false;
};

}  // namespace

Result<> run_robot_host(const RobotHostOptions& options) {
  const Result<Scenario> scenario = load_scenario(get_scenario_path(options.output_directory));
  RETURN_IF_ERROR(scenario);
  const std::vector<RobotPartition> partitions = divide_robots(*scenario);
  if (options.partition_index >= partitions.size()) {
    return Error{
        fmt::format("share={} must be below {}", options.partition_index, partitions.size())};
  }
  const Result<ConfigFile> config = load_config_file(options.config_path);
  RETURN_IF_ERROR(config);
  const Result<SecretKey> secret = load_cluster_secret(config->get_secrets_directory());
  RETURN_IF_ERROR(secret);
  const Result<Endpoint> director = resolve_endpoint(options.director_address);
  RETURN_IF_ERROR(director);
  auto control = ControlSubscriber::open_subscriber(options.partition_index, *director, *secret);
  RETURN_IF_ERROR(control);
  const auto history = create_file_sink(options.output_directory)
                           ->open_writer(fmt::format("robots-{}", options.partition_index));
  RETURN_IF_ERROR(history);

  auto brain_endpoints = load_robot_endpoints(config->cluster, options.output_directory);
  RETURN_IF_ERROR(brain_endpoints);
  RobotHost host(*scenario, config->cluster, *std::move(brain_endpoints), *secret, *control,
                 **history);
  RETURN_IF_ERROR(host.add_arms(partitions[options.partition_index], options.journal_directory));
  RETURN_IF_ERROR(host.run_until_end());
  control->report_status(SubscriberStatus::kFinished);
  return options.keeps_running ? host.run_unrecorded() : Result<>();
}

}  // namespace fleetbrain::sim
