#pragma once

#include <deque>
#include <vector>

#include "sim/virtual/ledger_shard.h"
#include "sim/world/warehouse_client.h"

namespace fleetbrain::sim {

// The warehouse clients of all sites, and their connections to the brains. They run in lane 0 of
// the ledger shard; the public methods are called between windows.
class Warehouse final : private HttpTransport {
 public:
  Warehouse(LedgerShard& shard, HistoryWriter& history);

  void start_phase(Phase phase);
  void start_fault(const Fault& fault);
  [[nodiscard]] bool is_drained() const;
  [[nodiscard]] bool is_finished() const;

 private:
  void send_request(std::uint32_t site, std::uint64_t request_id, std::uint32_t brain,
                    HttpRequest request) override;
  void send_response(std::uint32_t machine, std::uint32_t site, std::uint64_t request_id,
                     std::optional<HttpResponse> response);
  void schedule_timeout(std::uint32_t site);

  LedgerShard& shard_;
  Random random_;
  std::deque<WarehouseClient> clients_;
  std::vector<Duration> timeout_times_;  // Per site, of the one timeout event that counts.
};

}  // namespace fleetbrain::sim
