#include "sim/virtual/brain_pool.h"

#include <fmt/core.h>

#include <algorithm>

#include "ledger/replica/offline.h"
#include "sim/preload/preload.h"
#include "sim/world/layout.h"
#include "sim/world/random_streams.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

constexpr Duration kDrainTimeout = 20s;  // The server's default.

bool is_serving(const ReplicaStatus& replica) {
  return replica.role != ReplicaRole::kStopped && replica.role != ReplicaRole::kRecovering;
}

}  // namespace

BrainPool::BrainPool(VirtualContext& context, LedgerShard& ledger, HistoryWriter& history)
    : context_(context),
      ledger_(ledger),
      history_(history),
      random_(make_random(context.scenario.seed, RandomStream::kClock, 0)),
      machines_(context.network.brain_queues.size()) {
  for (std::uint32_t machine = 0; machine < machines_.size(); ++machine) {
    shards_.emplace_back(context, machine);
  }
}

Result<> BrainPool::start_cluster() {
  const auto preload = [this](StateStore& state) {
    preload_picks(state, context_.scenario.tasks.preloaded_picks);
  };
  for (const SiteConfig& site : context_.config->sites) {
    for (const BrainId brain_id : site.replicas) {
      RETURN_IF_ERROR(bootstrap_replica(ledger_.get_disk(brain_id.value), site, preload));
    }
  }
  const std::vector<BrainLocation> locations = list_initial_brains(context_.scenario);
  for (std::uint32_t brain = 0; brain < locations.size(); ++brain) {
    if (!is_listed_brain(context_.scenario, brain)) {
      configure_joining(brain, locations[brain]);
    }
    start_process(brain);
  }
  return {};
}

std::size_t BrainPool::count_used_shards() const {
  return shards_.size() > context_.network.get_brain_limit()
             ? shards_.size()
             : context_.scenario.brains.count + ledger_.get_view().further_brains.size();
}

void BrainPool::add_brain(const BrainStartEvent& event) {
  context_.write_trace(event.time,
                       fmt::format("machine={} starts in zone={}", event.brain, event.zone));
  ledger_.add_brain({event.zone, event.rack});
  configure_joining(event.brain, {event.zone, event.rack});
  start_times_[event.brain] = event.time + context_.scenario.zones[event.zone].start_delay;
}

void BrainPool::remove_brain(std::uint32_t brain, Duration notice) {
  context_.write_trace(ledger_.get_time(), fmt::format("machine={} is removed", brain));
  held_brains_.insert(brain);
  start_times_.erase(brain);
  drains_.try_emplace(brain);
  if (notice == 0s || ledger_.find_process(brain) == nullptr) {
    kill_process(brain, DiskState::kKeep);
  } else {
    Duration& kill_time = kill_times_.try_emplace(brain, Duration::max()).first->second;
    kill_time = std::min(kill_time, ledger_.get_time() + notice);
  }
}

void BrainPool::save_stale_images() {
  if (std::ranges::count(context_.scenario.faults, DiskState::kStale, &Fault::disk) > 0) {
    for (std::uint32_t brain = 0; brain < context_.scenario.brains.count; ++brain) {
      machines_[brain].stale_image = ledger_.get_disk(brain).copy_durable_image();
    }
  }
}

void BrainPool::start_fault(std::uint32_t fault_index, const std::vector<std::uint32_t>& brains) {
  const Fault& fault = context_.scenario.faults[fault_index];
  active_faults_[fault_index] = brains;
  if (fault.is_upgrade) {
    context_.upgraded_brains.insert(brains.begin(), brains.end());
  }
  if (fault.kind == FaultKind::kPartition) {
    ledger_.get_partitions().add_partition(fault_index, fault, brains);
  }
  for (WanEmulator* wan : ledger_.list_wans()) {
    wan->start_fault(fault);
  }
  for (const std::uint32_t brain : brains) {
    switch (fault.kind) {
      case FaultKind::kBrainPause:
      case FaultKind::kBrainZombie:
        machines_[brain].pause_faults.insert(fault_index);
        update_pause(brain);
        break;
      case FaultKind::kBrainKill:
        kill_process(brain, fault.disk);
        break;
      case FaultKind::kBrainDrain:
        drains_.try_emplace(brain);
        break;
      case FaultKind::kBrainPreempt:
        remove_brain(brain, fault.notice);
        break;
      case FaultKind::kClockJump:
        ledger_.step_wall_clock(brain, fault.offset);
        break;
      case FaultKind::kConfigChange:
        ledger_.edit_config(brain, [&](ClusterConfig& config) {
          config.tasks.permit_duration = fault.tasks.permit_duration;
          config.tasks.max_attempts = fault.tasks.max_attempts;
        });
        break;
      case FaultKind::kBrainClone:
        start_clone(fault_index, brain);
        break;
      default:
        update_conditions(brain);
    }
  }
}

