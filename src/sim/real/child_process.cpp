#include "sim/real/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>

#include "common/file.h"
#include "sim/real/wall_clock_offset.h"

namespace fleetbrain::sim {
namespace {

constexpr int kExecFailureStatus = 127;

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) {
    pointers.push_back(const_cast<char*>(text.c_str()));
  }
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> merge_environment(const std::vector<std::string>& overrides) {
  std::vector<std::string> merged = overrides;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view variable = *entry;
    const std::string_view prefix = variable.substr(0, variable.find('=') + 1);
    if (std::ranges::none_of(overrides, [&](auto& text) { return text.starts_with(prefix); })) {
      merged.emplace_back(variable);
    }
  }
  return merged;
}

// Runs between fork and exec, so it calls only async-signal-safe functions.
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

Result<ChildProcess> ChildProcess::start(const ProcessOptions& options) {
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

int ChildProcess::wait_for_exit() {
  reap_child(0);
  return wait_status_;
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
  return ResourceUsage{.cpu_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec),
                       .peak_resident_bytes = read_peak_resident_bytes(pid_)};
}

std::string describe_wait_status(int wait_status) {
  if (WIFSIGNALED(wait_status)) {
    return fmt::format("signal {} ({})", WTERMSIG(wait_status), strsignal(WTERMSIG(wait_status)));
  }
  return fmt::format("exit status {}", WEXITSTATUS(wait_status));
}

void raise_open_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

}  // namespace fleetbrain::sim
