#include <set>

#include "sim/checker/robot_checks.h"

namespace fleetbrain::sim {
namespace {

constexpr Duration kBystanderTimeBefore = 5s;
constexpr Duration kBystanderTimeAfter = 2s;

bool is_first_copy_late(const RobotHistory& robot, const Exchange& exchange) {
  return !robot.has_timely_chunk(exchange) || exchange.chunk->time != exchange.chunk_arrival;
}

// Counts a chunk for P5, unless a replay or the robot's side explains a delay.
void count_lateness(const RobotHistory& robot, const Exchange& exchange, Totals& totals) {
  const Interval round_trip{exchange.request.time, *exchange.chunk_arrival + 1ns};
  if (exchange.is_chunk_replayed || robot.degraded_times.overlaps_with(round_trip) ||
      robot.stalled_times.overlaps_with(round_trip)) {
    return;
  }
  const std::int64_t window = (round_trip.end - robot.context.warmup_start) / kLatenessWindow;
  Lateness& lateness = totals.lateness[{exchange.request.brain, window}];
  ++lateness.chunk_count;
  lateness.late_count += is_first_copy_late(robot, exchange) ? 1 : 0;
}

void measure_exchange(const RobotHistory& robot, const Exchange& exchange, Totals& totals) {
  const Duration time = exchange.request.time;
  TimeBin& bin = totals.get_bin(time);
  ++bin.counters.requests;
  bin.counters.go_locals += exchange.has_go_local ? 1 : 0;
  if (!exchange.chunk_arrival) {
    bin.counters.unanswered_requests += exchange.has_go_local ? 0 : 1;
    return;
  }
  ++bin.counters.arrived_chunks;
  bin.counters.late_chunks += is_first_copy_late(robot, exchange) ? 1 : 0;
  count_lateness(robot, exchange, totals);
  if (robot.context.measured.contains_time(time)) {
    bin.latency.add_sample(*exchange.chunk_arrival - time);
    totals.latency.add_sample(*exchange.chunk_arrival - time);
  }
}

void add_latencies(const RobotHistory& robot, const Interval& interval, Histogram& histogram) {
  auto exchange = std::ranges::partition_point(
      robot.exchanges, [&](const Exchange& other) { return other.request.time < interval.start; });
  for (; exchange != robot.exchanges.end() && exchange->request.time < interval.end; ++exchange) {
    if (exchange->chunk_arrival) {
      histogram.add_sample(*exchange->chunk_arrival - exchange->request.time);
    }
  }
}

void measure_bystander(const RobotHistory& robot, Totals& totals) {
  for (std::size_t index = 0; index < robot.context.faults.size(); ++index) {
    const AppliedFault& applied = robot.context.faults[index];
    const Interval before{applied.interval.start - kBystanderTimeBefore, applied.interval.start};
    const Interval after{applied.interval.end, applied.interval.end + kBystanderTimeAfter};
    if (applied.fault->kind == FaultKind::kApOutage &&
        !robot.wifi_outages.overlaps_with({before.start, after.end})) {
      add_latencies(robot, before, totals.bystanders[index].before);
      add_latencies(robot, after, totals.bystanders[index].after);
    }
  }
}

void count_fenced_chunks(const RobotHistory& robot, Totals& totals) {
  std::set<std::pair<std::uint64_t, std::uint64_t>> counted_chunks;
  for (const ReplyEvent& reply : robot.events.replies) {
    if (reply.is_chunk && reply.epoch < robot.get_adopted_epoch(reply.time) &&
        counted_chunks.emplace(reply.sequence, reply.epoch).second) {
      ++totals.get_bin(reply.time).counters.fenced_chunks;
    }
  }
}

void count_traffic(const RobotHistory& robot, Totals& totals) {
  const auto add_bytes = [&](const auto& event, std::uint64_t byte_count,
                             std::uint64_t Counters::*counter) {
    const Interval interval{event.time, event.time + std::max(event.duration, Duration{1})};
    const Interval measured = interval.intersect_with(robot.context.measured);
    const double fraction = to_seconds(measured.get_length()) / to_seconds(interval.get_length());
    totals.get_bin(measured.start).counters.*counter +=
        std::llround(fraction * static_cast<double>(byte_count));
  };
  for (const TrafficEvent& event : robot.events.traffic) {
    add_bytes(event, event.uplink_bytes, &Counters::uplink_bytes);
    add_bytes(event, event.downlink_bytes, &Counters::downlink_bytes);
  }
  for (const CellularTrafficEvent& event : robot.events.cellular_traffic) {
    add_bytes(event, event.bytes, &Counters::cellular_bytes);
  }
}

}  // namespace

void measure_exchanges(const RobotHistory& robot, Totals& totals) {
  for (const Exchange& exchange : robot.exchanges) {
    measure_exchange(robot, exchange, totals);
  }
  measure_bystander(robot, totals);
  count_fenced_chunks(robot, totals);
  count_traffic(robot, totals);
}

}  // namespace fleetbrain::sim
