#pragma once

#include "sim/real/director_context.h"
#include "sim/world/warehouse.h"

namespace fleetbrain::sim {

// Runs each site's WarehouseClient over real HTTP connections.
class RealWarehouse final : public Warehouse {
 public:
  explicit RealWarehouse(const DirectorContext& context);

 private:
  void send_request(std::uint32_t site, std::uint64_t request_id, std::uint32_t brain,
                    HttpRequest request) override;
  void run_due_clients();
  void schedule_timeout(std::uint32_t site) override;

  const DirectorContext& context_;
  Duration next_run_time_{};
  LoopTimer timer_;
};

}  // namespace fleetbrain::sim
