#pragma once

#include <atomic>
#include <boost/asio/signal_set.hpp>
#include <optional>
#include <thread>

#include "support/net/event_loop.h"

namespace fleetbrain {

// Ends the process if its shutdown is blocked, for example by a stalled disk. It has its own
// thread, and receives SIGTERM and SIGINT itself. To the stores, such an exit is a crash.
class ExitWatchdog {
 public:
  explicit ExitWatchdog(Duration drain_timeout);
  ~ExitWatchdog();

  void set_drain_timeout(Duration drain_timeout) { drain_timeout_ = drain_timeout; }
  // Call it when the brain has stopped serving, and only its destructors remain.
  void record_stop(int exit_status);

 private:
  void wait_for_signal();

  std::atomic<Duration> drain_timeout_;
  std::atomic<int> exit_status_ = 0;
  std::optional<BrainTime> drain_deadline_;  // Set by the first signal. Only `thread_` uses it.
  EventLoop loop_{/*concurrency_hint=*/1};
  boost::asio::signal_set signals_{loop_, SIGTERM, SIGINT};
  LoopTimer timer_;
  std::thread thread_;
};

}  // namespace fleetbrain
