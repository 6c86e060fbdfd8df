#pragma once

#include <cstdint>

#include "sim/history/history.h"

namespace fleetbrain::sim {

// Run-length encodes the ticks of one robot. `writer` must outlive it.
class TickRecorder {
 public:
  TickRecorder(HistoryWriter& writer, std::uint32_t robot) : writer_(&writer) {
    run_.robot = robot;
  }

  // Within a boot, values of `scheduled_time` are multiples of kTickPeriod apart. `actual_time` is
  // the clock reading that the tick used. `epoch` and `sequence` are 0 for the fallback.
  void record_tick(Duration scheduled_time, Duration actual_time, std::uint64_t epoch,
                   std::uint64_t sequence) {
    const Duration lag = actual_time - scheduled_time;
    if (run_.tick_count == 0 || epoch != run_.epoch || sequence != run_.sequence ||
        scheduled_time != run_.time + run_.tick_count * kTickPeriod) {
      flush_run();
      run_ = {scheduled_time, run_.robot, 0, epoch, sequence, lag};
    }
    ++run_.tick_count;
    run_.last_lag = lag;
    run_.late_count += lag > kTickPeriod ? 1 : 0;
  }

  // Required at power-off and at the end of the run.
  void flush_run() {
    if (run_.tick_count > 0) {
      writer_->record_event(run_);
      run_.tick_count = 0;
    }
  }

 private:
  HistoryWriter* writer_;
  TickRunEvent run_;
};

}  // namespace fleetbrain::sim
