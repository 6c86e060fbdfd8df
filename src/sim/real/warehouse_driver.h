#pragma once

#include <deque>

#include "sim/real/director_context.h"
#include "sim/world/warehouse_client.h"

namespace fleetbrain::sim {

// Runs each site's WarehouseClient over real HTTP connections.
class WarehouseDriver final : private HttpTransport {
 public:
  explicit WarehouseDriver(const DirectorContext& context);

  void start_phase(Phase phase);
  void start_fault(const Fault& fault);
  [[nodiscard]] bool is_drained() const;
  [[nodiscard]] bool is_finished() const;

 private:
  void send_request(std::uint32_t site, std::uint64_t request_id, std::uint32_t brain,
                    HttpRequest request) override;
  void run_due_clients();
  void schedule_client(const WarehouseClient& client);

  const DirectorContext& context_;
  std::deque<WarehouseClient> clients_;
  Duration next_run_time_{};
  LoopTimer timer_;
};

}  // namespace fleetbrain::sim
