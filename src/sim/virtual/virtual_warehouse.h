#pragma once

#include <vector>

#include "sim/virtual/ledger_shard.h"
#include "sim/world/warehouse.h"

namespace fleetbrain::sim {

// Connects the warehouse clients to the simulated brains. They run in lane 0 of the ledger shard;
// the public methods are called between windows.
class VirtualWarehouse final : public Warehouse {
 public:
  VirtualWarehouse(LedgerShard& shard, HistoryWriter& history);

 private:
  void send_request(std::uint32_t site, std::uint64_t request_id, std::uint32_t brain,
                    HttpRequest request) override;
  void schedule_timeout(std::uint32_t site) override;

  LedgerShard& shard_;
  Random random_;
  std::vector<Duration> timeout_times_;  // Per site, of the one timeout event that counts.
};

}  // namespace fleetbrain::sim
