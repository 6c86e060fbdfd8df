#include "sim/virtual/robot_shard.h"

#include <algorithm>

#include "sim/world/layout.h"
#include "sim/world/random_streams.h"
#include "support/common/prefetch.h"

namespace fleetbrain::sim {
namespace {

constexpr std::size_t kMaxDeferredEventCount = 256;  // The socket buffer of a paused robot.
constexpr std::uint32_t kUnusedRobotAddress = (1U << 24) - 1;

std::uint32_t get_robot_address(std::uint32_t robot, Radio radio) {
  return radio == Radio::kCellular ? robot | kCellularAddressBit : robot;
}

}  // namespace

struct RobotShard::Arm final : ArmEnvironment {
  struct ActiveZombie {
    ActiveZombie(const VirtualContext& context, const RobotLocation& location, std::uint32_t fault,
                 std::uint32_t brain, Duration start_time)
        : fault_index(fault),
          zombie(context.cluster_secret, get_identity(location), BrainId{brain}, start_time) {}
    std::uint32_t fault_index;
    Zombie zombie;
  };

  Arm(RobotShard& owner, const ShardRobot& shard_robot, std::shared_ptr<const RobotOptions> options)
      : shard(owner),
        index(static_cast<std::uint32_t>(owner.arms_.size())),
        simulated(owner.arm_context_, shard_robot.robot, shard_robot.location, std::move(options),
                  make_credentials(*owner.context_.config, owner.context_.cluster_secret,
                                   shard_robot.location),
                  *this),
        identity(shard_robot) {}

  void start_boot() {
    ++boot_count;
    is_restart_pending = false;
    if (first_write_failure_time) {
      shard.arm_context_.history.record_event(
          JournalLossEvent{shard.now_, identity.robot, *first_write_failure_time});
    }
    simulated.power_on(shard.now_, disk.get_content(),
                       draw_boot_clock(shard.context_.scenario, shard.now_, shard.random_));
  }
  void schedule_restart() {
    is_restart_pending = true;
    disk.interrupt_write(shard.random_);
    shard.queue_.push_event(shard.now_ + kCrashRestartDelay,
                            {RobotEvent::Kind::kRestart, index, boot_count});
  }
  void send_datagram(Radio radio, const Endpoint& destination, std::string_view packet) override {
    shard.transmit_uplink(*this, radio, get_endpoint_index(destination), packet);
  }
  void write_journal(JournalWriteMode mode, std::string_view bytes) override {
    shard.write_journal(*this, mode, bytes);
  }
  void observe_grasp(const RobotTask& task) override {
    if (const VirtualSettings& settings = shard.context_.scenario.virtual_time;
        settings.resolves_doubts || settings.retention_days > 0) {
      shard.moved_items_.push_back({identity.location.site, task.id, task.attempt});
    }
  }

