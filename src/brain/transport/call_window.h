#pragma once

#include <deque>
#include <optional>
#include <unordered_map>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/time.h"
#include "proto/ledger.pb.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

// Limits the robot calls that one brain has in progress at one site's leader. Robots repeat
// unanswered calls, so without a limit a leader that falls behind gets ever more work, misses its
// heartbeats, and passes the whole backlog to its successor (journal/measurements/largest_site.md).
class CallWindow {
 public:
  struct Call {
    BrainTime arrival_time;
    Endpoint source;
    proto::RobotCall message;
  };

  // `brain_count` is the number of brains that share the site's leader.
  void set_brain_count(std::size_t brain_count);
  // Replaces the robot's waiting call, if any, at its position: a call holds the whole state.
  void add_call(Call call);
  // Returns the next call if the window has room. It takes a slot until end_call.
  std::optional<Call> start_call(BrainTime now);
  void end_call();

 private:
  static constexpr std::size_t kMinSlotCount = 8;

  std::size_t slot_count_ = kMinSlotCount;
  std::size_t used_slot_count_ = 0;
  std::deque<RobotId> waiting_order_;
  std::unordered_map<RobotId, Call> waiting_calls_;
};

}  // namespace fleetbrain
