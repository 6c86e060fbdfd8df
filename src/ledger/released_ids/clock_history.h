#pragma once

#include <cstdint>
#include <vector>

#include "ledger/state/site_host.h"
#include "proto/site_state.pb.h"

namespace fleetbrain {

// The backward steps of Command.time_ms, in ledger version 4. A time after such a step is too
// early if the clock was slow, which is assumed once it is halfway back to its previous value.
class ClockHistory {
 public:
  explicit ClockHistory(StateStore& store);

  // Returns the latest time at which a command with `time_ms` can have been issued, according to a
  // clock that shows `now_ms`.
  [[nodiscard]] std::int64_t get_latest_time_ms(std::int64_t time_ms, std::int64_t now_ms) const;
  // May be called only while a command is applied.
  void record_time(std::int64_t time_ms);

 private:
  void add_setbacks(std::int64_t time_ms);
  void store_setback(std::size_t index);

  StateStore& store_;
  proto::ClockRecord record_;
  std::vector<proto::ClockSetback> setbacks_;  // Oldest first.
};

}  // namespace fleetbrain