  RobotShard& shard;
  std::uint32_t index;
  bool is_paused = false;
  bool is_restart_pending = false;  // After a crash, unless a fault has powered the arm off since.
  SimulatedArm simulated;
  ShardRobot identity;
  std::uint32_t boot_count = 0;
  JournalDisk disk;
  std::optional<Duration> first_write_failure_time;  // Since the last write that succeeded.
  std::vector<RobotEvent> deferred_events;
  std::list<ActiveZombie> zombies;
};

RobotShard::RobotShard(VirtualContext& context, std::uint32_t shard_index,
                       std::span<const ShardRobot> robots, HistoryWriter& history)
    : context_(context),
      queue_(context.network.robot_queues[shard_index]),
      origin_{shard_index + 1},
      random_(make_random(context.scenario.seed, RandomStream::kRobotHost, shard_index)),
      replay_random_(random_()),
      forgery_random_(random_()),
      secure_random_(derive_key(context.cluster_secret, "robots", std::to_string(shard_index))),
      arm_context_{context.scenario, history, secure_random_},
      links_(context.scenario, history, context.cell_factory),
      tick_spacing_(kTickPeriod / robots.size()) {
  std::shared_ptr<const RobotOptions> options;
  for (const ShardRobot& robot : robots) {
    if (!options || context.scenario.tasks.zone_count > 0 || !context.scenario.pools.empty() ||
        robot.location.access_point != arms_.back()->identity.location.access_point) {
      options = make_robot_options(context.scenario, robot.location);
    }
    links_.add_link(now_, robot.robot, robot.location);
    schedules_.push_back({tick_spacing_ * std::ssize(arms_)});
    arms_.push_back(std::make_unique<Arm>(*this, robot, options));
  }
}

RobotShard::~RobotShard() = default;

void RobotShard::run_window() {
  queue_.collect_posted_events();
  const Duration window_end = context_.network.window_end;
  if (context_.exceeds_cache) {
    prefetch_arms(window_end);
  }
  while (true) {
    const Duration tick_time =
        tick_round_start_ + tick_spacing_ * static_cast<std::int64_t>(next_tick_arm_);
    const Duration next_time = std::min(tick_time, queue_.get_next_time());
    if (next_time >= window_end) {
      now_ = window_end;
      links_.advance_cells(now_);
      return;
    }
    now_ = next_time;
    if (now_ == tick_time) {
      visit_next_arm();
    } else {
      handle_event(queue_.pop_event());
    }
  }
}

void RobotShard::power_on(Duration now, std::uint32_t arm_index, std::uint32_t key_generation) {
  now_ = now;
  Arm& arm = run_ticks(arm_index, now);
  arm.simulated.set_credentials(make_credentials(*context_.config, context_.cluster_secret,
                                                 arm.identity.location, key_generation));
  arm.start_boot();
  update_schedule(arm);
}

void RobotShard::power_off(Duration now, std::uint32_t arm_index, DiskState disk) {
  now_ = now;
  Arm& arm = run_ticks(arm_index, now);
  arm.simulated.power_off(now);
  arm.is_restart_pending = false;
  arm.disk.interrupt_write(random_);
  arm.disk.apply_disk_state(disk, random_);
}

void RobotShard::set_fault(Duration now, std::uint32_t arm_index, const Fault* fault) {
  now_ = now;
  run_ticks(arm_index, now).simulated.set_fault(fault);
}

void RobotShard::set_paused(Duration now, std::uint32_t arm_index, bool is_paused) {
  now_ = now;
  Arm& arm = run_ticks(arm_index, now);
  arm.is_paused = is_paused;
  for (RobotEvent& event : std::exchange(arm.deferred_events, {})) {
    // Either the tick or the session can be the first to run again.
    queue_.push_event(now + (arm.boot_count + arm_index) % 2 * kTickPeriod, std::move(event));
  }
  update_schedule(arm);
  schedules_[arm_index].event_tick_time = now;
}

JournalDisk& RobotShard::get_disk(std::uint32_t arm_index) { return arms_[arm_index]->disk; }

const SimulatedArm& RobotShard::get_arm(Duration now, std::uint32_t arm_index) {
  now_ = now;
  return run_ticks(arm_index, now).simulated;
}

void RobotShard::start_fault(Duration now, std::uint32_t fault_index,
                             const std::vector<std::uint32_t>& brains) {
  links_.start_fault(now, fault_index, brains);
  if (context_.scenario.faults[fault_index].kind != FaultKind::kBrainZombie) {
    return;
  }
  for (const auto& arm : arms_) {
    if (arm->simulated.is_powered_on()) {
      const std::uint32_t owner = arm->simulated.get_status(now).owner_id.value;
      if (std::ranges::binary_search(brains, owner)) {
        arm->zombies.emplace_back(context_, arm->identity.location, fault_index, owner,
                                  now + kZombiePause);
      }
    }
  }
}

void RobotShard::end_fault(Duration now, std::uint32_t fault_index) {
  links_.end_fault(now, fault_index);
  for (const auto& arm : arms_) {
    arm->zombies.remove_if([&](const auto& active) { return active.fault_index == fault_index; });
  }
}

void RobotShard::finish_run(Duration now) {
  for (const auto& arm : arms_) {
    power_off(now, arm->index, DiskState::kKeep);
  }
  links_.flush_history(now);
}

// Two passes, because the second reads the arms.
void RobotShard::prefetch_arms(Duration window_end) const {
  const auto needs_core = [&](const RobotEvent& event) {
    return event.kind == RobotEvent::Kind::kTimeout
               ? schedules_[event.arm_index].deadline < window_end
               : event.kind != RobotEvent::Kind::kLinkEntry;
  };
  queue_.visit_events_before(window_end, [&](const RobotEvent& event) {
    if (needs_core(event) || event.kind == RobotEvent::Kind::kLinkEntry) {
      prefetch_object(*arms_[event.arm_index]);
      prefetch_elements(event.packet);
      links_.prefetch_link(event.arm_index);
    }
  });
  queue_.visit_events_before(window_end, [&](const RobotEvent& event) {
    if (needs_core(event)) {
      arms_[event.arm_index]->simulated.prefetch_core();
    }
  });
}

void RobotShard::visit_next_arm() {
  const auto arm_index = static_cast<std::uint32_t>(next_tick_arm_);
  if (++next_tick_arm_ == arms_.size()) {
    next_tick_arm_ = 0;
    tick_round_start_ += kTickPeriod;
  }
  if (schedules_[arm_index].event_tick_time <= now_) {
    run_ticks(arm_index, now_ + 1ns);
  }
}

RobotShard::Arm& RobotShard::run_ticks(std::uint32_t arm_index, Duration end_time) {
  Arm& arm = *arms_[arm_index];
  bool has_session_run = false;
  for (Duration& time = schedules_[arm_index].next_tick_time; time < end_time;
       time += kTickPeriod) {
    if (arm.is_paused) {
      arm.simulated.skip_tick(time);
    } else {
      has_session_run |= arm.simulated.run_tick(time, time);
    }
  }
  if (has_session_run) {
    if (!arm.simulated.is_powered_on()) {
      arm.schedule_restart();
    }
    schedules_[arm_index].deadline = arm.simulated.get_next_deadline();
    schedule_timeout(arm_index);
  }
  schedules_[arm_index].event_tick_time = arm.simulated.get_next_event_tick_time();
  return arm;
}

void RobotShard::handle_event(RobotEvent event) {
  if (event.kind == RobotEvent::Kind::kLinkEntry) {
    transmit_downlink(*arms_[event.arm_index], event.radio, event.subject, std::move(event.packet));
    return;
  }
  if (event.kind == RobotEvent::Kind::kTimeout) {
    handle_timeout(event.arm_index);
    return;
  }
  Arm& arm = run_ticks(event.arm_index, now_ + 1ns);
  const bool is_datagram = event.kind == RobotEvent::Kind::kDatagram;
  if (arm.is_paused) {
    if (!is_datagram || arm.deferred_events.size() < kMaxDeferredEventCount) {
      arm.deferred_events.push_back(std::move(event));
    }
  } else if (is_datagram) {
    arm.simulated.handle_datagram(now_, make_virtual_endpoint(event.subject, kBrainPort),
                                  event.packet, event.radio, event.is_injected);
  } else if (event.kind == RobotEvent::Kind::kRestart) {
    if (event.subject == arm.boot_count && arm.is_restart_pending) {
      arm.start_boot();
    }
  } else if (event.subject == arm.boot_count && arm.simulated.is_powered_on()) {
    finish_journal_write(arm);
  }
  update_schedule(arm);
}

void RobotShard::handle_timeout(std::uint32_t arm_index) {
  Schedule& schedule = schedules_[arm_index];
  if (schedule.timeout_time != now_) {
    return;
  }
  schedule.timeout_time = Duration::max();
  if (schedule.deadline > now_) {
    schedule_timeout(arm_index);
    return;
  }
  Arm& arm = run_ticks(arm_index, now_ + 1ns);
  arm.simulated.handle_timeout(now_);
  update_schedule(arm);
}

void RobotShard::update_schedule(const Arm& arm) {
  Schedule& schedule = schedules_[arm.index];
  schedule.event_tick_time = arm.simulated.get_next_event_tick_time();
  schedule.deadline = arm.is_paused ? Duration::max() : arm.simulated.get_next_deadline();
  schedule_timeout(arm.index);
}

void RobotShard::schedule_timeout(std::uint32_t arm_index) {
  Schedule& schedule = schedules_[arm_index];
  const Duration time = std::max(schedule.deadline, now_ + kMinTimeoutDelay);
  if (time < schedule.timeout_time) {
    schedule.timeout_time = time;
    queue_.push_event(time, {RobotEvent::Kind::kTimeout, arm_index});
  }
}

void RobotShard::write_journal(Arm& arm, JournalWriteMode mode, std::string_view bytes) {
  arm.disk.start_write(mode, bytes);
  queue_.push_event(now_ + random_.draw_duration(500us, 5ms),
                    {RobotEvent::Kind::kJournalCompletion, arm.index, arm.boot_count});
}

void RobotShard::finish_journal_write(Arm& arm) {
  const bool has_failed =
      context_.injects_errors &&
      random_.draw_bernoulli(context_.scenario.virtual_time.journal_failure_fraction);
  if (has_failed) {
    arm.disk.interrupt_write(random_);
    arm.first_write_failure_time = arm.first_write_failure_time.value_or(now_);
  } else {
    arm.disk.finish_write();
    arm.first_write_failure_time.reset();
  }
  arm.simulated.handle_journal_completion(now_, !has_failed);
}

void RobotShard::transmit_uplink(Arm& arm, Radio radio, std::uint32_t brain,
                                 std::string_view packet) {
  links_.transmit_packet(now_, arm.index, LinkDirection::kUplink, brain, packet.size(),
                         bind_packet(std::string(packet),
                                     [this, &arm, brain, radio](Duration time, std::string bytes) {
                                       post_uplink(time,
                                                   get_robot_address(arm.identity.robot, radio),
                                                   brain, std::move(bytes), random_);
                                     }),
                         radio);
  for (Arm::ActiveZombie& active : arm.zombies) {
    if (auto reply = active.zombie.forge_reply(now_, packet)) {
      queue_.push_event(
          now_, {RobotEvent::Kind::kLinkEntry, arm.index, active.zombie.get_brain_id().value,
                 *std::move(reply), /*is_injected=*/false, radio});
    }
  }
  tamper_with_packet(arm, radio, LinkDirection::kUplink, brain, packet);
}

void RobotShard::transmit_downlink(Arm& arm, Radio radio, std::uint32_t brain, std::string packet) {
  arm.simulated.count_downlink_bytes(radio, packet.size());
  tamper_with_packet(arm, radio, LinkDirection::kDownlink, brain, packet);
  const std::size_t byte_count = packet.size();
  links_.transmit_packet(now_, arm.index, LinkDirection::kDownlink, brain, byte_count,
                         bind_packet(std::move(packet),
                                     [this, &arm, brain, radio](Duration time, std::string bytes) {
                                       queue_.push_event(
                                           std::max(time, now_),
                                           {RobotEvent::Kind::kDatagram, arm.index, brain,
                                            std::move(bytes), /*is_injected=*/false, radio});
                                     }),
                         radio);
}

void RobotShard::post_uplink(Duration time, std::uint32_t robot, std::uint32_t brain,
                             std::string packet, Random& routing_random) {
  Network& network = context_.network;
  const auto machines = network.route_to_brain(brain, routing_random);
  const auto post_packet = [&](std::uint32_t machine, std::string bytes) {
    ++origin_.serial;
    network.post_to_brain(machine, time, origin_,
                          {BrainEvent::Kind::kDatagram, 0, robot, std::move(bytes)});
  };
  if (machines.size() > 1) {
    post_packet(machines[1], packet);
  }
  post_packet(machines[0], std::move(packet));
}

void RobotShard::tamper_with_packet(const Arm& arm, Radio radio, LinkDirection direction,
                                    std::uint32_t brain, std::string_view packet) {
  const VirtualSettings& settings = context_.scenario.virtual_time;
  if (auto replay = draw_replay(settings, packet, replay_random_)) {
    replay->delay += links_.get_path_delay(arm.index, brain);
    inject_packet(arm, radio, direction, brain, *std::move(replay), replay_random_);
  }
  if (auto forgery = draw_forgery(settings, packet, forgery_random_)) {
    inject_packet(arm, radio, direction, brain, *std::move(forgery), forgery_random_);
  }
}

void RobotShard::inject_packet(const Arm& arm, Radio radio, LinkDirection direction,
                               std::uint32_t brain, TamperedPacket packet, Random& random) {
  using enum TamperedPacket::Route;
  const auto other_brain =
      static_cast<std::uint32_t>(random.draw_index(context_.scenario.brains.count));
  if ((direction == LinkDirection::kUplink) != (packet.route == kReflected)) {
    post_uplink(now_ + packet.delay,
                packet.route == kOtherSource ? kUnusedRobotAddress
                                             : get_robot_address(arm.identity.robot, radio),
                packet.route == kOtherReceiver ? other_brain : brain, std::move(packet.bytes),
                random);
    return;
  }
  const auto other_arm = static_cast<std::uint32_t>(random.draw_index(arms_.size()));
  queue_.push_event(now_ + packet.delay, {RobotEvent::Kind::kDatagram,
                                          packet.route == kOtherReceiver ? other_arm : arm.index,
                                          packet.route == kOtherSource ? other_brain : brain,
                                          std::move(packet.bytes), /*is_injected=*/true, radio});
}

}  // namespace fleetbrain::sim
