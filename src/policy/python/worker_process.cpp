#include "policy/python/worker_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include "support/common/check.h"
#include "support/common/process.h"
#include "support/common/thread_start.h"
#include "support/common/timespec.h"

namespace fleetbrain {
namespace {

// The kernel caps it at net.core.wmem_max. A batch that fits needs no wake-up in between.
constexpr int kSendBufferBytes = 4 << 20;
// An interpreter closes its socket before it has finished printing a traceback and exiting.
constexpr Duration kExitTimeout = 200ms;

// Unloading a model can take seconds after SIGKILL.
constexpr int kStopTimeoutMilliseconds = 30'000;

enum class ChannelType : std::uint8_t { kSocket, kPipe };

// The supervisor's ends of the channels.
struct ChildSockets {
  FileDescriptor worker;
  FileDescriptor control;
  FileDescriptor output;
};

// `child_end` is above the descriptors that the child receives, so no dup2 overwrites it.
Result<> open_channel(ChannelType type, FileDescriptor& parent_end, FileDescriptor& child_end) {
  std::array<int, 2> sockets{-1, -1};
  if ((type == ChannelType::kPipe
           ? pipe2(sockets.data(), O_CLOEXEC)
           : socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data())) == 0) {
    parent_end = FileDescriptor(sockets[0]);
    child_end = FileDescriptor(
        fcntl(FileDescriptor(sockets[1]).get(), F_DUPFD_CLOEXEC, kControlSocketDescriptor + 1));
  }
  return child_end ? Result<>() : make_system_error("cannot create a channel to the policy");
}

// Returns the abstract address that the kernel has chosen, without its leading NUL.
Result<std::string> open_listener(FileDescriptor& listener) {
  listener = FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  if (!listener || bind(listener.get(), generic_address, sizeof(sa_family_t)) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0 ||
      getsockname(listener.get(), generic_address, &size) != 0) {
    return make_system_error("cannot open the policy's listening socket");
  }
  return std::string(&address.sun_path[1]);
}

// An abstract address has no file permissions, so another user's connection is closed here.
FileDescriptor accept_own_user(const FileDescriptor& listener) {
  FileDescriptor connection(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 ||
      peer.uid != geteuid()) {
    return FileDescriptor();
  }
  return connection;
}

// Like a non-blocking send. A `descriptor` of -1 is not sent.
ssize_t send_with_descriptor(const FileDescriptor& socket, std::string_view bytes, int descriptor) {
  iovec data{const_cast<char*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  if (descriptor >= 0) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {
        .cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), &descriptor, sizeof(int));
  }
  return sendmsg(socket.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

// Unlike fork, posix_spawn does not copy the page tables, which would stall the brain's threads.
Result<pid_t> spawn_supervisor(const WorkerCommand& command, const ChildSockets& sockets) {
  const std::vector<std::string> variables = merge_environment(command.environment);
  const std::vector<std::string> supervisor_arguments = make_supervisor_arguments(command);
  std::vector<char*> arguments = make_pointer_array(supervisor_arguments);
  std::vector<char*> environment = make_pointer_array(variables);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, sockets.output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, sockets.output.get(), STDERR_FILENO);
  posix_spawn_file_actions_adddup2(&actions, sockets.worker.get(), kWorkerSocketDescriptor);
  posix_spawn_file_actions_adddup2(&actions, sockets.control.get(), kControlSocketDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kControlSocketDescriptor + 1);
  // The supervisor takes no signal. The command must not inherit those that the brain ignores.
  sigset_t signals;
  sigfillset(&signals);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETPGROUP);

  pid_t process_id = 0;
  const int error_number = posix_spawn(&process_id, "/proc/self/exe", &actions, &attributes,
                                       arguments.data(), environment.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    errno = error_number;
    return make_system_error("cannot start the supervisor of " + command.arguments[0]);
  }
  return process_id;
}

}  // namespace

Result<> WorkerProcess::start_process(WorkerCommand command, const OutputHandler& handle_output) {
  CHECK(!command.arguments.empty());
  ChildSockets sockets;
  RETURN_IF_ERROR(open_channel(ChannelType::kSocket, socket_, sockets.worker));
  RETURN_IF_ERROR(open_channel(ChannelType::kSocket, control_socket_, sockets.control));
  RETURN_IF_ERROR(open_channel(ChannelType::kPipe, output_pipe_, sockets.output));
  const Result<std::string> address = open_listener(listener_);
  RETURN_IF_ERROR(address);
  struct stat status {};
  fstat(sockets.worker.get(), &status);
  command.environment.push_back("FLEETBRAIN_WORKER_SOCKET_INODE=" + std::to_string(status.st_ino));
  command.environment.push_back("FLEETBRAIN_WORKER_ADDRESS=" + *address);
  const Result<pid_t> process_id = spawn_supervisor(command, sockets);
  RETURN_IF_ERROR(process_id);
  supervisor_id_ = *process_id;
  Result<std::thread> thread =
      create_thread(forward_output, output_pipe_.get(), control_socket_.get(), handle_output);
  RETURN_IF_ERROR(thread);
  output_thread_ = *std::move(thread);
  return {};
}

