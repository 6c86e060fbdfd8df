#include "sim/checker/availability.h"

#include <map>
#include <set>

#include "sim/checker/bad_input_model.h"

namespace fleetbrain::sim {
namespace {

using BrainState = Availability::BrainState;
using enum FaultKind;

// A restarted replica counts as caught up once it has had a quorum for this long.
constexpr Duration kCatchUpTime = 2s;
// A sync then takes about a second, and a boot needs several in a row.
constexpr double kStalledDiskFactor = 1000;

bool stops_brain(const Fault& fault) {
  return fault.kind == kBrainKill || fault.kind == kBrainDrain || is_ledger_procedure(fault);
}

void apply_fault(const AppliedFault& applied, Duration time, BrainState& brain) {
  const Fault& fault = *applied.fault;
  brain.is_stopped |= stops_brain(fault);
  brain.is_paused |= fault.kind == kBrainPause ||
                     (fault.kind == kBrainZombie && time < applied.interval.start + kZombiePause);
  // Two copies of a member keep superseding each other, and each then has to recover.
  brain.is_replica_failed |= fault.kind == kDiskFull || fault.kind == kBrainClone;
  brain.is_replica_stalled |=
      brain.is_replica_failed || (fault.kind == kDiskSlow && fault.factor >= kStalledDiskFactor);
  brain.slow_factor *= fault.kind == kBrainSlow ? fault.factor : 1;
  if (fault.kind == kPartition) {
    brain.is_cut_from_robots |= fault.peers != PartitionPeers::kBrains;
    if (fault.peers != PartitionPeers::kRobots) {
      brain.partitions.push_back(&applied);
    }
  }
}

std::vector<BrainState> get_brain_states(const RunContext& context, Duration time) {
  std::vector<BrainState> brains(context.scenario->brains.count);
  for (const AppliedFault& applied : context.faults) {
    if (applied.interval.contains_time(time)) {
      for (const std::uint32_t brain : applied.brains) {
        apply_fault(applied, time, brains[brain]);
      }
    }
  }
  return brains;
}

// A chunk starts at most half a horizon after its observation, and a request waits for the next
// worker to finish. A slowed brain can use only the batch sizes that fit.
double get_timely_capacity_hz(const Scenario& scenario, double slow_factor) {
  if (slow_factor <= 1) {
    return get_brain_capacity_hz(scenario) / slow_factor;
  }
  const SimulatedPolicyConfig& delay = scenario.policy.delay;
  double capacity_hz = 0;
  for (std::uint32_t size = scenario.policy.max_batch; size > 0; --size) {
    const Duration batch_time = scale_duration(delay.get_mean_batch_time(size), slow_factor);
    const Duration wait_time = size > 1 ? batch_time / scenario.brains.worker_count : Duration{};
    if (wait_time + batch_time <= scenario.control.horizon / 2) {
      capacity_hz = std::max(capacity_hz, scenario.brains.worker_count * size /
                                              to_seconds(std::max<Duration>(batch_time, 1us)));
    }
  }
  return capacity_hz;
}

// A process that is killed starts with new workers.
Interval get_outage_interval(const RunContext& context, const WorkerFailureEvent& failure) {
  Interval interval{failure.time, failure.time + failure.duration};
  for (const AppliedFault& applied : context.faults) {
    if (applied.fault->kind == kBrainKill && applied.includes_brain(failure.brain) &&
        interval.contains_time(applied.interval.start)) {
      interval.end = applied.interval.start;
    }
  }
  return interval;
}

// Follows one ledger through time. It commits with a connected majority of members that have not
// restarted since they last caught up, or with all members if a majority of them kept its disk.
class QuorumModel {
 public:
  QuorumModel(const RunContext& context, std::uint32_t site) : context_(context), site_(site) {}

  // Requires consecutive intervals. Returns whether robots can reach a quorum.
  bool advance_through(const Interval& interval, std::vector<BrainState> brains) {
    stop_outdated_replicas(interval.start, brains);
    update_members(interval.start, brains);
    update_majority(interval.start);
    const std::vector<const AppliedFault*>* quorum_partitions = nullptr;
    for (const auto& [brain, member] : members_) {
      if (is_quorum(brains[brain].partitions, brains)) {
        quorum_partitions = &brains[brain].partitions;
      }
    }
    for (auto& [brain, member] : members_) {
      const bool is_in_quorum =
          quorum_partitions != nullptr && is_connected(brains[brain], *quorum_partitions);
      member.time_in_quorum =
          is_in_quorum ? member.time_in_quorum + std::min(interval.get_length(), kCatchUpTime) : 0s;
      if (member.time_in_quorum >= kCatchUpTime) {
        member = {};
      }
    }
    return members_.empty() ||
           (quorum_partitions != nullptr && std::ranges::any_of(brains, [&](const auto& brain) {
              return brain.is_reachable() && brain.partitions == *quorum_partitions;
            }));
  }

