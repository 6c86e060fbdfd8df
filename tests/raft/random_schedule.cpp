#include "raft/random_schedule.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "raft/configuration.h"
#include "raft/simulated_group.h"

namespace fleetbrain::raft {
namespace {

constexpr Duration kFaultDuration = 12s;
constexpr Duration kConvergenceTimeout = 15s;
constexpr std::size_t kMinTargetVoterCount = 3;

template <typename T>
T draw_choice(Random& random, std::initializer_list<T> choices) {
  return choices.begin()[random.draw_index(choices.size())];
}

GroupSettings draw_settings(std::uint64_t seed, bool starts_with_one_voter) {
  Random random(seed, 1);
  GroupSettings settings{.seed = seed};
  settings.voter_count = draw_choice<std::uint32_t>(random, {3, 3, 5, 5, 4});
  settings.spare_count = draw_choice<std::uint32_t>(random, {0, 0, 2, 3});
  settings.max_delay = draw_choice<Duration>(random, {1ms, 5ms, 40ms});
  settings.max_sync_delay = draw_choice<Duration>(random, {1ms, 10ms, 50ms});
  settings.loss_probability = draw_choice(random, {0.0, 0.01, 0.15});
  settings.duplicate_probability = draw_choice(random, {0.0, 0.05});
  settings.long_delay_probability = draw_choice(random, {0.0, 0.01, 0.1});
  settings.is_ordered = random.draw_bernoulli(0.5);
  settings.retained_entry_count = draw_choice<std::uint64_t>(random, {0, 10, 1'000'000});
  Options& options = settings.options;
  options.max_append_bytes = draw_choice<std::size_t>(random, {1, 400, 100'000});
  options.max_inflight_bytes = draw_choice<std::size_t>(random, {2'000, 100'000});
  options.max_apply_bytes = draw_choice<std::size_t>(random, {1, 100'000});
  options.max_cache_bytes = draw_choice<std::size_t>(random, {0, 1'000, 100'000});
  options.max_backlog_bytes = 5'000;
  options.max_retained_entry_count = draw_choice<std::uint64_t>(random, {50, 100'000});
  options.max_election_timeout = 400ms;
  // Repeated entries overwrite a stale log tail at once, which hides errors that concern it.
  options.max_repeated_bytes = draw_choice<std::size_t>(random, {0, 0, 200, 4 << 10});
  if (starts_with_one_voter) {
    settings.spare_count += std::exchange(settings.voter_count, 1) - 1;
  }
  return settings;
}

class RandomSchedule {
 public:
  RandomSchedule(std::uint64_t seed, bool starts_with_one_voter)
      : group_(draw_settings(seed, starts_with_one_voter)),
        random_(seed, 2),
        member_count_(group_.members.size()),
        min_voter_count_(group_.settings.voter_count),
        mean_fault_interval_(draw_choice<Duration>(random_, {30ms, 100ms, 400ms})),
        request_interval_(draw_choice<Duration>(random_, {10ms, 40ms, 200ms})) {
    // Each run omits some kinds of fault, which lets the others reach deeper states.
    for (const Fault fault : kFaults) {
      faults_.insert(faults_.end(), random_.draw_index(4), fault);
    }
    faults_.push_back(&RandomSchedule::heal_links);
    for (const SimulatedMember& member : group_.members) {
      backups_.push_back(member.disk.get_synced_image());
    }
  }

  ScheduleResult run_schedule() {
    group_.start_stopped_members();
    send_requests();
    inject_fault();
    group_.run_for(kFaultDuration);
    end_faults();
    const std::string failure = check_convergence();
    const std::string& violation = group_.checker.get_violation();
    return {violation.empty() ? failure : violation, group_.checker.get_max_applied_index(),
            group_.confirmed_read_count, group_.installed_snapshot_count, group_.message_count};
  }

 private:
  using Fault = void (RandomSchedule::*)();

  SimulatedMember& draw_member() {
    SimulatedMember* leader = group_.find_leader();
    return leader != nullptr && random_.draw_bernoulli(0.3)
               ? group_.members[leader->id.value]
               : group_.members[random_.draw_index(member_count_)];
  }

  Duration draw_outage() {
    return random_.draw_duration({}, draw_choice<Duration>(random_, {5ms, 100ms, 1s}));
  }

  void send_requests() {
    if (has_ended_) {
      return;
    }
    for (SimulatedMember& member : group_.members) {
      if (member.node && member.node->get_role() == Role::kLeader) {
        group_.request_read(member);
        group_.propose_command(member, random_.draw_index(3));
      }
    }
    group_.schedule_event(random_.draw_duration({}, 2 * request_interval_),
                          [this] { send_requests(); });
  }

  void inject_fault() {
    if (!has_ended_) {
      publish_grown_membership();
      (this->*faults_[random_.draw_index(faults_.size())])();
      group_.schedule_event(scale_duration(mean_fault_interval_, random_.draw_exponential(1)),
                            [this] { inject_fault(); });
    }
  }

  // A group that began with one voter may lose a disk once its seed members are updated.
  void publish_grown_membership() {
    const SimulatedMember* leader = group_.find_leader();
    if (group_.settings.voter_count > 1 || leader == nullptr ||
        group_.get_status(*leader).is_changing_membership) {
      return;
    }
    const std::vector<MemberId> voters = get_voters(group_.get_status(*leader).configuration);
    min_voter_count_ = std::min(voters.size(), kMinTargetVoterCount);
    group_.settings.options.seed_members = voters;
    for (const SimulatedMember& member : group_.members) {
      if (member.node) {
        member.node->set_seed_members(voters);
      }
    }
  }

  void schedule_start(SimulatedMember& member) {
    group_.schedule_event(draw_outage(), [this, &member] {
      if (!member.node) {
        group_.start_member(member);
      }
    });
  }

  void restart_member() {
    SimulatedMember& member = draw_member();
    group_.stop_member(member, random_.draw_bernoulli(0.5));
    schedule_start(member);
  }

  void cut_power() {
    for (std::size_t index = 0; index < member_count_ && random_.draw_bernoulli(0.9); ++index) {
      group_.stop_member(group_.members[index]);
      schedule_start(group_.members[index]);
    }
  }

  bool can_lose_state(MemberId member_id) const {
    std::set<MemberId> affected_ids{member_id};
    for (const SimulatedMember& member : group_.members) {
      if (member.has_lost_state || &member == second_copy_) {
        affected_ids.insert(member.id);
      }
    }
    return 2 * affected_ids.size() < min_voter_count_;
  }

  void back_up_disk() {
    const SimulatedMember& member = draw_member();
    backups_[member.id.value] = member.disk.get_synced_image();
  }

  void lose_disk() {
    SimulatedMember& member = draw_member();
    if (can_lose_state(member.id)) {
      group_.replace_disk(member,
                          random_.draw_bernoulli(0.3) ? DiskImage() : backups_[member.id.value]);
      schedule_start(member);
    }
  }

  void start_second_copy() {
    SimulatedMember& original = draw_member();
    if (second_copy_ != nullptr || !can_lose_state(original.id)) {
      return;
    }
    second_copy_ = &group_.members.emplace_back();
    second_copy_->id = original.id;
    group_.replace_disk(*second_copy_, original.disk.get_synced_image());
    group_.start_member(*second_copy_);
    group_.schedule_event(draw_outage(), [this, &original] {
      // What the copy promised is lost with it.
      group_.stop_member(*second_copy_);
      second_copy_->id = MemberId{UINT32_MAX};
      second_copy_->has_lost_state = false;
      second_copy_ = nullptr;
      group_.replace_disk(original, original.disk.get_synced_image());
      schedule_start(original);
    });
  }

  void pause_member() { group_.pause_member(draw_member(), draw_outage()); }

  void slow_disk() {
    SimulatedMember& member = draw_member();
    member.extra_sync_delay = 2 * draw_outage();
    group_.schedule_event(draw_outage(), [&member] { member.extra_sync_delay = {}; });
  }

  void isolate_member() {
    group_.cut_links.clear();
    group_.isolate_member(draw_member().id);
  }

  void cut_random_links() {
    group_.cut_links.clear();
    const bool is_one_way = random_.draw_bernoulli(0.5);
    for (std::size_t count = random_.draw_index(2 * member_count_); count > 0; --count) {
      const MemberId sender_id = draw_member().id;
      const MemberId receiver_id = draw_member().id;
      group_.cut_links.insert({sender_id, receiver_id});
      if (!is_one_way) {
        group_.cut_links.insert({receiver_id, sender_id});
      }
    }
  }

  void heal_links() { group_.cut_links.clear(); }

  void transfer_leadership() {
    SimulatedMember* leader = group_.find_leader();
    if (leader != nullptr && leader->node->transfer_leadership(group_.now, draw_member().id)) {
      group_.process_output(*leader);
    }
  }

  void change_membership() {
    std::set<MemberId> voters;
    const std::size_t voter_count = std::min<std::size_t>(
        member_count_, std::max(min_voter_count_, kMinTargetVoterCount) + random_.draw_index(2));
    while (voters.size() < voter_count) {
      voters.insert(draw_member().id);
    }
    for (SimulatedMember& member : group_.members) {
      if (group_.is_running(member) &&
          member.node->change_membership(group_.now, {voters.begin(), voters.end()})) {
        group_.process_output(member);
      }
    }
  }

  void end_faults() {
    has_ended_ = true;
    heal_links();
    group_.settings.loss_probability = group_.settings.long_delay_probability = 0;
    group_.run_for(2s);  // Ends outages and delivers delayed messages.
  }

  std::string check_convergence() {
    const LogIndex start_index = group_.checker.get_max_applied_index();
    const auto is_finished = [&] {
      if (!group_.has_converged()) {
        return false;
      }
      if (group_.checker.get_max_applied_index() == start_index) {
        group_.propose_command(*group_.find_leader());
        return false;
      }
      return std::ranges::all_of(group_.members, [](const SimulatedMember& member) {
        return member.pending_reads.empty();
      });
    };
    if (group_.run_until(is_finished, kConvergenceTimeout)) {
      return "";
    }
    std::string text = "no convergence after the faults:";
    for (const SimulatedMember& member : group_.members) {
      if (member.node) {
        const Status status = group_.get_status(member);
        text += fmt::format("\n  member_id={} role={} term={} last={}:{} applied_index={} {}",
                            member.id.value, get_role_name(status.role), status.term,
                            status.last_position.term, status.last_position.index,
                            status.applied_index, status.waiting_reason);
      }
    }
    return text;
  }

  static constexpr std::array<Fault, 13> kFaults = {
      &RandomSchedule::restart_member,   &RandomSchedule::cut_power,
      &RandomSchedule::back_up_disk,     &RandomSchedule::lose_disk,
      &RandomSchedule::lose_disk,        &RandomSchedule::start_second_copy,
      &RandomSchedule::pause_member,     &RandomSchedule::slow_disk,
      &RandomSchedule::isolate_member,   &RandomSchedule::cut_random_links,
      &RandomSchedule::heal_links,       &RandomSchedule::transfer_leadership,
      &RandomSchedule::change_membership};

  SimulatedGroup group_;
  Random random_;
  std::size_t member_count_;
  std::size_t min_voter_count_;
  Duration mean_fault_interval_;
  Duration request_interval_;
  std::vector<Fault> faults_;
  std::vector<DiskImage> backups_;
  SimulatedMember* second_copy_ = nullptr;
  bool has_ended_ = false;
};

}  // namespace

ScheduleResult run_random_schedule(std::uint64_t seed, bool starts_with_one_voter) {
  return RandomSchedule(seed, starts_with_one_voter).run_schedule();
}

}  // namespace fleetbrain::raft
