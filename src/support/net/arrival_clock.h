#pragma once

#include "fleetbrain/time.h"

namespace fleetbrain {

// Converts the kernel's receive timestamps, which are wall times, to the boot clock.
//
// The two clocks differ by a constant until the wall clock steps. The constant is not read from
// the wall clock, which libfaketime falsifies and which can step between arrival and conversion.
// It is learned from two bounds: a packet arrived before it was read, and after the socket was last
// found empty.
class ArrivalClock {
 public:
  // The result is in [empty_time, now]. Convert the newest packet of a batch first: the packet that
  // was read soonest after its arrival gives the best estimate.
  BrainTime convert_timestamp(Duration timestamp, BrainTime empty_time, BrainTime now);

 private:
  Duration offset_{};  // Boot clock minus wall clock; never an underestimate, but for a step.
};

}  // namespace fleetbrain
