#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/file.h"
#include "fleetbrain/time.h"

namespace fleetbrain {

struct WorkerCommand {
  std::vector<std::string> arguments;  // The first is looked up in PATH.
  std::filesystem::path working_directory = ".";
  std::vector<std::string> environment;  // NAME=VALUE, in addition to this process's.
};

// A child process, in a process group of its own, with a stream socket as its descriptor 3.
class WorkerProcess {
 public:
  // Every wait fails once `cancel_descriptor` is readable; -1 for none.
  static Result<std::unique_ptr<WorkerProcess>> start_process(const WorkerCommand& command,
                                                              int cancel_descriptor);
  WorkerProcess(pid_t process_id, FileDescriptor socket, int cancel_descriptor)
      : process_id_(process_id),
        socket_(std::move(socket)),
        cancel_descriptor_(cancel_descriptor) {}
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;
  ~WorkerProcess() { stop_process(); }

  // After an Error the position in the stream is undefined.
  Result<> send_bytes(std::string_view bytes, BrainTime deadline) const;
  Result<> receive_bytes(std::span<char> output, BrainTime deadline) const;

  // Kills the process group, and describes how the process ended. Empty on later calls.
  std::string stop_process();

 private:
  Result<> wait_for_socket(short events, BrainTime deadline) const;
  [[nodiscard]] Error wait_for_exit() const;

  pid_t process_id_;
  FileDescriptor socket_;
  int cancel_descriptor_;
};

}  // namespace fleetbrain
