#pragma once

#include <cstdlib>
#include <string>
#include <utility>

#include "support/common/thread_start.h"
#include "support/logging/log.h"

namespace fleetbrain {

// Runs no destructor.
[[noreturn]] inline void exit_after_failed_start(const std::string& message) {
  log_event(LogLevel::kError, "start_failed", {{"error", message}});
  flush_log();
  std::_Exit(EXIT_FAILURE);
}

// Starts a thread without which a brain cannot run, or exits with status 1. It does not throw,
// because the threads of a partly constructed service cannot be stopped.
template <typename Thread = std::thread, typename Function>
Thread start_required_thread(Function function) {
  Result<Thread> thread = create_thread<Thread>(std::move(function));
  if (!thread) {
    exit_after_failed_start(thread.error().message);
  }
  return *std::move(thread);
}

}  // namespace fleetbrain
