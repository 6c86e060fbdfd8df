#pragma once

#include <boost/describe.hpp>
#include <cstdint>

#include "fleetbrain/time.h"

// See events.h for the conventions.
namespace fleetbrain::sim {

enum class TakeoverStep : std::uint8_t {
  kObservation,  // The robot sent one. The time is its observation time.
  kCommand,      // An authentic command arrived, before any validation.
  kRelease,      // An operator first asked to end the takeover. It has no epoch or sequence.
  kLateRelease,  // The request to end one that a ledger reset had brought back got its response.
};
BOOST_DESCRIBE_ENUM(TakeoverStep, kObservation, kCommand, kRelease, kLateRelease)

struct TakeoverEvent {
  Duration time{};
  std::uint32_t robot = 0;
  TakeoverStep step = TakeoverStep::kObservation;
  std::uint64_t epoch = 0;
  std::uint64_t sequence = 0;
};
BOOST_DESCRIBE_STRUCT(TakeoverEvent, (), (time, robot, step, epoch, sequence))

// The robot powered on with a journal whose last writes had failed.
struct JournalLossEvent {
  Duration time{};
  std::uint32_t robot = 0;
  Duration first_failure_time{};  // No write has succeeded since.
};
BOOST_DESCRIBE_STRUCT(JournalLossEvent, (), (time, robot, first_failure_time))

}  // namespace fleetbrain::sim
