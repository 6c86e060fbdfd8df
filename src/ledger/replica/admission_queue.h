#pragma once

#include <functional>
#include <map>
#include <memory>

#include "ledger/ledger_client.h"
#include "ledger/replica/request_cost.h"

namespace fleetbrain {

// Limits the cost of the clients' requests in progress, for each site and RequestClass. That bounds
// the work ahead of a robot's call or a heartbeat, whatever the number of clients.
class AdmissionQueue {
 public:
  using Handler =
      std::function<void(BrainTime now, proto::LedgerRequest request, LedgerCallback callback)>;

  // After a large write, the next one in the queue waits as long as that one took, up to
  // `max_write_pause`. Without the pause the leader outruns its slowest follower, whose backlog
  // then delays the robots' calls that it forwards.
  explicit AdmissionQueue(Duration max_write_pause = {}) : max_write_pause_(max_write_pause) {}

  // Returns true if `request` may start now. It then counts as in progress until `callback`, which
  // this call wraps, is called or destroyed.
  [[nodiscard]] bool try_admit(BrainTime now, const proto::LedgerRequest& request,
                               LedgerCallback& callback);
  // For a request that try_admit has refused. handle_timeout passes it to `handler` once it is
  // admitted, or completes it with STATUS_OVERLOADED at `deadline`.
  void enqueue_request(proto::LedgerRequest request, LedgerCallback callback, BrainTime deadline,
                       Handler handler);
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;

 private:
  using WindowKey = std::pair<std::uint32_t, RequestClass>;  // With the site's id.

  struct Window {
    std::size_t reserved_cost = 0;
    BrainTime pause_end_time = BrainTime::min();
  };
  class Reservation;
  struct QueuedRequest {
    proto::LedgerRequest request;
    RequestCost cost;
    LedgerCallback callback;
    Handler handler;
  };
  using Queue = std::multimap<BrainTime, QueuedRequest>;  // By deadline.

  [[nodiscard]] bool has_capacity(const WindowKey& key, const RequestCost& cost) const;
  // Returns BrainTime::max() while the window has no capacity for a queued request of `cost`.
  [[nodiscard]] BrainTime get_admission_time(const WindowKey& key, const RequestCost& cost) const;
  LedgerCallback reserve_cost(BrainTime now, const WindowKey& key, std::size_t cost,
                              LedgerCallback callback);
  void process_queue(BrainTime now, const WindowKey& key, Queue& queue);

  Duration max_write_pause_;
  // Shared with the callbacks, which can outlive this object.
  std::map<WindowKey, std::shared_ptr<Window>> windows_;
  std::map<WindowKey, Queue> queues_;  // No queue is empty outside handle_timeout.
};

}  // namespace fleetbrain
