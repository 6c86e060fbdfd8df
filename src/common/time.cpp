#include "fleetbrain/time.h"

#include <ctime>

namespace fleetbrain {

Duration read_boot_clock() noexcept {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

}  // namespace fleetbrain
