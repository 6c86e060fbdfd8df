#pragma once

#include <ctime>
#include <mutex>
#include <vector>

#include "fleetbrain/time.h"

namespace fleetbrain {

// The CPU time of a group of threads. Thread-safe.
class CpuMeter {
 public:
  void add_current_thread();
  // Of the threads that are still running.
  [[nodiscard]] Duration read_total_time();

 private:
  std::mutex mutex_;
  std::vector<clockid_t> clocks_;
};

}  // namespace fleetbrain
