#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <string>
#include <vector>

#include "common/check.h"
#include "sim/checker/checker.h"
#include "sim/history/history.h"
#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// Writes the history of a run by hand. The measured time is [0 s, 10 s). By default it has one
// robot, 5 brains, a horizon of 800 ms and a grace of 250 ms. Epoch e belongs to brain e % 5.
struct HistoryBuilder {
  static constexpr Duration kDelay = 60ms;    // From the observation to the start time.
  static constexpr Duration kLatency = 40ms;  // From the observation to the chunk's arrival.

  HistoryBuilder() {
    scenario.duration = 10s;
    scenario.brains.count = 5;
    scenario.sites = {{.name = "north", .robot_count = 1, .robots_per_access_point = 1}};
    events = {PhaseEvent{-5s, Phase::kWarmup}, PhaseEvent{0s, Phase::kMeasurement},
              PhaseEvent{10s, Phase::kDrain}, ReplicasEvent{-5s, 0, {0, 1, 2, 3, 4}}};
  }

  void add_event(Event event) { events.push_back(std::move(event)); }
  void power_on(Duration time) { add_event(PowerOnEvent{time, robot, 0, robot, robot}); }
  void power_off(Duration time) { add_event(PowerOffEvent{time, robot}); }

  // Returns the sequence.
  std::uint64_t add_request(Duration time, std::uint64_t epoch = 1) {
    add_event(RequestEvent{time, robot, ++last_sequence, epoch, get_brain(epoch), kDelay});
    return last_sequence;
  }
  std::uint64_t add_exchange(Duration time, std::uint64_t epoch = 1, Duration latency = kLatency) {
    const std::uint64_t sequence = add_request(time, epoch);
    add_event(ReplyEvent{time + latency, robot, sequence, epoch, get_brain(epoch)});
    return sequence;
  }
  void add_ticks(Duration start, Duration end, std::uint64_t epoch, std::uint64_t sequence) {
    const auto count = static_cast<std::uint32_t>((end - start) / kTickPeriod);
    add_event(TickRunEvent{start, robot, count, epoch, sequence});
  }
  void add_fallback(Duration start, Duration end) { add_ticks(start, end, 0, 0); }
  // One chunk that runs from `start` to `end`.
  void add_chunk(Duration start, Duration end, std::uint64_t epoch = 1,
                 Duration latency = kLatency) {
    add_ticks(start, end, epoch, add_exchange(start - kDelay, epoch, latency));
  }
  // A new chunk every 100 ms.
  void add_cloud_control(Duration start, Duration end, std::uint64_t epoch = 1,
                         Duration latency = kLatency) {
    for (Duration time = start; time < end; time += 100ms) {
      add_chunk(time, std::min(time + 100ms, end), epoch, latency);
    }
  }
  // Powers on in the warmup, and is under cloud control until `end`.
  void add_boot_until(Duration end) {
    power_on(-5s);
    add_fallback(-5s, -4s);
    add_cloud_control(-4s, end);
  }
  // A whole run whose only fallback after the boot is [start, end).
  void add_run_with_fallback(Duration start, Duration end) {
    add_boot_until(start);
    add_fallback(start, end);
    add_cloud_control(end, 10s);
  }

  void add_fault(const Fault& fault, Duration start, std::optional<Duration> end,
                 std::vector<std::uint32_t> brains = {}, std::vector<std::uint32_t> robots = {}) {
    const auto index = static_cast<std::uint32_t>(scenario.faults.size());
    scenario.faults.push_back(fault);
    add_event(FaultStartEvent{start, index, std::move(brains), std::move(robots)});
    if (end) {
      add_event(FaultEndEvent{*end, index});
    }
  }

  void write_history(HistorySink& sink) const {
    const std::unique_ptr<HistoryWriter> writer = *sink.open_writer("test");
    for (const Event& event : events) {
      writer->record_event(event);
    }
    CHECK(writer->close_output());
  }

  [[nodiscard]] Report make_report(unsigned thread_count = 1) const {
    MemoryHistory history;
    write_history(history);
    return *check_history(scenario, history, thread_count);
  }

  // Each violation as "<promise>: <message>".
  [[nodiscard]] std::vector<std::string> list_violations() const {
    std::vector<std::string> violations;
    for (const Violation& violation : make_report().violations) {
      violations.push_back(violation.promise + ": " + violation.message);
    }
    return violations;
  }

  static std::uint32_t get_brain(std::uint64_t epoch) {
    return static_cast<std::uint32_t>(epoch % 5);
  }

  Scenario scenario;
  std::vector<Event> events;
  std::uint32_t robot = 0;  // Of the events that are added next; also its access point.
  std::uint64_t last_sequence = 0;
};

}  // namespace fleetbrain::sim
