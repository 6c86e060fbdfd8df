#pragma once

#include <memory>
#include <stop_token>

#include "sim/real/deployment.h"
#include "support/net/datagram_socket.h"

namespace fleetbrain::sim {

// Leads the run through its phases on the calling thread: waits for the cluster, plays the
// warehouse system, fires the faults, and returns once every machine's history is complete.
// `control_socket` is bound to deployment.director_endpoint.
Result<> run_director(const Scenario& scenario, const Deployment& deployment,
                      const RealOptions& options, std::unique_ptr<DatagramSocket> control_socket,
                      const std::stop_token& stop_token);

}  // namespace fleetbrain::sim
