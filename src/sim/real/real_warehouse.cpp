#include "sim/real/real_warehouse.h"

#include <algorithm>

namespace fleetbrain::sim {

RealWarehouse::RealWarehouse(const DirectorContext& context)
    : Warehouse(context.scenario, context.deployment.api_token, context.history),
      context_(context),
      timer_(context.loop, [this](BrainTime) { run_due_clients(); }) {}

void RealWarehouse::send_request(std::uint32_t site, std::uint64_t request_id, std::uint32_t brain,
                                 HttpRequest request) {
  // A cluster that the run did not start can have fewer brains than the scenario.
  const std::vector<BrainConfig>& brains = context_.deployment.config.cluster.brains;
  const HttpOrigin origin = make_origin(context_.deployment.brains.empty()
                                            ? brains[brain % brains.size()].api_endpoint
                                            : context_.deployment.brains[brain].api_endpoint);
  const auto handle_response = [this, site, request_id](Result<HttpResponse> response) {
    get_client(site).handle_response(context_.control.get_time(), request_id,
                                     response ? std::optional(*std::move(response)) : std::nullopt);
    schedule_timeout(site);
  };
  context_.api.send_request(origin, request, kHttpTimeout, handle_response);
}

void RealWarehouse::run_due_clients() {
  // A client submits all of its due tasks in one request, so this bounds the requests of all sites
  // to what one thread can send over TLS.
  constexpr Duration kMinRequestInterval = 1ms;
  const std::int64_t site_count = std::ssize(context_.scenario.sites);
  next_run_time_ = context_.control.get_time() + kMinRequestInterval * site_count;
  for (std::uint32_t site = 0; site < site_count; ++site) {
    WarehouseClient& client = get_client(site);
    if (const Duration now = context_.control.get_time(); client.get_next_deadline() <= now) {
      client.handle_timeout(now);
    }
    schedule_timeout(site);
  }
}

void RealWarehouse::schedule_timeout(std::uint32_t site) {
  if (const Duration deadline = get_client(site).get_next_deadline(); deadline != Duration::max()) {
    timer_.schedule_by(context_.control.to_local_time(std::max(deadline, next_run_time_)));
  }
}

}  // namespace fleetbrain::sim
