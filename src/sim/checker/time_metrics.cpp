#include "sim/checker/robot_checks.h"

namespace fleetbrain::sim {
namespace {

class TimeMeter {
 public:
  TimeMeter(const RobotHistory& robot, TimeBudgetTotals& budget) : robot_(robot), budget_(budget) {}

  void measure_boot(const Boot& boot) {
    measure_chunks(boot);
    measure_fallbacks(boot);
    const std::vector<GrantEvent>& grants = robot_.events.grants;
    const auto grant = std::ranges::lower_bound(grants, boot.interval.start, {}, &GrantEvent::time);
    const Duration grant_time = grant == grants.end() ? kEndOfTime : grant->time;
    add_sample(TimePart::kFirstGrant,
               std::min(grant_time, boot.interval.end) - boot.interval.start);
    measure_wait(TimePart::kFirstChunk, boot, boot.interval.start);
    for (const AppliedFault& applied : robot_.context.faults) {
      if (applied.fault->kind == FaultKind::kApOutage &&
          applied.includes_access_point(robot_.identity.site, robot_.identity.access_point) &&
          boot.interval.contains_time(applied.interval.end)) {
        measure_wait(TimePart::kLinkRecovery, boot, applied.interval.end);
      }
    }
  }

  void finish_robot() { budget_.add_robot_latencies(name_, latencies_); }

 private:
  void add_sample(TimePart part, Duration duration) { budget_.add_sample(part, duration, name_); }

  void add_chunk_parts(const ChunkTimingEvent& timing, std::uint32_t brain) {
    if (std::exchange(brain_, brain) != brain) {
      exchange_name_ = name_ + " on " + format_brain_name(brain);
    }
    for (std::size_t index = 0; index < timing.parts_us.size(); ++index) {
      budget_.add_sample(static_cast<TimePart>(index), 1us * timing.parts_us[index],
                         exchange_name_);
    }
  }

  // Until the first chunk that the robot requests from `start` on, or until its power-off.
  void measure_wait(TimePart part, const Boot& boot, Duration start) {
    const auto span = std::ranges::find_if(boot.spans, [&](const TickSpan& other) {
      return other.exchange != nullptr && other.exchange->request.time >= start;
    });
    add_sample(part, (span == boot.spans.end() ? boot.interval.end : span->start) - start);
  }

  void measure_chunks(const Boot& boot) {
    const RobotActivity& activity = robot_.context.activity.robots.at(robot_.robot);
    const TickSpan* previous = nullptr;
    const ActivePeriod* previous_period = nullptr;
    for (const TickSpan& span : boot.spans) {
      const Exchange* exchange = span.exchange;
      if (exchange == nullptr || !exchange->chunk_arrival ||
          (previous != nullptr && previous->exchange == exchange)) {
        continue;
      }
      const RequestEvent& request = exchange->request;
      const ActivePeriod* period = activity.find_active_period(request.time);
      const Duration latency = *exchange->chunk_arrival - request.time;
      const bool is_measured = robot_.context.measured.contains_time(request.time);
      const bool is_ranked = is_measured && !exchange->is_hold();
      budget_.add_brain_chunk(request.brain, span.start,
                              is_ranked ? std::optional(latency) : std::nullopt);
      if (is_ranked) {
        latencies_.add_sample(latency);
      }
      if (is_measured) {
        add_sample(period != nullptr ? TimePart::kActiveLatency : TimePart::kIdleLatency, latency);
        add_sample(period != nullptr ? TimePart::kActiveStartWait : TimePart::kIdleStartWait,
                   span.start - *exchange->chunk_arrival);
      }
      if (is_measured && period != nullptr && exchange->timing != nullptr) {
        add_chunk_parts(*exchange->timing, request.brain);
      }
      if (is_measured && period != nullptr && period == previous_period) {
        add_sample(TimePart::kActiveChunkInterval, span.start - previous->start);
      }
      previous = &span;
      previous_period = period;
    }
  }

  void measure_fallbacks(const Boot& boot) {
    for (auto span = boot.spans.begin(); span != boot.spans.end();) {
      const auto end = std::find_if(span, boot.spans.end(), std::mem_fn(&TickSpan::is_cloud));
      if (end != span && robot_.context.measured.contains_time(span->start)) {
        add_sample(TimePart::kFallback, end[-1].get_end() - span->start);
      }
      span = std::max(end, span + 1);
    }
  }

  const RobotHistory& robot_;
  TimeBudgetTotals& budget_;
  std::string name_ = robot_.get_name();
  std::optional<std::uint32_t> brain_;  // Of exchange_name_.
  std::string exchange_name_;
  CoarseHistogram latencies_;
};

}  // namespace

void measure_time_budget(const RobotHistory& robot, Totals& totals) {
  TimeMeter meter(robot, totals.time_budget);
  for (const Boot& boot : robot.boots) {
    meter.measure_boot(boot);
  }
  meter.finish_robot();
}

}  // namespace fleetbrain::sim
