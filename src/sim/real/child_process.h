#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "fleetbrain/result.h"
#include "fleetbrain/time.h"

namespace fleetbrain::sim {

struct ProcessOptions {
  std::vector<std::string> arguments;    // The first is the path of the program.
  std::vector<std::string> environment;  // NAME=value; these override the inherited variables.
  std::filesystem::path log_path;        // Standard output and standard error are appended to it.
};

struct ResourceUsage {
  Duration cpu_time{};  // Of all threads, user and system.
  std::uint64_t peak_resident_bytes = 0;
};

// A child in a process group of its own, so that a terminal's Ctrl-C reaches only the parent. It is
// killed when this object is destroyed, and when the thread that started it ends for any reason.
class ChildProcess {
 public:
  static Result<ChildProcess> start_process(const ProcessOptions& options);

  ChildProcess(ChildProcess&& other) noexcept
      : pid_(std::exchange(other.pid_, 0)), wait_status_(other.wait_status_) {}
  ChildProcess& operator=(ChildProcess&& other) noexcept {
    std::swap(pid_, other.pid_);
    std::swap(wait_status_, other.wait_status_);
    return *this;
  }
  ~ChildProcess();

  // Does nothing once the exit has been observed, so it cannot reach a reused process id.
  void send_signal(int signal_number) const;
  // Sends SIGSTOP, and returns once every thread has stopped or the process has exited.
  void stop_and_wait() const;
  // Returns the status of waitpid() once the process has exited.
  std::optional<int> poll_exit();
  // Returns std::nullopt if the process has exited.
  [[nodiscard]] std::optional<ResourceUsage> read_usage() const;

 private:
  explicit ChildProcess(pid_t pid) : pid_(pid) {}
  void reap_child(int wait_options);

  pid_t pid_;  // 0 once reaped.
  int wait_status_ = 0;
};

}  // namespace fleetbrain::sim