void BrainPool::end_pause(std::uint32_t fault_index) {
  for (const std::uint32_t brain : active_faults_.at(fault_index)) {
    if (machines_[brain].pause_faults.erase(fault_index) > 0) {
      update_pause(brain);
    }
  }
}

bool BrainPool::end_fault(std::uint32_t fault_index) {
  const FaultKind kind = context_.scenario.faults[fault_index].kind;
  const std::vector<std::uint32_t> brains = active_faults_.at(fault_index);
  if (kind == FaultKind::kBrainDrain &&
      std::ranges::any_of(brains, [&](std::uint32_t brain) { return drains_.contains(brain); })) {
    return false;
  }
  end_pause(fault_index);
  active_faults_.erase(fault_index);
  ledger_.get_partitions().remove_partition(fault_index);
  for (WanEmulator* wan : ledger_.list_wans()) {
    wan->end_fault(context_.scenario.faults[fault_index]);
  }
  for (const std::uint32_t brain : brains) {
    update_conditions(brain);
    if (kind == FaultKind::kBrainClone) {
      stop_clone(fault_index, brain);
    } else if (kind == FaultKind::kBrainKill || kind == FaultKind::kBrainDrain) {
      restart_unless_held(brain);
    }
  }
  return true;
}

void BrainPool::poll_processes() {
  const auto take_due_brains = [this](std::map<std::uint32_t, Duration>& times) {
    std::vector<std::uint32_t> brains;
    for (auto entry = times.begin(); entry != times.end();) {
      if (entry->second <= ledger_.get_time()) {
        brains.push_back(times.extract(entry++).key());
      } else {
        ++entry;
      }
    }
    return brains;
  };
  for (const std::uint32_t brain : take_due_brains(start_times_)) {
    start_process(brain);
  }
  for (const std::uint32_t brain : take_due_brains(kill_times_)) {
    kill_process(brain, DiskState::kKeep);
  }
  for (auto entry = drains_.begin(); entry != drains_.end();) {
    auto& [brain, drain] = *entry++;
    if (advance_drain(brain, drain)) {
      stop_process(brain);
    }
  }
  for (auto entry = damaged_brains_.begin(); entry != damaged_brains_.end();) {
    const std::uint32_t brain = *entry++;
    if (has_recovered(brain)) {
      damaged_brains_.erase(brain);
      ledger_.get_auditor().forget_lost_images(brain);
    }
  }
}

void BrainPool::hold_stopped(const std::vector<std::uint32_t>& brains) {
  for (const std::uint32_t brain : brains) {
    held_brains_.insert(brain);
    kill_process(brain, DiskState::kKeep);
  }
}

void BrainPool::release_stopped(const std::vector<std::uint32_t>& brains) {
  for (const std::uint32_t brain : brains) {
    held_brains_.erase(held_brains_.find(brain));
    if (!has_active_fault(brain, FaultKind::kBrainKill)) {
      restart_unless_held(brain);
    }
  }
}

bool BrainPool::try_record_disk_loss(std::uint32_t brain) {
  if (!tolerates_disk_loss(brain)) {
    return false;
  }
  context_.write_trace(ledger_.get_time(), fmt::format("machine={} loses its disk", brain));
  damaged_brains_.insert(brain);
  ledger_.get_auditor().add_lost_image(brain, ledger_.get_disk(brain).copy_durable_image());
  return true;
}

