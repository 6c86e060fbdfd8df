#pragma once

#include <atomic>
#include <optional>

#include "policy/openpi/server_connection.h"
#include "policy/python/worker_process.h"

namespace fleetbrain {

// The openpi server that a worker starts from policy.openpi.command. Its destructor ends the server
// and all of its descendants.
class ServerProcess {
 public:
  // Replaces "{port}" in the arguments of `command` by the port of `server`.
  ServerProcess(WorkerCommand command, const OpenpiServer& server, OutputHandler handle_output);

  // Replaces any previous process, and blocks until `connection` is open.
  Result<> start_server(ServerConnection& connection, const OpenpiSettings& settings);
  // Any thread. Fails the call in progress and every later one.
  void cancel_calls() { is_cancelled_ = true; }

 private:
  WorkerCommand command_;
  OutputHandler handle_output_;
  std::optional<WorkerProcess> process_;
  std::atomic<bool> is_cancelled_ = false;
};

}  // namespace fleetbrain
