#pragma once

#include "fleetbrain/time.h"
#include "support/common/file.h"

namespace fleetbrain {

// A one-shot timerfd on the boot clock. It is readable from its deadline until it is set again.
class TimerDescriptor {
 public:
  TimerDescriptor();

  // BrainTime::max() disarms the timer.
  void set_deadline(BrainTime now, BrainTime deadline);
  [[nodiscard]] BrainTime get_deadline() const { return deadline_; }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_;
  BrainTime deadline_ = BrainTime::max();
};

}  // namespace fleetbrain
