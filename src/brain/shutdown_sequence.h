#pragma once

#include <cstddef>
#include <cstdint>

#include "fleetbrain/time.h"

namespace fleetbrain {

// What a brain that is shutting down still serves.
struct ShutdownProgress {
  std::size_t robot_count = 0;
  bool is_ledger_stopped = false;
  std::size_t active_request_count = 0;  // Of the HTTP API.
};

// The phases of a graceful shutdown, for the server and the simulator. Robots leave first, because
// their handover needs a ledger with a steady leader. Performs no I/O and reads no clock.
class ShutdownSequence {
 public:
  enum class Action : std::uint8_t { kWait, kStopLedger, kExit };

  // Even a brain without robots drains for this long: its load report has to reach the leaders, and
  // each robot that has it as standby has to sync once to get another.
  static constexpr Duration kMinDrainTime = 1500ms;
  // How long responses that are in progress may delay the exit. A long poll is not waited for.
  static constexpr Duration kMaxResponseDelay = 500ms;

  // The brain has been draining since `drain_start_time`, and gives up at `drain_deadline`.
  ShutdownSequence(BrainTime drain_start_time, BrainTime drain_deadline)
      : drain_start_time_(drain_start_time), deadline_(drain_deadline) {}

  // Call it periodically. Returns kStopLedger once, before kExit.
  [[nodiscard]] Action advance_phase(BrainTime now, const ShutdownProgress& progress);

 private:
  enum class Phase : std::uint8_t { kDrainingRobots, kStoppingLedger, kFinishingResponses };

  Phase phase_ = Phase::kDrainingRobots;
  BrainTime drain_start_time_;
  BrainTime deadline_;  // Of the current phase. The ledger has its own.
};

}  // namespace fleetbrain
