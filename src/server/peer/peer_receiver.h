#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "protocol/cluster_secrets.h"
#include "server/peer/peer_frame.h"
#include "support/net/event_loop.h"

namespace fleetbrain {

struct PeerReceiverCounters {
  std::uint64_t received_bytes = 0;
  std::uint64_t rejected_frame_count = 0;
  std::uint64_t version_mismatch_count = 0;  // A part of rejected_frame_count.
};

// Accepts the connections of other brains' PeerSenders, and delivers their authentic messages.
class PeerReceiver {
 public:
  // `message` is valid only during the call.
  using MessageHandler = std::function<void(BrainId sender_id, std::string_view message)>;
  // Returns the reply to an authentic query_peer.
  using QueryHandler = std::function<std::string(std::string_view request)>;

  PeerReceiver(EventLoop& loop, BrainId brain_id, const ClusterSecrets& cluster_secrets,
               MessageHandler handle_message);

  Result<> start_listening(const Endpoint& endpoint) { return listener_.start_listening(endpoint); }
  // Without a handler, a query is rejected as any unknown frame.
  void set_query_handler(QueryHandler handler) { handle_query_ = std::move(handler); }
  [[nodiscard]] Endpoint get_endpoint() const { return listener_.get_endpoint(); }
  [[nodiscard]] const PeerReceiverCounters& get_counters() const { return counters_; }
  // When bytes last arrived on an authenticated connection, also those of an incomplete frame.
  [[nodiscard]] BrainTime get_last_input_time(BrainId sender_id) const;

 private:
  struct Connection;
  using ConnectionPointer = std::shared_ptr<Connection>;

  void accept_connection(TcpSocket socket);
  void read_input(const ConnectionPointer& connection);
  Result<> consume_frames(const ConnectionPointer& connection);
  Result<> deliver_frame(const ConnectionPointer& connection, BrainId sender_id,
                         std::string_view frame);
  void answer_query(const ConnectionPointer& connection, BrainId sender_id, std::string_view frame);
  // The secondary secret if `frame` opens with it, and otherwise the active one.
  const SecretKey& select_secret(const Connection& connection, BrainId sender_id,
                                 std::string_view frame);
  void record_input(BrainId sender_id);
  void close_expired_connections(BrainTime now);

  BrainId brain_id_;
  ClusterSecrets cluster_secrets_;
  MessageHandler handle_message_;
  QueryHandler handle_query_;
  std::set<ConnectionPointer> unauthenticated_connections_;
  std::map<BrainId, BrainTime> last_input_times_;
  std::string payload_;
  LoopTimer timer_;
  TcpListener listener_;
  PeerReceiverCounters counters_;
};

}  // namespace fleetbrain
