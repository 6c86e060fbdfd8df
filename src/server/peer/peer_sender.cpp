#include "server/peer/peer_sender.h"

#include <netinet/tcp.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "support/common/bytes.h"
#include "support/logging/log.h"

namespace fleetbrain {
namespace {

namespace asio = boost::asio;

// A frame is delivered whole, so on a slow link a large one would delay its first message.
constexpr std::size_t kTargetPayloadBytes = 16 << 10;
constexpr std::size_t kTargetWriteBytes = 256 << 10;
constexpr Duration kMinConnectInterval = 50ms;
constexpr Duration kPeerSweepInterval = 1s;
constexpr int kMaxChallengeTimeoutCount = 3;

Endpoint choose_endpoint(const BrainConfig& brain, std::size_t attempt_count) {
  const std::vector<Endpoint>& candidates = brain.peer_candidates;
  if (candidates.empty()) {
    return brain.peer_endpoint;
  }
  const std::size_t index = std::ranges::find(candidates, brain.peer_endpoint) - candidates.begin();
  return candidates[(index + attempt_count) % candidates.size()];
}

}  // namespace

struct PeerSender::Connection {
  TcpSocket socket;
  Endpoint endpoint;
  BrainTime handshake_deadline;
  // The challenge is not authenticated. A brain of another cluster sends one too, and closes the
  // connection before this time, at its first frame.
  BrainTime authentication_deadline = BrainTime::max();
  std::array<char, kPeerHeaderBytes + kPeerChallengeBytes> input{};
  std::optional<PeerCipher> cipher;  // Present after the handshake.
  std::string output;
  bool is_accepted = false;  // The TCP handshake is complete.
  bool is_writing = false;   // A write is in progress or posted.
};

PeerSender::PeerSender(EventLoop& loop, BrainId brain_id, const SecretKey& cluster_secret,
                       std::function<void(BrainId peer_id)> handle_disconnect)
    : loop_(loop),
      brain_id_(brain_id),
      cluster_secret_(cluster_secret),
      handle_disconnect_(std::move(handle_disconnect)),
      timer_(loop,
             [this](BrainTime now) {
               for (auto& [id, peer] : peers_) {
                 check_deadline(now, peer);
               }
             }),
      sweep_timer_(loop, [this](BrainTime now) { erase_departed_peers(now); }) {}

void PeerSender::update_config(std::shared_ptr<const ClusterConfig> config, Duration timeout) {
  directory_.update_config(std::move(config));
  timeout_ = timeout;
  for (auto& [id, peer] : peers_) {
    close_stale_connection(peer);
  }
}

bool PeerSender::record_joined_peer(BrainTime now, BrainId peer_id, const Endpoint& endpoint) {
  const bool is_accepted =
      directory_.record_announcement(now, {.id = peer_id, .peer_endpoint = endpoint});
  if (const auto entry = peers_.find(peer_id); entry != peers_.end()) {
    close_stale_connection(entry->second);
  }
  sweep_timer_.schedule_by(now + kPeerSweepInterval);
  return is_accepted;
}

void PeerSender::close_stale_connection(Peer& peer) {
  const BrainConfig* brain = directory_.find_brain(peer.id);
  if (peer.connection &&
      (brain == nullptr ||
       (brain->peer_endpoint != peer.connection->endpoint &&
        std::ranges::count(brain->peer_candidates, peer.connection->endpoint) == 0))) {
    fail_connection(peer, peer.connection,
                    brain == nullptr ? "it is neither listed nor has it sent anything lately"
                                     : "peer_address has changed");
  }
}

// A peer is erased one sweep after its connection has closed, when its handlers have run.
void PeerSender::erase_departed_peers(BrainTime now) {
  directory_.erase_expired_brains(now);
  std::erase_if(peers_, [](const auto& entry) { return entry.second.is_erasable; });
  bool has_work = directory_.get_joined_count() > 0;
  for (auto& [id, peer] : peers_) {
    close_stale_connection(peer);
    peer.is_erasable = directory_.find_brain(id) == nullptr && peer.queue.empty();
    has_work |= directory_.find_brain(id) == nullptr;
  }
  if (has_work) {
    sweep_timer_.schedule_by(now + kPeerSweepInterval);
  }
}

void PeerSender::send_message(BrainId receiver_id, std::string_view message) {
  Peer& peer = peers_[receiver_id];
  peer.id = receiver_id;
  peer.is_erasable = false;
  const std::size_t size = sizeof(std::uint32_t) + message.size();
  if (peer.queued_bytes + size > kMaxPeerQueueBytes) {
    ++counters_.dropped_message_count;
    return;
  }
  if (peer.queue.empty() || peer.queue.back().bytes.size() + size > kTargetPayloadBytes) {
    peer.queue.emplace_back();
  }
  Payload& payload = peer.queue.back();
  append_fields(payload.bytes, static_cast<std::uint32_t>(message.size()));
  payload.bytes += message;
  ++payload.message_count;
  peer.queued_bytes += size;

  if (!peer.connection) {
    check_deadline(read_brain_clock(), peer);
  } else if (peer.connection->cipher && !peer.connection->is_writing) {
    write_queue(peer, peer.connection);
  }
}

std::optional<Endpoint> PeerSender::find_connected_endpoint(BrainId peer_id) const {
  const auto entry = peers_.find(peer_id);
  const Connection* connection = entry == peers_.end() ? nullptr : entry->second.connection.get();
  return connection != nullptr && connection->cipher ? std::optional(connection->endpoint)
                                                     : std::nullopt;
}

void PeerSender::check_deadline(BrainTime now, Peer& peer) {
  if (peer.connection && !peer.connection->cipher) {
    if (now >= peer.connection->handshake_deadline) {
      if (peer.connection->is_accepted &&
          peer.challenge_timeout_count < kMaxChallengeTimeoutCount) {
        ++peer.challenge_timeout_count;
      }
      fail_connection(peer, peer.connection, "the handshake has exceeded peer_timeout_ms");
    } else {
      timer_.schedule_by(peer.connection->handshake_deadline);
    }
  } else if (!peer.connection && !peer.queue.empty()) {
    if (now >= peer.next_connect_time) {
      start_connection(now, peer);
    } else {
      timer_.schedule_by(peer.next_connect_time);
    }
  }
}

void PeerSender::start_connection(BrainTime now, Peer& peer) {
  const auto connection = std::make_shared<Connection>(
      Connection{.socket = TcpSocket(loop_), .handshake_deadline = now + timeout_});
  peer.connection = connection;
  peer.next_connect_time = now + kMinConnectInterval;
  const BrainConfig* brain = directory_.find_brain(peer.id);
  if (brain == nullptr || brain->peer_endpoint == Endpoint{}) {
    fail_connection(peer, connection,
                    brain == nullptr ? "the brain is not in the configuration"
                                     : "peer_address=" + brain->peer_name + " does not resolve");
    return;
  }
  connection->endpoint = choose_endpoint(*brain, peer.attempt_count++);
  timer_.schedule_by(connection->handshake_deadline);
  connection->socket.async_connect(to_tcp_endpoint(connection->endpoint),
                                   [this, &peer, connection](ErrorCode error) {
                                     if (error) {
                                       fail_connection(peer, connection, error.message());
                                     } else {
                                       read_challenge(peer, connection);
                                     }
                                   });
}

void PeerSender::read_challenge(Peer& peer, const ConnectionPointer& connection) {
  // The host is reachable, so a late challenge means overload, to which a new connection would add.
  connection->is_accepted = true;
  connection->handshake_deadline += peer.challenge_timeout_count * timeout_;
  // After a partition, TCP's exponential backoff would delay the next retransmission for as long
  // as the partition has lasted. TCP_USER_TIMEOUT ends such a connection instead.
  const auto timeout_ms = static_cast<unsigned>(timeout_ / 1ms);
  setsockopt(connection->socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms,
             sizeof(timeout_ms));
  ErrorCode ignored_error;
  connection->socket.set_option(asio::ip::tcp::no_delay(true), ignored_error);
  asio::async_read(connection->socket, asio::buffer(connection->input),
                   [this, &peer, connection](ErrorCode error, std::size_t) {
                     if (error) {
                       fail_connection(peer, connection, error.message());
                     } else if (peer.connection == connection) {
                       finish_handshake(peer, connection);
                     }
                   });
}

void PeerSender::finish_handshake(Peer& peer, const ConnectionPointer& connection) {
  const std::string_view input(connection->input.data(), connection->input.size());
  const auto header = parse_peer_header(input);
  if (!header || header->type != PeerFrameType::kChallenge || header->sender_id != peer.id) {
    fail_connection(
        peer, connection,
        header ? "peer_address belongs to another brain or program" : header.error().message);
    return;
  }
  if (std::exchange(peer.is_unreachable, false)) {
    log_event(LogLevel::kInfo, "peer_connected", {{"peer_id", peer.id.value}});
  }
  connection->authentication_deadline = read_brain_clock() + 2 * timeout_;
  peer.challenge_timeout_count = 0;
  connection->cipher.emplace(cluster_secret_, brain_id_, peer.id, input.substr(kPeerHeaderBytes));
  // The receiver sends nothing more, so this read completes only when the connection ends.
  connection->socket.async_read_some(asio::buffer(connection->input),
                                     [this, &peer, connection](ErrorCode error, std::size_t) {
                                       fail_connection(peer, connection, error.message());
                                     });
  // The receiver accepts large frames only after an authentic one, so the first is empty.
  peer.queue.emplace_front();
  write_queue(peer, connection);
}

void PeerSender::write_queue(Peer& peer, const ConnectionPointer& connection) {
  std::string& output = connection->output;
  if (output.capacity() > kTargetWriteBytes && peer.queue.empty()) {
    output = std::string();
    output.shrink_to_fit();
  }
  output.clear();
  connection->is_writing = peer.connection == connection && !peer.queue.empty();
  if (!connection->is_writing) {
    return;
  }
  for (; !peer.queue.empty() && output.size() < kTargetWriteBytes; peer.queue.pop_front()) {
    connection->cipher->seal_frame(peer.queue.front().bytes, output);
    peer.queued_bytes -= peer.queue.front().bytes.size();
  }
  asio::async_write(connection->socket, asio::buffer(output),
                    [this, &peer, connection](ErrorCode error, std::size_t size) {
                      counters_.sent_bytes += size;
                      if (error) {
                        fail_connection(peer, connection, error.message());
                      } else {
                        write_queue(peer, connection);
                      }
                    });
}

void PeerSender::fail_connection(Peer& peer, const ConnectionPointer& connection,
                                 std::string_view reason) {
  if (peer.connection != connection) {
    return;
  }
  // A reset discards unsent data, which the kernel would otherwise keep retransmitting.
  ErrorCode ignored_error;
  connection->socket.set_option(asio::socket_base::linger(true, 0), ignored_error);
  close_socket(connection->socket);
  if (read_brain_clock() >= connection->authentication_deadline) {
    peer.attempt_count = 0;
  }
  peer.connection.reset();  // `connection` can be a reference to it.
  // A joined brain leaves without notice, which is no failure.
  const bool is_listed = directory_.get_config().find_brain(peer.id) != nullptr;
  counters_.connection_failure_count += is_listed ? 1 : 0;
  for (const Payload& payload : std::exchange(peer.queue, {})) {
    counters_.dropped_message_count += payload.message_count;
  }
  peer.queued_bytes = 0;
  asio::post(loop_, [this, peer_id = peer.id] { handle_disconnect_(peer_id); });
  if (!std::exchange(peer.is_unreachable, true)) {
    // A joined brain that has only offered itself expires in the normal course.
    const LogLevel joined_level =
        directory_.is_joined(peer.id) ? LogLevel::kInfo : LogLevel::kDebug;
    log_event(is_listed ? LogLevel::kWarning : joined_level, "peer_disconnected",
              {{"peer_id", peer.id.value}, {"error", reason}});
  }
}

}  // namespace fleetbrain
