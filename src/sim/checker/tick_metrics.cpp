#include "sim/checker/robot_checks.h"

namespace fleetbrain::sim {
namespace {

constexpr double kGracePeriodCount = 2.5;
constexpr Duration kPowerOnExcuse = 2s;

class TickClassifier {
 public:
  TickClassifier(const RobotHistory& robot, Totals& totals)
      : robot_(robot),
        activity_(robot.context.activity.robots.at(robot.robot)),
        totals_(totals),
        active_counters_(totals.active_counters[robot.identity.site]) {
    const ControlSettings& control = robot.context.scenario->control;
    // The excused intervals include their ends.
    const Duration grace = from_seconds(kGracePeriodCount / control.rate_hz);
    for (const Interval& gap : robot.link_gaps) {
      link_excuses_.add_interval({gap.start + control.horizon - grace, gap.end + grace + 1ns});
    }
    for (const Interval& interval : robot.bad_input_times) {
      bad_input_times_.add_interval({interval.start, interval.end + control.horizon});
    }
    for (const SceneChangeEvent& change : robot.events.scene_changes) {
      scene_excuses_.add_interval({change.time, change.time + grace + 1ns});
    }
  }

  void count_boot(const Boot& boot) {
    bool follows_cloud = false;
    for (const TickSpan& span : boot.spans) {
      if (span.is_cloud && span.run != nullptr) {
        count_chunk(*span.run, span.exchange);
      }
      count_span(boot, span, follows_cloud);
      follows_cloud = span.is_cloud;
    }
  }

  [[nodiscard]] std::uint64_t get_avoidable_count() const { return avoidable_count_; }

 private:
  using Counter = std::uint64_t Counters::*;

  void count_chunk_demand(const TickRunEvent& run, const RequestEvent& request) {
    ActiveTotals& active = totals_.active;
    const bool is_active = activity_.find_active_period(request.time) != nullptr;
    if (is_active && robot_.context.measured.contains_time(run.time)) {
      ++active_counters_.chunks_run;
      const RunContext& context = robot_.context;
      active_counters_.home_chunks_run +=
          context.get_zone(request.brain) == context.get_home_zone(robot_.identity.site) ? 1 : 0;
      active_counters_.chunks_run_in_outage += robot_.outages.contains_time(run.time) ? 1 : 0;
    }
    if (robot_.context.measured.contains_time(request.time)) {
      totals_.observation_bytes.add_sample(request.observation_bytes);
      if (is_active) {
        active.observation_bytes.add_sample(request.observation_bytes);
      }
    }
  }

  void count_chunk(const TickRunEvent& run, const Exchange* exchange) {
    Counters& counters = totals_.get_bin(run.time).counters;
    if (run.sequence != last_sequence_) {
      ++counters.chunks_run;
      counters.chunks_run_in_outage += robot_.outages.contains_time(run.time) ? 1 : 0;
      if (exchange != nullptr) {
        counters.held_chunks_run += exchange->is_hold() ? 1 : 0;
        count_chunk_demand(run, exchange->request);
      }
    }
    counters.adoptions += max_epoch_ != 0 && run.epoch > max_epoch_ ? 1 : 0;
    last_sequence_ = run.sequence;
    max_epoch_ = std::max(max_epoch_, run.epoch);
  }

