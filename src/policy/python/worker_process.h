#pragma once

#include <sys/types.h>

#include <memory>
#include <span>
#include <string>
#include <thread>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/time.h"
#include "policy/python/worker_output.h"
#include "policy/python/worker_supervisor.h"
#include "support/common/file.h"

struct pollfd;

namespace fleetbrain {

// The command of one of a brain's workers. An empty `directory` is the current one.
inline WorkerCommand make_worker_command(std::vector<std::string> arguments,
                                         const std::filesystem::path& directory, BrainId brain_id,
                                         std::size_t worker_index, IsolationSettings isolation) {
  return {std::move(arguments),
          directory.empty() ? "." : directory,
          {"FLEETBRAIN_BRAIN_ID=" + std::to_string(brain_id.value),
           "FLEETBRAIN_WORKER_INDEX=" + std::to_string(worker_index)},
          std::move(isolation)};
}

// A supervised command with a stream socket to this process. The socket is its descriptor 3. If a
// launcher has closed that, it connects to the abstract address $FLEETBRAIN_WORKER_ADDRESS instead.
class WorkerProcess {
 public:
  // Every wait fails once `cancel_descriptor` is readable.
  explicit WorkerProcess(int cancel_descriptor) : cancel_descriptor_(cancel_descriptor) {}
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;
  ~WorkerProcess() { stop_process(); }

  // Call it once. `handle_output` receives the stdout and stderr, on another thread.
  Result<> start_process(WorkerCommand command, const OutputHandler& handle_output);
  // Sends `bytes`, and waits until the worker has chosen one of its two sockets.
  Result<> send_first_bytes(std::string_view bytes, BrainTime deadline);
  // After an Error the position in the stream is undefined. Unless `descriptor` is -1, the worker
  // receives it with the first byte.
  Result<> send_bytes(std::string_view bytes, BrainTime deadline, int descriptor = -1) const;
  Result<> receive_bytes(std::span<char> output, BrainTime deadline) const;
  // Fails if a worker that owes no reply has exited, closed its socket or written to it.
  Result<> check_idle() const;
  [[nodiscard]] bool exits_within(Duration timeout) const;

  // Kills the command and its descendants, and describes how it ended. Empty on later calls.
  std::string stop_process();

 private:
  // Waits for one of the first two descriptors, and overwrites the other two.
  Result<> wait_for_events(std::span<pollfd, 4> descriptors, BrainTime deadline) const;
  Result<> wait_for_socket(short events, BrainTime deadline) const;
  [[nodiscard]] Error wait_for_exit() const;

  int cancel_descriptor_;
  pid_t supervisor_id_ = 0;
  FileDescriptor socket_;
  FileDescriptor listener_;
  FileDescriptor control_socket_;
  FileDescriptor output_pipe_;
  std::thread output_thread_;
};

}  // namespace fleetbrain
