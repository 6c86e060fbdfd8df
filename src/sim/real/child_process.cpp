#include "sim/real/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "sim/real/wall_clock_offset.h"
#include "support/common/file.h"
#include "support/common/process.h"
#include "support/common/timespec.h"

namespace fleetbrain::sim {
namespace {

constexpr int kExecFailureStatus = 127;

// Runs between fork and exec, so it calls only async-signal-safe functions. posix_spawn, which
// starts a policy worker, cannot set the parent-death signal, and a brain must not set it itself.
[[noreturn]] void execute_child(pid_t parent_pid, int log_descriptor, char** arguments,
                                char** environment) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == parent_pid) {
    setpgid(0, 0);
    dup2(log_descriptor, STDOUT_FILENO);
    dup2(log_descriptor, STDERR_FILENO);
    closefrom(STDERR_FILENO + 1);
    execve(arguments[0], arguments, environment);
  }
  _exit(kExecFailureStatus);
}

std::uint64_t read_peak_resident_bytes(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  std::uint64_t kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") {
      status >> kibibytes;
      break;
    }
  }
  return kibibytes << 10;
}

}  // namespace

Result<ChildProcess> ChildProcess::start_process(const ProcessOptions& options) {
  const std::string& program = options.arguments.at(0);
  if (access(program.c_str(), X_OK) != 0) {
    return make_system_error("cannot run " + program);
  }
  const FileDescriptor log(
      open(options.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log) {
    return make_system_error("cannot open " + options.log_path.string());
  }
  const std::vector<std::string> variables = merge_environment(options.environment);
  std::vector<char*> arguments = make_pointer_array(options.arguments);
  std::vector<char*> environment = make_pointer_array(variables);
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid == 0) {
    execute_child(parent_pid, log.get(), arguments.data(), environment.data());
  }
  if (pid < 0) {
    return make_system_error("cannot start a process for " + program);
  }
  return ChildProcess(pid);
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  reap_child(0);
}

void ChildProcess::send_signal(int signal_number) const {
  if (pid_ != 0) {
    kill(pid_, signal_number);
  }
}

void ChildProcess::stop_and_wait() const {
  if (pid_ != 0) {
    kill(pid_, SIGSTOP);
    siginfo_t information{};
    TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &information, WSTOPPED | WEXITED | WNOWAIT));
  }
}

std::optional<int> ChildProcess::poll_exit() {
  reap_child(WNOHANG);
  return pid_ == 0 ? std::optional(wait_status_) : std::nullopt;
}

void ChildProcess::reap_child(int wait_options) {
  if (pid_ != 0 && TEMP_FAILURE_RETRY(waitpid(pid_, &wait_status_, wait_options)) != 0) {
    remove_faketime_objects(pid_);
    pid_ = 0;
  }
}

std::optional<ResourceUsage> ChildProcess::read_usage() const {
  clockid_t clock = 0;
  timespec time{};
  if (pid_ == 0 || clock_getcpuclockid(pid_, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    return std::nullopt;
  }
  return ResourceUsage{.cpu_time = to_duration(time),
                       .peak_resident_bytes = read_peak_resident_bytes(pid_)};
}

}  // namespace fleetbrain::sim
