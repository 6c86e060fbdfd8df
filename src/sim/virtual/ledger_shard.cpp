#include "sim/virtual/ledger_shard.h"

#include <fmt/core.h>

#include <algorithm>

#include "ledger/state/recovery.h"
#include "sim/world/layout.h"
#include "sim/world/random_streams.h"

namespace fleetbrain::sim {
namespace {

// Above the EventOrigin::source of every BrainShard and RobotShard.
constexpr std::uint32_t kFirstLedgerSource = 1U << 24;

// Keeps the first of the elements with equal keys.
void remove_duplicates(auto& field, const auto& get_key) {
  std::set<decltype(get_key(field.Get(0)))> keys;
  field.erase(
      std::remove_if(field.begin(), field.end(),
                     [&](const auto& element) { return !keys.insert(get_key(element)).second; }),
      field.end());
}

}  // namespace

LedgerShard::LedgerShard(VirtualContext& context, HistoryWriter& history)
    : context_(context),
      history_(history),
      machines_(context.network.brain_queues.size()),
      view_{std::vector<bool>(context.network.get_brain_limit()),
            get_replica_indices(*context.config),
            std::vector<std::optional<std::uint32_t>>(context.scenario.sites.size())},
      leader_terms_(context.scenario.sites.size()),
      min_voter_counts_(context.scenario.sites.size()),
      configs_(context.network.get_brain_limit(), context.config),
      records_commit_times_(std::ranges::any_of(context.scenario.faults, is_ledger_reset)) {
  for (std::size_t lane = 0; lane < context.network.ledger_queues.size(); ++lane) {
    lanes_.push_back({make_random(context.scenario.seed, RandomStream::kPeerNetwork, 2 * lane),
                      WanEmulator(context.scenario)});
  }
  for (std::uint32_t machine = 0; machine < machines_.size(); ++machine) {
    machines_[machine].disk = std::make_unique<MemoryDisk>(
        get_lane(machine).random(),
        [this, machine](Duration delay, SiteId site_id, SyncId sync_id) {
          schedule_sync(machine, delay, site_id, sync_id);
        });
    auditor_.add_disk(get_brain(machine), get_disk(machine));
  }
  for (std::uint32_t site = 0; site < view_.members.size(); ++site) {
    set_members(site, view_.members[site], view_.members[site].size());
  }
}

void LedgerShard::run_window(ThreadPool& threads) {
  const Duration window_end = context_.network.window_end;
  trace_peer_traffic();
  if (lanes_.size() == 1) {
    run_lane(0, window_end);
    return;
  }
  Duration step_end = get_time();
  const std::function<void(std::size_t)> run_step = [&](std::size_t lane_index) {
    run_lane(lane_index, step_end);
  };
  while (step_end < window_end) {
    step_end = std::min(step_end + kLocalNetworkDelay, window_end);
    threads.run_loop(lanes_.size(), run_step);
    for (Lane& lane : lanes_) {
      for (const auto& [machine, event] : lane.commits) {
        audit_commit(machine, event);
      }
      lane.commits.clear();
    }
  }
}

void LedgerShard::trace_peer_traffic() {
  if (context_.trace == nullptr || get_time() < traffic_trace_time_) {
    return;
  }
  traffic_trace_time_ += PeerTraffic::kInterval;
  for (std::uint32_t machine = 0; machine < machines_.size(); ++machine) {
    const std::string summary = machines_[machine].traffic.take_summary();
    if (machines_[machine].process) {
      context_.write_trace(get_time(), fmt::format("machine={} {}", machine, summary));
    }
  }
}

void LedgerShard::run_lane(std::size_t lane_index, Duration end_time) {
  EventQueue<LedgerEvent>& queue = context_.network.ledger_queues[lane_index];
  queue.collect_posted_events();
  while (queue.get_next_time() < end_time) {
    lanes_[lane_index].now = queue.get_next_time();
    dispatch_event(queue.pop_event());
  }
  lanes_[lane_index].now = end_time;
}

void LedgerShard::start_process(std::uint32_t machine, std::uint32_t start_count,
                                const BrainClock& clock) {
  machines_[machine].start_count = start_count;
  machines_[machine].process = std::make_unique<LedgerProcess>(*this, machine, start_count, clock);
  machines_[machine].process->schedule_timeout();
  if (machine == get_brain(machine)) {
    view_.is_live[machine] = true;
  }
}

void LedgerShard::stop_process(std::uint32_t machine) {
  machines_[machine].process.reset();
  set_paused(machine, false);
  if (machine == get_brain(machine)) {
    view_.is_live[machine] = false;
    for (std::uint32_t peer = 0; peer < machines_.size(); ++peer) {
      report_disconnect(machine, peer);
    }
  }
}

void LedgerShard::set_paused(std::uint32_t machine, bool is_paused) {
  machines_[machine].is_paused = is_paused;
  for (LedgerEvent& event : std::exchange(machines_[machine].deferred_events, {})) {
    dispatch_event(std::move(event));
  }
}

void LedgerShard::step_wall_clock(std::uint32_t machine, Duration offset) {
  machines_[machine].wall_clock_offset += offset;
  context_.write_trace(get_time(machine), fmt::format("machine={} steps its wall clock by {} s",
                                                      machine, to_seconds(offset)));
}

void LedgerShard::edit_config(std::uint32_t brain,
                              const std::function<void(ClusterConfig&)>& edit) {
  auto config = std::make_shared<ClusterConfig>(*configs_[brain]);
  edit(*config);
  configs_[brain] = std::move(config);
  for (std::uint32_t machine = brain; machine < machines_.size();
       machine += context_.network.get_brain_limit()) {
    dispatch_event({machine, 0, &LedgerProcess::reload_config});
  }
}

void LedgerShard::set_members(std::uint32_t site, std::vector<std::uint32_t> members,
                              std::size_t min_voter_count) {
  history_.record_event(ReplicasEvent{get_time(), site, members});
  view_.members[site] = std::move(members);
  min_voter_counts_[site] = min_voter_count;
}

void LedgerShard::add_brain(const BrainLocation& location) {
  view_.further_brains.push_back(location);
}

std::vector<WanEmulator*> LedgerShard::list_wans() {
  std::vector<WanEmulator*> wans;
  wans.reserve(lanes_.size());
  for (Lane& lane : lanes_) {
    wans.push_back(&lane.wan);
  }
  return wans;
}

void LedgerShard::share_records(SiteId site_id) {
  proto::RecoveryRecord record;
  for (Machine& machine : machines_) {
    merge_recovery_record(machine.recovery_records[site_id], record);
  }
  // Each machine holds what was shared earlier. A file that is copied twice exists once.
  remove_duplicates(*record.mutable_robot_ids(), [](std::uint32_t robot_id) { return robot_id; });
  remove_duplicates(*record.mutable_resolutions(),
                    [](const auto& resolution) { return resolution.SerializeAsString(); });
  for (Machine& machine : machines_) {
    machine.recovery_records[site_id] = record;
  }
}

void LedgerShard::reinstate_generation(std::uint32_t site, std::uint32_t generation) {
  auditor_.forget_later_generations(SiteId{site}, generation);
  leader_terms_[site] = 0;
}

WallTime LedgerShard::get_wall_time(std::uint32_t machine) const {
  return kStartOfRun + get_time(machine) + machines_[machine].wall_clock_offset;
}

void LedgerShard::schedule_event(std::uint32_t machine, Duration delay, LedgerEvent event) {
  Lane& lane = get_lane(machine);
  const std::uint32_t receiver_lane = context_.network.get_ledger_lane(event.machine);
  EventQueue<LedgerEvent>& queue = context_.network.ledger_queues[receiver_lane];
  if (&lane == &lanes_[receiver_lane]) {
    queue.push_event(lane.now + delay, std::move(event));
  } else {
    queue.post_event(lane.now + delay, {kFirstLedgerSource + machine, lane.next_serial++},
                     std::move(event));
  }
}

void LedgerShard::post_to_brain(std::uint32_t machine, BrainEvent event) {
  Lane& lane = get_lane(machine);
  context_.network.post_to_brain(machine, lane.now, {kFirstLedgerSource, lane.next_serial++},
                                 std::move(event));
}

void LedgerShard::send_peer_message(std::uint32_t machine, std::uint32_t receiver,
                                    proto::PeerMessage message) {
  if (context_.trace != nullptr) {
    machines_[machine].traffic.record_message(message);
  }
  Random& random = get_lane(machine).random;
  const VirtualSettings& settings = context_.scenario.virtual_time;
  const std::optional<Duration> wan_delay =
      cross_wan(machine, receiver, context_.scenario.zones.empty() ? 0 : message.ByteSizeLong());
  if (!wan_delay || (context_.injects_errors && random.draw_bernoulli(settings.peer_loss))) {
    return;
  }
  const auto receiver_machines = context_.network.route_to_brain(receiver, random);
  if (receiver_machines.size() > 1 ||
      (context_.injects_errors && random.draw_bernoulli(settings.peer_duplicate))) {
    deliver_peer_message(machine, receiver_machines.back(), *wan_delay, message);
  }
  deliver_peer_message(machine, receiver_machines.front(), *wan_delay, std::move(message));
}

// With several lanes, the other disks can be read only at the end of the step.
void LedgerShard::record_outdated_replica(std::uint32_t machine, SiteId site_id) {
  get_lane(machine).outdated_replicas.push_back(
      {get_time(machine), site_id.value, get_brain(machine)});
}

void LedgerShard::flush_history() {
  for (const Lane& lane : lanes_) {
    for (const ReplicaOutdatedEvent& event : lane.outdated_replicas) {
      history_.record_event(event);
    }
  }
}

void LedgerShard::observe_commit(std::uint32_t machine, const CommitEvent& event) {
  if (lanes_.size() == 1) {
    audit_commit(machine, event);
  } else {
    get_lane(machine).commits.emplace_back(machine, event);
  }
}

void LedgerShard::audit_commit(std::uint32_t machine, const CommitEvent& event) {
  if (const Result<> result = auditor_.check_commit(event); !result) {
    history_.record_event(ViolationEvent{get_time(), "P3", result.error().message});
  }
  if (records_commit_times_) {
    auditor_.record_commit_time(get_time(), event);
  }
  const std::uint32_t site = event.site_id.value;
  const auto is_member = [&](BrainId voter) {
    return std::ranges::count(view_.members[site], voter.value) > 0;
  };
  if (auditor_.get_commit_position(event.site_id) == raft::LogPosition{event.term, event.index} &&
      (event.voters.size() < min_voter_counts_[site] ||
       !std::ranges::all_of(event.voters, is_member))) {
    history_.record_event(ViolationEvent{
        get_time(), "P3",
        fmt::format("site={} committed index={} with voters that the operator has not requested",
                    site, event.index)});
  }
  if (event.term > leader_terms_[site]) {
    leader_terms_[site] = event.term;
    view_.leaders[site] = get_brain(machine);
  }
}

void LedgerShard::dispatch_event(LedgerEvent event) {
  Machine& machine = machines_[event.machine];
  LedgerProcess* process = machine.process.get();
  if (!event.deliver || process == nullptr ||
      (event.start_count != 0 && event.start_count != process->get_start_count())) {
    if (event.fall_back) {
      event.fall_back();
    }
  } else if (machine.is_paused) {
    machine.deferred_events.push_back(std::move(event));
  } else {
    event.deliver(*process);
    process->schedule_timeout();
  }
}

// The disk finishes a sync even while the process is paused.
void LedgerShard::schedule_sync(std::uint32_t machine, Duration delay, SiteId site_id,
                                SyncId sync_id) {
  constexpr Duration kMaxStep = 20ms;  // A change of the factor takes effect within this time.
  const double factor = machines_[machine].sync_time_factor;
  const Duration step = std::min(delay, scale_duration(kMaxStep, 1 / factor) + 1ns);
  const auto continue_sync = [=, this, start_count = machines_[machine].start_count] {
    if (machines_[machine].start_count != start_count) {
      return;
    }
    if (step < delay) {
      schedule_sync(machine, delay - step, site_id, sync_id);
    } else if (auto completion = get_disk(machine).finish_sync(site_id, sync_id)) {
      dispatch_event({machine, start_count, [result = *completion](LedgerProcess& process) {
                        process.get_node().handle_sync_completion(process.get_time(), result);
                      }});
    }
  };
  schedule_event(machine, scale_duration(step, factor),
                 {.machine = machine, .fall_back = continue_sync});
}

void LedgerShard::deliver_peer_message(std::uint32_t machine, std::uint32_t receiver_machine,
                                       Duration wan_delay, proto::PeerMessage message) {
  auto deliver = [sender_id = BrainId{get_brain(machine)},
                  message = std::move(message)](LedgerProcess& process) mutable {
    process.get_node().handle_peer_message(process.get_time(), sender_id, std::move(message));
  };
  schedule_event(machine, wan_delay + draw_peer_delay(machine),
                 {receiver_machine, 0, std::move(deliver), [this, machine, receiver_machine] {
                    report_disconnect(receiver_machine, machine);
                  }});
}

void LedgerShard::report_disconnect(std::uint32_t stopped_machine, std::uint32_t peer_machine) {
  const std::uint32_t stopped_brain = get_brain(stopped_machine);
  if (!context_.scenario.virtual_time.reports_disconnects ||
      get_brain(peer_machine) == stopped_brain) {
    return;
  }
  if (const std::optional<Duration> wan_delay =
          cross_wan(stopped_machine, get_brain(peer_machine), 0)) {
    const auto deliver = [stopped_brain](LedgerProcess& process) {
      process.get_node().handle_peer_disconnect(process.get_time(), BrainId{stopped_brain});
    };
    schedule_event(stopped_machine, *wan_delay + draw_peer_delay(stopped_machine),
                   {peer_machine, 0, deliver});
  }
}

std::optional<Duration> LedgerShard::cross_wan(std::uint32_t machine, std::uint32_t receiver,
                                               std::size_t byte_count) {
  if (partitions_.blocks_peer_message(get_brain(machine), receiver)) {
    return std::nullopt;
  }
  Lane& lane = get_lane(machine);
  return lane.wan.forward_message(lane.now, lane.wan.get_zone(get_brain(machine)),
                                  lane.wan.get_zone(receiver), byte_count, lane.random);
}

Duration LedgerShard::draw_peer_delay(std::uint32_t machine) {
  Random& random = get_lane(machine).random;
  const VirtualSettings& settings = context_.scenario.virtual_time;
  Duration delay = kLocalNetworkDelay + context_.scenario.brains.peer_delay;
  if (context_.injects_errors && settings.peer_jitter > Duration{}) {
    delay += scale_duration(settings.peer_jitter, random.draw_exponential(1));
  }
  if (context_.injects_errors && random.draw_bernoulli(settings.peer_straggler_fraction)) {
    delay += random.draw_duration(0s, kMaxOutlierDelay);
  }
  return delay;
}

}  // namespace fleetbrain::sim
