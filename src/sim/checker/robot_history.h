#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sim/checker/interval_set.h"
#include "sim/checker/run_context.h"
#include "sim/checker/totals.h"

namespace fleetbrain::sim {

// The recorded events of one robot.
struct RobotEvents {
  std::vector<PowerOnEvent> power_ons;
  std::vector<PowerOffEvent> power_offs;
  std::vector<TickRunEvent> tick_runs;
  std::vector<RequestEvent> requests;
  std::vector<ReplyEvent> replies;
  std::vector<ChunkReplayEvent> chunk_replays;
  std::vector<ChunkTimingEvent> chunk_timings;
  std::vector<TraceReadEvent> trace_reads;
  std::vector<TakeoverEvent> takeovers;
  std::vector<JournalLossEvent> journal_losses;
  std::vector<FrameEvent> frames;
  std::vector<PictureEvent> pictures;
  std::vector<GrantEvent> grants;
  std::vector<SceneChangeEvent> scene_changes;
  std::vector<RoamingGapEvent> roaming_gaps;
  std::vector<TrafficEvent> traffic;
  std::vector<CellularTrafficEvent> cellular_traffic;
  std::vector<MotionEvent> motion;
  std::vector<TrackingEvent> tracking;

  // Ignores events that belong to no robot, and those that RunContext::activity holds.
  void add_event(const Event& event);
};

// A request and its reply under the same epoch.
struct Exchange {
  RequestEvent request;
  std::optional<Duration> chunk_arrival;  // Of the first copy.
  // The copy that may run. Two copies of a brain can stamp different start times, so it is the
  // first one that is not late or, if all are late, the first.
  const ReplyEvent* chunk = nullptr;
  const ChunkTimingEvent* timing = nullptr;  // Null for a held chunk.
  bool has_go_local = false;
  bool is_chunk_replayed = false;  // The first copy is a replay, whose delay the simulator chose.

  [[nodiscard]] Duration get_start_time(const ReplyEvent& copy) const {
    return request.time + copy.delay.value_or(request.delay);
  }
  [[nodiscard]] bool is_timely(const ReplyEvent& copy, Duration horizon) const {
    return copy.time <= get_start_time(copy) && get_start_time(copy) < request.time + horizon;
  }
  [[nodiscard]] bool is_hold() const { return chunk != nullptr && chunk->is_hold; }
};

// Consecutive ticks with one source, either all executed or all skipped.
struct TickSpan {
  Duration start{};
  std::int64_t tick_count = 0;
  bool is_cloud = false;  // False too for a held chunk that was requested while the arm was active.
  const Exchange* exchange = nullptr;  // Null for the fallback, and for a chunk never requested.
  const TickRunEvent* run = nullptr;   // Null for skipped ticks.

  [[nodiscard]] Duration get_end() const { return start + tick_count * kTickPeriod; }
};

// The time from a power-on to the power-off. Its spans hold every tick of that time.
struct Boot {
  Interval interval;
  std::vector<TickSpan> spans;
};

// One robot's events, indexed for the checks. Holds pointers into itself.
class RobotHistory {
 public:
  // Requires a power-on in `recorded_events`.
  RobotHistory(const RunContext& run_context, std::uint32_t robot_index,
               RobotEvents recorded_events);
  RobotHistory(const RobotHistory&) = delete;
  RobotHistory& operator=(const RobotHistory&) = delete;

  [[nodiscard]] const Exchange* find_exchange(std::uint64_t sequence) const;
  [[nodiscard]] bool has_timely_chunk(const Exchange& exchange) const {
    return exchange.chunk != nullptr &&
           exchange.is_timely(*exchange.chunk, context.scenario->control.horizon);
  }
  // The time of the first scene change after the request's observation, or kEndOfTime.
  [[nodiscard]] Duration get_scene_end(const RequestEvent& request) const;
  // The highest epoch that a tick has run before `time`.
  [[nodiscard]] std::uint64_t get_adopted_epoch(Duration time) const;
  // The end of the robot's bad_input fault or, if later, of the quarantine that P8 allows for it.
  [[nodiscard]] Duration get_quarantine_end(const AppliedFault& bad_input) const;
  // Whether the robot has sent an operator an observation under `epoch`.
  [[nodiscard]] bool is_takeover_epoch(std::uint64_t epoch) const {
    return std::ranges::any_of(events.takeovers, [&](const TakeoverEvent& event) {
      return event.step == TakeoverStep::kObservation && event.epoch == epoch;
    });
  }
  [[nodiscard]] std::string get_name() const;
  void report_violation(Totals& totals, Duration time, const char* promise,
                        std::string message) const;

  const RunContext& context;
  std::uint32_t robot;
  RobotEvents events;  // Each vector is in time order.
  PowerOnEvent identity;
  std::vector<Exchange> exchanges;  // In sequence order.
  std::vector<Boot> boots;
  // The times without any path, not merged: outages and roaming gaps that no cellular path bridges.
  std::vector<Interval> link_gaps;
  IntervalSet outages;  // The same without roaming gaps.
  IntervalSet wifi_outages;
  std::vector<Interval> wifi_gaps;        // All outages and roaming gaps of Wi-Fi.
  std::vector<Interval> bad_input_times;  // Each until get_quarantine_end.
  IntervalSet degraded_times;             // wifi_degrade and robot_pause.
  IntervalSet stalled_times;              // Skipped and late ticks.

 private:
  void index_exchanges();
  void index_link_faults();
  void index_boots();
  [[nodiscard]] bool is_hold_of_active_arm(const Exchange* exchange) const;
  void append_skipped_ticks(Boot& boot, Duration start, std::int64_t tick_count);
  [[nodiscard]] const Exchange* find_covering_chunk(const Boot& boot, Duration time) const;

  std::vector<std::pair<Duration, std::uint64_t>> adoptions_;
};

}  // namespace fleetbrain::sim
