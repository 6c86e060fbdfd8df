#include "raft/simulated_group.h"

#include <algorithm>

namespace fleetbrain::raft {

SimulatedGroup::SimulatedGroup(const GroupSettings& group_settings)
    : settings(group_settings), random(settings.seed) {
  for (std::uint32_t id = 0; id < settings.voter_count; ++id) {
    settings.options.seed_members.push_back(MemberId{id});
  }
  for (std::uint32_t id = 0; id < settings.voter_count + settings.spare_count; ++id) {
    SimulatedMember& member = members.emplace_back();
    member.id = MemberId{id};
    if (id < settings.voter_count) {
      member.disk.replace_image(DiskImage(make_bootstrap_state(settings.options.seed_members)));
    }
  }
}

void SimulatedGroup::start_member(SimulatedMember& member) {
  Options options = settings.options;
  options.member_id = member.id;
  member.machine = member.disk.get_synced_image().machine;
  member.node =
      std::make_unique<Node>(now, options, member.disk.get_stored_state(), member.disk, random());
  process_output(member);
}

void SimulatedGroup::start_stopped_members() {
  for (SimulatedMember& member : members) {
    if (!member.node) {
      start_member(member);
    }
  }
}

void SimulatedGroup::stop_member(SimulatedMember& member, bool closes_connections) {
  member.node.reset();
  member.disk.lose_power(random);
  ++member.start_count;
  member.resume_time = member.disk_idle_time = {};
  member.timer_time = BrainTime::max();
  member.is_receiving_snapshot = false;
  member.pending_reads.clear();
  for (SimulatedMember& peer : members) {
    if (closes_connections && peer.node) {
      schedule_input(peer, now + settings.max_delay,
                     [this, &peer, id = member.id] { peer.node->handle_disconnection(now, id); });
    }
  }
}

void SimulatedGroup::replace_disk(SimulatedMember& member, DiskImage image) {
  stop_member(member);
  member.disk.replace_image(std::move(image));
  member.has_lost_state = true;
}

void SimulatedGroup::pause_member(SimulatedMember& member, Duration duration) {
  member.resume_time = std::max(member.resume_time, now + duration);
}

void SimulatedGroup::isolate_member(MemberId member_id) {
  for (const SimulatedMember& peer : members) {
    cut_links.insert({member_id, peer.id});
    cut_links.insert({peer.id, member_id});
  }
}

bool SimulatedGroup::is_running(const SimulatedMember& member) const {
  return member.node && now >= member.resume_time;
}

bool SimulatedGroup::propose_command(SimulatedMember& member, std::size_t count) {
  if (!is_running(member)) {
    return false;
  }
  bool is_accepted = true;
  for (; count > 0 && is_accepted; --count) {
    is_accepted = static_cast<bool>(member.node->propose_command(std::to_string(++command_count_)));
  }
  process_output(member);
  return is_accepted;
}

bool SimulatedGroup::request_read(SimulatedMember& member) {
  if (!is_running(member)) {
    return false;
  }
  const Result<ReadId> read_id = member.node->request_read();
  if (read_id) {
    member.pending_reads[*read_id] = checker.get_max_applied_index();
    process_output(member);
  }
  return static_cast<bool>(read_id);
}

void SimulatedGroup::replace_obsolete_log(SimulatedMember& member) {
  ++obsolete_log_count;
  DiskImage image;
  image.hard_state = member.node->get_replacement_state();
  stop_member(member);
  member.disk.replace_image(std::move(image));
  start_member(member);
}

void SimulatedGroup::process_output(SimulatedMember& member) {
  if (member.node->is_obsolete()) {
    replace_obsolete_log(member);
    return;
  }
  member.node->set_wall_time(get_wall_time() + member.wall_clock_offset);
  Output output;
  member.node->drain_output(now, output);
  if (member.node->get_role() != Role::kRecovering) {
    member.has_lost_state = false;
  }
  if (output.write) {
    submit_write(member, std::move(*output.write));
  }
  if (member.node->get_role() == Role::kLeader) {
    checker.check_leader(member, get_status(member));
  }
  for (const Message& message : output.messages) {
    checker.check_message(member, message);
    send_message(message);
  }
  apply_entries(member, output.committed_entries);
  for (const ReadResult& result : output.read_results) {
    finish_reads(member, result);
  }
  if (output.snapshot_source) {
    transfer_snapshot(member, *output.snapshot_source);
  }
  schedule_timer(member);
}

void SimulatedGroup::schedule_event(Duration delay, std::function<void()> action) {
  events_.emplace(now + delay, std::move(action));
}

void SimulatedGroup::schedule_input(SimulatedMember& member, BrainTime time,
                                    std::function<void()> action) {
  events_.emplace(time, [this, &member, start_count = member.start_count,
                         action = std::move(action)]() mutable {
    if (member.start_count != start_count || !member.node) {
      return;
    }
    if (now < member.resume_time) {
      schedule_input(member, member.resume_time, std::move(action));
      return;
    }
    action();
    process_output(member);
  });
}

void SimulatedGroup::schedule_timer(SimulatedMember& member) {
  const BrainTime deadline = std::max(member.node->get_next_deadline(), now + 1us);
  if (deadline >= member.timer_time) {
    return;
  }
  member.timer_time = deadline;
  schedule_input(member, deadline, [this, &member, deadline] {
    if (member.timer_time == deadline) {
      member.timer_time = BrainTime::max();
      member.node->handle_timeout(now);
    }
  });
}

void SimulatedGroup::send_message(const Message& message) {
  ++message_count;
  const std::pair link(MemberId{message.sender_id()}, MemberId{message.receiver_id()});
  if (cut_links.contains(link) || random.draw_bernoulli(settings.loss_probability) ||
      (message_filter && !message_filter(message))) {
    return;
  }
  do {
    BrainTime arrival_time = now + random.draw_duration(settings.min_delay, settings.max_delay);
    if (settings.is_ordered) {
      arrival_time = last_arrival_times_[link] = std::max(arrival_time, last_arrival_times_[link]);
    }
    if (random.draw_bernoulli(settings.long_delay_probability)) {
      arrival_time += random.draw_duration({}, 2s);
    }
    // The receiver is chosen on arrival, so a message can reach a later start.
    events_.emplace(arrival_time, [this, message] {
      for (SimulatedMember& member : members) {
        if (member.id.value == message.receiver_id() && member.node) {
          schedule_input(member, now,
                         [this, &member, message] { member.node->handle_message(now, message); });
        }
      }
    });
  } while (random.draw_bernoulli(settings.duplicate_probability));
}

void SimulatedGroup::submit_write(SimulatedMember& member, Write write) {
  ++write_count;
  const WriteId write_id = write.id;
  member.disk.submit_write(std::move(write), member.received_snapshot);
  const Duration delay = member.extra_sync_delay +
                         random.draw_duration(settings.min_sync_delay, settings.max_sync_delay);
  member.disk_idle_time = std::max(member.disk_idle_time + 1ns, now + delay);
  // The disk works while the process is paused.
  events_.emplace(member.disk_idle_time, [this, &member, write_id, start = member.start_count] {
    if (member.start_count == start) {
      member.disk.sync_through(write_id);
      schedule_input(member, now, [this, &member, write_id] {
        member.node->handle_sync_completion(now, write_id);
      });
    }
  });
}

void SimulatedGroup::apply_entries(SimulatedMember& member, const std::vector<Entry>& entries) {
  if (entries.empty()) {
    return;
  }
  for (const Entry& entry : entries) {
    member.machine.apply_entry(entry);
    checker.check_machine_state(member);
  }
  member.disk.submit_machine_state(member.machine);
  if (member.machine.get_index() > settings.retained_entry_count && random.draw_bernoulli(0.2)) {
    member.node->compact_log(now, member.machine.get_index() - settings.retained_entry_count);
  }
}

void SimulatedGroup::finish_reads(SimulatedMember& member, const ReadResult& result) {
  auto& reads = member.pending_reads;
  while (!reads.empty() && reads.begin()->first <= result.last_read_id) {
    if (result.is_confirmed) {
      checker.check_read(member, reads.begin()->second);
      ++confirmed_read_count;
    }
    reads.erase(reads.begin());
  }
}

void SimulatedGroup::transfer_snapshot(SimulatedMember& member, MemberId source_id) {
  const SimulatedMember& source = members[source_id.value];
  if (member.is_receiving_snapshot || !source.node) {
    return;
  }
  member.is_receiving_snapshot = true;
  const BrainTime end_time = now + random.draw_duration(1ms, 200ms);
  schedule_input(member, end_time, [this, &member, snapshot = source.machine] {
    member.is_receiving_snapshot = false;
    if (member.node->install_snapshot(now, snapshot.metadata)) {
      member.machine = member.received_snapshot = snapshot;
      ++installed_snapshot_count;
    }
  });
}

bool SimulatedGroup::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const BrainTime end_time = now + timeout;
  while (!stops_at_violation || checker.get_violation().empty()) {
    if (predicate()) {
      return true;
    }
    if (events_.empty() || events_.begin()->first > end_time) {
      now = end_time;
      break;
    }
    auto event = events_.extract(events_.begin());
    now = event.key();
    event.mapped()();
  }
  return false;
}

void SimulatedGroup::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

SimulatedMember* SimulatedGroup::find_leader() {
  SimulatedMember* leader = nullptr;
  for (SimulatedMember& member : members) {
    if (is_running(member) && member.node->is_ready_leader() &&
        (leader == nullptr || member.node->get_term() > leader->node->get_term())) {
      leader = &member;
    }
  }
  return leader;
}

bool SimulatedGroup::has_converged() {
  const SimulatedMember* leader = find_leader();
  if (leader == nullptr) {
    return false;
  }
  const Status status = get_status(*leader);
  return !status.is_changing_membership &&
         std::ranges::all_of(status.members, [&](const MemberStatus& voter) {
           const SimulatedMember& member = members[voter.id.value];
           return member.node && member.node->get_role() != Role::kRecovering &&
                  member.node->get_term() == status.term &&
                  decode_position(member.machine.metadata.position()) == status.last_position;
         });
}

}  // namespace fleetbrain::raft