std::string BrainPool::describe_unrecovered_replica() {
  std::map<SiteId, std::uint64_t> applied_indices;
  for (std::uint32_t brain = 0; brain < context_.scenario.brains.count; ++brain) {
    LedgerProcess* process = ledger_.find_process(brain);
    if (process == nullptr) {
      continue;
    }
    for (const ReplicaStatus& replica : process->get_node().get_status().replicas) {
      const std::uint64_t expected_index =
          applied_indices.try_emplace(replica.site_id, replica.applied_index).first->second;
      if (!is_serving(replica) || !replica.leader_id || replica.applied_index != expected_index) {
        return fmt::format(
            "the replica of site={} on brain={} has role={} applied_index={} "
            "(another has {}) detail=\"{}\"",
            replica.site_id.value, brain, get_role_name(replica.role), replica.applied_index,
            expected_index, replica.detail);
      }
    }
  }
  return {};
}

void BrainPool::configure_joining(std::uint32_t brain, const BrainLocation& location) {
  ledger_.edit_config(brain, [&](ClusterConfig& config) {
    config.joined_brain = make_brain_config(context_.scenario, brain, location);
    config.joined_brain->robot_endpoint = make_virtual_endpoint(brain, kBrainPort);
  });
}

void BrainPool::start_process(std::uint32_t machine) {
  const Duration now = ledger_.get_time();
  const BrainClock clock{draw_boot_clock(context_.scenario, now, random_)};
  const std::uint32_t start_count = ++machines_[machine].start_count;
  ledger_.start_process(machine, start_count, clock);
  const std::uint32_t brain = ledger_.get_brain(machine);
  auto config =
      ledger_.get_config(brain)->joined_brain ? ledger_.get_config(brain) : context_.config;
  if (const std::string& pool = config->find_brain(BrainId{brain})->pool; !pool.empty()) {
    auto pool_config = std::make_shared<ClusterConfig>(*config);
    pool_config->select_pool(pool);
    config = std::move(pool_config);
  }
  shards_[machine].start_process(now, start_count, clock, config);
}

void BrainPool::restart_unless_held(std::uint32_t brain) {
  if (ledger_.find_process(brain) == nullptr && !held_brains_.contains(brain)) {
    start_process(brain);
  }
}

bool BrainPool::has_active_fault(std::uint32_t brain, FaultKind kind) const {
  return std::ranges::any_of(active_faults_, [&](const auto& entry) {
    return context_.scenario.faults[entry.first].kind == kind &&
           std::ranges::binary_search(entry.second, brain);
  });
}

void BrainPool::stop_process(std::uint32_t machine) {
  context_.write_trace(ledger_.get_time(), fmt::format("machine={} stops", machine));
  shards_[machine].stop_process();
  ledger_.stop_process(machine);
  machines_[machine].pause_faults.clear();
  kill_times_.erase(machine);
  if (drains_.erase(machine) > 0) {
    history_.record_event(BrainExitEvent{ledger_.get_time(), machine});
  }
}

void BrainPool::kill_process(std::uint32_t brain, DiskState disk_state) {
  stop_process(brain);
  MemoryDisk& disk = ledger_.get_disk(brain);
  disk.lose_power();
  if (disk_state == DiskState::kKeep || !try_record_disk_loss(brain)) {
    return;
  }
  if (disk_state == DiskState::kCorrupt) {
    disk.corrupt_stores();
  } else {
    disk.restore_image(disk_state == DiskState::kStale ? machines_[brain].stale_image
                                                       : DiskImage{});
  }
}

// What the clone acknowledges is lost with its disk, so a clone counts as a lost disk.
void BrainPool::start_clone(std::uint32_t fault_index, std::uint32_t brain) {
  if (!tolerates_disk_loss(brain) || !clone_faults_.emplace(brain, fault_index).second) {
    return;
  }
  const std::uint32_t clone = brain + context_.network.get_brain_limit();
  damaged_brains_.insert(brain);
  ledger_.get_disk(clone).restore_image(ledger_.get_disk(brain).copy_durable_image());
  context_.network.has_clone[brain] = true;
  start_process(clone);
}

