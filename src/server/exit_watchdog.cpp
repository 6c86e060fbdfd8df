#include "server/exit_watchdog.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <cstdlib>

#include "server/required_thread.h"
#include "support/logging/log.h"

namespace fleetbrain {
namespace {

// After a drain that has timed out, the brain still transfers its leaderships and sends responses.
constexpr Duration kPostDrainTimeout = 5s;
constexpr Duration kMinCloseTimeout = 1s;

}  // namespace

ExitWatchdog::ExitWatchdog(Duration drain_timeout)
    : drain_timeout_(drain_timeout), timer_(loop_, [this](BrainTime) {
        log_event(LogLevel::kWarning, "exit_timed_out");
        flush_log();
        std::_Exit(exit_status_);
      }) {
  wait_for_signal();
  thread_ = start_required_thread([this] { loop_.run(); });
}

ExitWatchdog::~ExitWatchdog() {
  loop_.stop();
  thread_.join();
}

void ExitWatchdog::record_stop(int exit_status) {
  exit_status_ = exit_status;
  boost::asio::post(loop_, [this] {
    const BrainTime now = read_brain_clock();
    timer_.schedule_by(
        std::max(drain_deadline_.value_or(now + drain_timeout_.load()), now + kMinCloseTimeout));
  });
}

void ExitWatchdog::wait_for_signal() {
  signals_.async_wait([this](ErrorCode, int) {
    const BrainTime now = read_brain_clock();
    if (drain_deadline_) {
      timer_.schedule_by(now + kMinCloseTimeout);
    } else {
      drain_deadline_ = now + drain_timeout_.load();
      timer_.schedule_by(*drain_deadline_ + kPostDrainTimeout);
    }
    wait_for_signal();
  });
}

}  // namespace fleetbrain
