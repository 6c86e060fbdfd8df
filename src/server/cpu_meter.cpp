#include "server/cpu_meter.h"

#include <pthread.h>

#include "support/common/timespec.h"

namespace fleetbrain {

void CpuMeter::add_current_thread() {
  const std::lock_guard lock(mutex_);
  if (clockid_t clock{}; pthread_getcpuclockid(pthread_self(), &clock) == 0) {
    clocks_.push_back(clock);
  }
}

Duration CpuMeter::read_total_time() {
  const std::lock_guard lock(mutex_);
  Duration total_time{};
  for (const clockid_t clock : clocks_) {
    if (timespec time{}; clock_gettime(clock, &time) == 0) {
      total_time += to_duration(time);
    }
  }
  return total_time;
}

}  // namespace fleetbrain
