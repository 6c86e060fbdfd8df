#include "sim/checker/robot_checks.h"

namespace fleetbrain::sim {
namespace {

constexpr double kGracePeriodCount = 2.5;
constexpr Duration kPowerOnExcuse = 2s;

class TickClassifier {
 public:
  TickClassifier(const RobotHistory& robot, Totals& totals) : robot_(robot), totals_(totals) {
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
        count_chunk(*span.run);
      }
      count_span(boot, span, follows_cloud);
      follows_cloud = span.is_cloud;
    }
  }

  [[nodiscard]] std::uint64_t get_avoidable_count() const { return avoidable_count_; }

 private:
  void count_chunk(const TickRunEvent& run) {
    Counters& counters = totals_.get_bin(run.time).counters;
    if (run.sequence != last_sequence_) {
      ++counters.chunks_run;
      counters.chunks_run_in_outage += robot_.outages.contains_time(run.time) ? 1 : 0;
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
      if (bad_input_times_.contains_time(time)) {
        continue;
      }
      Counters& counters = totals_.get_bin(time).counters;
      ++counters.ticks;
      counters.late_ticks += time < late_end ? 1 : 0;
      counters.outage_ticks += may_be_in_outage && robot_.outages.contains_time(time) ? 1 : 0;
      if (span.exchange != nullptr) {
        totals_.plan_age.add_sample(time - span.exchange->request.time);
      } else if (!span.is_cloud) {
        // The cause of a fallback can lie between a tick's scheduled time and its clock reading.
        const Duration lag = time == span.start && span.run != nullptr ? span.run->first_lag : 0ns;
        count_fallback(boot, time + lag, follows_cloud && time == span.start, counters);
      }
    }
  }

  void count_fallback(const Boot& boot, Duration time, bool is_switch, Counters& counters) {
    if (time <= boot.interval.start + kPowerOnExcuse) {
      ++counters.power_on_ticks;
    } else if (link_excuses_.contains_time(time)) {
      ++counters.link_ticks;
    } else if (scene_excuses_.contains_time(time)) {
      ++counters.scene_ticks;
    } else {
      ++counters.avoidable_ticks;
      ++avoidable_count_;
      counters.mode_switches += is_switch ? 1 : 0;
    }
  }

  const RobotHistory& robot_;
  Totals& totals_;
  IntervalSet link_excuses_;
  IntervalSet scene_excuses_;
  IntervalSet bad_input_times_;
  std::uint64_t last_sequence_ = 0;
  std::uint64_t max_epoch_ = 0;
  std::uint64_t avoidable_count_ = 0;
};

}  // namespace

void measure_ticks(const RobotHistory& robot, Totals& totals) {
  TickClassifier classifier(robot, totals);
  for (const Boot& boot : robot.boots) {
    classifier.count_boot(boot);
  }
  if (classifier.get_avoidable_count() > 0) {
    totals.avoidable_ticks_by_robot.emplace_back(classifier.get_avoidable_count(),
                                                 robot.get_name());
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
