#include "sim/virtual/warehouse.h"

#include <algorithm>

#include "sim/world/random_streams.h"

namespace fleetbrain::sim {

Warehouse::Warehouse(LedgerShard& shard, HistoryWriter& history)
    : shard_(shard),
      random_(make_random(shard.get_context().scenario.seed, RandomStream::kPeerNetwork, 1)),
      timeout_times_(shard.get_context().scenario.sites.size(), Duration::max()) {
  for (std::uint32_t site = 0; site < timeout_times_.size(); ++site) {
    clients_.emplace_back(shard.get_context().scenario, site, std::string(kVirtualApiToken),
                          static_cast<HttpTransport&>(*this), history);
  }
}

void Warehouse::start_phase(Phase phase) {
  for (std::uint32_t site = 0; site < clients_.size(); ++site) {
    clients_[site].start_phase(shard_.get_time(), phase);
    schedule_timeout(site);
  }
}

void Warehouse::start_fault(const Fault& fault) {
  clients_[fault.site].start_fault(shard_.get_time(), fault);
  schedule_timeout(fault.site);
}

bool Warehouse::is_drained() const {
  return std::ranges::all_of(clients_, &WarehouseClient::is_drained);
}

bool Warehouse::is_finished() const {
  return std::ranges::all_of(clients_, &WarehouseClient::is_finished);
}

void Warehouse::send_request(std::uint32_t site, std::uint64_t request_id, std::uint32_t brain,
                             HttpRequest request) {
  const std::uint32_t machine = shard_.get_context().network.route_to_brain(brain, random_).back();
  auto deliver = [=, this, request = std::move(request)](LedgerProcess& process) {
    process.get_api().handle_request(
        process.get_time(), request, [=, this](BrainTime /*now*/, HttpResponse response) {
          send_response(machine, site, request_id, std::move(response));
        });
  };
  shard_.schedule_event(0, kLocalNetworkDelay,
                        {machine, 0, std::move(deliver),
                         [=, this] { send_response(machine, site, request_id, std::nullopt); }});
}

void Warehouse::send_response(std::uint32_t machine, std::uint32_t site, std::uint64_t request_id,
                              std::optional<HttpResponse> response) {
  shard_.schedule_event(machine, kLocalNetworkDelay,
                        {.fall_back = [=, this, response = std::move(response)] {
                          clients_[site].handle_response(shard_.get_time(), request_id, response);
                          schedule_timeout(site);
                        }});
}

void Warehouse::schedule_timeout(std::uint32_t site) {
  const Duration now = shard_.get_time();
  const Duration deadline = std::max(clients_[site].get_next_deadline(), now + kMinTimeoutDelay);
  if (deadline >= timeout_times_[site]) {
    return;
  }
  timeout_times_[site] = deadline;
  shard_.schedule_event(0, deadline - now, {.fall_back = [this, site] {
                          if (timeout_times_[site] == shard_.get_time()) {
                            timeout_times_[site] = Duration::max();
                            clients_[site].handle_timeout(shard_.get_time());
                            schedule_timeout(site);
                          }
                        }});
}

}  // namespace fleetbrain::sim
