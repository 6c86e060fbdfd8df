#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "ledger/ledger_client.h"
#include "ledger/replica/admission_queue.h"
#include "ledger/replica/node_context.h"
#include "ledger/replica/token_bucket.h"

namespace fleetbrain {

// The client side of a LedgerNode: finds each site's leader, sends requests there, and repeats them
// until they are answered or time out.
class Router {
 public:
  // Hands a request to this brain's own replica.
  using LocalHandler = std::function<void(BrainTime now, const proto::LedgerRequest& request,
                                          LedgerCallback callback)>;

  Router(NodeContext& context, LocalHandler local_handler);

  // Queues the request for the next handle_timeout, or refuses it inside this call. A client's
  // request waits for admission for up to half of `timeout`.
  void submit_request(BrainTime now, proto::LedgerRequest request, Duration timeout,
                      LedgerCallback callback);
  void handle_response(BrainTime now, BrainId sender_id, std::uint64_t request_id,
                       proto::LedgerResponse response);
  // `sender_id` is this brain if the information comes from its own replica.
  void handle_leader_info(BrainTime now, BrainId sender_id, SiteId site_id,
                          const proto::LeaderInfo& info);
  void handle_disconnect(BrainTime now, BrainId peer_id);
  // Call it for every message. `announces_message` means that a large one follows.
  void record_message(BrainId sender_id, bool announces_message);
  // Call it after the configuration of the context has changed.
  void update_config();
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;

  // The term and members last learned of, without a leader.
  [[nodiscard]] proto::LeaderInfo get_member_hint(SiteId site_id) const;
  [[nodiscard]] std::size_t get_pending_count() const { return requests_.size(); }

 private:
  struct Route {
    std::optional<BrainId> leader_id;
    std::uint64_t term = 0;
    std::vector<BrainId> members;
    std::optional<proto::LeaderInfo> own_leadership;  // Set while this brain's replica leads.
    std::size_t pending_count = 0;
    // Queries since the leader was last heard. They are sent only while requests are pending.
    int query_count = 0;
    BrainTime query_time;
    TokenBucket query_tokens;
    TokenBucket early_retry_tokens;

    // `brain_count` is the size of the site's subset.
    void set_brain_count(std::size_t brain_count);
    void confirm_leader(BrainTime now);
    // No-op unless `brain_id` is the leader.
    void forget_leader(BrainTime now, BrainId brain_id);
  };
  struct PendingRequest {
    // Shared, because a local replica can answer while it still reads the request.
    std::shared_ptr<const proto::LedgerRequest> request;
    LedgerCallback callback;
    std::size_t byte_count = 0;
    BrainTime expiry_time;
    BrainTime wake_time;  // Its key in `timers_`.
    std::optional<BrainId> receiver_id;
    int attempt_count = 0;  // Without those that scheduled an early retry.
    int early_retry_count = 0;
    int copy_count = 0;  // Those sent to any receiver, and not reported as unexecuted.
    std::pair<BrainId, std::uint64_t> leadership;  // The last copy's receiver and term.
    bool has_changed_leader = false;               // Between two copies that can take effect.
    bool allows_copy = false;                      // From the response to the last copy.

    [[nodiscard]] bool can_send_copy() const;
  };

  void start_request(BrainTime now, proto::LedgerRequest request, Duration timeout,
                     LedgerCallback callback);
  void add_pending_request(BrainTime now, proto::LedgerRequest request, Duration timeout,
                           LedgerCallback callback);
  Route& get_route(SiteId site_id);
  void send_request(BrainTime now, std::uint64_t request_id, PendingRequest& pending);
  Duration choose_retry_interval(BrainTime now, PendingRequest& pending);
  void schedule_request(std::uint64_t request_id, PendingRequest& pending, BrainTime time);
  void complete_request(BrainTime now, std::uint64_t request_id, proto::LedgerResponse response);
  void expire_request(BrainTime now, std::uint64_t request_id, const PendingRequest& pending);
  void resend_requests(BrainTime now, SiteId site_id);
  void query_leader(BrainTime now, SiteId site_id, Route& route);
  [[nodiscard]] BrainTime get_query_deadline(const Route& route) const;

  NodeContext& context_;
  LocalHandler local_handler_;
  // Bounds the clients' bytes on the connections to a leader, which also carry robots' calls.
  AdmissionQueue admission_;
  std::map<SiteId, Route> routes_;
  // Those with a pending request. Deadlines are read after every input, so idle ones are skipped.
  boost::container::flat_map<SiteId, Route*> busy_routes_;
  std::unordered_map<std::uint64_t, PendingRequest> requests_;
  std::set<std::pair<BrainTime, std::uint64_t>> timers_;
  std::set<BrainId> announcing_peer_ids_;  // A large message from each is in transit.
  // Starts at a random value, so that a response to an earlier process matches no request.
  std::uint64_t next_request_id_;
  std::size_t pending_byte_count_ = 0;
};

}  // namespace fleetbrain
