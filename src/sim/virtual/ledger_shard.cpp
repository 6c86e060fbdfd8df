#include "sim/virtual/ledger_shard.h"

#include <algorithm>

#include "sim/world/layout.h"
#include "sim/world/random_streams.h"

namespace fleetbrain::sim {

LedgerShard::LedgerShard(VirtualContext& context, HistoryWriter& history)
    : context_(context),
      history_(history),
      random_(make_random(context.scenario.seed, RandomStream::kPeerNetwork, 0)),
      machines_(context.network.brain_queues.size()),
      view_{std::vector<bool>(context.scenario.brains.count), place_replicas(context.scenario),
            std::vector<std::optional<std::uint32_t>>(context.scenario.sites.size())},
      leader_terms_(context.scenario.sites.size()) {
  for (std::uint32_t machine = 0; machine < machines_.size(); ++machine) {
    machines_[machine].disk = std::make_unique<MemoryDisk>(
        random_(), [this, machine](Duration delay, SiteId site_id, SyncId sync_id) {
          schedule_sync(machine, delay, site_id, sync_id);
        });
    auditor_.add_disk(get_brain(machine), get_disk(machine));
  }
  for (std::uint32_t site = 0; site < view_.members.size(); ++site) {
    history_.record_event(ReplicasEvent{now_, site, view_.members[site]});
  }
}

void LedgerShard::run_window() {
  EventQueue<LedgerEvent>& queue = context_.network.ledger_queue;
  queue.collect_posted_events();
  while (queue.get_next_time() < context_.network.window_end) {
    now_ = queue.get_next_time();
    dispatch_event(queue.pop_event());
  }
  now_ = context_.network.window_end;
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
      report_disconnect(peer, machine);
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
}

WallTime LedgerShard::get_wall_time(std::uint32_t machine) const {
  constexpr WallTime kStartOfRun = std::chrono::sys_days{std::chrono::January / 1 / 2030};
  return kStartOfRun + now_ + machines_[machine].wall_clock_offset;
}

void LedgerShard::schedule_event(Duration delay, LedgerEvent event) {
  context_.network.ledger_queue.push_event(now_ + delay, std::move(event));
}

void LedgerShard::post_to_brain(std::uint32_t machine, BrainEvent event) {
  context_.network.post_to_brain(machine, now_, {0, next_serial_++}, std::move(event));
}

void LedgerShard::send_peer_message(std::uint32_t machine, std::uint32_t receiver,
                                    proto::PeerMessage message) {
  const VirtualSettings& settings = context_.scenario.virtual_time;
  if (partitions_.blocks_peer_message(get_brain(machine), receiver) ||
      (context_.injects_errors && random_.draw_bernoulli(settings.peer_loss))) {
    return;
  }
  const auto receiver_machines = context_.network.route_to_brain(receiver, random_);
  if (receiver_machines.size() > 1 ||
      (context_.injects_errors && random_.draw_bernoulli(settings.peer_duplicate))) {
    deliver_peer_message(machine, receiver_machines.back(), message);
  }
  deliver_peer_message(machine, receiver_machines.front(), std::move(message));
}

void LedgerShard::observe_commit(std::uint32_t machine, const CommitEvent& event) {
  if (const Result<> result = auditor_.check_commit(event); !result) {
    history_.record_event(ViolationEvent{now_, "P3", result.error().message});
  }
  const std::uint32_t site = event.site_id.value;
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
  const auto finish_sync = [=, this, start_count = machines_[machine].start_count] {
    if (machines_[machine].start_count != start_count) {
      return;
    }
    if (auto completion = get_disk(machine).finish_sync(site_id, sync_id)) {
      dispatch_event({machine, start_count, [result = *completion](LedgerProcess& process) {
                        process.get_node().handle_sync_completion(process.get_time(), result);
                      }});
    }
  };
  schedule_event(delay, {.fall_back = finish_sync});
}

void LedgerShard::deliver_peer_message(std::uint32_t machine, std::uint32_t receiver_machine,
                                       proto::PeerMessage message) {
  auto deliver = [sender_id = BrainId{get_brain(machine)},
                  message = std::move(message)](LedgerProcess& process) mutable {
    process.get_node().handle_peer_message(process.get_time(), sender_id, std::move(message));
  };
  schedule_event(draw_peer_delay(),
                 {receiver_machine, 0, std::move(deliver), [this, machine, receiver_machine] {
                    report_disconnect(machine, get_brain(receiver_machine));
                  }});
}

void LedgerShard::report_disconnect(std::uint32_t machine, std::uint32_t stopped_brain) {
  if (context_.scenario.virtual_time.reports_disconnects && get_brain(machine) != stopped_brain &&
      !partitions_.blocks_peer_message(stopped_brain, get_brain(machine))) {
    schedule_event(draw_peer_delay(), {machine, 0, [stopped_brain](LedgerProcess& process) {
                                         process.get_node().handle_peer_disconnect(
                                             process.get_time(), BrainId{stopped_brain});
                                       }});
  }
}

Duration LedgerShard::draw_peer_delay() {
  const VirtualSettings& settings = context_.scenario.virtual_time;
  Duration delay = kLocalNetworkDelay + context_.scenario.brains.peer_delay;
  if (context_.injects_errors && settings.peer_jitter > Duration{}) {
    delay += scale_duration(settings.peer_jitter, random_.draw_exponential(1));
  }
  if (context_.injects_errors && random_.draw_bernoulli(settings.peer_straggler_fraction)) {
    delay += random_.draw_duration(0s, kMaxStragglerDelay);
  }
  return delay;
}

}  // namespace fleetbrain::sim
