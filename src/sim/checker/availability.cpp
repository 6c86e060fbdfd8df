#include "sim/checker/availability.h"

#include <ranges>
#include <set>

#include "sim/checker/bad_input_model.h"

namespace fleetbrain::sim {
namespace {

using enum FaultKind;

// A sync then takes about a second, and a boot needs several in a row.
constexpr double kStalledDiskFactor = 1000;
// The time that a site may take, besides the start delay, to get further brains.
constexpr Duration kScalingAllowance = 10s;
// The UDP payload of a full fragment of a request.
constexpr std::uint32_t kFragmentPacketBytes = 1232;
constexpr Duration kShortageSampleInterval = 50ms;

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
  std::vector<BrainState> brains;
  brains.reserve(context.brains.size());
  for (const BrainRecord& record : context.brains) {
    brains.push_back({.is_stopped = time < record.ready_time || time >= record.removal_time});
  }
  for (const AppliedFault& applied : context.faults) {
    if (!applied.interval.contains_time(time)) {
      continue;
    }
    for (const std::uint32_t brain : applied.brains) {
      apply_fault(applied, time, brains[brain]);
    }
    for (std::uint32_t brain = 0; applied.fault->kind == kWanOutage && brain < brains.size();
         ++brain) {
      if (context.get_zone(brain) == applied.fault->zone) {
        brains[brain].partitions.push_back(&applied);
      }
    }
  }
  return brains;
}

// A chunk starts at most half a horizon after its observation, and a request waits for the next
// worker to finish. A slowed brain can use only the batch sizes that fit.
double get_timely_capacity_hz(const Scenario& scenario, std::uint32_t zone, double slow_factor) {
  if (slow_factor <= 1) {
    return get_brain_capacity_hz(scenario, zone) / slow_factor;
  }
  const std::uint32_t worker_count = get_worker_count(scenario, zone);
  double capacity_hz = 0;
  for (std::uint32_t size = scenario.policy.max_batch; size > 0; --size) {
    const Duration batch_time = scale_duration(
        scenario.policy.get_mean_batch_time(size, scenario.control.min_rate_hz), slow_factor);
    const Duration wait_time = size > 1 ? batch_time / worker_count : Duration{};
    if (wait_time + batch_time <= scenario.control.horizon / 2) {
      capacity_hz = std::max(capacity_hz,
                             worker_count * size / to_seconds(std::max<Duration>(batch_time, 1us)));
    }
  }
  // The decoders do not slow down, but can still be the limit.
  return std::min(capacity_hz, get_brain_capacity_hz(scenario, zone));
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

std::set<Duration> list_change_times(const RunContext& context) {
  std::set<Duration> times{-kEndOfTime, kEndOfTime};
  for (const AppliedFault& applied : context.faults) {
    times.insert({applied.interval.start, applied.interval.end});
    if (applied.fault->kind == kBrainZombie) {
      times.insert(applied.interval.start + kZombiePause);
    }
  }
  for (const BrainRecord& brain : context.brains) {
    times.insert({brain.start_time, brain.ready_time, brain.removal_time});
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
    if (stops_processes(*applied.fault)) {
      times.insert({applied.interval.start, applied.interval.start + applied.fault->notice});
    } else if (kind == kBrainZombie) {
      times.insert(applied.interval.start + kZombiePause);
    }
    if ((!applied.brains.empty() && kind != kClockJump) || is_wan_fault(*applied.fault)) {
      times.insert(applied.interval.end);
    }
  }
  for (const BrainRecord& brain : context.brains) {
    if (brain.removal_time != kEndOfTime) {
      times.insert(brain.removal_time);
    }
  }
  return {times.begin(), times.end()};
}

// In the order of their starts.
std::vector<const Fault*> list_active_faults(const RunContext& context, Duration time) {
  std::multimap<Duration, const Fault*> faults_by_start;
  for (const AppliedFault& applied : context.faults) {
    if (applied.interval.contains_time(time)) {
      faults_by_start.emplace(applied.interval.start, applied.fault);
    }
  }
  const auto faults = std::views::values(faults_by_start);
  return {faults.begin(), faults.end()};
}

}  // namespace

Availability::Availability(const RunContext& context)
    : context_(context), minimum_demand_(context), recovery_times_(list_recovery_times(context)) {
  for (const WorkerFailureEvent& failure : context.worker_failures) {
    if (failure.brain < context.brains.size()) {
      worker_outages_.emplace_back(get_outage_interval(context, failure), failure.brain);
    }
  }
  std::vector<QuorumModel> ledgers;
  for (std::uint32_t site = 0; site < context.scenario->sites.size(); ++site) {
    ledgers.emplace_back(context, site);
  }
  const std::set<Duration> times = list_change_times(context);
  for (auto end = std::next(times.begin()); end != times.end(); ++end) {
    const std::vector<BrainState> brains = get_brain_states(context, *std::prev(end));
    Segment& segment = segments_.emplace_back(make_segment({*std::prev(end), *end}, brains));
    for (QuorumModel& ledger : ledgers) {
      segment.site_quorums.push_back(ledger.advance_through(segment.interval, brains));
    }
  }
  overdue_shortages_.resize(segments_.front().zones.size());
  for (std::uint32_t zone = 0; zone < overdue_shortages_.size(); ++zone) {
    (is_common_zone(*context.scenario, zone) ? common_zones_ : home_zones_).push_back(zone);
  }
  if (has_autoscaler(*context.scenario)) {
    for (const std::uint32_t zone : home_zones_) {
      find_overdue_shortages(zone);
    }
  }
}

Availability::Segment Availability::make_segment(const Interval& interval,
                                                 const std::vector<BrainState>& brains) const {
  const Scenario& scenario = *context_.scenario;
  const std::vector<ZoneSettings> zones = list_zones(scenario);
  Segment segment{.interval = interval, .zones = std::vector<ZoneState>(zones.size())};
  std::vector<std::uint32_t> brain_counts(zones.size());
  for (std::uint32_t index = 0; index < brains.size(); ++index) {
    const BrainState& brain = brains[index];
    const BrainRecord& record = context_.brains[index];
    ZoneState& zone = segment.zones[record.zone];
    brain_counts[record.zone] +=
        Interval{record.start_time, record.removal_time}.contains_time(interval.start) ? 1 : 0;
    if (!context_.is_pool_brain(index)) {
      segment.worker_capacities_hz.push_back(0);
      segment.usable_brains.push_back(false);
      continue;
    }
    segment.capacity_hz +=
        brain.is_running() ? get_brain_capacity_hz(scenario, record.zone) / brain.slow_factor : 0;
    const double capacity_hz =
        brain.is_reachable() ? get_timely_capacity_hz(scenario, record.zone, brain.slow_factor) : 0;
    zone.reachable_capacity_hz += capacity_hz;
    zone.has_reachable_brain |= brain.is_reachable();
    segment.worker_capacities_hz.push_back(capacity_hz / get_worker_count(scenario, record.zone));
    segment.usable_brains.push_back(brain.is_reachable() && brain.slow_factor <= 1);
  }
  const std::vector<const Fault*> faults = list_active_faults(context_, interval.start);
  for (std::uint32_t zone = 0; zone < zones.size(); ++zone) {
    segment.zones[zone].link = apply_wan_faults(scenario, zone, faults);
    segment.zones[zone].can_start_brains =
        zones[zone].pool == context_.pool && brain_counts[zone] < zones[zone].max_brain_count &&
        std::ranges::none_of(faults, [&](const Fault* fault) {
          return fault->kind == kZoneStockout && fault->zone == zone;
        });
  }
  return segment;
}

bool Availability::has_path(const Segment& segment, std::uint32_t home_zone,
                            std::uint32_t zone) const {
  const ControlSettings& control = context_.scenario->control;
  const auto carries_requests = [&](const std::optional<WanSettings>& link) {
    return link && link->loss < 1 &&
           (link->max_packet_bytes == 0 ||
            link->max_packet_bytes >=
                std::min(control.get_min_observation_bytes(), kFragmentPacketBytes));
  };
  const std::optional<WanSettings>& first = segment.zones[home_zone].link;
  const std::optional<WanSettings>& second = segment.zones[zone].link;
  return zone == home_zone || (carries_requests(first) && carries_requests(second) &&
                               2 * (first->delay + second->delay) < control.horizon / 2);
}

double Availability::get_zone_capacity_hz(const Segment& segment, std::uint32_t zone,
                                          Duration time) const {
  double capacity_hz = segment.zones[zone].reachable_capacity_hz;
  for (const std::uint32_t brain : list_failed_workers(time)) {
    capacity_hz -= context_.get_zone(brain) == zone ? segment.worker_capacities_hz[brain] : 0;
  }
  if (!context_.has_worker_failures()) {
    capacity_hz -= get_max_failed_worker_count(context_, time) *
                   std::ranges::max(segment.worker_capacities_hz);
  }
  return std::max(capacity_hz, 0.0);
}

// The demand that a home zone cannot carry goes to the common zones, as does that of all others.
bool Availability::are_workers_short(std::uint32_t home_zone, Duration time) const {
  const Segment& segment = find_segment(time);
  const auto get_overflow_hz = [&](std::uint32_t zone) {
    return std::max(0.0, minimum_demand_.get_required_capacity_hz(zone, time) -
                             get_zone_capacity_hz(segment, zone, time));
  };
  const auto is_shared_with = [&](std::uint32_t other_home_zone) {
    return std::ranges::any_of(common_zones_, [&](std::uint32_t zone) {
      return segment.zones[zone].has_reachable_brain && has_path(segment, home_zone, zone) &&
             has_path(segment, other_home_zone, zone);
    });
  };
  const bool has_overflow = get_overflow_hz(home_zone) > 0;
  if (!has_overflow && segment.zones[home_zone].has_reachable_brain) {
    return false;
  }
  if (!is_shared_with(home_zone)) {
    return true;
  }
  double spare_hz = 0;
  for (const std::uint32_t zone : common_zones_) {
    spare_hz += has_path(segment, home_zone, zone) ? get_zone_capacity_hz(segment, zone, time) : 0;
  }
  for (const std::uint32_t zone : home_zones_) {
    spare_hz -= is_shared_with(zone) ? get_overflow_hz(zone) : 0;
  }
  return spare_hz < 0;
}

void Availability::find_overdue_shortages(std::uint32_t home_zone) {
  std::map<std::uint32_t, Duration> start_times;  // By the zone that can end the shortage.
  for (Duration time = context_.warmup_start; time < context_.get_end_time();
       time += kShortageSampleInterval) {
    const Segment& segment = find_segment(time);
    const bool is_short = are_workers_short(home_zone, time);
    for (const std::uint32_t zone : common_zones_) {
      if (!is_short || !segment.zones[zone].can_start_brains ||
          !has_path(segment, home_zone, zone)) {
        start_times.erase(zone);
      } else if (time >= start_times.try_emplace(zone, time).first->second +
                             context_.scenario->zones[zone].start_delay + kScalingAllowance) {
        overdue_shortages_[home_zone].add_interval({time, time + kShortageSampleInterval});
      }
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
  const std::uint32_t home_zone = context_.get_home_zone(robot.site);
  return (are_workers_short(home_zone, time) &&
          !overdue_shortages_[home_zone].contains_time(time)) ||
         minimum_demand_.is_airtime_short(robot, time);
}

bool Availability::is_brain_usable(std::uint32_t site, std::uint32_t brain, Duration time) const {
  const Segment& segment = find_segment(time);
  const bool may_have_failed_worker = context_.has_worker_failures()
                                          ? std::ranges::count(list_failed_workers(time), brain) > 0
                                          : get_max_failed_worker_count(context_, time) > 0;
  return brain < segment.usable_brains.size() && segment.usable_brains[brain] &&
         !may_have_failed_worker &&
         has_path(segment, context_.get_home_zone(site), context_.get_zone(brain));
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