 private:
  struct Member {
    bool is_recovering = false;
    bool has_lost_disk = false;
    Duration time_in_quorum{};
  };

  static bool is_connected(const BrainState& brain,
                           const std::vector<const AppliedFault*>& partitions) {
    return brain.is_running() && !brain.is_replica_stalled && brain.partitions == partitions;
  }

  // Only a brain that the scenario declares outdated has this excuse, and only until it restarts.
  void stop_outdated_replicas(Duration time, std::vector<BrainState>& brains) const {
    const std::size_t outdated_count =
        std::min<std::size_t>(context_.scenario->virtual_time.outdated_brain_count, brains.size());
    for (const ReplicaOutdatedEvent& event : context_.outdated_replicas) {
      const auto ends_excuse = [&](const AppliedFault& applied) {
        return applied.includes_brain(event.brain) && applied.interval.start <= time &&
               (applied.fault->is_upgrade ||
                (stops_brain(*applied.fault) && applied.interval.start > event.time));
      };
      if (event.site == site_ && event.time <= time && event.brain < outdated_count &&
          std::ranges::none_of(context_.faults, ends_excuse)) {
        brains[event.brain].is_replica_failed = brains[event.brain].is_replica_stalled = true;
      }
    }
  }

  // nullptr if the history names no members.
  [[nodiscard]] const std::vector<std::uint32_t>* find_members(Duration time) const {
    const std::vector<std::uint32_t>* member_brains = nullptr;
    for (const ReplicasEvent& event : context_.replicas) {
      if (event.site == site_ && (event.time <= time || member_brains == nullptr)) {
        member_brains = &event.brains;
      }
    }
    return member_brains;
  }

  // Before a change that starts at `time`. The previous change can end at the same instant.
  [[nodiscard]] std::size_t count_previous_members(Duration time) const {
    std::size_t count = find_members(time - 1ns)->size();
    for (const ReplicasEvent& event : context_.replicas) {
      if (event.site == site_ && event.time == time) {
        count = std::min(count, event.brains.size());
      }
    }
    return count;
  }

  // During a membership change, members_ holds the old and the new members, and the voters are any
  // of them that number at least as many as the smaller of the two sets.
  void update_majority(Duration time) {
    std::size_t voter_count = members_.size();
    for (const AppliedFault& applied : context_.faults) {
      const Fault& fault = *applied.fault;
      if (fault.kind == kMemberChange && fault.site == site_ &&
          applied.interval.contains_time(time) && !members_.empty()) {
        voter_count =
            std::min<std::size_t>(fault.count, count_previous_members(applied.interval.start));
      }
    }
    majority_ = members_.size() - voter_count + voter_count / 2 + 1;
  }

  void update_members(Duration time, const std::vector<BrainState>& brains) {
    const std::vector<std::uint32_t>* member_brains = find_members(time);
    if (member_brains == nullptr) {
      return;
    }
    std::map<std::uint32_t, Member> members;
    for (const std::uint32_t brain : *member_brains) {
      if (brain < brains.size()) {
        Member& member = members[brain] = members_[brain];
        member.is_recovering |= brains[brain].is_stopped || brains[brain].is_replica_failed;
        member.has_lost_disk |= std::ranges::any_of(context_.faults, [&](const auto& applied) {
          const DiskState disk = applied.fault->disk;
          return (disk == DiskState::kEmpty || disk == DiskState::kCorrupt) &&
                 applied.interval.contains_time(time) && applied.includes_brain(brain);
        });
      }
    }
    members_ = std::move(members);
  }

  [[nodiscard]] bool is_quorum(const std::vector<const AppliedFault*>& partitions,
                               const std::vector<BrainState>& brains) const {
    std::size_t connected_count = 0;
    std::size_t current_count = 0;
    std::size_t disk_count = 0;
    for (const auto& [brain, member] : members_) {
      if (is_connected(brains[brain], partitions)) {
        ++connected_count;
        current_count += member.is_recovering ? 0 : 1;
        disk_count += member.has_lost_disk ? 0 : 1;
      }
    }
    return current_count >= majority_ ||
           (connected_count == members_.size() && disk_count >= majority_);
  }

