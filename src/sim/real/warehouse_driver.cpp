#include "sim/real/warehouse_driver.h"

#include <algorithm>

namespace fleetbrain::sim {

WarehouseDriver::WarehouseDriver(const DirectorContext& context)
    : context_(context), timer_(context.loop, [this](BrainTime) { run_due_clients(); }) {
  for (std::uint32_t site = 0; site < context.scenario.sites.size(); ++site) {
    clients_.emplace_back(context.scenario, site, context.deployment.api_token,
                          static_cast<HttpTransport&>(*this), context.history);
  }
}

void WarehouseDriver::start_phase(Phase phase) {
  for (WarehouseClient& client : clients_) {
    client.start_phase(context_.control.get_time(), phase);
    schedule_client(client);
  }
}

void WarehouseDriver::start_fault(const Fault& fault) {
  for (WarehouseClient& client : clients_) {
    client.start_fault(context_.control.get_time(), fault);
    schedule_client(client);
  }
}

bool WarehouseDriver::is_drained() const {
  return std::ranges::all_of(clients_, &WarehouseClient::is_drained);
}

bool WarehouseDriver::is_finished() const {
  return std::ranges::all_of(clients_, &WarehouseClient::is_finished);
}

void WarehouseDriver::send_request(std::uint32_t site, std::uint64_t request_id,
                                   std::uint32_t brain, HttpRequest request) {
  // A cluster that the run did not start can have fewer brains than the scenario.
  const std::vector<BrainConfig>& brains = context_.deployment.config.cluster.brains;
  context_.api.send_request(brains[brain % brains.size()].api_endpoint, request, kHttpTimeout,
                            [this, site, request_id](const std::optional<HttpResponse>& response) {
                              clients_[site].handle_response(context_.control.get_time(),
                                                             request_id, response);
                              schedule_client(clients_[site]);
                            });
}

void WarehouseDriver::run_due_clients() {
  // A client submits all of its due tasks in one request, so this bounds the requests of all sites
  // to what one thread can send over TLS.
  constexpr Duration kMinRequestInterval = 1ms;
  next_run_time_ = context_.control.get_time() + kMinRequestInterval * std::ssize(clients_);
  for (WarehouseClient& client : clients_) {
    if (const Duration now = context_.control.get_time(); client.get_next_deadline() <= now) {
      client.handle_timeout(now);
    }
    schedule_client(client);
  }
}

void WarehouseDriver::schedule_client(const WarehouseClient& client) {
  if (const Duration deadline = client.get_next_deadline(); deadline != Duration::max()) {
    timer_.schedule_by(context_.control.to_local_time(std::max(deadline, next_run_time_)));
  }
}

}  // namespace fleetbrain::sim
