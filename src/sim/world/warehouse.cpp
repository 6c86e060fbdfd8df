#include "sim/world/warehouse.h"

#include <algorithm>

namespace fleetbrain::sim {

Warehouse::Warehouse(const Scenario& scenario, const std::string& token, HistoryWriter& history) {
  for (std::uint32_t site = 0; site < scenario.sites.size(); ++site) {
    clients_.emplace_back(scenario, site, token, static_cast<HttpTransport&>(*this), history);
  }
}

void Warehouse::start_phase(Duration now, Phase phase) {
  for (std::uint32_t site = 0; site < clients_.size(); ++site) {
    clients_[site].start_phase(now, phase);
    schedule_timeout(site);
  }
}

void Warehouse::start_fault(Duration now, const Fault& fault) {
  clients_[fault.site].start_fault(now, fault);
  schedule_timeout(fault.site);
}

bool Warehouse::is_drained(Duration min_time) const {
  return std::ranges::all_of(clients_,
                             [&](const auto& client) { return client.is_drained(min_time); });
}

bool Warehouse::is_finished() const {
  return std::ranges::all_of(clients_, &WarehouseClient::is_finished);
}

}  // namespace fleetbrain::sim
