#include <cerrno>
#include <ctime>

#include "fleetbrain/robot.h"
#include "support/common/timespec.h"

namespace fleetbrain {

void TickTimer::wait_for_next_tick() noexcept {
  const std::int64_t missed_count = (read_robot_clock() - deadline_) / period_;
  skipped_tick_count_ += missed_count;
  deadline_ += (missed_count + 1) * period_;
  const Duration deadline = deadline_.time_since_epoch();
  const timespec time = to_timespec(deadline);
  while (clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &time, nullptr) == EINTR) {
  }
}

}  // namespace fleetbrain