Result<> WorkerProcess::send_first_bytes(std::string_view bytes, BrainTime deadline) {
  const FileDescriptor listener = std::move(listener_);
  bool is_inherited_socket_open = static_cast<bool>(send_bytes(bytes, deadline));
  while (true) {
    std::array<pollfd, 4> descriptors{
        {{is_inherited_socket_open ? socket_.get() : -1, POLLIN}, {listener.get(), POLLIN}}};
    RETURN_IF_ERROR(wait_for_events(descriptors, deadline));
    if (char byte = 0; recv(socket_.get(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) > 0) {
      break;
    }
    is_inherited_socket_open &= descriptors[0].revents == 0;
    if (FileDescriptor connection = accept_own_user(listener)) {
      socket_ = std::move(connection);
      RETURN_IF_ERROR(send_bytes(bytes, deadline));
      break;
    }
  }
  setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof(kSendBufferBytes));
  return {};
}

Result<> WorkerProcess::wait_for_events(std::span<pollfd, 4> descriptors,
                                        BrainTime deadline) const {
  const timespec timeout = to_timespec(std::max(deadline - read_brain_clock(), Duration{}));
  descriptors[2] = {cancel_descriptor_, POLLIN};
  descriptors[3] = {control_socket_.get(), POLLIN};
  const int ready_count = ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
  if (ready_count == 0) {
    return Error{"timed out"};
  }
  if (descriptors[2].revents != 0) {
    return Error{"was cancelled"};
  }
  // A reply that preceded the exit is read first.
  return ready_count == 1 && descriptors[3].revents != 0 ? Error{"exited"} : Result<>{};
}

Result<> WorkerProcess::wait_for_socket(short events, BrainTime deadline) const {
  std::array<pollfd, 4> descriptors{{{socket_.get(), events}, {-1}}};
  return wait_for_events(descriptors, deadline);
}

bool WorkerProcess::exits_within(Duration timeout) const {
  pollfd descriptor{control_socket_.get(), POLLIN};
  return poll(&descriptor, 1, static_cast<int>(timeout / 1ms)) > 0;
}

Error WorkerProcess::wait_for_exit() const {
  return Error{exits_within(kExitTimeout) ? "exited" : "closed its socket"};
}

Result<> WorkerProcess::check_idle() const {
  char byte = 0;
  const ssize_t size = recv(socket_.get(), &byte, 1, MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) {
    return {};
  }
  return size > 0 ? Error{"sent data without a request"} : wait_for_exit();
}

Result<> WorkerProcess::send_bytes(std::string_view bytes, BrainTime deadline,
                                   int descriptor) const {
  while (!bytes.empty()) {
    const ssize_t size = send_with_descriptor(socket_, bytes, descriptor);
    if (size >= 0) {
      descriptor = -1;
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
  const pid_t supervisor_id = std::exchange(supervisor_id_, 0);
  if (supervisor_id == 0) {
    return {};
  }
  shutdown(control_socket_.get(), SHUT_WR);
  kill(supervisor_id, SIGCONT);  // SIGSTOP to the worker's process group stops it too.
  pollfd descriptor{control_socket_.get(), POLLIN};
  while (poll(&descriptor, 1, kStopTimeoutMilliseconds) < 0 && errno == EINTR) {
  }
  std::string report(4096, 0);
  report.resize(std::max<ssize_t>(
      0, recv(control_socket_.get(), report.data(), report.size(), MSG_DONTWAIT)));
  // The id cannot have been reused, because the supervisor has not been reaped.
  if (report.empty()) {
    kill(-supervisor_id, SIGKILL);
  }
  int status = 0;
  while (waitpid(supervisor_id, &status, 0) < 0 && errno == EINTR) {
  }
  if (output_thread_.joinable()) {
    output_thread_.join();
  }
  return report.empty() ? "its supervisor ended with " + describe_wait_status(status)
                        : report.substr(0, report.find('\n'));
}

}  // namespace fleetbrain