  const RunContext& context_;
  std::uint32_t site_;
  std::map<std::uint32_t, Member> members_;
  std::size_t majority_ = 0;
};

std::set<Duration> list_change_times(const RunContext& context) {
  std::set<Duration> times{-kEndOfTime, kEndOfTime};
  for (const AppliedFault& applied : context.faults) {
    times.insert({applied.interval.start, applied.interval.end});
    if (applied.fault->kind == kBrainZombie) {
      times.insert(applied.interval.start + kZombiePause);
    }
  }
  for (const ReplicaOutdatedEvent& event : context.outdated_replicas) {
    times.insert(event.time);
  }
  for (const ReplicasEvent& event : context.replicas) {
    times.insert(event.time);
  }
  return times;
}

std::vector<Duration> list_recovery_times(const RunContext& context) {
  std::set<Duration> times;
  for (const AppliedFault& applied : context.faults) {
    const FaultKind kind = applied.fault->kind;
    if (kind == kBrainKill || kind == kBrainDrain) {
      times.insert(applied.interval.start);
    } else if (kind == kBrainZombie) {
      times.insert(applied.interval.start + kZombiePause);
    }
    if (!applied.brains.empty() && kind != kClockJump) {
      times.insert(applied.interval.end);
    }
  }
  return {times.begin(), times.end()};
}

}  // namespace

Availability::Availability(const RunContext& context)
    : context_(context), minimum_demand_(context), recovery_times_(list_recovery_times(context)) {
  for (const WorkerFailureEvent& failure : context.worker_failures) {
    if (failure.brain < context.scenario->brains.count) {
      worker_outages_.emplace_back(get_outage_interval(context, failure), failure.brain);
    }
  }
  std::vector<QuorumModel> ledgers;
  for (std::uint32_t site = 0; site < context.scenario->sites.size(); ++site) {
    ledgers.emplace_back(context, site);
  }
  const double brain_capacity_hz = get_brain_capacity_hz(*context.scenario);
  const std::set<Duration> times = list_change_times(context);
  for (auto end = std::next(times.begin()); end != times.end(); ++end) {
    Segment& segment = segments_.emplace_back(Segment{.interval = {*std::prev(end), *end}});
    const std::vector<BrainState> brains = get_brain_states(context, segment.interval.start);
    for (const BrainState& brain : brains) {
      segment.capacity_hz += brain.is_running() ? brain_capacity_hz / brain.slow_factor : 0;
      const double capacity_hz =
          brain.is_reachable() ? get_timely_capacity_hz(*context.scenario, brain.slow_factor) : 0;
      segment.reachable_capacity_hz += capacity_hz;
      segment.has_reachable_brain |= brain.is_reachable();
      segment.worker_capacities_hz.push_back(capacity_hz / context.scenario->brains.worker_count);
      segment.usable_brains.push_back(brain.is_reachable() && brain.slow_factor <= 1);
    }
    for (QuorumModel& ledger : ledgers) {
      segment.site_quorums.push_back(ledger.advance_through(segment.interval, brains));
    }
  }
}

double Availability::get_chunk_capacity(const Interval& interval) const {
  double chunk_count = 0;
  for (const Segment& segment : segments_) {
    chunk_count +=
        segment.capacity_hz * to_seconds(segment.interval.intersect_with(interval).get_length());
  }
  return chunk_count;
}

bool Availability::is_capacity_short(const PowerOnEvent& robot, Duration time) const {
  const Segment& segment = find_segment(time);
  double capacity_hz = segment.reachable_capacity_hz;
  for (const std::uint32_t brain : list_failed_workers(time)) {
    capacity_hz -= segment.worker_capacities_hz[brain];
  }
  if (!context_.has_worker_failures()) {
    capacity_hz -= get_max_failed_worker_count(context_, time) *
                   std::ranges::max(segment.worker_capacities_hz);
  }
  return !segment.has_reachable_brain ||
         std::max(capacity_hz, 0.0) < minimum_demand_.get_required_capacity_hz(time) ||
         minimum_demand_.is_airtime_short(robot, time);
}

bool Availability::is_brain_usable(std::uint32_t brain, Duration time) const {
  const std::vector<bool>& usable_brains = find_segment(time).usable_brains;
  const bool may_have_failed_worker = context_.has_worker_failures()
                                          ? std::ranges::count(list_failed_workers(time), brain) > 0
                                          : get_max_failed_worker_count(context_, time) > 0;
  return brain < usable_brains.size() && usable_brains[brain] && !may_have_failed_worker;
}

std::vector<std::uint32_t> Availability::list_failed_workers(Duration time) const {
  std::vector<std::uint32_t> brains;
  for (const auto& [interval, brain] : worker_outages_) {
    if (interval.contains_time(time) &&
        brains.size() < get_max_failed_worker_count(context_, time)) {
      brains.push_back(brain);
    }
  }
  return brains;
}

bool Availability::has_quorum(std::uint32_t site, Duration time) const {
  const std::vector<bool>& site_quorums = find_segment(time).site_quorums;
  return site < site_quorums.size() && site_quorums[site];
}

const Availability::Segment& Availability::find_segment(Duration time) const {
  return *std::partition_point(segments_.begin(), segments_.end() - 1, [&](const Segment& segment) {
    return segment.interval.end <= time;
  });
}

}  // namespace fleetbrain::sim