void BrainPool::stop_clone(std::uint32_t fault_index, std::uint32_t brain) {
  const auto entry = clone_faults_.find(brain);
  if (entry == clone_faults_.end() || entry->second != fault_index) {
    return;
  }
  clone_faults_.erase(entry);
  const std::uint32_t clone = brain + context_.network.get_brain_limit();
  stop_process(clone);
  context_.network.has_clone[brain] = false;
  ledger_.get_auditor().add_lost_image(brain, ledger_.get_disk(clone).copy_durable_image());
  ledger_.get_disk(clone).restore_image({});
}

void BrainPool::update_pause(std::uint32_t brain) {
  const bool is_paused = !machines_[brain].pause_faults.empty();
  shards_[brain].set_paused(ledger_.get_time(), is_paused);
  ledger_.set_paused(brain, is_paused);
}

void BrainPool::update_conditions(std::uint32_t brain) {
  double batch_time_factor = 1;
  double sync_time_factor = 1;
  DiskConditions conditions;
  for (const auto& [fault_index, brains] : active_faults_) {
    const Fault& fault = context_.scenario.faults[fault_index];
    if (!std::ranges::binary_search(brains, brain)) {
      continue;
    }
    batch_time_factor *= fault.kind == FaultKind::kBrainSlow ? fault.factor : 1;
    conditions.is_full |= fault.kind == FaultKind::kDiskFull;
    sync_time_factor = fault.kind == FaultKind::kDiskSlow ? fault.factor : sync_time_factor;
  }
  shards_[brain].set_batch_time_factor(ledger_.get_time(), batch_time_factor);
  ledger_.set_sync_time_factor(brain, sync_time_factor);
  ledger_.get_disk(brain).set_conditions(conditions);
}

bool BrainPool::advance_drain(std::uint32_t brain, Drain& drain) {
  const Duration now = ledger_.get_time();
  LedgerProcess& process = *ledger_.find_process(brain);
  if (!machines_[brain].pause_faults.empty()) {
    return false;
  }
  if (!drain) {
    shards_[brain].start_draining(now);
    drain.emplace(process.get_time(), process.get_time() + kDrainTimeout);
  }
  const ShutdownSequence::Action action = drain->advance_phase(
      process.get_time(), {.robot_count = shards_[brain].get_status(now).robot_count,
                           .is_ledger_stopped = process.get_node().is_stopped()});
  if (action == ShutdownSequence::Action::kStopLedger) {
    process.get_node().begin_graceful_stop(process.get_time());
    process.schedule_timeout();
  }
  return action == ShutdownSequence::Action::kExit;
}

bool BrainPool::tolerates_disk_loss(std::uint32_t brain) const {
  if (!context_.scenario.virtual_time.skips_infeasible_faults) {
    return true;
  }
  for (std::uint32_t site = 0; site < context_.scenario.sites.size(); ++site) {
    const std::size_t loss_count = std::ranges::count_if(
        ledger_.get_view().members[site],
        [&](std::uint32_t member) { return member == brain || damaged_brains_.contains(member); });
    if (2 * loss_count >= ledger_.get_min_voter_count(site)) {
      return false;
    }
  }
  return true;
}

// A superseded original can believe for a while that it is still a recovered member, so the
// test is that it has caught up with a leader.
bool BrainPool::has_recovered(std::uint32_t brain) {
  LedgerProcess* process = ledger_.find_process(brain);
  // A paused process still reports its old role, although its clone may have superseded it.
  if (process == nullptr || clone_faults_.contains(brain) ||
      !machines_[brain].pause_faults.empty()) {
    return false;
  }
  const std::vector<ReplicaStatus> replicas = process->get_node().get_status().replicas;
  return std::ranges::all_of(context_.config->sites, [&](const SiteConfig& site) {
    const auto replica = std::ranges::find(replicas, site.id, &ReplicaStatus::site_id);
    if (replica == replicas.end()) {
      return std::ranges::count(ledger_.get_view().members[site.id.value], brain) == 0;
    }
    return is_serving(*replica) &&
           replica->commit_index >= ledger_.get_auditor().get_commit_position(site.id).index;
  });
}

}  // namespace fleetbrain::sim
