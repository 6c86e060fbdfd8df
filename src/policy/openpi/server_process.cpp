#include "policy/openpi/server_process.h"

#include <boost/algorithm/string/replace.hpp>

#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr Duration kConnectRetryInterval = 100ms;

}  // namespace

ServerProcess::ServerProcess(WorkerCommand command, const OpenpiServer& server,
                             OutputHandler handle_output)
    : command_(std::move(command)), handle_output_(std::move(handle_output)) {
  for (std::string& argument : command_.arguments) {
    boost::replace_all(argument, "{port}", server.host.substr(server.host.rfind(':') + 1));
  }
}

Result<> ServerProcess::start_server(ServerConnection& connection, const OpenpiSettings& settings) {
  const auto open_connection = [&] {
    return connection.open_connection(read_brain_clock() + settings.request_timeout);
  };
  process_.reset();
  // Its chunks would carry the name of a version that it may not have.
  if (open_connection()) {
    return Error{"a server that this worker has not started answers at that address; stop it"};
  }
  WorkerProcess& process = process_.emplace(/*cancel_descriptor=*/-1);
  RETURN_IF_ERROR(process.start_process(command_, handle_output_));
  const BrainTime deadline = read_brain_clock() + settings.warm_up_timeout;
  while (!process.exits_within(kConnectRetryInterval)) {
    const Result<> result = open_connection();
    if (result) {
      return {};
    }
    if (is_cancelled_ || read_brain_clock() >= deadline) {
      process_.reset();
      return Error{"its command has not served within warm_up_timeout_s: " +
                   result.error().message};
    }
  }
  return Error{"its command did not start a server: " + process.stop_process()};
}

}  // namespace fleetbrain
