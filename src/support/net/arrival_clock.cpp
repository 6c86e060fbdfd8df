#include "support/net/arrival_clock.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// The kernel stamps a packet before it queues it on the socket.
constexpr Duration kMaxQueueingDelay = 2ms;

}  // namespace

BrainTime ArrivalClock::convert_timestamp(Duration timestamp, BrainTime empty_time, BrainTime now) {
  const BrainTime arrival_time{timestamp + offset_};
  if (arrival_time > now || arrival_time < empty_time - kMaxQueueingDelay) {
    offset_ = now.time_since_epoch() - timestamp;
    return now;
  }
  return std::max(arrival_time, empty_time);
}

}  // namespace fleetbrain
