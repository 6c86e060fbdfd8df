#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "sim/checker/histogram.h"
#include "sim/checker/report.h"
#include "sim/checker/run_context.h"
#include "sim/checker/time_budget.h"

namespace fleetbrain::sim {

// Integers, so that sums do not depend on the order of the shards.
struct Counters {
  std::uint64_t ticks = 0;
  std::uint64_t late_ticks = 0;
  std::uint64_t avoidable_ticks = 0;
  std::uint64_t link_ticks = 0;
  std::uint64_t scene_ticks = 0;
  std::uint64_t power_on_ticks = 0;
  std::uint64_t outage_ticks = 0;       // Of either mode.
  std::uint64_t quarantined_ticks = 0;  // Not part of `ticks`.
  std::uint64_t moving_ticks = 0;
  std::uint64_t off_plan_ticks = 0;
  std::uint64_t mode_switches = 0;
  std::uint64_t chunks_run = 0;
  std::uint64_t chunks_run_in_outage = 0;
  std::uint64_t held_chunks_run = 0;
  std::uint64_t home_chunks_run = 0;  // Only in the counters of active arms.
  std::uint64_t adoptions = 0;
  std::uint64_t requests = 0;
  std::uint64_t unanswered_requests = 0;
  std::uint64_t arrived_chunks = 0;
  std::uint64_t late_chunks = 0;
  std::uint64_t fenced_chunks = 0;
  std::uint64_t go_locals = 0;
  std::uint64_t uplink_bytes = 0;
  std::uint64_t downlink_bytes = 0;
  std::uint64_t cellular_bytes = 0;
  std::uint64_t picks = 0;

  Counters& operator+=(const Counters& other);
};
BOOST_DESCRIBE_STRUCT(Counters, (),
                      (ticks, late_ticks, avoidable_ticks, link_ticks, scene_ticks, power_on_ticks,
                       outage_ticks, quarantined_ticks, moving_ticks, off_plan_ticks, mode_switches,
                       chunks_run, chunks_run_in_outage, held_chunks_run, home_chunks_run,
                       adoptions, requests, unanswered_requests, arrived_chunks, late_chunks,
                       fenced_chunks, go_locals, uplink_bytes, downlink_bytes, cellular_bytes,
                       picks))

// Over the whole run.
struct FleetCounters {
  std::uint64_t violations = 0;
  std::uint64_t robots = 0;
  std::uint64_t tasks_accepted = 0;
  std::uint64_t tasks_refused = 0;
  std::uint64_t tasks_lost = 0;
  std::uint64_t tasks_unfinished = 0;
  std::uint64_t unpinned_tasks = 0;
  std::uint64_t picked_unpinned_tasks = 0;
  std::uint64_t picks_physical = 0;
  std::uint64_t picks_saved = 0;
  std::uint64_t picks_in_doubt = 0;
  // Evenly spaced instants of the robots' powered-on, measured time.
  std::uint64_t p4_samples = 0;
  std::uint64_t p4_suspended_samples = 0;
};
BOOST_DESCRIBE_STRUCT(FleetCounters, (),
                      (violations, robots, tasks_accepted, tasks_refused, tasks_lost,
                       tasks_unfinished, unpinned_tasks, picked_unpinned_tasks, picks_physical,
                       picks_saved, picks_in_doubt, p4_samples, p4_suspended_samples))

struct TimeBin {
  Counters counters;
  CoarseHistogram latency;
};

// Of the measured time in which arms were active.
struct ActiveTotals {
  Histogram plan_age;
  Histogram observation_bytes;
};
BOOST_DESCRIBE_STRUCT(ActiveTotals, (), (plan_age, observation_bytes))

struct BystanderLatency {
  Histogram before;
  Histogram after;
};

struct MotionPeaks {
  double position_jump_ratio = 0;
  double acceleration_ratio = 0;
};

// The chunks of one brain in one kLatenessWindow.
struct Lateness {
  std::uint64_t chunk_count = 0;
  std::uint64_t late_count = 0;
};
inline constexpr Duration kLatenessWindow = 5s;
inline constexpr Duration kPickRateWindow = 10s;

// The results of the shards that one thread has checked.
class Totals {
 public:
  explicit Totals(const RunContext& context);

  // The bin of the measured time that contains `time`; outside it, one that nothing reads.
  TimeBin& get_bin(Duration time) {
    return measured_.contains_time(time) ? bins[(time - measured_.start) / bin_length_]
                                         : unmeasured_bin_;
  }
  [[nodiscard]] Interval get_bin_interval(std::size_t index) const;

  // `violation.time` is on the run's timeline.
  void add_violation(Violation violation);
  void merge_from(const Totals& other);
  // Sorts `violations` and keeps the earliest of each promise.
  void truncate_violations();

  std::vector<TimeBin> bins;
  FleetCounters fleet;
  Histogram latency;
  Histogram plan_age;
  Histogram pick_save_time;
  Histogram task_wait;
  Histogram scene_hold;
  Histogram failover;
  Histogram observation_bytes;
  TimeBudgetTotals time_budget;
  ActiveTotals active;
  std::map<std::uint32_t, Counters> active_counters;  // By site; only of ticks and of chunks run.
  // By site and kPickRateWindow of the measured time.
  std::map<std::pair<std::uint32_t, std::int64_t>, std::uint64_t> saved_picks;
  std::vector<BystanderLatency> bystanders;  // Parallel to RunContext::faults.
  std::array<MotionPeaks, 5> motion;         // Indexed by Transition.
  std::map<std::pair<std::uint32_t, std::int64_t>, Lateness> lateness;  // By brain and window.
  Duration max_recovery{};
  Duration max_promised_recovery{};
  Duration max_unexcused_fallback{};
  Duration cold_start{};
  std::vector<std::pair<std::uint64_t, std::string>> avoidable_ticks_by_robot;
  std::vector<Violation> violations;
  std::vector<std::string> errors;
  std::uint64_t hash = 0;

 private:
  Interval measured_;
  Duration bin_length_;
  TimeBin unmeasured_bin_;
};

}  // namespace fleetbrain::sim
