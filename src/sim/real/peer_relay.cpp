#include "sim/real/peer_relay.h"

#include <array>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <memory>

#include "server/peer/peer_frame.h"

namespace fleetbrain::sim {
namespace {

namespace asio = boost::asio;

constexpr std::size_t kReadBytes = 64 << 10;
// Reading stops above this, so that a paused receiver pushes back on the sender, as TCP would.
constexpr std::size_t kMaxQueuedBytes = 1 << 20;

using Clock = std::chrono::steady_clock;

// One accepted connection and its continuation to the brain.
class RelayedConnection : public std::enable_shared_from_this<RelayedConnection> {
 public:
  RelayedConnection(TcpSocket socket, const PeerRelay::Options& options)
      : options_(options),
        client_(std::move(socket)),
        server_(client_.get_executor()),
        inbound_{client_, server_, asio::steady_timer(client_.get_executor())},
        outbound_{server_, client_, asio::steady_timer(client_.get_executor())} {}

  void connect_to_brain() {
    server_.async_connect(to_tcp_endpoint(options_.brain_endpoint),
                          [this, self = shared_from_this()](ErrorCode error) {
                            if (error) {
                              return;
                            }
                            for (Direction* direction : {&inbound_, &outbound_}) {
                              direction->source.set_option(asio::ip::tcp::no_delay(true), error);
                              direction->source.non_blocking(true, error);
                              wait_for_bytes(*direction);
                            }
                          });
  }

 private:
  struct Direction {
    TcpSocket& source;
    TcpSocket& destination;
    asio::steady_timer timer;
    std::string partial_frame;
    // Whole frames and the time to forward them. An empty string is the end of the stream.
    std::deque<std::pair<Clock::time_point, std::string>> queue;
    std::size_t queued_bytes = 0;
    bool is_reading_suspended = false;
  };

  void wait_for_bytes(Direction& direction) {
    direction.source.async_wait(TcpSocket::wait_read,
                                [this, &direction, self = shared_from_this()](ErrorCode error) {
                                  if (!error) {
                                    read_bytes(direction);
                                  }
                                });
  }

  void read_bytes(Direction& direction) {
    thread_local std::array<char, kReadBytes> buffer;
    ErrorCode error;
    const std::size_t size = direction.source.read_some(asio::buffer(buffer), error);
    if (error && error != asio::error::would_block) {
      enqueue_frames(direction, "");
      return;
    }
    direction.partial_frame.append(buffer.data(), size);
    enqueue_complete_frames(direction);
    direction.is_reading_suspended = direction.queued_bytes > kMaxQueuedBytes;
    if (!direction.is_reading_suspended) {
      wait_for_bytes(direction);
    }
  }

  // Moves them from partial_frame to the queue, without those that are dropped.
  void enqueue_complete_frames(Direction& direction) {
    std::string frames;
    Duration max_delay{};
    std::string_view input = direction.partial_frame;
    for (auto header = parse_peer_header(input);
         header && input.size() >= kPeerHeaderBytes + header->body_size;
         header = parse_peer_header(input)) {
      const std::string_view frame = input.substr(0, kPeerHeaderBytes + header->body_size);
      if (&direction == &inbound_) {
        client_brain_ = header->sender_id.value;
      }
      // The challenge is a part of connecting, which the relay does not emulate.
      if (header->type == PeerFrameType::kChallenge) {
        frames += frame;
      } else if (const std::optional<Duration> delay = options_.route_frame(
                     header->sender_id.value,
                     &direction == &inbound_ ? options_.brain : client_brain_, frame.size())) {
        frames += frame;
        max_delay = std::max(max_delay, *delay);
      }
      input.remove_prefix(frame.size());
    }
    direction.partial_frame.erase(0, direction.partial_frame.size() - input.size());
    if (!frames.empty()) {
      enqueue_frames(direction, std::move(frames), max_delay);
    }
  }

  void enqueue_frames(Direction& direction, std::string frames, Duration extra_delay = {}) {
    direction.queued_bytes += frames.size();
    direction.queue.emplace_back(Clock::now() + options_.delay + extra_delay, std::move(frames));
    if (direction.queue.size() == 1) {
      forward_first_frames(direction);
    }
  }

  void forward_first_frames(Direction& direction) {
    const auto& [due_time, frames] = direction.queue.front();
    if (due_time > Clock::now()) {
      direction.timer.expires_at(due_time);
      direction.timer.async_wait([this, &direction, self = shared_from_this()](ErrorCode) {
        forward_first_frames(direction);
      });
    } else if (frames.empty()) {
      close_sockets();
    } else {
      asio::async_write(direction.destination, asio::buffer(frames),
                        [this, &direction, self = shared_from_this()](ErrorCode error, size_t) {
                          error ? close_sockets() : handle_write_completion(direction);
                        });
    }
  }

  void handle_write_completion(Direction& direction) {
    direction.queued_bytes -= direction.queue.front().second.size();
    direction.queue.pop_front();
    if (direction.is_reading_suspended && direction.queued_bytes <= kMaxQueuedBytes) {
      direction.is_reading_suspended = false;
      wait_for_bytes(direction);
    }
    if (!direction.queue.empty()) {
      forward_first_frames(direction);
    }
  }

  void close_sockets() {
    close_socket(client_);
    close_socket(server_);
  }

  const PeerRelay::Options& options_;
  TcpSocket client_;
  TcpSocket server_;
  Direction inbound_;
  Direction outbound_;
  std::uint32_t client_brain_ = options_.brain;  // Until its first frame.
};

}  // namespace

PeerRelay::PeerRelay(EventLoop& loop, Options options)
    : options_(std::move(options)), listener_(loop, [this](TcpSocket socket) {
        std::make_shared<RelayedConnection>(std::move(socket), options_)->connect_to_brain();
      }) {}

}  // namespace fleetbrain::sim
