#include "python_policy/worker_process.h"

#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "common/check.h"
#include "common/process.h"
#include "common/timespec.h"

namespace fleetbrain {
namespace {

constexpr int kChildSocket = 3;
// The kernel caps it at net.core.wmem_max. A batch that fits needs no wake-up in between.
constexpr int kSendBufferBytes = 4 << 20;
// An interpreter closes its socket before it has finished printing a traceback and exiting.
constexpr int kExitTimeoutMilliseconds = 200;

// Unlike fork, posix_spawn does not copy the page tables, which would stall the brain's threads.
// It cannot set a parent-death signal, so the worker sets its own (policy/worker.py).
Result<pid_t> spawn_process(const WorkerCommand& command, int socket) {
  const std::vector<std::string> variables = merge_environment(command.environment);
  std::vector<char*> arguments = make_pointer_array(command.arguments);
  std::vector<char*> environment = make_pointer_array(variables);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket, kChildSocket);
  posix_spawn_file_actions_addclosefrom_np(&actions, kChildSocket + 1);
  posix_spawn_file_actions_addchdir_np(&actions, command.working_directory.c_str());
  // The brain blocks and ignores signals, and a child would inherit both.
  sigset_t signals;
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETPGROUP);

  pid_t process_id = 0;
  const int error_number = posix_spawnp(&process_id, arguments[0], &actions, &attributes,
                                        arguments.data(), environment.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    errno = error_number;
    return make_system_error("cannot start " + command.arguments[0]);
  }
  return process_id;
}

}  // namespace

Result<std::unique_ptr<WorkerProcess>> WorkerProcess::start_process(const WorkerCommand& command,
                                                                    int cancel_descriptor) {
  CHECK(!command.arguments.empty());
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return make_system_error("cannot create a socket pair");
  }
  FileDescriptor parent_socket(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  setsockopt(sockets[0], SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof(kSendBufferBytes));
  const Result<pid_t> process_id = spawn_process(command, child_socket.get());
  RETURN_IF_ERROR(process_id);
  return std::make_unique<WorkerProcess>(*process_id, std::move(parent_socket), cancel_descriptor);
}

Result<> WorkerProcess::wait_for_socket(short events, BrainTime deadline) const {
  const Duration timeout = std::max(deadline - read_brain_clock(), Duration{});
  const timespec time = to_timespec(timeout);
  std::array<pollfd, 2> descriptors{{{socket_.get(), events}, {cancel_descriptor_, POLLIN}}};
  if (ppoll(descriptors.data(), descriptors.size(), &time, nullptr) == 0) {
    return Error{"timed out"};
  }
  return descriptors[1].revents != 0 ? Error{"was cancelled"} : Result<>{};
}

Error WorkerProcess::wait_for_exit() const {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id_, 0)));
  pollfd descriptor{process.get(), POLLIN};
  poll(&descriptor, 1, kExitTimeoutMilliseconds);
  return Error{"closed its socket"};
}

Result<> WorkerProcess::send_bytes(std::string_view bytes, BrainTime deadline) const {
  while (!bytes.empty()) {
    const ssize_t size =
        send(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size >= 0) {
      bytes.remove_prefix(size);
    } else if (errno == EAGAIN) {
      RETURN_IF_ERROR(wait_for_socket(POLLOUT, deadline));
    } else {
      return wait_for_exit();
    }
  }
  return {};
}

Result<> WorkerProcess::receive_bytes(std::span<char> output, BrainTime deadline) const {
  while (!output.empty()) {
    const ssize_t size = recv(socket_.get(), output.data(), output.size(), MSG_DONTWAIT);
    if (size > 0) {
      output = output.subspan(size);
    } else if (size < 0 && errno == EAGAIN) {
      RETURN_IF_ERROR(wait_for_socket(POLLIN, deadline));
    } else {
      return wait_for_exit();
    }
  }
  return {};
}

std::string WorkerProcess::stop_process() {
  const pid_t process_id = std::exchange(process_id_, 0);
  if (process_id == 0) {
    return {};
  }
  // The id cannot have been reused, because the process has not been reaped. The second call
  // reaches a process that has left its group.
  kill(-process_id, SIGKILL);
  kill(process_id, SIGKILL);
  int status = 0;
  while (waitpid(process_id, &status, 0) < 0 && errno == EINTR) {
  }
  return describe_wait_status(status);
}

}  // namespace fleetbrain
