#pragma once

#include <string>
#include <system_error>
#include <thread>
#include <utility>

#include "fleetbrain/result.h"

namespace fleetbrain {

// Constructs a std::thread or std::jthread. Fails at a limit such as RLIMIT_NPROC or pids.max.
template <typename Thread = std::thread, typename... Arguments>
Result<Thread> create_thread(Arguments&&... arguments) {
  try {
    return Thread(std::forward<Arguments>(arguments)...);
  } catch (const std::system_error& error) {
    return Error{std::string("cannot start a thread: ") + error.what()};
  }
}

}  // namespace fleetbrain
