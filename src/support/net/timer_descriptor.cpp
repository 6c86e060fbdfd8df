#include "support/net/timer_descriptor.h"

#include <sys/timerfd.h>

#include "support/common/check.h"
#include "support/common/timespec.h"

namespace fleetbrain {

TimerDescriptor::TimerDescriptor()
    : descriptor_(timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC)) {
  CHECK(descriptor_);
}

void TimerDescriptor::set_deadline(BrainTime now, BrainTime deadline) {
  deadline_ = deadline;
  // The delay is relative, because libfaketime shifts absolute deadlines on every clock.
  itimerspec setting{};
  if (deadline != BrainTime::max()) {
    const Duration delay = deadline > now ? deadline - now : 1ns;
    setting.it_value = to_timespec(delay);
  }
  CHECK(timerfd_settime(descriptor_.get(), 0, &setting, nullptr) == 0);
}

}  // namespace fleetbrain
