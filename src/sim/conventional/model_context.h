#pragma once

#include <cstdint>
#include <functional>

#include "sim/conventional/conventional_run.h"
#include "sim/world/event_queue.h"
#include "sim/world/link_emulator.h"

namespace fleetbrain::sim::conventional {

struct Lease {
  std::uint64_t epoch = 0;  // 0 for none.
  std::uint32_t brain = 0;
};

// A request for a chunk, or for a resync if `sequence` is 0. The reply repeats it.
struct Request {
  std::uint32_t robot = 0;
  Lease lease;
  std::uint64_t sequence = 0;
};

// The clock, the events and the links that all parts of the model share.
struct ModelContext {
  void schedule_event(Duration delay, std::function<void()> action) {
    events.push_event(now + delay, std::move(action));
  }
  // Runs `deliver` when all packets of the message have arrived; never if one is lost.
  void send_message(std::uint32_t robot, LinkDirection direction, std::size_t byte_count,
                    std::function<void()> deliver);

  const Scenario& scenario;
  const ConventionalSettings& settings;
  HistoryWriter& history;
  LinkEmulator links{scenario, history};
  EventQueue<std::function<void()>> events;
  Duration now{};

  // Each takes effect after the link's delay.
  std::function<void(const Request& request)> send_request;
  std::function<void(const Request& request)> send_reply;
  std::function<void(std::uint32_t robot)> request_lease;
};

}  // namespace fleetbrain::sim::conventional
