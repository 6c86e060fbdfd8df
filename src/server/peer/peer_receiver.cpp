#include "server/peer/peer_receiver.h"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>

#include "server/peer/peer_sender.h"
#include "support/common/bytes.h"
#include "support/common/check.h"
#include "support/common/process.h"
#include "support/logging/log.h"

namespace fleetbrain {
namespace {

namespace asio = boost::asio;

constexpr std::size_t kMaxUnauthenticatedConnectionCount = 2048;
constexpr Duration kAuthenticationTimeout = 10s;
constexpr std::size_t kMaxUnauthenticatedBodyBytes = 4096;
constexpr std::size_t kMaxBodyBytes = kMaxPeerQueueBytes + 1024;
// Above the highest peer_timeout_ms.
constexpr Duration kInputTimeLifetime = 120s;
constexpr std::size_t kMinReadBytes = 2048;
constexpr std::size_t kMaxIdleBufferBytes = 512 << 10;

// A sender that loses power or gives up during a partition never closes its connection.
void enable_keepalive(TcpSocket& socket) {
  const int enabled = 1;
  const int period_s = 20;
  setsockopt(socket.native_handle(), SOL_SOCKET, SO_KEEPALIVE, &enabled, sizeof(enabled));
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_KEEPIDLE, &period_s, sizeof(period_s));
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_KEEPINTVL, &period_s, sizeof(period_s));
}

}  // namespace

struct PeerReceiver::Connection {
  TcpSocket socket;
  BrainTime authentication_deadline;
  std::string challenge = generate_peer_challenge();
  std::optional<PeerCipher> cipher;  // Present after the first authentic frame.
  BrainId sender_id;
  boost::beast::flat_buffer input;
  std::size_t missing_bytes = 0;  // Of the incomplete frame in `input`.
  std::string reply;              // To a query, which ends the connection.
};

PeerReceiver::PeerReceiver(EventLoop& loop, BrainId brain_id, const ClusterSecrets& cluster_secrets,
                           MessageHandler handle_message)
    : brain_id_(brain_id),
      cluster_secrets_(cluster_secrets),
      handle_message_(std::move(handle_message)),
      timer_(loop, [this](BrainTime now) { close_expired_connections(now); }),
      listener_(loop, [this](TcpSocket socket) { accept_connection(std::move(socket)); }) {}

BrainTime PeerReceiver::get_last_input_time(BrainId sender_id) const {
  const auto entry = last_input_times_.find(sender_id);
  return entry == last_input_times_.end() ? BrainTime() : entry->second;
}

void PeerReceiver::accept_connection(TcpSocket socket) {
  // Silent connections may neither exhaust the descriptors nor lock out a brain.
  if (unauthenticated_connections_.size() >=
      std::min(kMaxUnauthenticatedConnectionCount, get_open_file_limit() / 8)) {
    const auto oldest = std::ranges::min_element(unauthenticated_connections_, {},
                                                 &Connection::authentication_deadline);
    close_socket((*oldest)->socket);
    unauthenticated_connections_.erase(oldest);
  }
  enable_keepalive(socket);
  const auto connection = std::make_shared<Connection>(
      Connection{std::move(socket), read_brain_clock() + kAuthenticationTimeout});
  std::string frame;
  append_peer_header(frame, {kPeerChallengeBytes, brain_id_, PeerFrameType::kChallenge});
  frame += connection->challenge;
  // The send buffer of a new socket is empty, so this does not block.
  ErrorCode error;
  asio::write(connection->socket, asio::buffer(frame), error);
  if (!error) {
    unauthenticated_connections_.insert(connection);
    timer_.schedule_by(connection->authentication_deadline);
    read_input(connection);
  }
}

void PeerReceiver::read_input(const ConnectionPointer& connection) {
  boost::beast::flat_buffer& input = connection->input;
  if (input.size() == 0 && input.capacity() > kMaxIdleBufferBytes) {
    input.shrink_to_fit();
  }
  const std::size_t read_bytes =
      std::max({kMinReadBytes, connection->missing_bytes, input.capacity() - input.size()});
  connection->socket.async_read_some(
      input.prepare(read_bytes), [this, connection](ErrorCode error, std::size_t size) {
        counters_.received_bytes += size;
        connection->input.commit(size);
        if (const auto result = consume_frames(connection); !result) {
          ++counters_.rejected_frame_count;
          log_event(LogLevel::kWarning, "peer_frame_rejected", {{"error", result.error().message}});
        } else if (!connection->reply.empty()) {
          return;  // The authentication timeout also limits the write.
        } else if (!error) {
          if (connection->cipher) {
            record_input(connection->sender_id);
          }
          read_input(connection);
          return;
        }
        unauthenticated_connections_.erase(connection);
      });
}