  void count_span(const Boot& boot, const TickSpan& span, bool follows_cloud) {
    const Interval interval = robot_.context.measured.intersect_with({span.start, span.get_end()});
    const bool may_be_in_outage = robot_.outages.overlaps_with(interval);
    // The history does not say which ticks of a run were late: they count as its first ones.
    const Duration late_end =
        span.run == nullptr ? kEndOfTime : span.start + span.run->late_count * kTickPeriod;
    const std::int64_t first_index =
        (interval.start - span.start + kTickPeriod - 1ns) / kTickPeriod;
    for (Duration time = span.start + first_index * kTickPeriod; time < interval.end;
         time += kTickPeriod) {
      Counters& counters = totals_.get_bin(time).counters;
      if (bad_input_times_.contains_time(time)) {
        ++counters.quarantined_ticks;
        continue;
      }
      const ActivePeriod* period = activity_.find_active_period(time);
      const auto count_tick = [&](Counter counter) {
        ++(counters.*counter);
        active_counters_.*counter += period != nullptr ? 1 : 0;
      };
      count_tick(&Counters::ticks);
      counters.late_ticks += time < late_end ? 1 : 0;
      if (may_be_in_outage && robot_.outages.contains_time(time)) {
        count_tick(&Counters::outage_ticks);
      }
      if (span.exchange != nullptr) {
        totals_.plan_age.add_sample(time - span.exchange->request.time);
        if (period != nullptr) {
          totals_.active.plan_age.add_sample(
              time - std::max(span.exchange->request.time, period->interval.start));
        }
      } else if (!span.is_cloud) {
        // The cause of a fallback can lie between a tick's scheduled time and its clock reading.
        const Duration lag = time == span.start && span.run != nullptr ? span.run->first_lag : 0ns;
        const Counter cause = classify_fallback(boot, time + lag);
        count_tick(cause);
        if (cause == &Counters::avoidable_ticks) {
          ++avoidable_count_;
          counters.mode_switches += follows_cloud && time == span.start ? 1 : 0;
        }
      }
    }
  }

  [[nodiscard]] Counter classify_fallback(const Boot& boot, Duration time) const {
    if (time <= boot.interval.start + kPowerOnExcuse) {
      return &Counters::power_on_ticks;
    }
    if (link_excuses_.contains_time(time)) {
      return &Counters::link_ticks;
    }
    return scene_excuses_.contains_time(time) ? &Counters::scene_ticks : &Counters::avoidable_ticks;
  }

  const RobotHistory& robot_;
  const RobotActivity& activity_;
  Totals& totals_;
  Counters& active_counters_;
  IntervalSet link_excuses_;
  IntervalSet scene_excuses_;
  IntervalSet bad_input_times_;
  std::uint64_t last_sequence_ = 0;
  std::uint64_t max_epoch_ = 0;
  std::uint64_t avoidable_count_ = 0;
};

// A hold that no cloud tick ends lasts until the power-off.
void measure_scene_holds(const RobotHistory& robot, const Boot& boot, Totals& totals) {
  const Interval interval = robot.context.measured.intersect_with(boot.interval);
  auto span = boot.spans.begin();
  for (const SceneChangeEvent& change : robot.events.scene_changes) {
    if (interval.contains_time(change.time)) {
      span = std::find_if(span, boot.spans.end(), [&](const TickSpan& other) {
        return other.is_cloud && other.start >= change.time;
      });
      totals.scene_hold.add_sample((span == boot.spans.end() ? boot.interval.end : span->start) -
                                   change.time);
    }
  }
}

}  // namespace

void measure_ticks(const RobotHistory& robot, Totals& totals) {
  TickClassifier classifier(robot, totals);
  for (const Boot& boot : robot.boots) {
    classifier.count_boot(boot);
    measure_scene_holds(robot, boot, totals);
  }
  if (classifier.get_avoidable_count() > 0) {
    totals.avoidable_ticks_by_robot.emplace_back(classifier.get_avoidable_count(),
                                                 robot.get_name());
  }
  for (const TrackingEvent& event : robot.events.tracking) {
    Counters& counters = totals.get_bin(event.time + event.duration / 2).counters;
    counters.moving_ticks += event.moving_tick_count;
    counters.off_plan_ticks += event.off_plan_tick_count;
  }
  for (const MotionEvent& event : robot.events.motion) {
    // An event follows the ticks that it summarizes.
    if (event.time >= robot.context.measured.start) {
      MotionPeaks& peaks = totals.motion[static_cast<std::size_t>(event.transition)];
      peaks = {std::max(peaks.position_jump_ratio, event.position_jump_ratio),
               std::max(peaks.acceleration_ratio, event.acceleration_ratio)};
    }
  }
}

}  // namespace fleetbrain::sim
