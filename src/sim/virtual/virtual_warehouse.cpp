#include "sim/virtual/virtual_warehouse.h"

#include <algorithm>

#include "sim/virtual/api_connection.h"
#include "sim/world/random_streams.h"

namespace fleetbrain::sim {

VirtualWarehouse::VirtualWarehouse(LedgerShard& shard, HistoryWriter& history)
    : Warehouse(shard.get_context().scenario, std::string(kVirtualApiToken), history),
      shard_(shard),
      random_(make_random(shard.get_context().scenario.seed, RandomStream::kPeerNetwork, 1)),
      timeout_times_(shard.get_context().scenario.sites.size(), Duration::max()) {}

void VirtualWarehouse::send_request(std::uint32_t site, std::uint64_t request_id,
                                    std::uint32_t brain, HttpRequest request) {
  send_api_request(shard_, random_, brain, std::move(request),
                   [=, this](const std::optional<HttpResponse>& response) {
                     get_client(site).handle_response(shard_.get_time(), request_id, response);
                     schedule_timeout(site);
                   });
}

void VirtualWarehouse::schedule_timeout(std::uint32_t site) {
  const Duration now = shard_.get_time();
  const Duration deadline = std::max(get_client(site).get_next_deadline(), now + kMinTimeoutDelay);
  if (deadline >= timeout_times_[site]) {
    return;
  }
  timeout_times_[site] = deadline;
  shard_.schedule_event(0, deadline - now, {.fall_back = [this, site] {
                          if (timeout_times_[site] == shard_.get_time()) {
                            timeout_times_[site] = Duration::max();
                            get_client(site).handle_timeout(shard_.get_time());
                            schedule_timeout(site);
                          }
                        }});
}

}  // namespace fleetbrain::sim
