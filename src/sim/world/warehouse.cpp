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
  for (std::uint32_t site = 0; site < clients_.size(); ++site) {
    if (site == fault.site || fault.kind == FaultKind::kLoadChange) {
      clients_[site].start_fault(now, fault);
      schedule_timeout(site);
    }
  }
}

void Warehouse::read_demands(Duration now, PoolController& pool) {
  for (const std::uint32_t site : pool.poll_due_sites(now)) {
    clients_[site].read_demand(now, pool);
    schedule_timeout(site);
  }
}

bool Warehouse::is_drained(Duration min_time) const {
  return std::ranges::all_of(clients_,
                             [&](const auto& client) { return client.is_drained(min_time); });
}

bool Warehouse::are_submissions_settled(Duration now) {
  return std::ranges::all_of(clients_,
                             [&](auto& client) { return client.get_submitter().is_settled(now); });
}

void Warehouse::reuse_task_id(Duration now, std::uint32_t site, const std::string& task_id) {
  clients_[site].get_submitter().reuse_task_id(now, task_id);
  schedule_timeout(site);
}

bool Warehouse::is_finished() const {
  return std::ranges::all_of(clients_, &WarehouseClient::is_finished);
}

}  // namespace fleetbrain::sim