Result<> PeerReceiver::consume_frames(const ConnectionPointer& connection) {
  boost::beast::flat_buffer& buffer = connection->input;
  connection->missing_bytes = 0;
  while (buffer.size() >= kPeerHeaderBytes) {
    const std::string_view input(static_cast<const char*>(buffer.data().data()), buffer.size());
    const auto header = parse_peer_header(input);
    if (!header) {
      ++counters_.version_mismatch_count;
      return header.error();
    }
    const bool is_query =
        header->type == PeerFrameType::kQuery && handle_query_ && !connection->cipher;
    if ((header->type != PeerFrameType::kData && !is_query) ||
        header->body_size > (connection->cipher ? kMaxBodyBytes : kMaxUnauthenticatedBodyBytes)) {
      return Error{"the frame header has an unsupported type or size: type=" +
                   std::to_string(static_cast<int>(header->type)) +
                   " body_size=" + std::to_string(header->body_size)};
    }
    const std::size_t frame_size = kPeerHeaderBytes + header->body_size;
    if (input.size() < frame_size) {
      connection->missing_bytes = frame_size - input.size();
      break;
    }
    if (is_query) {
      answer_query(connection, header->sender_id, input.substr(0, frame_size));
      break;
    }
    RETURN_IF_ERROR(deliver_frame(connection, header->sender_id, input.substr(0, frame_size)));
    buffer.consume(frame_size);
  }
  return {};
}

Result<> PeerReceiver::deliver_frame(const ConnectionPointer& connection, BrainId sender_id,
                                     std::string_view frame) {
  if (!connection->cipher) {
    // If this frame does not open, the caller closes the connection.
    connection->cipher.emplace(select_secret(*connection, sender_id, frame), sender_id, brain_id_,
                               connection->challenge);
    connection->sender_id = sender_id;
    unauthenticated_connections_.erase(connection);
  }
  if (!connection->cipher->open_frame(frame, payload_)) {
    return Error{fmt::format("a frame with sender_id={} is replayed, or has another cluster secret",
                             sender_id.value)};
  }
  std::string_view messages = payload_;
  for (std::uint32_t size = 0; consume_fields(messages, size) && size <= messages.size();) {
    handle_message_(connection->sender_id, messages.substr(0, size));
    messages.remove_prefix(size);
  }
  if (payload_.capacity() > kMaxIdleBufferBytes) {
    payload_.clear();
    payload_.shrink_to_fit();
  }
  return {};
}

const SecretKey& PeerReceiver::select_secret(const Connection& connection, BrainId sender_id,
                                             std::string_view frame) {
  const std::optional<NumberedSecret>& secondary = cluster_secrets_.secondary;
  return secondary && PeerCipher(secondary->key, sender_id, brain_id_, connection.challenge)
                          .open_frame(frame, payload_)
             ? secondary->key
             : cluster_secrets_.active.key;
}

// The reply is sealed with the active secret, so a brain that cannot verify grants cannot read it.
void PeerReceiver::answer_query(const ConnectionPointer& connection, BrainId sender_id,
                                std::string_view frame) {
  PeerCipher cipher(select_secret(*connection, sender_id, frame), sender_id, brain_id_,
                    connection->challenge);
  if (cipher.open_frame(frame, payload_) && payload_.size() >= kPeerChallengeBytes) {
    const std::string_view payload = payload_;
    PeerCipher(cluster_secrets_.active.key, brain_id_, sender_id,
               payload.substr(0, kPeerChallengeBytes))
        .seal_frame(handle_query_(payload.substr(kPeerChallengeBytes)), connection->reply);
  } else {
    ++counters_.rejected_frame_count;
    log_event(LogLevel::kWarning, "peer_frame_rejected",
              {{"error", "a joining brain has another cluster secret"}});
    append_peer_header(connection->reply, {0, brain_id_, PeerFrameType::kRefusal});
  }
  asio::async_write(connection->socket, asio::buffer(connection->reply),
                    [this, connection](ErrorCode, std::size_t) {
                      unauthenticated_connections_.erase(connection);
                    });
}

void PeerReceiver::record_input(BrainId sender_id) {
  const BrainTime now = read_brain_clock();
  if (last_input_times_.insert_or_assign(sender_id, now).second) {
    std::erase_if(last_input_times_,
                  [&](const auto& entry) { return now - entry.second > kInputTimeLifetime; });
  }
}

void PeerReceiver::close_expired_connections(BrainTime now) {
  for (const ConnectionPointer& connection : unauthenticated_connections_) {
    if (now >= connection->authentication_deadline) {
      close_socket(connection->socket);
    } else {
      timer_.schedule_by(connection->authentication_deadline);
    }
  }
}

}  // namespace fleetbrain
