#include "fleetbrain/time.h"

#include <ctime>

#include "support/common/timespec.h"

namespace fleetbrain {

Duration read_boot_clock() noexcept {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return to_duration(time);
}

}  // namespace fleetbrain
