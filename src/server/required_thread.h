#pragma once

#include <cstdlib>
#include <utility>

#include "support/common/thread_start.h"
#include "support/logging/log.h"

namespace fleetbrain {

// Starts a thread without which a brain cannot run, or exits with status 1. It does not throw,
// because the threads of a partly constructed service cannot be stopped.
template <typename Thread = std::thread, typename Function>
Thread start_required_thread(Function function) {
  Result<Thread> thread = create_thread<Thread>(std::move(function));
  if (!thread) {
    log_event(LogLevel::kError, "start_failed", {{"error", thread.error().message}});
    flush_log();
    std::_Exit(EXIT_FAILURE);
  }
  return *std::move(thread);
}

}  // namespace fleetbrain
