#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "config/brain_directory.h"
#include "server/peer/peer_frame.h"
#include "support/net/event_loop.h"

namespace fleetbrain {

// The limit of one message, and of the messages queued for one peer.
inline constexpr std::size_t kMaxPeerQueueBytes = 64 << 20;

struct PeerSenderCounters {
  std::uint64_t sent_bytes = 0;
  std::uint64_t dropped_message_count = 0;
  std::uint64_t connection_failure_count = 0;
};

// Sends messages to other brains, over connections that it opens on first use. Messages arrive in
// order on one connection. They are dropped if the queue is full or the connection fails.
class PeerSender {
 public:
  // `handle_disconnect` is posted to `loop` when a connection is closed, refused or timed out.
  PeerSender(EventLoop& loop, BrainId brain_id, const SecretKey& cluster_secret,
             std::function<void(BrainId peer_id)> handle_disconnect);

  // A connection is replaced if its handshake or an acknowledgement takes more than `timeout`.
  void update_config(std::shared_ptr<const ClusterConfig> config, Duration timeout);
  // Lets messages reach a brain that no file lists, until BrainDirectory::kEntryLifetime after the
  // last call. Its connection and all other state are then discarded. Returns false if another
  // brain is using `peer_id`.
  bool record_joined_peer(BrainTime now, BrainId peer_id, const Endpoint& endpoint);
  [[nodiscard]] const BrainDirectory& get_directory() const { return directory_; }
  [[nodiscard]] std::size_t get_peer_count() const { return peers_.size(); }
  // Writes at once if the connection is idle, so that the peer works while the caller does.
  // Messages that queue behind a write share a frame and a system call.
  void send_message(BrainId receiver_id, std::string_view message);
  [[nodiscard]] const PeerSenderCounters& get_counters() const { return counters_; }
  // If a name has several addresses, each is tried in turn. Returns the one that has answered.
  [[nodiscard]] std::optional<Endpoint> find_connected_endpoint(BrainId peer_id) const;
  [[nodiscard]] Duration get_timeout() const { return timeout_; }

 private:
  struct Connection;
  using ConnectionPointer = std::shared_ptr<Connection>;

  struct Payload {
    std::string bytes;  // Each message is a u32 size and its content.
    std::size_t message_count = 0;
  };

  struct Peer {
    BrainId id;
    ConnectionPointer connection;
    std::deque<Payload> queue;
    std::size_t queued_bytes = 0;
    BrainTime next_connect_time;
    std::size_t attempt_count = 0;    // Since the last connection that the receiver has kept.
    int challenge_timeout_count = 0;  // Since the last complete handshake.
    bool is_unreachable = false;
    bool is_erasable = false;  // The last sweep has found it absent from the directory, and idle.
  };

  void start_connection(BrainTime now, Peer& peer);
  void read_challenge(Peer& peer, const ConnectionPointer& connection);
  void finish_handshake(Peer& peer, const ConnectionPointer& connection);
  void write_queue(Peer& peer, const ConnectionPointer& connection);
  // Does nothing if `connection` has already been replaced.
  void fail_connection(Peer& peer, const ConnectionPointer& connection, std::string_view reason);
  void close_stale_connection(Peer& peer);
  void erase_departed_peers(BrainTime now);
  void check_deadline(BrainTime now, Peer& peer);

  EventLoop& loop_;
  BrainId brain_id_;
  SecretKey cluster_secret_;
  std::function<void(BrainId peer_id)> handle_disconnect_;
  BrainDirectory directory_;
  Duration timeout_{};
  std::map<BrainId, Peer> peers_;  // Completion handlers refer to the values.
  LoopTimer timer_;
  LoopTimer sweep_timer_;
  PeerSenderCounters counters_;
};

}  // namespace fleetbrain
