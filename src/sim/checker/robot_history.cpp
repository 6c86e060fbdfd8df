#include "sim/checker/robot_history.h"

#include <tuple>

#include "sim/checker/bad_input_model.h"
#include "sim/checker/cellular_model.h"

namespace fleetbrain::sim {
namespace {

auto tie_vectors(RobotEvents& events) {
  return std::tie(events.power_ons, events.power_offs, events.tick_runs, events.requests,
                  events.replies, events.chunk_replays, events.grants, events.scene_changes,
                  events.roaming_gaps, events.traffic, events.motion, events.tracking,
                  events.chunk_timings, events.trace_reads, events.takeovers, events.frames,
                  events.pictures, events.cellular_traffic, events.journal_losses);
}

template <typename T>
void sort_by_time(std::vector<T>& events) {
  if (!std::ranges::is_sorted(events, {}, &T::time)) {
    std::ranges::stable_sort(events, {}, &T::time);
  }
}

std::uint64_t get_exchange_sequence(const Exchange& exchange) { return exchange.request.sequence; }
Duration get_observation_time(const Exchange& exchange) { return exchange.request.time; }

}  // namespace

void RobotEvents::add_event(const Event& event) {
  std::visit(
      [&]<typename T>(const T& value) {
        if constexpr (requires { value.robot; } && !std::is_same_v<T, ActivityEvent>) {
          std::get<std::vector<T>&>(tie_vectors(*this)).push_back(value);
        }
      },
      event);
}

RobotHistory::RobotHistory(const RunContext& run_context, std::uint32_t robot_index,
                           RobotEvents recorded_events)
    : context(run_context), robot(robot_index), events(std::move(recorded_events)) {
  std::apply([](auto&... vectors) { (sort_by_time(vectors), ...); }, tie_vectors(events));
  identity = events.power_ons.front();
  for (const TickRunEvent& run : events.tick_runs) {
    if (run.epoch > (adoptions_.empty() ? 0 : adoptions_.back().second)) {
      adoptions_.emplace_back(run.time + run.first_lag, run.epoch);
    }
  }
  index_exchanges();
  index_link_faults();
  index_boots();
}

const Exchange* RobotHistory::find_exchange(std::uint64_t sequence) const {
  const auto exchange = std::ranges::lower_bound(exchanges, sequence, {}, get_exchange_sequence);
  return exchange != exchanges.end() && get_exchange_sequence(*exchange) == sequence ? &*exchange
                                                                                     : nullptr;
}

Duration RobotHistory::get_scene_end(const RequestEvent& request) const {
  const auto change = std::ranges::partition_point(events.scene_changes, [&](const auto& event) {
    // A slow clock reads the same in two consecutive nanoseconds, and the request has the first.
    return event.time < request.time ||
           (event.time <= request.time + 1ns && event.scene_version <= request.scene_version);
  });
  return change == events.scene_changes.end() ? kEndOfTime : change->time;
}

std::uint64_t RobotHistory::get_adopted_epoch(Duration time) const {
  const auto next = std::ranges::lower_bound(adoptions_, std::pair(time, std::uint64_t{0}));
  return next == adoptions_.begin() ? 0 : next[-1].second;
}

std::string RobotHistory::get_name() const {
  return qualify_name(*context.scenario, identity.site, std::to_string(identity.robot_id));
}

void RobotHistory::report_violation(Totals& totals, Duration time, const char* promise,
                                    std::string message) const {
  totals.add_violation(
      {.time = time, .promise = promise, .robot = get_name(), .message = std::move(message)});
}

void RobotHistory::index_exchanges() {
  exchanges.reserve(events.requests.size());
  for (const RequestEvent& request : events.requests) {
    exchanges.push_back({request});
  }
  if (!std::ranges::is_sorted(exchanges, {}, get_exchange_sequence)) {
    std::ranges::stable_sort(exchanges, {}, get_exchange_sequence);
  }
  exchanges.erase(std::ranges::unique(exchanges, {}, get_exchange_sequence).begin(),
                  exchanges.end());
  for (const ReplyEvent& reply : events.replies) {
    const Exchange* found = find_exchange(reply.sequence);
    if (found == nullptr || found->request.epoch != reply.epoch) {
      continue;
    }
    Exchange& exchange = exchanges[found - exchanges.data()];
    exchange.has_go_local |= !reply.is_chunk;
    if (reply.is_chunk && !has_timely_chunk(exchange) &&
        (exchange.chunk == nullptr ||
         exchange.is_timely(reply, context.scenario->control.horizon))) {
      exchange.chunk = &reply;
    }
    if (reply.is_chunk && !exchange.chunk_arrival) {
      exchange.chunk_arrival = reply.time;
      const auto replays =
          std::ranges::equal_range(events.chunk_replays, reply.time, {}, &ChunkReplayEvent::time);
      exchange.is_chunk_replayed =
          std::ranges::count(replays, reply.sequence, &ChunkReplayEvent::sequence) > 0;
    }
  }
  for (const ChunkTimingEvent& timing : events.chunk_timings) {
    if (const Exchange* found = find_exchange(timing.sequence)) {
      exchanges[found - exchanges.data()].timing = &timing;
    }
  }
}

Duration RobotHistory::get_quarantine_end(const AppliedFault& bad_input) const {
  // A quarantine is at most the first one's length plus that of all before it, and a robot's
  // earlier faults and one early trial each double it.
  Duration max_length =
      kQuarantineFactor *
      (get_worker_outage(*context.scenario, *bad_input.fault) + context.scenario->control.horizon);
  for (const AppliedFault& applied : context.faults) {
    if (applied.fault->kind == FaultKind::kBadInput && applied.includes_robot(robot)) {
      max_length = std::min<Duration>(
          2 * (max_length + std::min<Duration>(applied.interval.get_length(), 1h)), 1h);
    }
  }
  Duration max_end = bad_input.interval.end + max_length;
  for (const AppliedFault& applied : context.faults) {
    if (applied.fault->kind == FaultKind::kBadInput && applied.includes_robot(robot) &&
        applied.interval.start >= bad_input.interval.end) {
      max_end = std::min(max_end, applied.interval.start);
    }
  }
  // A chunk does not end the quarantine: a restarted brain may not have learned of it yet.
  Duration end = bad_input.interval.end;
  for (const ReplyEvent& reply : events.replies) {
    if (reply.go_local_reason == kQuarantinedReason && reply.time <= max_end) {
      end = std::max(end, reply.time);
    }
  }
  return end;
}

void RobotHistory::index_link_faults() {
  const std::vector<Interval> cellular_outages = list_cellular_outages(context, identity.site);
  const auto add_wifi_gap = [&](const Interval& gap, bool is_outage) {
    wifi_gaps.push_back(gap);
    for (const Interval& cellular_outage : cellular_outages) {
      if (gap.start < cellular_outage.end && cellular_outage.start <= gap.end) {
        link_gaps.push_back(gap.intersect_with(cellular_outage));
        if (is_outage) {
          outages.add_interval(link_gaps.back());
        }
      }
    }
  };
  for (const RoamingGapEvent& gap : events.roaming_gaps) {
    add_wifi_gap({gap.time, gap.time + gap.duration}, /*is_outage=*/false);
  }
  for (const AppliedFault& applied : context.faults) {
    const FaultKind kind = applied.fault->kind;
    const bool is_link_fault = applied.includes_access_point(identity.site, identity.access_point);
    if (is_link_fault && kind == FaultKind::kApOutage) {
      add_wifi_gap(applied.interval, /*is_outage=*/true);
      wifi_outages.add_interval(applied.interval);
    } else if (kind == FaultKind::kBadInput && applied.includes_robot(robot)) {
      bad_input_times.push_back({applied.interval.start, get_quarantine_end(applied)});
    } else if (kind == FaultKind::kBadTasks && applied.fault->defect == TaskDefect::kRefused &&
               applied.fault->site == identity.site) {
      // Only the time of the requests that the policy refused while the robot held a task.
      const Duration period = from_seconds(1 / context.scenario->control.min_rate_hz);
      for (const ReplyEvent& reply : events.replies) {
        const Exchange* exchange = find_exchange(reply.sequence);
        if (reply.go_local_reason == kInputRefusedReason && exchange != nullptr &&
            context.activity.robots.at(robot).find_active_period(exchange->request.time + 1ns) !=
                nullptr) {
          bad_input_times.push_back({reply.time - period, reply.time});
        }
      }
    } else if (is_link_fault ||
               ((kind == FaultKind::kRobotPause || kind == FaultKind::kRobotRevoke ||
                 kind == FaultKind::kRobotTakeover) &&
                applied.includes_robot(robot))) {
      degraded_times.add_interval(applied.interval);
    }
  }
  // The ledger has shown the operator a takeover that the preceding reset brought back. A reset
  // that had ended before the takeover began cannot have done so.
  const auto first_takeover =
      std::ranges::find_if(context.faults, [&](const AppliedFault& applied) {
        return applied.fault->kind == FaultKind::kRobotTakeover && applied.includes_robot(robot);
      });
  for (const TakeoverEvent& event : events.takeovers) {
    std::optional<Duration> reset_time;
    for (const AppliedFault& applied : context.faults) {
      if (is_ledger_reset(*applied.fault) && applied.fault->site == identity.site &&
          applied.interval.start < event.time && first_takeover != context.faults.end() &&
          applied.interval.end > first_takeover->interval.start) {
        reset_time = std::max(reset_time, std::optional(applied.interval.start));
      }
    }
    if (reset_time && event.step == TakeoverStep::kLateRelease) {
      degraded_times.add_interval({*reset_time, event.time});
    }
  }
}

void RobotHistory::index_boots() {
  auto run = events.tick_runs.cbegin();
  for (std::size_t index = 0; index < events.power_ons.size(); ++index) {
    const Duration start = events.power_ons[index].time;
    const Duration next_start =
        index + 1 < events.power_ons.size() ? events.power_ons[index + 1].time : kEndOfTime;
    Boot& boot = boots.emplace_back(Boot{.interval = {start, next_start}});
    Duration next_tick = start;
    // A run outside the powered-on time still joins a boot, so that no tick goes unchecked.
    for (; run != events.tick_runs.end() && run->time < next_start; ++run) {
      const Duration rounding = boot.spans.empty() ? Duration{} : kTickPeriod / 2;
      const std::int64_t skipped_count = (run->time - next_tick + rounding) / kTickPeriod;
      append_skipped_ticks(boot, run->time - skipped_count * kTickPeriod, skipped_count);
      const Exchange* exchange = find_exchange(run->sequence);
      const bool is_cloud =
          (run->epoch != 0 || run->sequence != 0) && !is_hold_of_active_arm(exchange);
      boot.spans.push_back(
          {run->time, run->tick_count, is_cloud, is_cloud ? exchange : nullptr, &*run});
      next_tick = boot.spans.back().get_end();
      if (run->late_count > 0) {
        stalled_times.add_interval({run->time, next_tick});
      }
    }
    boot.interval.end = index < events.power_offs.size()
                            ? events.power_offs[index].time
                            : std::min(next_start, std::max(next_tick, context.measured.end));
    append_skipped_ticks(boot, next_tick, (boot.interval.end - next_tick) / kTickPeriod);
  }
}

bool RobotHistory::is_hold_of_active_arm(const Exchange* exchange) const {
  return exchange != nullptr && exchange->is_hold() &&
         context.activity.robots.at(robot).find_active_period(exchange->request.time) != nullptr;
}

void RobotHistory::append_skipped_ticks(Boot& boot, Duration start, std::int64_t tick_count) {
  stalled_times.add_interval({start, start + tick_count * kTickPeriod});
  for (std::int64_t index = 0; index < tick_count; ++index) {
    const Duration time = start + index * kTickPeriod;
    const Exchange* exchange = find_covering_chunk(boot, time);
    if (index == 0 || boot.spans.back().exchange != exchange) {
      boot.spans.push_back({time, 0, exchange != nullptr, exchange});
    }
    ++boot.spans.back().tick_count;
  }
}

const Exchange* RobotHistory::find_covering_chunk(const Boot& boot, Duration time) const {
  const Duration min_observation_time =
      std::max(boot.interval.start, time - context.scenario->control.horizon + 1ns);
  auto exchange = std::ranges::upper_bound(exchanges, time, {}, get_observation_time);
  while (exchange != exchanges.begin() && (--exchange)->request.time >= min_observation_time) {
    // A robot discards every copy of a chunk after the first.
    if (has_timely_chunk(*exchange) && exchange->chunk->time == exchange->chunk_arrival &&
        exchange->get_start_time(*exchange->chunk) <= time &&
        exchange->request.epoch >= get_adopted_epoch(time) &&
        time < get_scene_end(exchange->request)) {
      return is_hold_of_active_arm(&*exchange) ? nullptr : &*exchange;
    }
  }
  return nullptr;
}

}  // namespace fleetbrain::sim
