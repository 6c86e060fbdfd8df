#pragma once

#include <deque>
#include <string>

#include "sim/world/warehouse_client.h"

namespace fleetbrain::sim {

// The warehouse clients of all sites. Each run mode derives from it to supply connections and
// timers. Not thread-safe.
class Warehouse : protected HttpTransport {
 public:
  void start_phase(Duration now, Phase phase);
  // Accepts every fault.
  void start_fault(Duration now, const Fault& fault);
  // Makes those reads of the autoscaler that are due.
  void read_demands(Duration now, PoolController& pool);
  [[nodiscard]] bool is_drained(Duration min_time = {}) const;
  [[nodiscard]] bool is_finished() const;
  // Whether every submission has had a definite answer.
  [[nodiscard]] bool are_submissions_settled(Duration now);
  void reuse_task_id(Duration now, std::uint32_t site, const std::string& task_id);

 protected:
  // `scenario` and `history` must outlive the warehouse.
  Warehouse(const Scenario& scenario, const std::string& token, HistoryWriter& history);

  WarehouseClient& get_client(std::uint32_t site) { return clients_[site]; }
  // Arranges a call of the handle_timeout of the site's client at its next deadline.
  virtual void schedule_timeout(std::uint32_t site) = 0;

 private:
  std::deque<WarehouseClient> clients_;
};

}  // namespace fleetbrain::sim
