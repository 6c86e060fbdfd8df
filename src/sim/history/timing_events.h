#pragma once

#include <array>
#include <boost/describe.hpp>
#include <cstdint>
#include <string>
#include <vector>

#include "fleetbrain/time.h"

// What the product says about its own timings. See events.h for the conventions.
namespace fleetbrain::sim {

// Of the chunk in the ReplyEvent of the same time.
struct ChunkTimingEvent {
  Duration time{};
  std::uint32_t robot = 0;
  std::uint64_t sequence = 0;
  std::array<std::uint32_t, 6> parts_us{};  // Capture, uplink, decoding, queue, model and downlink.
};
BOOST_DESCRIBE_STRUCT(ChunkTimingEvent, (), (time, robot, sequence, parts_us))

// One attempt of one GET of a task's trace, after the final read.
struct TraceReadEvent {
  Duration time{};  // Of the request.
  std::uint32_t robot = 0;
  std::string task_id;
  std::uint64_t attempt = 0;
  bool is_picked = false;
  std::vector<std::uint32_t> brains;
  bool has_timings = false;  // Otherwise the remaining fields are 0.
  Duration duration{};
  Duration fallback{};
  std::uint32_t chunk_count = 0;
};
BOOST_DESCRIBE_STRUCT(TraceReadEvent, (),
                      (time, robot, task_id, attempt, is_picked, brains, has_timings, duration,
                       fallback, chunk_count))

}  // namespace fleetbrain::sim
