#pragma once

#include "support/common/file.h"
#include "support/net/timer_descriptor.h"

namespace fleetbrain {

// What one thread sleeps on: a deadline, a wake-up by another thread, and readable descriptors.
// Other threads can change all three without waking it.
class EventWaiter {
 public:
  EventWaiter();

  // Returns whether a polled descriptor is readable.
  bool wait_for_event();
  // These two are thread-safe.
  void wake_thread();
  void set_polling(int descriptor, bool is_polling);
  // The caller serializes these two. BrainTime::max() is no deadline.
  void set_deadline(BrainTime now, BrainTime deadline);
  [[nodiscard]] BrainTime get_deadline() const { return timer_.get_deadline(); }

 private:
  FileDescriptor epoll_descriptor_;
  FileDescriptor wakeup_descriptor_;
  TimerDescriptor timer_;
};

}  // namespace fleetbrain
