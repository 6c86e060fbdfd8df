#include "policy/python/worker_supervisor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <fstream>
#include <optional>
#include <span>
#include <sstream>

#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/process.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

// The arguments are: this name, the working directory, the number of hidden directories, 1 to
// freeze their ancestors, those directories, and the command.
constexpr const char* kSupervisorName = "policy-supervisor";
// Makes the kernel's out-of-memory killer choose a worker before its brain.
constexpr int kWorkerOomScoreAdjustment = 500;
constexpr int kIsolationCheckMilliseconds = 1000;

[[noreturn]] void exit_with_report(const std::string& text) {
  _exit(write_all(kControlSocketDescriptor, text + "\n") ? 0 : 1);
}

// Returns only on failure.
Result<> execute_command(const WorkerCommand& command, const IsolatedFileSystem& file_system) {
  std::ofstream("/proc/self/oom_score_adj") << kWorkerOomScoreAdjustment;
  RETURN_IF_ERROR(file_system.enter_view());
  if (chdir(command.working_directory.c_str()) != 0) {
    return make_system_error("cannot enter " + command.working_directory.string());
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  sigset_t signals;
  sigemptyset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  const std::vector<char*> arguments = make_pointer_array(command.arguments);
  execvp(arguments[0], arguments.data());
  return make_system_error("cannot start " + command.arguments[0]);
}

// The id of a child cannot be reused before it is reaped, so no other process is signalled.
void kill_children() {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    const auto process_id = parse_integer<pid_t>(entry.path().filename().string());
    const Result<std::string> status = process_id ? read_file(entry.path() / "stat") : Error{};
    if (!status) {
      continue;
    }
    char state = 0;
    pid_t parent_id = 0;
    std::istringstream(status->substr(status->rfind(')') + 1)) >> state >> parent_id;
    if (parent_id == getpid()) {
      kill(*process_id, SIGKILL);
    }
  }
}

// Reaps each child that has exited. Returns false if no child is left.
bool reap_children(pid_t command_id, std::optional<int>& command_status) {
  int status = 0;
  pid_t process_id = 0;
  while ((process_id = waitpid(-1, &status, WNOHANG)) > 0) {
    command_status = process_id == command_id ? status : command_status;
  }
  return process_id == 0;
}

// Waits at most kIsolationCheckMilliseconds. Returns false if the control socket has closed first.
// -1 stands for no control socket.
bool wait_for_child_signal(int signal_descriptor, int control_descriptor) {
  std::array<pollfd, 2> descriptors{{{signal_descriptor, POLLIN}, {control_descriptor, POLLIN}}};
  poll(descriptors.data(), descriptors.size(), kIsolationCheckMilliseconds);
  signalfd_siginfo information{};
  return read(signal_descriptor, &information, sizeof(information)) > 0 ||
         descriptors[1].revents == 0;
}

// Requires that all signals are blocked.
[[noreturn]] void run_supervisor(const WorkerCommand& command) {
  prctl(PR_SET_NAME, kSupervisorName);
  // Each orphaned descendant becomes a child of this process.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  fcntl(kControlSocketDescriptor, F_SETFD, FD_CLOEXEC);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCHLD);
  const FileDescriptor child_signals(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  const IsolatedFileSystem file_system(command.isolation);
  const pid_t command_id = child_signals ? fork() : -1;
  if (command_id <= 0) {
    exit_with_report(command_id == 0 ? execute_command(command, file_system).error().message
                                     : make_system_error("cannot create a process").message);
  }
  close(kWorkerSocketDescriptor);
  std::optional<int> command_status;
  Result<> isolation;
  while (!command_status && isolation &&
         wait_for_child_signal(child_signals.get(), kControlSocketDescriptor)) {
    reap_children(command_id, command_status);
    isolation = command_status ? Result<>() : file_system.check_view();
  }
  while (reap_children(command_id, command_status)) {
    kill_children();
    wait_for_child_signal(child_signals.get(), -1);
  }
  exit_with_report(isolation ? "ended with " + describe_wait_status(command_status.value_or(0))
                             : isolation.error().message);
}

}  // namespace

std::vector<std::string> make_supervisor_arguments(const WorkerCommand& command) {
  std::vector<std::string> arguments = {kSupervisorName,
                                        std::filesystem::absolute(command.working_directory),
                                        std::to_string(command.isolation.directories.size()),
                                        command.isolation.freezes_ancestors ? "1" : "0"};
  arguments.insert(arguments.end(), command.isolation.directories.begin(),
                   command.isolation.directories.end());
  arguments.insert(arguments.end(), command.arguments.begin(), command.arguments.end());
  return arguments;
}

void run_supervisor_if_requested(int argument_count, char** arguments) {
  constexpr int kFixedArgumentCount = 4;
  if (argument_count <= kFixedArgumentCount || std::string_view(arguments[0]) != kSupervisorName) {
    return;
  }
  const std::span rest(arguments + kFixedArgumentCount, arguments + argument_count);
  const std::size_t hidden_count = parse_integer<std::size_t>(arguments[2]).value_or(SIZE_MAX);
  CHECK(hidden_count < rest.size());
  const auto command_begin = rest.subspan(hidden_count).begin();
  run_supervisor(
      {.arguments = {command_begin, rest.end()},
       .working_directory = arguments[1],
       .isolation = {{rest.begin(), command_begin}, std::string_view(arguments[3]) == "1"}});
}

}  // namespace fleetbrain
